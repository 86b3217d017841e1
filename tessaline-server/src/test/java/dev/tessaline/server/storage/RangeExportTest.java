package dev.tessaline.server.storage;

import static dev.tessaline.server.storage.TestStore.createRecords;
import static dev.tessaline.server.storage.TestStore.createValue;
import static dev.tessaline.server.storage.TestStore.mutate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies ranges of one storage engine to another through {@link RangeExports}. */
@Tag("slow")
class RangeExportTest {
    private static final StorageSettings SETTINGS = new StorageSettings(16 << 20);
    private static final TokenRange MIDDLE_RANGE = new TokenRange(Long.MIN_VALUE / 4 * 3, Long.MAX_VALUE / 4 * 3);
    private static final long HIGH_TIMESTAMP = 1L << 40;
    private static final long TARGET_BYTES = 3 << 20;

    /** These fill about five files of the last level. */
    private final List<KeyedValue> baseRecords = createRecords(0, 5000, 2000);

    /** What the source must hold. */
    private final NavigableMap<Key, VersionedValue> model = new TreeMap<>();

    @TempDir
    Path directory;

    private TestStore source;
    private TestStore receiver;
    private long exportCount;

    @BeforeEach
    void openStores() throws IOException {
        source = new TestStore(directory.resolve("source"), SETTINGS);
        receiver = new TestStore(directory.resolve("receiver"), SETTINGS);
        source.activateLevel(FeatureLevel.LEVEL_5);
        writeRecords(baseRecords);
        changeSourceTables(records -> records.cold().compact(TokenRange.ALL));
    }

    @AfterEach
    void closeStores() throws IOException {
        assertThat(source.corruption).isNotDone();
        assertThat(receiver.corruption).isNotDone();
        source.close();
        receiver.close();
    }

