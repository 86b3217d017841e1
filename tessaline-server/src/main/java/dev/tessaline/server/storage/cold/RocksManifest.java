package dev.tessaline.server.storage.cold;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tessaline.server.storage.directory.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDB;

/**
 * The MANIFEST of the RocksDB instance in {@code directory}, which lists its table files. One write appends several records,
 * so the file cannot show whether an invalid record was durable. The file {@code SYNCED} therefore holds a name and a size
 * up to which it was.
 */
record RocksManifest(Path directory) {
    private static final Pattern NAME_PATTERN = Pattern.compile("MANIFEST-\\d+");
    private static final Pattern SYNCED_PATTERN = Pattern.compile("v1 (MANIFEST-\\d+) (\\d{16})\n");

    /** Prepares the closed instance for an opening. RocksDB itself reports a missing MANIFEST. */
    void truncateTornTail(DiskSpace.Action pathCheck) throws IOException {
        String name = readText("CURRENT").strip();
        if (!NAME_PATTERN.matcher(name).matches() || !Files.exists(directory.resolve(name))) {
            return;
        }
        var file = new RocksLogFile(directory.resolve(name));
        Matcher synced = SYNCED_PATTERN.matcher(readText("SYNCED"));
        if (synced.lookingAt() && synced.group(1).equals(name)) {
            file.checkValidUpTo(Long.parseLong(synced.group(2)));
        } else {
            file.checkNoRecordFollowsTail();
        }
        file.truncateInvalidTail(pathCheck);
    }

    /** Overwrites one sector in place, which needs neither free space nor the file system's journal. */
    void writeDurableSize(RocksDB.LiveFiles liveFiles) throws IOException {
        String name = liveFiles.files.stream()
                .flatMap(file -> NAME_PATTERN.matcher(file).results())
                .findAny()
                .orElseThrow()
                .group();
        String text = String.format(Locale.ROOT, "v1 %s %016d\n", name, liveFiles.manifestFileSize);
        Files.writeString(directory.resolve("SYNCED"), text, ISO_8859_1, CREATE, WRITE, DSYNC);
    }

    private String readText(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        return Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1);
    }
}
