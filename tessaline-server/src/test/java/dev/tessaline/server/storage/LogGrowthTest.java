package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.StorageException;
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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overwrites keys in turn whose values take twice the memory. */
class LogGrowthTest {
    private static final int KEY_COUNT = 700;
    private static final int VALUE_BYTES = 3000;
    private static final int ROUND_BYTES = KEY_COUNT * VALUE_BYTES;

    @TempDir
    Path directory;

    private final NavigableMap<Key, KeyedValue> expected = new TreeMap<>();
    private long timestamp;

    @Test
    void keysThatAreOverwrittenInTurnNeverReachTheTables() throws IOException {
        for (int round = 0; round < 4; round++) {
            try (TestStore store = openStore()) {
                ChangeCursor cursor = store.session.getChangeCursor();
                writeRound(store, KEY_COUNT);

                assertThat(store.readChanges(cursor, RangeSet.ALL, 100)).hasSize(KEY_COUNT);
                assertRecords(store);
            }
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            assertThat(records.cold().isEmpty(RangeSet.ALL)).isTrue();
        }
    }

    /** A lap shrinks only as far as the lag of the checkpoint thread allows, so that lag is bounded in frames and not by the host. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theLogShrinksOnceTheKeysFitInMemory(int maxLagFrameCount) throws Exception {
        try (TestStore store = openStore()) {
            writeRound(store, KEY_COUNT);
        }
        assertThat(readUsableLogBytes()).isGreaterThan(ROUND_BYTES);
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                ExecutorService checkpointThread = Executors.newSingleThreadExecutor()) {
            var writer = new LogWriter(records, files, checkpointThread, Runnable::run);
            for (int frame = 0; frame < 300; frame++) {
                int firstIndex = 10 * frame % (KEY_COUNT / 10);
                writer.append(() -> addEntries(writer, firstIndex, 10));
                if (frame % maxLagFrameCount == 0) {
                    checkpointThread.submit(() -> {}).get();
                }
            }
        }

        assertThat(readUsableLogBytes()).isLessThan(ROUND_BYTES * 2 / 3);
        try (TestStore store = openStore()) {
            assertRecords(store);
        }
    }

    /** Each write waits for the engine's running checkpoint, so the bound does not depend on the speed of the host. */
    @Test
    void theLogOfARunningEngineShrinksOnceTheKeysFitInMemory() throws IOException {
        try (TestStore store = openStore()) {
            writeRound(store, KEY_COUNT);
        }
        assertThat(readUsableLogBytes()).isGreaterThan(ROUND_BYTES);

        try (TestStore store = openStore()) {
            for (int index = 0; index < 30 * (KEY_COUNT / 10); index += 10) {
                writeValues(store, index % (KEY_COUNT / 10), 10, VALUE_BYTES);
                waitForCheckpoint(store);
            }
        }

        assertThat(readUsableLogBytes()).isLessThan(ROUND_BYTES / 2);
        try (TestStore store = openStore()) {
            assertRecords(store);
        }
    }

    /** The lag of the engine's checkpoint thread is unbounded, so only the first large step of the shrinking is required. */
    @Test
    void theLogOfARunningEngineShrinksBelowTheFormerRound() throws IOException {
        try (TestStore store = openStore()) {
            writeRound(store, KEY_COUNT);
        }
        assertThat(readUsableLogBytes()).isGreaterThan(ROUND_BYTES);

        for (int attempt = 0; readUsableLogBytes() >= ROUND_BYTES; attempt++) {
            assertThat(attempt).isLessThan(20);
            try (TestStore store = openStore()) {
                IntStream.range(0, 30).forEach(_ -> writeRound(store, KEY_COUNT / 10));
            }
        }

        try (TestStore store = openStore()) {
            assertRecords(store);
        }
    }

    @Test
    void theLogKeepsItsSizeInTheFormatOfTheEarlierRelease() throws IOException {
        try (var store = new TestStore(directory)) {
            writeRound(store, KEY_COUNT);
        }
        assertThat(readUsableLogBytes()).isLessThan(StorageSettings.MIN_MEMORY_BYTES);
    }

    @Test
    void largeValuesDoNotGrowTheLog() throws IOException {
        try (TestStore store = openStore()) {
            writeRound(store, KEY_COUNT / 10);
            TestStore.createRecords(KEY_COUNT, 70, 10 * VALUE_BYTES).forEach(record -> store.writeAll(List.of(record)));
        }
        assertThat(readUsableLogBytes()).isLessThan(StorageSettings.MIN_MEMORY_BYTES);
    }

    @Test
    void aFewSmallLiveKeysAmongOverwrittenValuesDoNotGrowTheLog() throws IOException {
        try (TestStore store = openStore()) {
            for (int index = 0; index < 150; index++) {
                writeValues(store, 0, 10, VALUE_BYTES);
                writeValues(store, KEY_COUNT + index, 1, 1);
            }
            assertRecords(store);
        }

        assertThat(readUsableLogBytes()).isLessThan(StorageSettings.MIN_MEMORY_BYTES);
    }

