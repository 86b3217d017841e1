package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.Version;
import dev.tessaline.server.storage.clone.BlobFileCheck;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.TableSalvage;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.LostRangesFile;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;

@Tag("slow")
class BadBlockTest {
    private static final int TOTAL_BYTES = 6_000_000;

    @TempDir
    Path directory;

    private final List<KeyedValue> records = new ArrayList<>();

    /** Without a compaction every table is in level 0. */
    @ParameterizedTest
    @CsvSource({
        ".sst, 500, false, false",
        ".sst, 500, true, false",
        ".sst, 500, true, true",
        ".blob, 5000, false, false",
        ".blob, 5000, false, true",
        ".blob, 5000, true, true"
    })
    void costsOnlyTheRangeOfTheBlock(String suffix, int valueBytes, boolean compacted, boolean exceedsCopyLimit)
            throws IOException {
        writeRecords(valueBytes, compacted);
        damageAndDetect(suffix, 0.5);
        if (exceedsCopyLimit) {
            assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        }

        RangeSet lostRanges = assertOnlyLostRangesAreMissing();
        assertThat(lostRanges.getRingFraction()).isPositive().isLessThan(0.15);
        assertThat(assertOnlyLostRangesAreMissing())
                .as("before the acknowledgement")
                .isEqualTo(lostRanges);

        try (var store = new TestStore(directory)) {
            store.engine.getInspection().acknowledge().run();
            store.writeAll(records.stream()
                    .filter(record -> lostRanges.contains(record.key().getToken()))
                    .toList());
        }
        assertThat(directory.resolve("damaged/DAMAGE")).exists();
        compactTables();
        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.EMPTY);
    }

    /** The first file of the promises also holds the checkpoint row. */
    @ParameterizedTest
    @CsvSource({"CHECKPOINT, false", "CHECKPOINT, true", "PURGE_CANDIDATES, false", "PURGE_CANDIDATES, true"})
    void badBlockOfAnIndexCostsNoRecord(ColdFamily family, boolean exceedsCopyLimit) throws Exception {
        var promise = RecordExtension.ofPromise(new Version(Long.MAX_VALUE / 2, 1));
        for (KeyedValue record : TestStore.createRecords(0, TOTAL_BYTES / 500, 500)) {
            records.add(new KeyedValue(record.key(), record.value().withExtension(promise)));
        }
        try (var store = new TestStore(directory, StorageSettings.DEFAULT)) {
            store.writeAll(records);
        }
        new TestStore(directory).close();
        compactTables();
        int indexedCount = countIndexRows(family);
        assertThat(indexedCount).isGreaterThan(records.size() / 2);
        Path file = findLargestTable(family);
        damageAndReport(file, Files.size(file) / 2);

        assertThat(trySalvage(exceedsCopyLimit ? TOTAL_BYTES / 2 : Long.MAX_VALUE))
                .isTrue();

        assertThat(countIndexRows(family)).isEqualTo(indexedCount);
        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.EMPTY);
    }

    @Test
    void badFirstBlockOfATableCostsNoEarlierToken() throws Exception {
        writeRecords(500, true);
        Path tables = directory.resolve("records/tables");
        List<KeyedValue> laterRecords = TestStore.createRecords(TOTAL_BYTES, 4000, 500).stream()
                .filter(record -> record.key().getToken() > Long.MAX_VALUE / 2)
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
        records.addAll(laterRecords);
        List<File> earlierFiles = List.of(tables.toFile().listFiles());
        try (var cold = new ColdStore(tables, TestStore.SMALL)) {
            cold.write(
                    laterRecords.stream()
                            .<LogChange>map(record -> new LogChange.OfKey(record.key(), record.value(), false))
                            .toList(),
                    cold.loadCheckpoint());
            cold.flush();
        }
        Path file = Stream.of(tables.toFile().listFiles())
                .filter(table ->
                        table.getName().endsWith(".sst") && !earlierFiles.contains(table) && table.length() > 10_000)
                .min(Comparator.naturalOrder())
                .orElseThrow()
                .toPath();
        damageAndReport(file, 20);

        assertThat(assertOnlyLostRangesAreMissing().getRingFraction())
                .isPositive()
                .isLessThan(0.05);
    }

    @Test
    @ExpectedToFail(
            value = "The tables have only one copy of their checkpoint row",
            withExceptions = AssertionError.class)
    void badBlockWithTheCheckpointRowCostsNoRecord() throws Exception {
        writeRecords(500, true);
        damageAndReport(findLargestTable(ColdFamily.CHECKPOINT), 20);

        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.EMPTY);
    }

    private void damageAndReport(Path table, long offset) throws IOException {
        TestFiles.invertByte(table, offset);
        try (DataDirectory files = DataDirectory.open(directory)) {
            files.writeDamageReport(new CorruptionException(table, "block checksum mismatch"));
        }
    }

    private int countIndexRows(ColdFamily family) throws RocksDBException {
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        var descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
                new ColumnFamilyDescriptor(family.getStoredName()));
        try (RocksDB rocks =
                        RocksDB.openReadOnly(directory.resolve("records/tables").toString(), descriptors, handles);
                RocksIterator rows = rocks.newIterator(handles.getLast())) {
            int rowCount = 0;
            for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                rowCount++;
            }
            rows.status();
            return rowCount;
        }
    }

    private Path findLargestTable(ColdFamily family) throws IOException, RocksDBException {
        List<Path> tables = new ArrayList<>();
        try (var options = new Options();
                DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("records/tables"), "*.sst")) {
            for (Path file : files) {
                try (var reader = new SstFileReader(options)) {
                    reader.open(file.toString());
                    if (Arrays.equals(reader.getTableProperties().getColumnFamilyName(), family.getStoredName())) {
                        tables.add(file);
                    }
                }
            }
        }
        return Collections.max(
                tables, Comparator.comparingLong(file -> file.toFile().length()));
    }

    @Test
    void secondBadBlockOfABlobFileCostsOnlyItsOwnRange() throws IOException {
        writeRecords(5000, true);
        damageAndDetect(".blob", 0.3);
        assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        RangeSet firstRanges = assertOnlyLostRangesAreMissing();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("records/tables"), "*.blob")) {
            for (Path file : files) {
                try (InputStream stream = Files.newInputStream(file)) {
                    BlobFileCheck.verifyFile(file, stream);
                }
            }
        }
        records.removeIf(record -> firstRanges.contains(record.key().getToken()));
        try (var store = new TestStore(directory)) {
            store.engine.getInspection().acknowledge().run();
        }
        damageAndDetect(".blob", 0.7);
        assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        RangeSet secondRanges = assertOnlyLostRangesAreMissing();
        assertThat(secondRanges.isEmpty()).isFalse();
        assertThat(secondRanges.intersect(firstRanges).isEmpty()).isTrue();
    }

    @Test
    void rowsBeyondTheCopyLimitAreLostUpToTheEndOfTheirFile() throws IOException {
        writeRecords(500, true);
        damageAndDetect(".sst", 0.5);
        assertThat(trySalvage(100_000)).isTrue();
        assertThat(assertOnlyLostRangesAreMissing().getRingFraction()).isBetween(0.15, 0.6);
    }

    @Test
    void levelZeroOfTablesBeyondTheCopyLimitIsNotSalvaged() throws IOException {
        writeRecords(500, false);
        damageAndDetect(".sst", 0.5);
        assertThat(trySalvage(100_000)).isFalse();
    }

    @Test
    void damagedListOfLostRangesMeansAllRanges() throws IOException {
        writeRecords(500, true);
        try (DataDirectory files = DataDirectory.open(directory)) {
            new LostRangesFile(files).writeRanges(RangeSet.of(new TokenRange(1, 2)));
        }
        TestFiles.invertByte(directory.resolve("records/LOST_RANGES"), 6);
        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.ALL);
    }

    private boolean trySalvage(long maxCopyBytes) throws IOException {
        try (DataDirectory files = DataDirectory.open(directory)) {
            return TableSalvage.trySalvage(files, TestStore.SMALL, maxCopyBytes);
        }
    }

    private void writeRecords(int valueBytes, boolean compacted) throws IOException {
        records.addAll(TestStore.createRecords(0, TOTAL_BYTES / valueBytes, valueBytes));
        try (var store = new TestStore(directory, StorageSettings.DEFAULT)) {
            store.writeAll(records);
        }
        // The smaller memory makes the opening move the log to a few tables, too few for a compaction.
        new TestStore(directory).close();
        if (compacted) {
            compactTables();
        }
    }

    /** It would fail on a bad block that has remained. */
    private void compactTables() throws IOException {
        try (var cold = new ColdStore(directory.resolve("records/tables"), TestStore.SMALL)) {
            cold.compact(TokenRange.ALL);
        }
    }

    private void damageAndDetect(String suffix, double position) throws IOException {
        try (var store = new TestStore(directory)) {
            Path file = TestFiles.findLargestFile(directory.resolve("records/tables"), suffix);
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.allocate(4096), (long) (position * Files.size(file)) & -4096);
            }
            assertThatThrownBy(store::scanAll).hasCauseInstanceOf(StorageException.class);
        }
    }

    private RangeSet assertOnlyLostRangesAreMissing() throws IOException {
        try (var store = new TestStore(directory)) {
            RangeSet lostRanges = store.engine.getInspection().lostRanges();
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll())
                    .isEqualTo(records.stream()
                            .filter(record -> !lostRanges.contains(record.key().getToken()))
                            .sorted((first, second) -> first.key().compareTo(second.key()))
                            .toList());
            return lostRanges;
        }
    }
}
