package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceReclaimerTest {
    private static final int DATA_BYTES = 4_000_000;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "values of {0} bytes, purged: {1}")
    @CsvSource({"2000, false", "2000, true", "20000, false", "20000, true"})
    void returnsTheSpaceOfErasedRecords(int valueBytes, boolean purged) throws Exception {
        List<KeyedValue> records = TestStore.createRecords(0, DATA_BYTES / valueBytes, valueBytes);
        ChangeCursor cursor;
        try (var store = new TestStore(directory)) {
            records.stream().gather(Gatherers.windowFixed(records.size() / 20)).forEach(store::writeAll);
            Mutation erasure = purged
                    ? new Mutation.Purge(
                            records.stream().map(KeyedValue::getHeader).toList())
                    : new Mutation.DeleteRanges(RangeSet.ALL);
            TestStore.mutate(done -> StoreModel.submit(store.session, erasure, done));
            cursor = store.session.getChangeCursor();
        }

        reclaimSpaceAndAwaitSize(DATA_BYTES / 10);
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            store.writeAll(records.subList(0, 1));
            assertThat(store.scanAll()).containsExactly(records.getFirst());
            assertThat(store.readChanges(cursor, RangeSet.ALL, 10))
                    .containsExactly(records.getFirst().getHeader());
        }
    }

    /** On a full disk, RocksDB can complete a flush that it has reported as failed. The caller then repeats the erasure. */
    @Test
    void compactsRangesWhoseErasureWasRepeated() throws Exception {
        var erased = RangeSet.of(new TokenRange(0, Long.MAX_VALUE));
        try (var store = new TestStore(directory)) {
            store.loadRecords(
                    TokenRange.ALL,
                    TestStore.createRecords(0, 20, 2000).stream()
                            .sorted(Comparator.comparing(KeyedValue::key))
                            .toList());
            TestStore.mutate(done -> store.session.deleteRanges(erased, done));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            var _ = records.cold().eraseRanges(erased, 0, records.hot().getLog().getHead());

            records.applyErasures();

            assertThat(records.hot().getErasedRanges().takeUnreclaimed()).isEqualTo(erased);
        }
    }

    @Test
    void compactsRangesThatWereErasedBeforeARestart() throws Exception {
        try (var store = new TestStore(directory)) {
            store.loadRecords(
                    TokenRange.ALL,
                    TestStore.createRecords(0, 400, 2000).stream()
                            .sorted(Comparator.comparing(KeyedValue::key))
                            .toList());
            TestStore.mutate(done -> store.session.deleteRanges(RangeSet.of(new TokenRange(0, Long.MAX_VALUE)), done));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            records.applyErasures();
        }

        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            SpaceReclaimer reclaimer = createReclaimer(files, records);
            reclaimer.run();
            reclaimer.run();

            assertThat(records.cold().getFileBytes()).isLessThan(600_000);
        }
    }

    @Test
    void rewritesBlobFilesThatAreMostlyGarbage() throws Exception {
        List<KeyedValue> values = TestStore.createRecords(0, 400, 2 * DATA_BYTES / 400);
        var erased = new TokenRange(Long.MIN_VALUE, Long.MAX_VALUE / 4 * 3);
        try (var store = new TestStore(directory)) {
            values.stream().gather(Gatherers.windowFixed(20)).forEach(store::writeAll);
            TestStore.mutate(done -> store.session.deleteRanges(RangeSet.of(erased), done));
        }
        runReclaimerUntilTablesFit(DATA_BYTES / 2);
        try (var store = new TestStore(directory)) {
            assertThat(store.scanAll())
                    .containsExactlyInAnyOrderElementsOf(values.stream()
                            .filter(record -> !erased.contains(record.key().getToken()))
                            .toList());
        }
    }

    @Test
    @Tag("slow")
    void returnsTheSpaceOfStreamedLargeValuesThatAreOverwritten() throws Exception {
        int valueBytes = 50_000;
        List<KeyedValue> streamed = TestStore.createRecords(0, 400, valueBytes).stream()
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
        List<KeyedValue> written = streamed.stream()
                .map(record -> new KeyedValue(
                        record.key(),
                        TestStore.createValue(1000 + record.value().version().timestampMicros(), valueBytes)))
                .toList();
        try (var store = new TestStore(directory)) {
            store.loadRecords(TokenRange.ALL, streamed);
            written.stream().gather(Gatherers.windowFixed(10)).forEach(store::writeAll);
        }

        runReclaimerUntilTablesFit(3L * valueBytes * written.size() / 2);

        try (var store = new TestStore(directory)) {
            assertThat(store.scanAll()).isEqualTo(written);
        }
    }

    @Test
    void recoversWritesThatFollowATruncation() throws IOException {
        List<KeyedValue> values = TestStore.createRecords(0, 3, 100);
        try (var store = new TestStore(directory)) {
            store.writeAll(values.subList(0, 2));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            var writer = new LogWriter(records, files, Runnable::run, Runnable::run);
            writer.truncate();
            TestStore.appendRecord(
                    writer, values.getLast().key(), values.getLast().value());
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(values);
        }
    }

    private static SpaceReclaimer createReclaimer(DataDirectory files, RecordDatabase records) {
        return new SpaceReclaimer(
                records,
                new LogWriter(records, files, Runnable::run, Runnable::run),
                new StorageHealth(files, _ -> {}),
                Runnable::run);
    }

    private void runReclaimerUntilTablesFit(long limitBytes) throws IOException, InterruptedException {
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            SpaceReclaimer reclaimer = createReclaimer(files, records);
            for (int attempt = 0; TestFiles.getSizeBytes(files.getTablesDirectory()) > limitBytes; attempt++) {
                assertThat(attempt).isLessThan(600);
                reclaimer.run();
                Thread.sleep(50);
            }
        }
    }

    private void reclaimSpaceAndAwaitSize(long limitBytes) throws IOException, InterruptedException {
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            SpaceReclaimer reclaimer = createReclaimer(files, records);
            // The second run sees that the log is idle.
            reclaimer.run();
            reclaimer.run();
            // Table files are deleted in the background.
            for (int attempt = 0;
                    attempt < 600 && TestFiles.getSizeBytes(files.getRecordsDirectory()) >= limitBytes;
                    attempt++) {
                Thread.sleep(50);
            }
            assertThat(TestFiles.getSizeBytes(files.getRecordsDirectory())).isLessThan(limitBytes);
        }
    }
}
