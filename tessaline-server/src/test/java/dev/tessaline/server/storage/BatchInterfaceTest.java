package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The deadlines and size limits of reads and writes. */
class BatchInterfaceTest {
    private static final int LARGE_VALUE_BYTES = VersionedValue.MAX_VALUE_BYTES;
    private static final Key KEY = Key.of("large");

    @TempDir
    Path directory;

    @Test
    void dropsAWriteWhoseDeadlinePassesInTheQueue() throws IOException {
        List<KeyedValue> records = TestStore.createRecords(0, 3, 10);
        try (var store = new TestStore(directory)) {
            Queue<String> outcomes = new ConcurrentLinkedQueue<>();
            var blocked = new CompletableFuture<Object>();
            var released = new CompletableFuture<Object>();
            store.session.writeAll(List.of(), _ -> {
                blocked.complete(null);
                released.join();
            });
            blocked.join();
            for (int index = 0; index < records.size(); index++) {
                KeyedValue record = records.get(index);
                long deadlineNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(index == 1 ? 0 : 1);
                store.session.write(
                        PackedRecords.of(List.of(record)),
                        deadlineNanos,
                        failure -> outcomes.add(record.key() + (failure == null ? " stored" : " failed")));
            }
            released.complete(null);
            store.writeAll(List.of());

            assertThat(outcomes).containsExactly("key:0 stored", "key:1 failed", "key:2 stored");
            assertThat(store.scanAll()).containsExactlyInAnyOrder(records.get(0), records.get(2));
        }
    }

    @Test
    void marksTheRecordsThatItStoresUnchanged() throws IOException {
        Key promisedKey = Key.of("promised");
        PackedRecords records = PackedRecords.of(List.of(
                new KeyedValue(KEY, TestStore.createValue(5, 10)),
                new KeyedValue(KEY, TestStore.createValue(4, 10)),
                new KeyedValue(KEY, TestStore.createValue(6, 10)),
                new KeyedValue(promisedKey, TestStore.createValue(5, 10))));
        try (var store = new TestStore(directory)) {
            store.write(promisedKey, VersionedValue.createPlaceholder(new Version(9, 1)));

            TestStore.mutate(done -> store.session.write(records, RecordStore.NO_DEADLINE, done));
        }

        assertThat(IntStream.range(0, 4).filter(records::isStoredUnchanged)).containsExactly(0, 2);
        records.clear();
        assertThat(records.isStoredUnchanged(0)).isFalse();
    }

    @Test
    void dropsAReadWhoseDeadlineHasPassed() throws IOException {
        try (var store = new TestStore(directory)) {
            assertThatThrownBy(() -> TestStore.mutate(
                            done -> store.session.read(RecordBuffer.of(KEY, null), 1, System.nanoTime() - 1, done)))
                    .hasMessageContaining("deadline");
        }
    }

    @Test
    void reportsTheLengthOfAColdValueWithoutLoadingIt() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (TestStore store = createStoreWithColdValue()) {
            RecordBuffer record = RecordBuffer.of(KEY, null);
            var allocatedBytes = new CompletableFuture<Long>();

            store.session.read(
                    record,
                    LARGE_VALUE_BYTES - 1,
                    RecordStore.NO_DEADLINE,
                    _ -> allocatedBytes.complete(threads.getCurrentThreadAllocatedBytes()));

            assertThat(allocatedBytes.join()).isLessThan(LARGE_VALUE_BYTES);
            assertThat(record.getValueLength()).isEqualTo(LARGE_VALUE_BYTES);
            assertThat(record.isValueLoaded()).isFalse();
        }
    }

    @Test
    void aBusyLoopStopsTheLoadingOfLargeValuesButNotOfSmallOnes() throws Exception {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        try (TestStore store = createStoreWithColdValue()) {
            KeyedValue small = TestStore.createRecords(0, 1, 5000).getFirst();
            store.loadRecords(TokenRange.ALL, List.of(small));
            RecordStore session = store.engine.openSession(TestStore.createLoop(tasks::add));
            for (int count = 0; count < 10; count++) {
                session.read(RecordBuffer.of(KEY, null), LARGE_VALUE_BYTES, RecordStore.NO_DEADLINE, _ -> {});
            }

            for (int count = 0; count < 10; count++) {
                Runnable delivery = tasks.take();
                assertThat(store.read(small.key())).isEqualTo(small.value());
                Thread.sleep(count == 0 ? 300 : 0);
                assertThat(tasks).hasSizeLessThan(3);
                delivery.run();
            }
        }
    }

    private TestStore createStoreWithColdValue() throws IOException {
        var store = new TestStore(directory);
        store.loadRecords(TokenRange.ALL, List.of(new KeyedValue(KEY, TestStore.createValue(1, LARGE_VALUE_BYTES))));
        return store;
    }
}
