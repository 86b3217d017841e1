package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.hot.PurgeSchedule;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.PurgeScanner;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeScanTest {
    private static final List<Key> KEYS =
            Stream.of("{tag}a", "{tag}b").map(Key::of).sorted().toList();
    private static final VersionedValue TOMBSTONE =
            VersionedValue.createTombstone(new Version(2, WriteKind.PLAIN.createWriteId(0)));

    @TempDir
    Path directory;

    @FunctionalInterface
    private interface ConcurrentChange {
        void apply(RecordDatabase records, RecordWriter writer) throws IOException;
    }

    @Test
    void findsRecordsThatBecomeDueAfterAnEmptyScan() throws IOException {
        KeyedValue old = createRecord("old", 3000);
        KeyedValue written = createRecord("written", 2000);
        KeyedValue loaded = createRecord("loaded", 1000);
        try (var store = new TestStore(directory)) {
            store.loadRecords(TokenRange.ALL, List.of(old));
        }
        try (var store = new TestStore(directory)) {
            assertThat(scanDueKeys(store, 2999)).isEmpty();
            store.writeAll(List.of(written));
            store.loadRecords(TokenRange.ALL, List.of(loaded));

            assertThat(scanDueKeys(store, 1000)).containsExactly("loaded");
            assertThat(scanDueKeys(store, 2000)).containsExactlyInAnyOrder("loaded", "written");
            assertThat(scanDueKeys(store, 3000)).containsExactlyInAnyOrder("loaded", "written", "old");
        }
    }

    @Test
    void skipsTheSlotOfAKeyWhoseExpiryWasExtended() throws IOException {
        KeyedValue extended = createRecord("key", 5000);
        try (var store = new TestStore(directory)) {
            store.writeAll(List.of(createRecord("key", 1000), extended));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            assertThat(new PurgeScanner(records)
                            .scanCandidates(TokenRange.ALL, null, 1000, 10)
                            .items())
                    .isEmpty();

            PurgeSchedule schedule = records.hot().getPurgeSchedule();
            assertThat(schedule.findDueSlots(0, KeyTokens.SLOT_COUNT - 1, 4999).stream())
                    .isEmpty();
            assertThat(schedule.findDueSlots(0, KeyTokens.SLOT_COUNT - 1, 5000).stream())
                    .containsExactly(KeyTokens.getSlot(extended.key().getToken()));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {VersionedValue.NO_EXPIRY, 5000, Long.MAX_VALUE})
    void omitsAnErasedTombstoneIfItsKeyIsWrittenDuringTheScan(long expiresAtMillis) throws IOException {
        scanAroundErasedTombstone((_, writer) -> writeReport(writer, expiresAtMillis));
    }

    @Test
    void omitsAnErasedTombstoneIfItsErasureLeavesTheLogDuringTheScan() throws IOException {
        scanAroundErasedTombstone((records, writer) -> {
            writeReport(writer, VersionedValue.NO_EXPIRY);
            new Checkpoint(records).advanceTo(Long.MAX_VALUE);
        });
    }

    @Test
    void omitsAnErasedTombstoneIfItsRangeIsErasedDuringTheScan() throws IOException {
        scanAroundErasedTombstone((_, writer) -> writer.deleteRanges(RangeSet.ALL));
    }

    /** A side row that no record backs stands for any way in which a scan could return an outdated candidate. */
    @Test
    void confirmsEachCandidateByAPointRead() throws IOException {
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
                for (Key key : KEYS) {
                    records.cold().write(List.of(new LogChange.OfKey(key, TOMBSTONE, false)), 0);
                }
                records.cold().write(List.of(new LogChange.OfKey(KEYS.getFirst(), null, false)), 0);

                assertThat(new PurgeScanner(records)
                                .scanCandidates(TokenRange.ALL, null, 1000, 1)
                                .items())
                        .extracting(RecordHeader::key)
                        .containsExactly(KEYS.getLast());
            }
        }
    }

    /** Runs {@code change} after the scan has read the first of {@link #KEYS}. The tables still have the erased second one. */
    private void scanAroundErasedTombstone(ConcurrentChange change) throws IOException {
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                    var writer = new RecordWriter(records, new StorageHealth(files, _ -> {}))) {
                List<KeyedValue> tombstones =
                        KEYS.stream().map(key -> new KeyedValue(key, TOMBSTONE)).toList();
                writer.commit(List.of(new Mutation.Merge(tombstones)));
                new Checkpoint(records).advanceTo(Long.MAX_VALUE);
                writer.commit(
                        List.of(new Mutation.Purge(List.of(tombstones.getLast().getHeader()))));
                ScanKind<RecordHeader> kind = ScanKind.PURGE_CANDIDATES;
                Predicate<RecordHeader> filter = header -> {
                    if (header.key().equals(KEYS.getFirst())) {
                        assertDoesNotThrow(() -> change.apply(records, writer));
                    }
                    return header.tombstone();
                };
                var interruptedKind = new ScanKind<RecordHeader>(
                        kind.family(),
                        kind.entryDecoder(),
                        kind.rowDecoder(),
                        kind.keyGetter(),
                        kind.weigher(),
                        filter);

                assertThat(records.scan(interruptedKind, TokenRange.ALL, null, 10)
                                .items())
                        .containsExactly(tombstones.getFirst().getHeader());
            }
        }
    }

    private static void writeReport(RecordWriter writer, long expiresAtMillis) throws IOException {
        var report =
                new VersionedValue(new Version(1, WriteKind.REPORT.createWriteId(0)), new byte[1], expiresAtMillis);
        writer.commit(List.of(new Mutation.Merge(List.of(new KeyedValue(KEYS.getLast(), report)))));
    }

    private static List<String> scanDueKeys(TestStore store, long dueByMillis) {
        Page<RecordHeader> page = TestStore.query(
                callback -> store.session.scanPurgeCandidates(TokenRange.ALL, null, dueByMillis, 10, callback));
        return page.items().stream().map(header -> header.key().toString()).toList();
    }

    private static KeyedValue createRecord(String key, long expiresAtMillis) {
        return new KeyedValue(
                Key.of(key), new VersionedValue(new Version(expiresAtMillis, 1), new byte[1], expiresAtMillis));
    }
}