    @Test
    void theReceiverGetsTheLatestStateOfEveryLayer() throws IOException {
        var random = new SplittableRandom(1);
        for (int layer = 0; layer < 3; layer++) {
            if (layer > 0) {
                changeSourceTables(_ -> {});
            }
            changeRecords(random, HIGH_TIMESTAMP + 2L * layer);
        }

        List<RangeExport> exports = copyRange(MIDDLE_RANGE);

        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(MIDDLE_RANGE));
        assertThat(receiver.scanPurgeCandidates(TokenRange.ALL, 100))
                .isNotEmpty()
                .isEqualTo(source.scanPurgeCandidates(MIDDLE_RANGE, 100));
        assertThat(countLinkedFiles(exports)).isPositive();
        receiver.close();
        changeTables("receiver", records -> records.cold().compact(TokenRange.ALL));
        receiver = new TestStore(directory.resolve("receiver"), SETTINGS);
        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(MIDDLE_RANGE));
    }

    @Test
    void anErasureOfTheSourceRemovesTheRowsOfItsBaseFiles() {
        var erasedRange = new TokenRange(0, Long.MAX_VALUE / 64);
        mutate(completion -> source.session.deleteRanges(RangeSet.of(erasedRange), completion));
        model.keySet().removeIf(key -> erasedRange.contains(key.getToken()));

        List<RangeExport> exports = copyRange(TokenRange.ALL);

        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(TokenRange.ALL));
        assertThat(countLinkedFiles(exports)).isPositive();
    }

    @Test
    void anErasureOnBothSidesOfARangeDoesNotPreventLinks() {
        RangeSet erasedRanges = RangeSet.of(MIDDLE_RANGE).complement();
        mutate(completion -> source.session.deleteRanges(erasedRanges, completion));

        List<RangeExport> exports = copyRange(MIDDLE_RANGE);

        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(MIDDLE_RANGE));
        assertThat(countLinkedFiles(exports)).isPositive();
    }

    @Test
    void anErasureDeletesWholeFilesAndUncoversNoRow() throws IOException {
        changeRecords(new SplittableRandom(1), HIGH_TIMESTAMP);
        changeSourceTables(_ -> {});
        mutate(completion -> source.session.deleteRanges(RangeSet.of(MIDDLE_RANGE), completion));
        model.keySet().removeIf(key -> MIDDLE_RANGE.contains(key.getToken()));

        changeSourceTables(records -> assertThat(records.cold().getFileBytes()).isLessThan(8_000_000));

        assertThat(source.scanAll()).isEqualTo(getExpectedRecords(TokenRange.ALL));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAnExportOfTheErasedRangeKeepsItsFiles(boolean overlaps) throws IOException {
        var exportedRange = new TokenRange(MIDDLE_RANGE.last() + (overlaps ? 0 : 1), Long.MAX_VALUE);

        changeSourceTables(records -> {
            long initialBytes = records.cold().getFileBytes();
            try (var _ = records.cold().openExport(exportedRange, TARGET_BYTES, directory.resolve("export"))) {
                records.cold()
                        .eraseRanges(
                                RangeSet.of(MIDDLE_RANGE),
                                0,
                                records.hot().getLog().getHead());
            }
            assertThat(records.cold().getFileBytes() > initialBytes).isEqualTo(overlaps);
        });
    }

    @Test
    void largeValuesAreSplitIntoSeveralExports() throws IOException {
        List<KeyedValue> records = createRecords(10_000, 700, 100_000);
        // Every second value compresses, and the last ones stay in the log.
        IntStream.range(0, 350)
                .forEach(index -> Arrays.fill(
                        Objects.requireNonNull(records.get(2 * index).value().value()), 1000, 100_000, (byte) index));
        writeRecords(records.subList(0, 690));
        changeSourceTables(_ -> {});
        writeRecords(records.subList(690, 700));

        List<RangeExport> exports = copyRange(MIDDLE_RANGE);

        assertThat(exports)
                .allSatisfy(export ->
                        assertThat(StoreFile.sumSizeBytes(export.files())).isLessThan(2 * TARGET_BYTES));
        assertThat(exports.stream()
                        .mapToLong(export -> StoreFile.sumSizeBytes(export.files()))
                        .sum())
                .isLessThan(40_000_000);
        getExpectedRecords(MIDDLE_RANGE)
                .forEach(record -> assertThat(receiver.read(record.key())).isEqualTo(record.value()));
        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(MIDDLE_RANGE));
    }

    @Test
    void writesBeforeAndAfterTheImportMergeByVersion() throws IOException {
        Key olderBefore = baseRecords.get(10).key();
        Key newerBefore = baseRecords.get(11).key();
        Key olderAfter = baseRecords.get(12).key();
        Key promised = baseRecords.get(13).key();
        Key olderAfterRestart = baseRecords.get(14).key();
        Key reported = baseRecords.get(15).key();
        var laterVersion = new Version(3 * HIGH_TIMESTAMP, WriteKind.PLAIN.createWriteId(0));
        source.write(
                reported,
                new VersionedValue(
                        new Version(HIGH_TIMESTAMP, laterVersion.writeId()).withInheritedHistory(),
                        new byte[1],
                        VersionedValue.NO_EXPIRY));
        var promise = new Version(2 * HIGH_TIMESTAMP, 1);
        source.write(promised, VersionedValue.createPlaceholder(promise));
        receiver.write(olderBefore, createValue(1, 10));
        receiver.write(newerBefore, createValue(HIGH_TIMESTAMP, 10));

        copyRange(TokenRange.ALL);
        receiver.write(olderAfter, createValue(1, 10));
        // The summary of the versions, which lets a write skip the tables, must be durable too.
        receiver.close();
        receiver = new TestStore(directory.resolve("receiver"), SETTINGS);
        receiver.write(olderAfterRestart, createValue(1, 10));
        receiver.write(reported, new VersionedValue(laterVersion, new byte[1], VersionedValue.NO_EXPIRY));
        receiver.write(promised, createValue(HIGH_TIMESTAMP + 1, 10));

        assertThat(receiver.read(olderBefore)).isEqualTo(model.get(olderBefore));
        assertThat(receiver.read(newerBefore)).isEqualTo(createValue(HIGH_TIMESTAMP, 10));
        assertThat(receiver.read(olderAfter)).isEqualTo(model.get(olderAfter));
        assertThat(receiver.read(olderAfterRestart)).isEqualTo(model.get(olderAfterRestart));
        assertThat(receiver.read(reported).version().hasReportHistory()).isTrue();
        assertThat(receiver.read(promised).extension().promise()).isEqualTo(promise);
    }

    @Test
    void anImportFailsInsteadOfLoadingEveryHiddenValue() throws IOException {
        List<KeyedValue> records = IntStream.range(0, 200)
                .mapToObj(index -> new KeyedValue(
                        Key.of("large:" + index),
                        new VersionedValue(new Version(2, 1), new byte[100_000], VersionedValue.NO_EXPIRY)))
                .toList();
        writeRecords(records);
        changeSourceTables(_ -> {});
        records.forEach(record -> receiver.write(record.key(), createValue(1, 10)));
        RangeExport export = Objects.requireNonNull(TestStore.<@Nullable RangeExport>query(
                callback -> source.session.getExports().createExport(1, TokenRange.ALL, 0, Long.MAX_VALUE, callback)));

        assertThatThrownBy(() -> tryImport(export)).hasMessageContaining("older writes hide more than");

        records.forEach(record -> receiver.write(record.key(), record.value()));
        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(TokenRange.ALL));
    }

    @Test
    void anEarlierPurgeInTheLogHidesNoImportedRecord() throws IOException {
        Key key = baseRecords.get(10).key();
        var tombstone = new KeyedValue(key, VersionedValue.createTombstone(new Version(1, 1)));
        receiver.writeAll(List.of(tombstone));
        mutate(completion -> receiver.session.purge(List.of(tombstone.getHeader()), completion));

        copyRange(TokenRange.ALL);

        assertThat(receiver.read(key)).isEqualTo(model.get(key));
        emptyReceiverLog();
        assertThat(receiver.read(key)).isEqualTo(model.get(key));
    }

    @Test
    void theFilesOmitRecentKeysAndTheirOldRows() {
        Key key = baseRecords.get(10).key();
        source.write(key, createValue(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), 10));

        List<RangeExport> exports = copyRange(TokenRange.ALL);

        assertThat(exports).flatMap(RangeExport::omittedKeys).containsExactly(key);
        assertThat(receiver.read(key)).isNull();
    }

    @Test
    void tablesWithARowOrADeletionInTheRangeRefuseAnExport() throws IOException {
        RangeExport export = createExport(TokenRange.ALL);
        Key key = getExpectedRecords(export.range()).get(10).key();
        var tombstone = new KeyedValue(key, VersionedValue.createTombstone(new Version(HIGH_TIMESTAMP, 1)));
        receiver.writeAll(List.of(tombstone));
        emptyReceiverLog();

        assertThat(TestStore.<Boolean>query(
                        callback -> receiver.session.getExports().checkImportable(export.range(), callback)))
                .isFalse();
        assertThat(tryImport(export)).isFalse();
        assertThat(receiver.scanAll()).containsExactly(tombstone);

        mutate(completion -> receiver.session.purge(List.of(tombstone.getHeader()), completion));
        emptyReceiverLog();
        assertThat(tryImport(export)).isFalse();
        assertThat(receiver.scanAll()).isEmpty();
    }

    /** The state after a failed sync of the MANIFEST: it lists the tables, of which only the spare links exist. */
    @Test
    void anOpeningRestoresTheFilesOfAFailedIngestion() throws IOException {
        writeRecords(baseRecords.stream()
                .limit(100)
                .map(record -> new KeyedValue(record.key(), createValue(HIGH_TIMESTAMP, 100)))
                .toList());
        RangeExport export = createExport(TokenRange.ALL);
        importExport(export);
        receiver.close();
        List<Long> sizes = export.files().stream().map(StoreFile::sizeBytes).toList();
        int linkCount = 0;
        for (Path table : listFiles("receiver/records/tables")) {
            if (table.toString().endsWith(".sst") && sizes.contains(Files.size(table))) {
                Files.move(table, table.resolveSibling(linkCount == 0 ? "INGESTING" : "INGESTING-" + linkCount));
                linkCount++;
            }
        }
        assertThat(linkCount).isGreaterThan(2);

        receiver = new TestStore(directory.resolve("receiver"), SETTINGS);

        assertThat(receiver.getCondition()).isEqualTo(DiskCondition.INTACT);
        assertThat(receiver.scanAll()).isEqualTo(getExpectedRecords(export.range()));
    }

    /** The log of the source wraps and its tables are compacted meanwhile. Each purged key has an old row in a base file. */
    @Test
    void exportsDuringWritesAndPurgesReviveNoRow() throws IOException {
        List<Key> keys = baseRecords.stream().map(KeyedValue::key).toList();
        var purgedCount = new AtomicInteger();
        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < 4000; index += 10) {
                purgeKeys(keys.subList(index, index + 10), HIGH_TIMESTAMP);
                purgedCount.set(index + 10);
                source.writeAll(createRecords(10_000 + index % 500, 50, 3000).stream()
                        .map(record ->
                                new KeyedValue(record.key(), createValue(HIGH_TIMESTAMP + purgedCount.get(), 3000)))
                        .toList());
            }
        });
        for (int round = 0; round < 3 || !writer.isDone(); round++) {
            List<Key> purgedKeys = keys.subList(0, purgedCount.get());
            copyRange(TokenRange.ALL);
            purgedKeys.forEach(key -> assertThat(receiver.read(key)).isNull());
            baseRecords
                    .subList(4000, 5000)
                    .forEach(record -> assertThat(receiver.read(record.key())).isEqualTo(record.value()));
            replaceReceiver(round);
        }
        writer.join();
    }

    /** Overwrites, deletes and purges some keys, and gives some a large value or an expiry. */
    private void changeRecords(SplittableRandom random, long timestamp) {
        List<KeyedValue> changes = new ArrayList<>();
        List<Key> purgedKeys = new ArrayList<>();
        for (KeyedValue record : baseRecords) {
            var version = new Version(timestamp, 1);
            switch (random.nextInt(40)) {
                case 0 -> changes.add(new KeyedValue(record.key(), createValue(timestamp, 100)));
                case 1 -> changes.add(new KeyedValue(record.key(), createValue(timestamp, 5000)));
                case 2 -> changes.add(new KeyedValue(record.key(), VersionedValue.createTombstone(version)));
                case 3 ->
                    changes.add(
                            new KeyedValue(record.key(), new VersionedValue(version, new byte[10], HIGH_TIMESTAMP)));
                case 4, 5 -> purgedKeys.add(record.key());
                default -> {}
            }
        }
        writeRecords(changes);
        purgeKeys(purgedKeys, timestamp);
        purgedKeys.forEach(model::remove);
    }

    private void writeRecords(List<KeyedValue> records) {
        records.stream().gather(Gatherers.windowFixed(50)).forEach(source::writeAll);
        records.forEach(record -> model.put(record.key(), record.value()));
    }

    private void purgeKeys(List<Key> keys, long timestamp) {
        List<KeyedValue> tombstones = keys.stream()
                .map(key -> new KeyedValue(key, VersionedValue.createTombstone(new Version(timestamp, 1))))
                .toList();
        source.writeAll(tombstones);
        mutate(completion -> source.session.purge(
                tombstones.stream().map(KeyedValue::getHeader).toList(), completion));
    }

    private List<KeyedValue> getExpectedRecords(TokenRange range) {
        return model.entrySet().stream()
                .filter(entry -> range.contains(entry.getKey().getToken()))
                .map(entry -> new KeyedValue(entry.getKey(), entry.getValue()))
                .toList();
    }

    private List<RangeExport> copyRange(TokenRange range) {
        List<RangeExport> exports = new ArrayList<>(List.of(createExport(range)));
        while (exports.getLast().range().last() < range.last()) {
            exports.add(createExport(new TokenRange(exports.getLast().range().last() + 1, range.last())));
        }
        exports.forEach(this::importExport);
        return exports;
    }

    private RangeExport createExport(TokenRange range) {
        return Objects.requireNonNull(TestStore.<@Nullable RangeExport>query(
                callback -> source.session.getExports().createExport(++exportCount, range, 0, TARGET_BYTES, callback)));
    }

    private void importExport(RangeExport export) {
        assertThat(tryImport(export)).isTrue();
    }

    private boolean tryImport(RangeExport export) {
        export.files()
                .forEach(file -> assertThat(receiver.stageFile(file, source.readFile(file)))
                        .isTrue());
        RecordLoader loader = receiver.session.openLoader(export.range());
        try {
            return TestStore.<Boolean>query(callback -> loader.commitExport(export, callback));
        } finally {
            loader.close();
        }
    }

    /** All links of a file have one version. */
    private long countLinkedFiles(List<RangeExport> exports) {
        List<Long> tableVersions = TestStore.query(source.session.getFiles()::listTableFiles).stream()
                .map(StoreFile::version)
                .toList();
        return exports.stream()
                .flatMap(export -> export.files().stream())
                .filter(file -> tableVersions.contains(file.version()))
                .count();
    }

    private void changeSourceTables(TableChange change) throws IOException {
        source.close();
        changeTables("source", change);
        source = new TestStore(directory.resolve("source"), SETTINGS);
    }

    private void emptyReceiverLog() throws IOException {
        receiver.close();
        changeTables("receiver", _ -> {});
        receiver = new TestStore(directory.resolve("receiver"), SETTINGS);
    }

    private void replaceReceiver(int round) throws IOException {
        receiver.close();
        receiver = new TestStore(directory.resolve("receiver-" + round), SETTINGS);
    }

    /** Moves all records of a closed store to its tables, and then runs {@code change}. */
    private void changeTables(String name, TableChange change) throws IOException {
        try (DataDirectory data = DataDirectory.open(directory.resolve(name));
                RecordDatabase records = RecordDatabase.open(data, SETTINGS)) {
            new Checkpoint(records).advanceTo(records.getPosition());
            change.changeTables(records);
        }
    }

    private List<Path> listFiles(String name) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            return files.sorted().toList();
        }
    }

    @FunctionalInterface
    private interface TableChange {
        void changeTables(RecordDatabase records) throws IOException;
    }
}
