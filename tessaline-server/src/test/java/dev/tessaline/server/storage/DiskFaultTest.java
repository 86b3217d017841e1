package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import dev.tessaline.server.storage.directory.DirectoryReplacedException;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.log.LogFile;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;

class DiskFaultTest {
    private static final List<KeyedValue> RECORDS = TestStore.createRecords(0, 20, 3000);

    @TempDir
    Path directory;

    @Test
    void recoversFromATornLogTail() throws IOException {
        writeRecordsAndCrash();
        TestFiles.truncate(getLogFile(), findValue(getLogFile(), RECORDS.getLast()) + 100);
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS.subList(0, RECORDS.size() - 1));
        }
    }

    @Test
    void reportsCorruptionInTheMiddleOfTheLog() throws IOException {
        writeRecordsAndCrash();
        TestFiles.invertByte(getLogFile(), findValue(getLogFile(), RECORDS.get(10)));
        assertRecordsAreQuarantined();
    }

    @Test
    void reportsALogThatLostItsDurableTail() throws IOException {
        writeRecords();
        TestFiles.truncate(getLogFile(), findValue(getLogFile(), RECORDS.getLast()));
        assertRecordsAreQuarantined();
    }

    @Test
    void reportsAZeroedFirstSectorOfTheLog() throws IOException {
        writeRecordsAndCrash();
        Files.write(getLogFile(), new byte[512], StandardOpenOption.WRITE);
        assertRecordsAreQuarantined();
    }

    /** The log never held the loaded records, so nothing else would show their loss. */
    @Test
    void reportsDamageToTheLastRecordOfTheTablesManifest() throws IOException {
        try (var store = new TestStore(directory)) {
            store.writeMetadata("node/id", 1);
            store.loadRecords(TokenRange.ALL, RECORDS.subList(0, 1));
        }
        Path manifest = TestFiles.findManifest(directory.resolve("records/tables"));
        TestFiles.invertByte(manifest, Files.size(manifest) - 1);
        assertRecordsAreQuarantined();
    }

    @Test
    void reportsAMissingLog() throws IOException {
        writeRecords();
        Files.delete(getLogFile());
        assertRecordsAreQuarantined();
    }

    @ParameterizedTest
    @CsvSource({"records, .log", "records/tables, .sst", "metadata, .log"})
    void stopsServingWhenAnOpenFileIsDeleted(String subdirectory, String suffix) throws Exception {
        try (var store = new TestStore(directory)) {
            store.writeMetadata("node/id", 1);
            store.loadRecords(TokenRange.ALL, RECORDS.subList(0, 1));
            store.writeAll(RECORDS);

            Files.delete(TestFiles.findLargestFile(directory.resolve(subdirectory), suffix));

            assertThat(store.corruption.get(30, TimeUnit.SECONDS)).hasMessageContaining(subdirectory);
            assertThatThrownBy(() -> store.writeAll(RECORDS)).hasCauseInstanceOf(StorageException.class);
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
        }
    }

    /** No record is read, so only the check of the files can find the damage. */
    @ParameterizedTest
    @CsvSource({".sst, 0", ".sst, 0.999", ".blob, 0.5"})
    void stopsServingWhenATableIsTruncated(String suffix, double remainingFraction) throws Exception {
        writeSmallAndLargeValuesToTables();
        Path table = TestFiles.findLargestFile(directory.resolve("records/tables"), suffix);
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);

            TestFiles.truncate(table, (long) (remainingFraction * Files.size(table)));

            assertThat(store.corruption.get(10, TimeUnit.SECONDS))
                    .hasMessageContaining(table.getFileName().toString());
        }
        assertRecordsAreQuarantined();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void reportsATruncatedTableAtTheOpening(String suffix) throws IOException {
        writeSmallAndLargeValuesToTables();
        Path table = TestFiles.findLargestFile(directory.resolve("records/tables"), suffix);

        TestFiles.truncate(table, Files.size(table) - 1);

        assertRecordsAreQuarantined();
    }

    @Test
    @ExpectedToFail(value = "Only a read or the scrub checks a block", withExceptions = AssertionError.class)
    void reportsADamagedBlockThatNothingHasRead() throws IOException {
        writeSmallAndLargeValuesToTables();
        Path table = TestFiles.findLargestFile(directory.resolve("records/tables"), ".blob");

        TestFiles.invertByte(table, Files.size(table) / 2);

        assertRecordsAreQuarantined();
    }

    /** The renames stand for a volume that is mounted over the directory of a blank node. */
    @ParameterizedTest
    @CsvSource({"'', true", "records, true", "metadata, true", "'', false"})
    @Tag("slow")
    void changesNothingInADirectoryThatTakesThePathOfItsOwn(String part, boolean waitsForCheck) throws Exception {
        Path volume = directory.resolve("volume");
        Path blank = directory.resolve("blank");
        for (int index = 0; index < 3; index++) {
            try (var store = new TestStore(volume)) {
                store.writeMetadata("node/" + index, 1);
                store.loadRecords(TokenRange.ALL, RECORDS.subList(index, index + 1));
                store.writeAll(RECORDS.subList(3, RECORDS.size()));
            }
        }

        try (var store = new TestStore(blank)) {
            store.writeAll(TestStore.createRecords(100, 50, 3000));
            // Otherwise the first refresh of the marker could be between its check and its write.
            while (DirectoryMarker.read(blank.resolve("MARKER")).equals(DirectoryMarker.EMPTY)) {
                Thread.sleep(10);
            }
            Files.move(blank.resolve(part), directory.resolve("hidden"));
            Files.move(volume.resolve(part), blank.resolve(part));
            if (waitsForCheck) {
                store.waitUntilWritable(false);
            }
        }
        Files.move(blank.resolve(part), volume.resolve(part));

        assertThat(blank.resolve("DAMAGE")).doesNotExist();
        try (var store = new TestStore(volume)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.metadata.load("node/")).hasSize(3);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
        }
    }

    /** RocksDB creates, renames and deletes files by path, between any two checks of that path. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tablesWriteNothingToADirectoryThatTakesTheirPath(boolean duringCreation) throws Exception {
        Path volume = directory.resolve("volume");
        Path mountPoint = directory.resolve("mount-point");
        RocksDatabase.loadNativeLibrary(directory);
        try (RocksDatabase tables = openTables(volume, () -> {})) {
            flushRow(tables, "volume");
        }
        Map<Path, String> expectedFiles = readFiles(volume);
        Runnable mount = () -> {
            assertThat(mountPoint.toFile().renameTo(directory.resolve("hidden").toFile()))
                    .isTrue();
            assertThat(volume.toFile().renameTo(mountPoint.toFile())).isTrue();
        };

        // The tables may notice the change of their path, and fail.
        var _ = catchThrowable(() -> {
            try (RocksDatabase tables = openTables(mountPoint, duringCreation ? mount : () -> {})) {
                if (!duringCreation) {
                    mount.run();
                }
                flushRow(tables, "blank");
            }
        });

        assertThat(volume).doesNotExist();
        assertThat(readFiles(mountPoint)).isEqualTo(expectedFiles);
    }

    @Test
    void writesNoMarkerToADirectoryThatTakesThePath() throws Exception {
        Path volume = directory.resolve("volume");
        Path mountPoint = directory.resolve("mount-point");
        new TestStore(volume).close();
        byte[] expectedMarker = Files.readAllBytes(volume.resolve("MARKER"));

        try (DataDirectory blank = DataDirectory.open(mountPoint)) {
            Files.move(mountPoint, directory.resolve("hidden"));
            Files.move(volume, mountPoint);

            assertThrows(DirectoryReplacedException.class, () -> DirectoryMarker.CORRUPT.write(blank));
        }

        assertThat(mountPoint.resolve("MARKER")).hasBinaryContent(expectedMarker);
    }

    @Test
    void opensNoDatabaseOfADirectoryThatTakesThePath() throws Exception {
        Path volume = directory.resolve("volume");
        Path mountPoint = directory.resolve("mount-point");
        new TestStore(volume).close();
        Map<Path, String> expectedMetadata = readFiles(volume.resolve("metadata"));
        Map<Path, String> expectedTables = readFiles(volume.resolve("records/tables"));

        try (DataDirectory blank = DataDirectory.open(mountPoint)) {
            Files.move(mountPoint, directory.resolve("hidden"));
            Files.move(volume, mountPoint);

            assertThrows(
                    DirectoryReplacedException.class,
                    () -> MetadataDatabase.open(blank).close());
            assertThrows(DirectoryReplacedException.class, () -> new ColdStore(blank, TestStore.SMALL).close());
        }

        assertThat(readFiles(mountPoint.resolve("metadata"))).isEqualTo(expectedMetadata);
        assertThat(readFiles(mountPoint.resolve("records/tables"))).isEqualTo(expectedTables);
    }

    @Test
    void rebuildsOnTheVolumeThatALinkNames() throws Exception {
        Path data = Files.createDirectory(directory.resolve("data"));
        Path volume = Files.createDirectory(directory.resolve("volume"));
        Files.createSymbolicLink(data.resolve("records"), volume);
        try (var store = new TestStore(data)) {
            store.writeAll(RECORDS);
        }
        Files.delete(volume.resolve("ring.log"));

        try (var store = new TestStore(data)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
            store.writeAll(RECORDS);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
        }

        assertThat(data.resolve("records")).isSymbolicLink();
        assertThat(volume.resolve("ring.log")).isNotEmptyFile();
        assertThat(volume.resolve("damaged/tables")).isDirectory();
    }

    private static RocksDatabase openTables(Path path, Runnable beforeOpening) throws IOException {
        return new RocksDatabase(
                path,
                () -> {},
                RocksDatabase.createOptions(),
                List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY)),
                _ -> beforeOpening.run());
    }

    private static void flushRow(RocksDatabase tables, String key) throws IOException {
        tables.write((rocks, _) -> {
            rocks.put(key.getBytes(StandardCharsets.UTF_8), new byte[1]);
            rocks.compactRange();
        });
    }

    /** Returns the contents of the files in {@code parent} by name, in hexadecimal. */
    private static Map<Path, String> readFiles(Path parent) throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        try (Stream<Path> files = Files.list(parent)) {
            for (Path file : files.toList()) {
                contents.put(parent.relativize(file), HexFormat.of().formatHex(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    /** An opening that has read parts of two directories finds damage, for which the hidden log stands. */
    @Test
    void quarantinesNothingInADirectoryThatTakesThePathDuringTheOpening() throws Exception {
        Path volume = directory.resolve("volume");
        Path blank = directory.resolve("blank");
        try (var store = new TestStore(volume)) {
            store.writeAll(RECORDS);
        }
        Files.move(volume.resolve("records/ring.log"), directory.resolve("hidden.log"));

        assertThatThrownBy(() -> new TestStore(blank, TestStore.SMALL, _ -> {
                            assertThat(blank.toFile()
                                            .renameTo(
                                                    directory.resolve("hidden").toFile()))
                                    .isTrue();
                            assertThat(volume.toFile().renameTo(blank.toFile())).isTrue();
                            return DiskProof.createUnsaved();
                        })
                        .close())
                .isInstanceOf(IOException.class);

        Files.move(
                directory.resolve("hidden.log"),
                blank.resolve("records/ring.log"),
                StandardCopyOption.REPLACE_EXISTING);
        try (var store = new TestStore(blank)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
        }
    }

    @Test
    void keepsItsRecordsIfAMissingFileIsBackAtTheNextOpening() throws Exception {
        try (var store = new TestStore(directory)) {
            store.writeAll(RECORDS);
            Files.move(getLogFile(), directory.resolve("moved"));
            store.waitUntilWritable(false);
        }
        Files.move(directory.resolve("moved"), getLogFile());

        try (var store = new TestStore(directory)) {
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void stopsServingWhenTheLogIsTruncated(boolean writes) throws Exception {
        try (var store = new TestStore(directory)) {
            store.writeAll(RECORDS);
            TestFiles.truncate(getLogFile(), 0);
            if (writes) {
                assertThatThrownBy(() -> store.writeAll(TestStore.createRecords(100, 100, 3000)))
                        .hasCauseInstanceOf(StorageException.class);
            }

            assertThat(store.corruption.get(10, TimeUnit.SECONDS)).hasMessageContaining("ring.log");
        }
    }

    @Test
    void stopsServingWhenTheLogIsReplacedByACopy() throws Exception {
        try (var store = new TestStore(directory)) {
            Files.move(
                    Files.copy(getLogFile(), directory.resolve("copy")), getLogFile(), StandardCopyOption.ATOMIC_MOVE);

            assertThat(store.corruption.get(30, TimeUnit.SECONDS)).hasMessageContaining("ring.log");
        }
    }

    /** A failed write makes the next one reopen the metadata, which then lacks the writes of the deleted file. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void reportsMetadataThatAReopeningLost() throws Exception {
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                    MetadataDatabase metadata = MetadataDatabase.open(files)) {
                metadata.write(List.of(), records);
                try (var _ = new FileSizeLimit(0)) {
                    assertThrows(IOException.class, () -> metadata.write(List.of(), records));
                }
                Files.delete(TestFiles.findLargestFile(files.getMetadataDirectory(), ".log"));

                assertThrows(CorruptionException.class, () -> metadata.write(List.of(), records));
            }
        }
    }

    @Test
    void keepsItsRecordsIfTheFileOfALoadIsDeleted() throws IOException {
        try (var store = new TestStore(directory)) {
            Runnable deleteFile = () -> assertDoesNotThrow(
                    () -> Files.delete(TestFiles.findLargestFile(directory.resolve("records/loading"), ".sst")));
            assertThatThrownBy(() -> store.loadRecords(TokenRange.ALL, RECORDS.subList(0, 1), deleteFile))
                    .hasCauseInstanceOf(StorageException.class);

            store.loadRecords(TokenRange.ALL, RECORDS.subList(0, 1));
            assertThat(store.scanAll()).isEqualTo(RECORDS.subList(0, 1));
        }
    }

    @Test
    void listingReportsATruncatedLogAfterItsRecords() throws IOException {
        writeRecords();
        TestFiles.truncate(getLogFile(), findValue(getLogFile(), RECORDS.getLast()));
        List<RecordHeader> headers = new ArrayList<>();

        assertThatThrownBy(() -> OfflineReader.forEachHeader(directory, headers::add))
                .hasMessageContaining("was durable");
        assertThat(headers).hasSize(RECORDS.size() - 1);
    }

    @ParameterizedTest
    @CsvSource({"records/ring.log", "records/tables", "metadata"})
    void listingReportsAMissingPartAndDoesNotCreateIt(String part) throws IOException {
        writeRecords();
        Directories.deleteRecursively(directory.resolve(part));

        assertThatThrownBy(() -> OfflineReader.forEachHeader(directory, _ -> {}))
                .hasMessageContaining(part);
        assertThat(directory.resolve(part)).doesNotExist();
    }

    @Test
    void listingRepeatsADamageReport() throws IOException {
        writeRecords();
        Files.writeString(directory.resolve("DAMAGE"), "corrupt data in 000013.sst");

        assertThatThrownBy(() -> OfflineReader.forEachHeader(directory, _ -> {}))
                .hasMessageContaining("DAMAGE");
    }

    @Test
    void stopsServingWhenAReadFindsCorruption() throws IOException {
        writeRecords();
        moveRecordsToTables();
        Path table = TestFiles.findLargestFile(directory.resolve("records/tables"), ".sst");
        KeyedValue damaged = RECORDS.get(10);
        try (var store = new TestStore(directory)) {
            TestFiles.invertByte(table, findValue(table, damaged));
            assertThatThrownBy(() -> store.read(damaged.key())).hasCauseInstanceOf(StorageException.class);
            assertThat(store.corruption.join())
                    .hasMessageContaining(table.getFileName().toString());
            assertThatThrownBy(store::scanAll).hasCauseInstanceOf(StorageException.class);
            assertThatThrownBy(() -> store.writeAll(RECORDS)).hasCauseInstanceOf(StorageException.class);
        }
        try (var store = new TestStore(directory)) {
            store.assertLossIsLimitedTo(damaged, RECORDS);
        }
    }

    @Test
    void namesATableWithDamagedProperties() throws IOException {
        writeRecords();
        moveRecordsToTables();
        Path table = TestFiles.findLargestFile(directory.resolve("records/tables"), ".sst");
        try (FileChannel channel = FileChannel.open(table, StandardOpenOption.WRITE)) {
            long offset = TestFiles.findOffset(table, "rocksdb.block.based".getBytes(StandardCharsets.UTF_8));
            channel.write(ByteBuffer.allocate(100), offset);
        }

        assertRecordsAreQuarantined();
        assertThat(directory.resolve("damaged/DAMAGE"))
                .content()
                .contains(table.getFileName().toString());
    }

    @Test
    void keepsTheMetadataThatPrecedesCorruption() throws IOException {
        try (var store = new TestStore(directory)) {
            for (String key : List.of("node/first", "node/second", "node/third")) {
                store.writeMetadata(key, 1);
            }
        }
        Path log = TestFiles.findLargestFile(directory.resolve("metadata"), ".log");
        TestFiles.invertByte(log, TestFiles.findOffset(log, "second".getBytes(StandardCharsets.UTF_8)));
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
            assertThat(store.metadata.load("node/")).containsOnlyKeys("node/first");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void acknowledgesNothingWhileWritesFailAndRecoversAfterwards() throws Exception {
        try (var store = new TestStore(directory)) {
            store.writeAll(RECORDS.subList(0, 10));
            try (var _ = new FileSizeLimit(0)) {
                assertThatThrownBy(() -> store.writeAll(RECORDS)).hasCauseInstanceOf(StorageException.class);
                assertThatThrownBy(() -> store.writeMetadata("node/id", 1)).hasCauseInstanceOf(StorageException.class);
                assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS.subList(0, 10));
            }
            retryUntilSuccess(done -> store.session.writeAll(RECORDS, done));
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
        }
    }

    /** The erasure's frame reaches the disk, but the write fails in the part that grows the file beyond it. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void doesNotReplayAFailedErasureOverALaterWrite() throws Exception {
        List<KeyedValue> records = TestStore.createRecords(0, 1, (256 << 10) - 120);
        try (var store = new TestStore(directory)) {
            store.writeAll(records);
            try (var _ = new FileSizeLimit(Files.size(getLogFile()) + LogFile.BLOCK_BYTES)) {
                assertThatThrownBy(() -> TestStore.mutate(done -> store.session.deleteRanges(RangeSet.ALL, done)))
                        .hasCauseInstanceOf(StorageException.class);
            }
            retryUntilSuccess(done -> store.session.writeAll(records, done));
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.scanAll()).isEqualTo(records);
        }
    }

    /** The checkpoint caches the versions of rows that its failed flush loses, so the erasure finds no row in the range. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void storesRecordsAgainAfterAFailedCheckpointAndAnErasure() throws Exception {
        List<Mutation.OfRecords> merge = List.of(new Mutation.Merge(RECORDS));
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                    var writer = new RecordWriter(records, new StorageHealth(files, _ -> {}))) {
                writer.commit(merge);
                try (var _ = new FileSizeLimit(0)) {
                    assertThatThrownBy(() -> new Checkpoint(records).advanceTo(Long.MAX_VALUE))
                            .isInstanceOf(IOException.class);
                }
                writer.deleteRanges(RangeSet.ALL);
                records.applyErasures();

                writer.commit(merge);

                for (KeyedValue record : RECORDS) {
                    assertThat(records.read(record.key())).isEqualTo(record.value());
                }
            }
        }
    }

    /** The first append fails, so the allocation up to that failure is what a commit holds at one time. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void outdatedReportsLoadFewLargeValuesAtATime() throws Exception {
        var largeValue = new VersionedValue(
                new Version(2, WriteKind.PLAIN.createWriteId(0)), new byte[1 << 20], VersionedValue.NO_EXPIRY);
        var report = new VersionedValue(
                new Version(1, WriteKind.REPORT.createWriteId(0)), new byte[1], VersionedValue.NO_EXPIRY);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, StorageSettings.DEFAULT);
                    var writer = new RecordWriter(records, new StorageHealth(files, _ -> {}))) {
                writer.commit(createMergeForAllKeys(largeValue));
                try (var _ = new FileSizeLimit(0)) {
                    long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
                    assertThrows(IOException.class, () -> writer.commit(createMergeForAllKeys(report)));
                    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                            .isLessThan(10L << 20);
                }

                writer.commit(createMergeForAllKeys(report));

                for (KeyedValue record : RECORDS) {
                    assertThat(records.read(record.key())).isEqualTo(largeValue.inheritReportHistory(report.version()));
                }
            }
        }
    }

    /** The log has stopped growing, so the write that fails is a checkpoint's. Needs root, to mount a file system. */
    @Test
    @Tag("external")
    void servesReadsOnAFullDiskAndRecoversWhenSpaceReturns() throws Exception {
        TestFiles.runProgram("mount", "--types=tmpfs", "--options=size=200m", "tmpfs", directory.toString());
        try (var store = new TestStore(directory)) {
            List<KeyedValue> acknowledged = new ArrayList<>();
            Runnable writeMore = () -> {
                List<KeyedValue> records = TestStore.createRecords(acknowledged.size(), 20, 3000);
                store.writeAll(records);
                acknowledged.addAll(records);
            };
            IntStream.range(0, 40).forEach(_ -> writeMore.run());
            Path filler = directory.resolve("filler");
            assertThatThrownBy(() -> Files.write(filler, new byte[200 << 20])).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> writeMore.run()))
                    .hasMessageContaining("is full");
            for (int attempt = 0; attempt < 5; attempt++) {
                Thread.sleep(300);
                var _ = catchThrowable(writeMore::run);
                assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(acknowledged);
            }
            Files.delete(filler);
            for (int count = 0; count < 40; count++) {
                List<KeyedValue> records = TestStore.createRecords(acknowledged.size(), 20, 3000);
                retryUntilSuccess(done -> store.session.writeAll(records, done));
                acknowledged.addAll(records);
            }
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(acknowledged);
        } finally {
            TestFiles.runProgram("umount", "--lazy", directory.toString());
        }
    }

    /** The disk has space to reopen the tables, but not to flush them. Needs root, to mount a file system. */
    @Test
    @Tag("external")
    void recoversFromRepeatedFlushFailuresOnANearlyFullDisk() throws Exception {
        RocksDatabase.loadNativeLibrary(directory);
        TestFiles.runProgram("mount", "--types=tmpfs", "--options=size=200m", "tmpfs", directory.toString());
        try {
            Path filler = Files.write(directory.resolve("filler"), new byte[199 << 20]);
            List<LogChange> changes = TestStore.createRecords(0, 500, 3000).stream()
                    .<LogChange>map(record -> new LogChange.OfKey(record.key(), record.value(), false))
                    .toList();
            assertTimeoutPreemptively(Duration.ofSeconds(40), () -> {
                try (var cold = new ColdStore(directory.resolve("tables"), StorageSettings.DEFAULT)) {
                    for (int attempt = 0; attempt < 3; attempt++) {
                        cold.write(changes, 0);
                        assertThatThrownBy(cold::flush).hasMessageContaining("No space left");
                    }
                    Files.delete(filler);
                    cold.write(changes, 0);
                    cold.flush();
                    assertThat(cold.isEmpty(RangeSet.ALL)).isFalse();
                }
            });
        } finally {
            TestFiles.runProgram("umount", "--lazy", directory.toString());
        }
    }

    private static List<Mutation.OfRecords> createMergeForAllKeys(VersionedValue value) {
        return List.of(new Mutation.Merge(RECORDS.stream()
                .map(record -> new KeyedValue(record.key(), value))
                .toList()));
    }

    private static void retryUntilSuccess(Consumer<Completion> mutation) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (TestStore.start(mutation).handle((_, failure) -> failure != null).join()) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            Thread.sleep(50);
        }
    }

    private void writeRecords() throws IOException {
        try (var store = new TestStore(directory)) {
            store.writeMetadata("node/id", 1);
            RECORDS.forEach(record -> store.write(record.key(), record.value()));
        }
    }

    /** Leaves the marker as a crash would: it predates the records. */
    private void writeRecordsAndCrash() throws IOException {
        writeRecords();
        Files.write(directory.resolve("MARKER"), DirectoryMarker.EMPTY.encode());
    }

    private void writeSmallAndLargeValuesToTables() throws IOException {
        writeRecords();
        try (var store = new TestStore(directory)) {
            store.writeAll(TestStore.createRecords(RECORDS.size(), 3, 10_000));
        }
        moveRecordsToTables();
        new TestStore(directory).close();
    }

    private void moveRecordsToTables() throws IOException {
        new TestStore(directory, StorageSettings.DEFAULT).close();
    }

    private Path getLogFile() {
        return directory.resolve("records/ring.log");
    }

    private static int findValue(Path file, KeyedValue record) throws IOException {
        return TestFiles.findOffset(file, Arrays.copyOf(record.value().value(), 16));
    }

    private void assertRecordsAreQuarantined() throws IOException {
        // The second opening shows that the condition persists until it is acknowledged.
        for (int opening = 0; opening < 2; opening++) {
            try (var store = new TestStore(directory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
                assertThat(store.scanAll()).isEmpty();
                assertThat(store.metadata.load("node/")).containsOnlyKeys("node/id");
            }
        }
        assertThat(directory.resolve("damaged/records")).isNotEmptyDirectory();
        assertThat(directory.resolve("damaged/DAMAGE")).content().contains("corrupt data in " + directory.toRealPath());
    }
}
