package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.clone.ChunkIo;
import dev.tessaline.server.storage.clone.StoreSnapshot;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotUnderWritesTest {
    private static final int RECORD_COUNT = 1500;
    private static final int VALUE_BYTES = 2000;

    @TempDir
    Path directory;

    /** One read per write is slower than the writes, so the log would lap before the snapshot ends. */
    @Test
    void valuesThatAreWrittenMeanwhileAreReadSequentially() throws IOException {
        try (var store = new TestStore(directory, new StorageSettings(8 << 20))) {
            store.writeAll(TestStore.createRecords(0, 1, VALUE_BYTES));
        }
        // The log keeps its size, so the memory holds under half of the new values.
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, new StorageSettings(2 << 20))) {
            var writer = new LogWriter(records, files, Runnable::run, Runnable::run);
            var snapshot = new StoreSnapshot(
                    records, new ChunkIo(false), directory.resolve("snapshot"), directory, Runnable::run);
            long[] initialReadCount = new long[1];

            List<StoreFile> snapshotFiles = snapshot.createSnapshot(() -> {
                for (KeyedValue record : TestStore.createRecords(1, RECORD_COUNT, VALUE_BYTES)) {
                    TestStore.appendRecord(writer, record.key(), record.value());
                }
                initialReadCount[0] = countReadCalls();
            });

            assertThat(countReadCalls() - initialReadCount[0]).isLessThan(RECORD_COUNT / 5);
            assertThat(StoreFile.sumSizeBytes(snapshotFiles)).isGreaterThan((long) RECORD_COUNT * VALUE_BYTES);
        }
    }

    private static long countReadCalls() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("syscr:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
