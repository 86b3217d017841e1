package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overwrites keys whose values take much less than the memory. */
class ShortLapTest {
    private static final StorageSettings SETTINGS = new StorageSettings(64 << 20, 0);
    private static final int VALUE_BYTES = 2000;
    private static final int BATCH_SIZE = 160;

    /** The number of writes that fill the log which fits in memory. */
    private static final int LOG_WRITE_COUNT = (int) (SETTINGS.getLogBytes() / (VALUE_BYTES + 56));

    private static final int KEY_COUNT = LOG_WRITE_COUNT / 4;

    @TempDir
    Path directory;

    private final NavigableMap<Key, KeyedValue> expected = new TreeMap<>();
    private final List<RecordHeader> changes = new ArrayList<>();
    private int writeCount;

    @Test
    void aLapHoldsLittleMoreThanOneRoundAndTheChangeLogKeepsItsLength() throws IOException {
        try (TestStore store = openStore()) {
            ChangeCursor cursor = store.session.getChangeCursor();
            writeValues(store, LOG_WRITE_COUNT * 2 / 3, number -> number % KEY_COUNT);

            assertThat(store.readChanges(cursor, RangeSet.ALL, 500)).isEqualTo(changes);

            writeValues(store, LOG_WRITE_COUNT / 2, number -> number % KEY_COUNT);

            assertThat(store.readChanges(cursor, RangeSet.ALL, 500)).isNull();
        }
        try (TestStore store = openStore()) {
            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }

        assertThat(getLogFileBytes()).isLessThan(SETTINGS.getLogBytes() / 2);
        assertThat(areTablesEmpty()).isTrue();
    }

    @Test
    @Tag("slow")
    void keysThatAreWrittenOnceDoNotKeepTheLapsLong() throws IOException {
        try (TestStore store = openStore()) {
            writeValues(store, 2 * LOG_WRITE_COUNT, number -> number % KEY_COUNT);
            writeValues(store, 1, _ -> KEY_COUNT);
            writeValues(store, 3 * LOG_WRITE_COUNT, number -> number % KEY_COUNT);

            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, SETTINGS)) {
            assertThat(records.hot().getLog().getUsedBytes(records.getPosition()))
                    .isLessThan(SETTINGS.getLogBytes() / 2);
        }
    }

    /** About 2% of the entries are still live at the length of a short lap, and 1 in 10 million at that of the memory. */
    @Test
    @Tag("slow")
    void fewOfTheKeysThatAreOverwrittenAtRandomReachTheTables() throws IOException {
        var random = new SplittableRandom(1);
        try (TestStore store = openStore()) {
            writeValues(store, 4 * LOG_WRITE_COUNT, _ -> random.nextInt(LOG_WRITE_COUNT / 16));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, SETTINGS)) {
            assertThat(records.cold().getProperty("rocksdb.estimate-num-keys")).isLessThan(writeCount / 500);
        }
    }

    @Test
    @Tag("slow")
    void theLapsGrowAgainWithTheRound() throws IOException {
        try (TestStore store = openStore()) {
            writeValues(store, LOG_WRITE_COUNT, number -> number % KEY_COUNT);
            writeValues(store, 3 * LOG_WRITE_COUNT, number -> number % (3 * KEY_COUNT));

            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }
        try (TestStore store = openStore()) {
            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }

        assertThat(getLogFileBytes()).isGreaterThan(SETTINGS.getLogBytes() * 3 / 4);
    }

    /** The new keys start at each quarter of a lap, and together with the former ones fill most of the log that fits in memory. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    @Tag("slow")
    void newHotKeysSendNoRecordToTheTables(int quarterCount) throws IOException {
        try (TestStore store = openStore()) {
            writeValues(store, 2 * KEY_COUNT + quarterCount * KEY_COUNT * 3 / 8, number -> number % KEY_COUNT);
            assertThat(getLogFileBytes()).isLessThan(SETTINGS.getLogBytes() / 2);

            writeValues(store, 2 * KEY_COUNT, number -> KEY_COUNT + number);
        }
        assertThat(areTablesEmpty()).isTrue();
        try (TestStore store = openStore()) {
            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
            writeValues(store, 3 * LOG_WRITE_COUNT, number -> number % KEY_COUNT);
            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }
    }

    /** A batch has 330 KB, so a larger step of the position is a skip. */
    @Test
    @Tag("slow")
    void cursorsCrossASkipAlsoAfterARestart() throws IOException {
        ChangeCursor cursor;
        try (TestStore store = openStore()) {
            writeValues(store, 2 * KEY_COUNT + KEY_COUNT * 3 / 8, number -> number % KEY_COUNT);
            do {
                assertThat(writeCount).as("writes before a skip").isLessThan(5 * KEY_COUNT);
                cursor = store.session.getChangeCursor();
                changes.clear();
                writeValues(store, BATCH_SIZE, number -> KEY_COUNT + number);
                assertThat(store.readChanges(cursor, RangeSet.ALL, 7)).isEqualTo(changes);
            } while (store.session.getChangeCursor().position() - cursor.position() < 3 << 20);
        }
        try (TestStore store = openStore()) {
            writeValues(store, BATCH_SIZE, number -> KEY_COUNT + number);

            assertThat(store.readChanges(cursor, RangeSet.ALL, 7)).isEqualTo(changes);
        }
    }

    /** Release 0.6.0 cannot read a lap that skips, and only a short lap does. */
    @Test
    @Tag("slow")
    void lapsStayLongWhileTheNodeMayReturnToTheEarlierRelease() throws IOException {
        try (var store = new TestStore(directory, SETTINGS)) {
            store.activateLevel(FeatureLevel.LEVEL_4);
            writeValues(store, 2 * LOG_WRITE_COUNT, number -> number % KEY_COUNT);
        }

        assertThat(getLogFileBytes()).isGreaterThan(SETTINGS.getLogBytes() * 3 / 4);
    }

    private TestStore openStore() throws IOException {
        var store = new TestStore(directory, SETTINGS);
        store.activateLatestFormat();
        return store;
    }

    /** Each batch waits for the running checkpoint, so no size depends on the speed of the host. */
    private void writeValues(TestStore store, int count, IntUnaryOperator keyChooser) {
        for (int start = 0; start < count; start += BATCH_SIZE) {
            List<KeyedValue> batch = new ArrayList<>();
            while (batch.size() < Math.min(BATCH_SIZE, count - start)) {
                var record = new KeyedValue(
                        Key.of("key:" + keyChooser.applyAsInt(writeCount)),
                        TestStore.createValue(++writeCount, VALUE_BYTES));
                batch.add(record);
                changes.add(record.getHeader());
                expected.put(record.key(), record);
            }
            store.writeAll(batch);
            CompletableFuture.runAsync(() -> {}, store.engine.getCheckpointThread())
                    .join();
        }
    }

    private long getLogFileBytes() throws IOException {
        return Files.size(directory.resolve("records/ring.log"));
    }

    private boolean areTablesEmpty() throws IOException {
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, SETTINGS)) {
            return records.cold().isEmpty(RangeSet.ALL);
        }
    }
}
