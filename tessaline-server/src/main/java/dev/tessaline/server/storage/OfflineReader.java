package dev.tessaline.server.storage;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.function.Consumer;

/** Lists the records of a node that is not running. */
public final class OfflineReader {
    private static final int PAGE_SIZE = 10_000;

    private OfflineReader() {}

    /**
     * Passes the header of each record to {@code action}, in token order. A key that has only a promise has no
     * record. Damage may be reported after the readable records.
     *
     * @throws IOException if {@code path} is not a data directory, or is locked, damaged or owned by another user
     */
    public static void forEachHeader(Path path, Consumer<RecordHeader> action) throws IOException {
        if (!DataDirectory.isDataDirectory(path)) {
            throw new IOException("%s is not a data directory: it has no FORMAT file".formatted(path));
        }
        checkOwner(path);
        Consumer<RecordHeader> recordAction = header -> {
            if (!header.isPlaceholder()) {
                action.accept(header);
            }
        };
        try (DataDirectory directory = DataDirectory.open(path)) {
            RocksDatabase.loadNativeLibrary(directory.getRoot());
            checkExists(directory.getLogFile());
            checkExists(directory.getTablesDirectory().resolve("CURRENT"));
            try (RecordDatabase records = RecordDatabase.open(directory, StorageSettings.DEFAULT)) {
                Page<RecordHeader> page = records.scan(ScanKind.KEYS, TokenRange.ALL, null, PAGE_SIZE);
                page.items().forEach(recordAction);
                while (!page.complete()) {
                    page = records.scan(
                            ScanKind.KEYS,
                            TokenRange.ALL,
                            page.items().getLast().key(),
                            PAGE_SIZE);
                    page.items().forEach(recordAction);
                }
                checkComplete(directory, records);
            }
        }
    }

    private static void checkComplete(DataDirectory directory, RecordDatabase records) throws IOException {
        if (directory.hasDamageReport()) {
            throw new CorruptionException(
                    directory.getRecordsDirectory(), "the node has described the damage in its file DAMAGE");
        }
        checkExists(directory.getMetadataDirectory().resolve("CURRENT"));
        try (MetadataDatabase metadata = MetadataDatabase.open(directory)) {
            LogEpochHistory.checkRecordsNotForeign(directory, metadata);
            Databases.checkComplete(directory, DirectoryMarker.read(directory.getMarkerFile()), metadata, records);
        }
    }

    /** An opening would create what is missing. */
    private static void checkExists(Path file) throws CorruptionException {
        if (Files.notExists(file)) {
            throw new CorruptionException(file, "the file is missing");
        }
    }

    /** Opening the tables replaces some of their files, which the node's user might then be unable to read. */
    private static void checkOwner(Path path) throws IOException {
        UserPrincipal owner = Files.getOwner(DataDirectory.getFormatFile(path));
        if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(
                    "%s belongs to user %s; run the command as that user".formatted(path, owner.getName()));
        }
    }
}
