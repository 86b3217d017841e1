package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Needs root, to mount a file system. */
@Tag("external")
@Timeout(120)
class FullDiskTest {
    private static final int DISK_BYTES = 100 << 20;
    private static final StorageSettings SETTINGS = new StorageSettings(8 << 20);

    @TempDir
    Path directory;

    private final List<KeyedValue> acknowledged = new ArrayList<>();
    private int nextKeyIndex;

    @BeforeEach
    void mountDisk() throws IOException {
        TestFiles.runProgram("mount", "--types=tmpfs", "--options=size=" + DISK_BYTES, "tmpfs", directory.toString());
    }

    @AfterEach
    void unmountDisk() throws IOException {
        TestFiles.runProgram("umount", "--lazy", directory.toString());
    }

    @Test
    void reportsAFullDiskAndItsEndWithoutAnyWrite() throws Exception {
        try (var store = new TestStore(directory, SETTINGS)) {
            fillDisk();
            store.waitUntilWritable(false);
            store.writeMetadata("node/state", 1);
            assertThat(store.metadata.isDiskWritable()).isFalse();
            assertThatThrownBy(() -> writeRecords(store)).hasMessageEndingWith("is full; free disk space");

            Files.delete(directory.resolve("filler"));

            store.waitUntilWritable(true);
            writeRecords(store);
        }
    }

    @Test
    void opensAndWritesMetadataWhileAnotherProgramTakesAllFreeSpace() throws Exception {
        try (var store = new TestStore(directory, SETTINGS)) {
            writeRecords(store);
        }
        for (int generation = 0; generation < 5; generation++) {
            fillDisk();
            try (var store = new TestStore(directory, SETTINGS)) {
                fillDisk();
                store.writeMetadata("node/" + generation + "x".repeat(100_000), generation);
                assertThat(store.metadata.load("node/")).hasSize(generation + 1);
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(acknowledged);
            }
        }
    }

    @Test
    void acceptsRecordsAgainAfterRangesAreErased() throws Exception {
        RangeSet erased = RangeSet.of(LongStream.range(-8, 8)
                .mapToObj(index -> new TokenRange(index << 60, (index << 60) + (3L << 58)))
                .toList());
        try (var store = new TestStore(directory, SETTINGS)) {
            assertThatThrownBy(() -> {
                        while (true) {
                            writeRecords(store);
                        }
                    })
                    .hasMessageEndingWith("is full; free disk space");

            TestStore.mutate(done -> store.session.deleteRanges(erased, done));
            acknowledged.removeIf(record -> erased.contains(record.key().getToken()));

            while (TestFiles.getSizeBytes(directory.resolve("records/tables")) > DISK_BYTES / 4) {
                Thread.sleep(100);
            }
            store.waitUntilWritable(true);
            writeRecords(store);
            assertThat(new HashSet<>(store.scanAll())).isEqualTo(new HashSet<>(acknowledged));
        }
    }

