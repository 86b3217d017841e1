package dev.tessaline.server.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.store.ArchivedFileException;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Stores manifests and parts: the line {@code tessaline-backup FORMAT CHECKSUM}, then the JSON that has that XXH3. */
final class Documents {
    private static final Pattern HEADER = Pattern.compile("tessaline-backup ([0-9]{1,9}) ([0-9a-f]{16})\n");

    private Documents() {}

    static long computeChecksum(byte[] bytes, int offset, int length) {
        return Hashing.xxh3_64().hashBytesToLong(bytes, offset, length);
    }

    /** A file that {@link #writeDocument} has written. */
    record WrittenFile(int sizeBytes, String checksum) {}

    /** Like {@link ObjectStore#readFile}, but a missing or archived file gives a {@link DamagedFileException}. */
    static byte[] readFile(ObjectStore store, String name, int offset, int maxLength) throws IOException {
        try {
            byte[] contents = store.readFile(name, offset, maxLength);
            if (contents == null) {
                throw new DamagedFileException(name, "is missing");
            }
            return contents;
        } catch (ArchivedFileException failure) {
            throw new DamagedFileException(failure);
        }
    }

    static WrittenFile writeDocument(ObjectStore store, String name, int formatVersion, Object document)
            throws IOException {
        String json = Json.encodeDocument(document) + "\n";
        byte[] contents = "tessaline-backup %d %s\n%s"
                .formatted(formatVersion, formatChecksum(json), json)
                .getBytes(UTF_8);
        store.writeFile(name, contents, contents.length);
        return new WrittenFile(contents.length, formatChecksum(json));
    }

    /** Takes an {@code expectedChecksum} if another file has recorded it. */
    static <T> T readDocument(
            ObjectStore store, String name, int maxBytes, @Nullable String expectedChecksum, Class<T> type)
            throws IOException {
        String text = new String(readFile(store, name, 0, maxBytes), UTF_8);
        Matcher header = HEADER.matcher(text);
        if (!header.lookingAt()) {
            throw new DamagedFileException(name, "has no valid header");
        }
        int formatVersion = Integer.parseInt(header.group(1));
        if (formatVersion < BackupFormat.FIRST || formatVersion > BackupFormat.LATEST) {
            throw new DamagedFileException(
                    name,
                    "has backup format %d, but this release reads only formats %d to %d"
                            .formatted(formatVersion, BackupFormat.FIRST, BackupFormat.LATEST));
        }
        String json = text.substring(header.end());
        if (!formatChecksum(json).equals(header.group(2))
                || (expectedChecksum != null && !expectedChecksum.equals(header.group(2)))) {
            throw new DamagedFileException(name, "does not match its checksum");
        }
        try {
            return Json.decodeDocument(json, type);
        } catch (RuntimeException failure) {
            throw new DamagedFileException(
                    name,
                    "is invalid: "
                            + Objects.requireNonNullElse(failure.getCause(), failure)
                                    .getMessage());
        }
    }

    private static String formatChecksum(String json) {
        byte[] bytes = json.getBytes(UTF_8);
        return "%016x".formatted(computeChecksum(bytes, 0, bytes.length));
    }
}