    /** The keys that are written once have 1.2% of the bytes, but a small sample that meets one of their bursts finds far more. */
    @Test
    void burstsOfLiveKeysDoNotKeepTheLogLarge() throws IOException {
        var settings = new StorageSettings(8 << 20);
        var random = new SplittableRandom(1);
        try (var store = new TestStore(directory, settings)) {
            store.activateLatestFormat();
            for (int round = 0; round < 30; round++) {
                // The log grows until these keys are overwritten.
                if (round == 0 || round >= 24) {
                    writeRecords(store, createValues(100_000, 300, 1000));
                }
                List<KeyedValue> records = new ArrayList<>(createValues(0, 988, 1000));
                records.addAll(random.nextInt(records.size()), createValues(1000 + 12 * round, 12, 1000));
                records.stream().gather(Gatherers.windowFixed(100)).forEach(batch -> {
                    writeRecords(store, batch);
                    waitForCheckpoint(store);
                });
            }
            assertRecords(store);
        }

        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, settings)) {
            assertThat(Files.size(files.getLogFile())).isGreaterThan(3 * settings.getLogBytes());
            assertThat(records.hot().getLog().getUsedBytes(records.getPosition()))
                    .isLessThan(settings.getLogBytes());
        }
    }

    @Test
    void growsForARoundWhoseBytesAreMostlyInLargeValues() throws IOException {
        for (int round = 0; round < 2; round++) {
            try (TestStore store = openStore()) {
                for (int start = 0; start < KEY_COUNT / 2; start += 5) {
                    writeValues(store, start, 4, VALUE_BYTES);
                    writeValues(store, start + 4, 1, 5 * VALUE_BYTES);
                }
            }
        }
        assertThat(readUsableLogBytes()).isGreaterThan(ROUND_BYTES * 3 / 4);
    }

    @Test
    void opensAGrownLogWithAnotherMemorySetting() throws IOException {
        try (var store = new TestStore(directory, new StorageSettings(4 << 20))) {
            store.activateLatestFormat();
            for (int start = 0; start < 20_000; start += 500) {
                writeRecords(store, TestStore.createRecords(start, 500, 150));
            }
        }
        try (TestStore store = openStore()) {
            assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        }
    }

    @Test
    void reportsADamagedValueThatIsOnlyInTheFile() throws IOException {
        try (TestStore store = openStore()) {
            writeRound(store, KEY_COUNT);
            KeyedValue oldest = expected.get(Key.of("key:0"));
            Path logFile = directory.resolve("records/ring.log");
            TestFiles.invertByte(
                    logFile, TestFiles.findOffset(logFile, oldest.value().value()));

            assertThatThrownBy(() -> store.read(oldest.key())).hasCauseInstanceOf(StorageException.class);
            assertThat(store.corruption.join()).hasMessageContaining("ring.log");
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void losesNothingIfTheFileCannotGrow() throws Exception {
        try (TestStore store = openStore();
                var _ = new FileSizeLimit(ROUND_BYTES * 2 / 3)) {
            assertThatThrownBy(() -> writeRound(store, KEY_COUNT)).hasCauseInstanceOf(StorageException.class);
            assertRecords(store);
        }
        try (TestStore store = openStore()) {
            assertThat(store.scanAll()).containsAll(expected.values());
            writeRound(store, KEY_COUNT);
            assertRecords(store);
        }
    }

    private TestStore openStore() throws IOException {
        var store = new TestStore(directory);
        assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
        store.activateLatestFormat();
        return store;
    }

    private long readUsableLogBytes() throws IOException {
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            return records.hot().getLog().getUsableBytes();
        }
    }

    private static void waitForCheckpoint(TestStore store) {
        CompletableFuture.runAsync(() -> {}, store.engine.getCheckpointThread()).join();
    }

    private void writeRound(TestStore store, int keyCount) {
        writeValues(store, 0, keyCount, VALUE_BYTES);
    }

    private void writeValues(TestStore store, int firstIndex, int keyCount, int valueBytes) {
        createValues(firstIndex, keyCount, valueBytes).stream()
                .gather(Gatherers.windowFixed(10))
                .forEach(records -> writeRecords(store, records));
    }

    private List<KeyedValue> createValues(int firstIndex, int keyCount, int valueBytes) {
        return IntStream.range(firstIndex, firstIndex + keyCount)
                .mapToObj(
                        index -> new KeyedValue(Key.of("key:" + index), TestStore.createValue(++timestamp, valueBytes)))
                .toList();
    }

    private void addEntries(LogWriter writer, int firstIndex, int keyCount) throws IOException {
        for (int index = firstIndex; index < firstIndex + keyCount; index++) {
            var record = new KeyedValue(Key.of("key:" + index), TestStore.createValue(++timestamp, VALUE_BYTES));
            RecordBuffer buffer = RecordBuffer.of(record.key(), record.value());
            writer.addEntry(buffer, buffer.getValueBytes(), 0, false);
            expected.put(record.key(), record);
        }
    }

    private void writeRecords(TestStore store, List<KeyedValue> records) {
        store.writeAll(records);
        records.forEach(record -> expected.put(record.key(), record));
    }

    private void assertRecords(TestStore store) {
        assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
        assertThat(expected.values()).allMatch(record -> record.value().equals(store.read(record.key())));
    }
}