    /** Without a free inode, or with read-only tables, the log takes writes until it is full, and every checkpoint fails. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysUnwritableUntilACheckpointSucceeds(boolean lacksInodes) throws Exception {
        // Each flush writes the first, and each reopening the second. RocksDB would not notice a mount over their
        // directory.
        List<String> tableFiles = List.of(directory + "/records/tables/SYNCED", directory + "/records/tables/LOCK");
        try (var store = new TestStore(directory, SETTINGS)) {
            waitForReserve();
            if (lacksInodes) {
                TestFiles.runProgram("mount", "--options=remount,nr_inodes=100", directory.toString());
                Path fillers = Files.createDirectory(directory.resolve("fillers"));
                assertThatThrownBy(() -> {
                            while (true) {
                                Files.createTempFile(fillers, "", "");
                            }
                        })
                        .hasMessageContaining("No space left");
            } else {
                for (String file : tableFiles) {
                    TestFiles.runProgram("mount", "--bind", "--read-only", file, file);
                }
            }
            assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> writeRecords(store)))
                    .hasCauseInstanceOf(StorageException.class);

            for (int sample = 0; sample < 150; sample++) {
                assertThat(store.metadata.isDiskWritable()).isFalse();
                Thread.sleep(20);
            }

            if (lacksInodes) {
                Directories.deleteRecursively(directory.resolve("fillers"));
            } else {
                for (String file : tableFiles) {
                    TestFiles.runProgram("umount", "--lazy", file);
                }
            }
            store.waitUntilWritable(true);
            writeRecords(store);
            assertThat(store.scanAll()).containsAll(acknowledged);
        }
    }

    /** A flush fails in the background and deletes its file, while the writer fills the other memtable. */
    @Test
    void failsAWriteThatWaitsForAFlushWithoutSpace() throws Exception {
        RocksDatabase.loadNativeLibrary(directory);
        Files.write(directory.resolve("filler"), new byte[DISK_BYTES - (3 << 20)]);
        assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
            try (var cold = new ColdStore(directory.resolve("tables"), new StorageSettings(144 << 20))) {
                List<LogChange> changes = TestStore.createRecords(0, 2000, 3000).stream()
                        .<LogChange>map(record -> new LogChange.OfKey(record.key(), record.value(), false))
                        .toList();
                assertThatThrownBy(() -> {
                            while (true) {
                                cold.write(changes, 0);
                            }
                        })
                        .hasMessageContaining("No space left");
            }
        });
    }

    @Test
    void keepsItsLogIfTheMemoryChangesOnAFullDisk() throws Exception {
        try (var store = new TestStore(directory, new StorageSettings(64 << 20))) {
            IntStream.range(0, 120).forEach(_ -> writeRecords(store));
            waitForReserve();
        }
        fillDisk();

        assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
            try (var store = new TestStore(directory, new StorageSettings(72 << 20))) {
                assertThat(new HashSet<>(store.scanAll())).isEqualTo(new HashSet<>(acknowledged));
                Files.delete(directory.resolve("filler"));
                store.waitUntilWritable(true);
                writeRecords(store);
            }
        });
    }

    @Test
    void deletesQuarantinedRecordsWhenTheDiskFills() throws Exception {
        try (var store = new TestStore(directory, SETTINGS)) {
            IntStream.range(0, 100).forEach(_ -> writeRecords(store));
        }
        Files.delete(directory.resolve("records/ring.log"));

        try (var store = new TestStore(directory, SETTINGS)) {
            waitForReserve();
            assertThat(directory.resolve("damaged/records")).isNotEmptyDirectory();
            fillDisk();
            store.waitUntilWritable(false);

            store.waitUntilWritable(true);
            assertThat(directory.resolve("damaged/records")).doesNotExist();
            assertThat(directory.resolve("damaged/DAMAGE")).isNotEmptyFile();
        }
    }

    @Test
    void quarantinesRecordsThatAreOnTheirOwnVolume() throws Exception {
        Path records = Files.createDirectory(directory.resolve("records"));
        TestFiles.runProgram("mount", "--types=tmpfs", "tmpfs", records.toString());
        for (int count = 0; count < 2; count++) {
            try (var store = new TestStore(directory, SETTINGS)) {
                writeRecords(store);
            }
            Files.delete(records.resolve("ring.log"));

            try (var store = new TestStore(directory, SETTINGS)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
                assertThat(store.scanAll()).isEmpty();
                assertThat(records.resolve("damaged/tables")).isNotEmptyDirectory();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"records", "."})
    void opensAndResumesWhileEitherOfTwoVolumesIsFull(String fullName) throws Exception {
        mountRecordsVolume();
        Path fullVolume = directory.resolve(fullName).normalize();
        try (var store = new TestStore(directory, SETTINGS)) {
            writeRecords(store);
            waitForReserve(directory, 2 << 20);
            waitForReserve(fullVolume, 2 << 20);
        }
        fillVolume(fullVolume);

        try (var store = new TestStore(directory, SETTINGS)) {
            fillVolume(fullVolume);
            store.waitUntilWritable(false);
            store.writeMetadata("node/state", 1);
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(acknowledged);
            assertThatThrownBy(() -> writeRecords(store))
                    .hasMessageEndingWith("the disk of %s is full; free disk space", fullVolume.toRealPath());

            Files.delete(fullVolume.resolve("filler"));

            store.waitUntilWritable(true);
            writeRecords(store);
        }
    }

    @Test
    @ExpectedToFail(value = "no reserve is kept on the volume of the metadata", withExceptions = AssertionError.class)
    void opensWhileTheVolumeOfTheMetadataIsFull() throws Exception {
        Path metadata = mountVolume("metadata");
        try (var store = new TestStore(directory, SETTINGS)) {
            writeRecords(store);
            waitForReserve(directory, 2 << 20);
        }
        fillVolume(metadata);

        assertThatCode(() -> new TestStore(directory, SETTINGS).close()).doesNotThrowAnyException();
    }

    @Test
    void compressesReceivedRangesOnASmallDisk() throws Exception {
        var value = new VersionedValue(new Version(1, 1), new byte[3000], VersionedValue.NO_EXPIRY);
        List<KeyedValue> records = IntStream.range(0, DISK_BYTES / value.getValueLength())
                .mapToObj(index -> new KeyedValue(Key.of("key:" + index), value))
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
        try (var store = new TestStore(directory, SETTINGS)) {
            waitForReserve();

            store.loadRecords(TokenRange.ALL, records);

            assertThat(store.scanHeaders(TokenRange.ALL, 1000)).hasSameSizeAs(records);
            assertThat(store.read(records.getLast().key())).isEqualTo(value);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Level 0, a compaction's copy and the reserve take more space than the data of a small disk",
            withExceptions = AssertionError.class)
    void overwritesSmallValuesThatTakeHalfOfTheDisk() throws Exception {
        int keyCount = DISK_BYTES / 2 / 3000;
        try (var store = new TestStore(directory, SETTINGS)) {
            waitForReserve();
            for (int start = 0; start < 4 * keyCount; start += 100) {
                List<KeyedValue> records = IntStream.range(start, start + 100)
                        .mapToObj(index -> new KeyedValue(
                                Key.of("key:" + index % keyCount), TestStore.createValue(index + 1, 3000)))
                        .toList();
                try {
                    store.writeAll(records);
                } catch (CompletionException e) {
                    assertThat(e).hasMessageNotContaining("is full");
                    throw e;
                }
            }
        }
    }

    /** Waits for the first check of the disk, which creates the reserve. */
    private void waitForReserve() throws InterruptedException {
        waitForReserve(directory, 8 << 20);
    }

    private static void waitForReserve(Path volume, long minBytes) throws InterruptedException {
        while (volume.resolve("RESERVE").toFile().length() < minBytes) {
            Thread.sleep(50);
        }
    }

    private void mountRecordsVolume() throws IOException {
        mountVolume("records");
    }

    private Path mountVolume(String name) throws IOException {
        Path volume = Files.createDirectory(directory.resolve(name));
        TestFiles.runProgram("mount", "--types=tmpfs", "--options=size=" + DISK_BYTES, "tmpfs", volume.toString());
        return volume;
    }

    private void writeRecords(TestStore store) {
        List<KeyedValue> records = TestStore.createRecords(nextKeyIndex, 100, 3000);
        nextKeyIndex += records.size();
        store.writeAll(records);
        acknowledged.addAll(records);
    }

    private void fillDisk() {
        fillVolume(directory);
    }

    private static void fillVolume(Path volume) {
        assertThatThrownBy(() -> Files.write(
                        volume.resolve("filler"),
                        new byte[DISK_BYTES],
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND))
                .isInstanceOf(IOException.class);
    }
}
