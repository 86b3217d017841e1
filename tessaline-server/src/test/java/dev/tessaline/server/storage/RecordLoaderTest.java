package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load must equal a merge by version, whatever happens to its keys meanwhile. */
class RecordLoaderTest {
    private static final TokenRange LOADED_RANGE = new TokenRange(0, 999);

    @TempDir
    Path directory;

    private TestStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = new TestStore(directory);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @Test
    void loadedRecordsBypassTheLogAndBeatOlderWritesAfterARestart() throws IOException {
        ChangeCursor cursor = store.session.getChangeCursor();
        List<KeyedValue> records = List.of(createRecord(1, 50, 100), createRecord(2, 50, 100_000));
        store.loadRecords(LOADED_RANGE, records);
        restart();

        store.writeAll(List.of(createRecord(1, 49, 100), createRecord(2, 49, 100)));

        assertThat(store.scanAll()).isEqualTo(records);
        assertThat(store.readChanges(cursor, RangeSet.ALL, 10)).isEmpty();
    }

    @Test
    void aRecentRecordGoesToTheLog() {
        ChangeCursor cursor = store.session.getChangeCursor();
        KeyedValue recent = createRecord(2, System.currentTimeMillis() * 1000, 100);

        store.loadRecords(LOADED_RANGE, List.of(createRecord(1, 50, 100), recent));

        assertThat(store.readChanges(cursor, RangeSet.ALL, 10)).containsExactly(recent.getHeader());
    }

    @Test
    void writesBeforeTheCommitMergeByVersion() {
        RecordLoader loader = appendRecords(createRecord(1, 50, 100), createRecord(2, 50, 100));
        store.writeAll(List.of(createRecord(1, 49, 100), createRecord(2, 51, 100)));

        TestStore.mutate(loader::commit);
        store.wrapLog();

        assertThat(scanLoadedRange()).containsExactly(createRecord(1, 50, 100), createRecord(2, 51, 100));
    }

    @Test
    void aWriteBeforeTheCommitReplacesTheSideRowsOfALoadedRecord() {
        KeyedValue value = createRecord(1, 51, 100);
        RecordLoader loader =
                appendRecords(new KeyedValue(value.key(), VersionedValue.createTombstone(new Version(50, 1))));
        store.writeAll(List.of(value));

        TestStore.mutate(loader::commit);
        store.wrapLog();

        assertThat(store.scanPurgeCandidates(LOADED_RANGE, 10)).isEmpty();
    }

    @Test
    void theCommitFailsIfANewerWriteHasLeftTheLog() {
        RecordLoader loader = appendRecords(createRecord(1, 50, 100));
        store.writeAll(List.of(createRecord(1, 51, 100)));
        store.wrapLog();

        assertThatThrownBy(() -> TestStore.mutate(loader::commit)).hasMessageContaining("a checkpoint reached");
        assertThat(scanLoadedRange()).containsExactly(createRecord(1, 51, 100));
    }

    @Test
    void anEarlierErasureIsNotRepeatedByARestartOrACheckpoint() throws IOException {
        store.loadRecords(LOADED_RANGE, List.of(createRecord(1, 60, 100), createRecord(2, 60, 100)));
        TestStore.mutate(done -> store.session.deleteRanges(RangeSet.ALL, done));
        store.loadRecords(LOADED_RANGE, List.of(createRecord(1, 50, 100)));

        restart();
        assertThat(scanLoadedRange()).containsExactly(createRecord(1, 50, 100));
        store.wrapLog();
        assertThat(scanLoadedRange()).containsExactly(createRecord(1, 50, 100));
    }

    @Test
    void anAbandonedLoadLeavesNothing() throws IOException {
        appendRecords(createRecord(1, 50, 100_000)).close();
        assertThat(store.scanAll()).isEmpty();

        store.close();
        assertThat(directory.resolve("records/loading")).isEmptyDirectory();
    }

    private RecordLoader appendRecords(KeyedValue... records) {
        RecordLoader loader = store.session.openLoader(LOADED_RANGE);
        TestStore.mutate(done -> loader.append(List.of(records), done));
        return loader;
    }

    private List<KeyedValue> scanLoadedRange() {
        return store.scan(LOADED_RANGE, 1 << 20);
    }

    private void restart() throws IOException {
        store.close();
        openStore();
    }

    private static KeyedValue createRecord(long token, long timestamp, int sizeBytes) {
        return new KeyedValue(new Key(token, new byte[] {(byte) token}), TestStore.createValue(timestamp, sizeBytes));
    }
}
