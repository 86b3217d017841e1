package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.log.LogReader;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads without locks while the log wraps every few commits. */
class ConcurrentReadTest {
    private static final int KEY_COUNT = 400;
    private static final int VALUE_BYTES = 3000;

    private final List<Key> keys = IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Key.of("{" + index % 4 + "}" + index))
            .sorted()
            .toList();
    private final AtomicLongArray acknowledged = new AtomicLongArray(KEY_COUNT);
    private final AtomicLongArray promised = new AtomicLongArray(KEY_COUNT);
    private final AtomicBoolean stopped = new AtomicBoolean();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void readersSeeNoStaleMissingOrTornValue(boolean resizableLog, boolean withPrepares) throws Exception {
        try (var store = new TestStore(directory);
                ExecutorService readers = Executors.newCachedThreadPool()) {
            if (resizableLog) {
                store.activateLatestFormat();
            }
            store.writeAll(keys.stream()
                    .map(key -> new KeyedValue(key, TestStore.createValue(0, VALUE_BYTES)))
                    .toList());
            List<Future<?>> results = new ArrayList<>();
            results.add(readers.submit(() -> scanUntilStopped(store)));
            for (int index = 0; index < Integer.getInteger("tessaline.storage.readers", 2); index++) {
                results.add(readers.submit(() -> readUntilStopped(store)));
            }
            try {
                writeBatches(store, withPrepares);
            } finally {
                stopped.set(true);
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    @Test
    void readStartsAgainIfTheLogWrapsOverItsEntry() throws IOException {
        Key key = keys.getFirst();
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(files.getRoot());
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
                var writer = new LogWriter(records, files, Runnable::run, Runnable::run);
                TestStore.appendRecord(writer, key, TestStore.createValue(0, 50_000));
                RecordBuffer record = RecordBuffer.of(key, null);
                long address = records.hot().readHeader(record, record);

                for (int timestamp = 1; timestamp <= 30; timestamp++) {
                    TestStore.appendRecord(writer, key, TestStore.createValue(timestamp, 50_000));
                }

                try (LogReader reader = records.hot().getLog().openReader(0)) {
                    assertThat(records.hot().loadValue(address, record, reader)).isFalse();
                }
                assertThat(records.read(key)).isEqualTo(TestStore.createValue(30, 50_000));
            }
        }
    }

    @Test
    void readOfAHeaderUpdateStartsAgainIfALaterRecordReachesTheTables() throws IOException {
        Key key = keys.getFirst();
        try (var store = new TestStore(directory)) {
            store.write(key, TestStore.createValue(1, VALUE_BYTES));
            store.write(key, VersionedValue.createPlaceholder(new Version(2, 1)));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            RecordBuffer record = RecordBuffer.of(key, null);
            long address = records.hot().readHeader(record, record);

            TestStore.appendRecord(
                    new LogWriter(records, files, Runnable::run, Runnable::run),
                    key,
                    TestStore.createValue(3, VALUE_BYTES));
            new Checkpoint(records).advanceTo(Long.MAX_VALUE);

            assertThat(records.loadBaseValue(address, record, VALUE_BYTES)).isFalse();
        }
    }

    /** A reply keeps the record until its client reads it. The sizes are those of a reused array and of a shared one. */
    @ParameterizedTest
    @ValueSource(ints = {VALUE_BYTES, 50_000})
    void recordThatWasCopiedFromTheLogSurvivesAWrap(int valueBytes) throws IOException {
        Key key = keys.getFirst();
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(files.getRoot());
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
                var writer = new LogWriter(records, files, Runnable::run, Runnable::run);
                TestStore.appendRecord(writer, key, TestStore.createValue(0, valueBytes));
                RecordBuffer reply = RecordBuffer.of(key, null);
                RecordBuffer header = RecordBuffer.of(key, null);
                long address = records.hot().readHeader(header, header);
                assertThat(records.tryRead(reply, valueBytes)).isTrue();

                for (int timestamp = 1; timestamp <= 30; timestamp++) {
                    TestStore.appendRecord(writer, key, TestStore.createValue(timestamp, 50_000));
                }

                try (LogReader reader = records.hot().getLog().openReader(0)) {
                    assertThat(records.hot().loadValue(address, header, reader)).isFalse();
                }
                assertThat(reply.toRecord()).isEqualTo(TestStore.createValue(0, valueBytes));
            }
        }
    }

    private void writeBatches(TestStore store, boolean withPrepares) {
        var random = new SplittableRandom(1);
        for (int timestamp = 1; timestamp < Integer.getInteger("tessaline.storage.batches", 200); timestamp++) {
            VersionedValue value = TestStore.createValue(timestamp, VALUE_BYTES);
            int[] indexes = random.ints(20, 0, KEY_COUNT).toArray();
            store.writeAll(IntStream.of(indexes)
                    .mapToObj(index -> new KeyedValue(keys.get(index), value))
                    .toList());
            for (int index : indexes) {
                acknowledged.set(index, timestamp);
            }
            if (withPrepares) {
                writePrepares(store, random.ints(60, 0, KEY_COUNT).toArray(), timestamp);
            }
        }
    }

    private void writePrepares(TestStore store, int[] indexes, int timestamp) {
        VersionedValue prepare = VersionedValue.createPlaceholder(new Version(timestamp, 2));
        store.writeAll(IntStream.of(indexes)
                .mapToObj(index -> new KeyedValue(keys.get(index), prepare))
                .toList());
        for (int index : indexes) {
            promised.set(index, timestamp);
        }
    }

    private void readUntilStopped(TestStore store) {
        for (int index = 0; !stopped.get(); index = (index + 1) % KEY_COUNT) {
            long minTimestamp = acknowledged.get(index);
            long minPromise = promised.get(index);
            checkValue(store.read(keys.get(index)), minTimestamp, minPromise);
        }
    }

    private void scanUntilStopped(TestStore store) {
        while (!stopped.get()) {
            long[] minTimestamps =
                    IntStream.range(0, KEY_COUNT).mapToLong(acknowledged::get).toArray();
            long[] minPromises =
                    IntStream.range(0, KEY_COUNT).mapToLong(promised::get).toArray();
            List<KeyedValue> records = store.scan(TokenRange.ALL, 100_000);
            assertThat(records.stream().map(KeyedValue::key).toList()).isEqualTo(keys);
            IntStream.range(0, KEY_COUNT)
                    .forEach(index -> checkValue(records.get(index).value(), minTimestamps[index], minPromises[index]));
        }
    }

    private static void checkValue(VersionedValue value, long minTimestamp, long minPromise) {
        assertThat(value.extension().promise().timestampMicros()).isGreaterThanOrEqualTo(minPromise);
        assertThat(value.version().timestampMicros()).isGreaterThanOrEqualTo(minTimestamp);
        assertThat(value.withExtension(RecordExtension.NONE))
                .isEqualTo(TestStore.createValue(value.version().timestampMicros(), VALUE_BYTES));
    }
}
