package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.hot.PurgeSchedule;
import dev.tessaline.server.storage.records.PurgeScanner;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeScanTest {
    @TempDir
    Path directory;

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
