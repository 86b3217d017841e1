package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import dev.tessaline.server.transport.DescriptorLimits;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap and the open files of storage depend on its settings, and not on its history. */
class ResourceBoundTest {
    @TempDir
    Path directory;

    @Test
    void theIndexFollowsTheLogIfALoadVisitsSlotsInTurn() throws IOException {
        VersionedValue value = TestStore.createValue(1, 1);
        try (DataDirectory files = DataDirectory.open(directory)) {
            RocksDatabase.loadNativeLibrary(directory);
            try (RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                    var writer = new RecordWriter(records, new StorageHealth(files, _ -> {}))) {
                for (int slot = 1000; slot < 1060; slot++) {
                    long firstToken = KeyTokens.getSlotRange(slot).first();
                    writer.commit(List.of(new Mutation.Merge(IntStream.range(0, 1000)
                            .mapToObj(index -> new KeyedValue(new Key(firstToken + index, new byte[1]), value))
                            .toList())));
                }

                // The log holds 5,600 of the 60,000 keys, and a key takes at most two cells.
                assertThat(records.hot().countIndexCells()).isLessThan(KeyTokens.SLOT_COUNT + 30_000);
            }
        }
    }

    /** The tables have applied the first erasure, and have rows in its range that are newer than the log's entries. */
    @Test
    void opensALogWhoseKeysExceedTheMemory() throws IOException {
        NavigableMap<Key, KeyedValue> expected = new TreeMap<>();
        var loadedRange = new TokenRange(0, Long.MAX_VALUE / 2);
        var erasedRange = new TokenRange(Long.MIN_VALUE, Long.MIN_VALUE / 2);
        try (var store = new TestStore(directory, new StorageSettings(16 << 20))) {
            List<KeyedValue> first = TestStore.createRecords(0, 20_000, 10);
            store.loadRecords(
                    TokenRange.ALL,
                    first.subList(0, 1000).stream()
                            .sorted(Comparator.comparing(KeyedValue::key))
                            .toList());
            store.writeAll(first);
            first.forEach(record -> expected.put(record.key(), record));

            TestStore.mutate(done -> store.session.deleteRanges(RangeSet.of(loadedRange), done));
            List<KeyedValue> loaded = expected.values().stream()
                    .filter(record -> loadedRange.contains(record.key().getToken()))
                    .limit(100)
                    .map(record -> new KeyedValue(record.key(), TestStore.createValue(1, 5000)))
                    .toList();
            store.loadRecords(loadedRange, loaded);
            TestStore.mutate(done -> store.session.deleteRanges(RangeSet.of(erasedRange), done));
            expected.keySet()
                    .removeIf(key -> loadedRange.contains(key.getToken()) || erasedRange.contains(key.getToken()));
            loaded.forEach(record -> expected.put(record.key(), record));

            List<KeyedValue> last = first.subList(500, 1500).stream()
                    .map(record -> new KeyedValue(record.key(), TestStore.createValue(30_000, 20)))
                    .toList();
            store.writeAll(last);
            last.forEach(record -> expected.put(record.key(), record));
            TestStore.mutate(done -> store.session.purge(List.of(last.getFirst().getHeader()), done));
            expected.remove(last.getFirst().key());
        }

        for (int opening = 0; opening < 2; opening++) {
            try (var store = new TestStore(directory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll()).isEqualTo(List.copyOf(expected.values()));
            }
        }
    }

    @Test
    @Tag("slow")
    void opensALogWhoseIndexExceedsTheHeap() throws Exception {
        int keyCount = 2_000_000;
        try (var store = new TestStore(directory.resolve("data"), new StorageSettings(512 << 20))) {
            for (int start = 0; start < keyCount; start += 10_000) {
                store.writeAll(TestStore.createRecords(start, 10_000, 10));
            }
        }

        ChildJvm.runMain(KeyCountCheck.class, "48m", Map.of(), directory, Integer.toString(keyCount));
    }

    @Test
    void keepsFewFilesOpenUnderALowLimit() throws IOException {
        RocksDatabase.loadNativeLibrary(directory);
        long descriptorLimit = DescriptorLimits.ofProcess().descriptorCount();
        setDescriptorLimit(512);
        try (var cold = new ColdStore(directory, TestStore.SMALL)) {
            List<KeyedValue> records = TestStore.createRecords(0, 130, 5000);
            for (KeyedValue record : records) {
                cold.write(List.of(new LogChange.OfKey(record.key(), record.value(), false)), 0);
                cold.flush();
            }
            assertThat(cold.scan(ScanKind.RECORDS, RangeSet.ALL, null, Long.MAX_VALUE)
                            .items())
                    .containsExactlyInAnyOrderElementsOf(records);

            assertThat(TestFiles.listOpenFiles())
                    .filteredOn(file -> file.toString().endsWith(".blob"))
                    .hasSizeLessThan(100);
        } finally {
            setDescriptorLimit(descriptorLimit);
        }
    }

    @Test
    void readOfALargeColdValueAllocatesItOnce() throws IOException {
        KeyedValue large =
                TestStore.createRecords(0, 1, VersionedValue.MAX_VALUE_BYTES).getFirst();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        RocksDatabase.loadNativeLibrary(directory);
        try (var cold = new ColdStore(directory, TestStore.SMALL)) {
            cold.write(List.of(new LogChange.OfKey(large.key(), large.value(), false)), 0);
            cold.flush();
            RecordBuffer record = RecordBuffer.of(large.key(), null);

            // The first read, and any after a collection, also allocate the thread's row buffer.
            long minAllocatedBytes = Long.MAX_VALUE;
            long totalAllocatedBytes = 0;
            long startCollectionCount = countCollections();
            for (int count = 0; count < 8; count++) {
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                cold.getReader().read(record, VersionedValue.MAX_VALUE_BYTES);
                long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
                minAllocatedBytes = Math.min(minAllocatedBytes, allocatedBytes);
                totalAllocatedBytes += allocatedBytes;
                assertThat(large.value().equals(record.toRecord())).isTrue();
            }

            assertThat(minAllocatedBytes).isLessThan(VersionedValue.MAX_VALUE_BYTES + (64L << 10));
            long rowBufferCount = 1 + countCollections() - startCollectionCount;
            assertThat(totalAllocatedBytes / VersionedValue.MAX_VALUE_BYTES).isLessThanOrEqualTo(8 + rowBufferCount);
        }
    }

    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    /** The heaps are those of {@code --memory 1536m} and {@code 2g}, in which these values are the smallest with pages of their own. */
    @ParameterizedTest
    @CsvSource({
        "384m, 1048576, -XX:+UseZGC",
        "512m, 2097152, -XX:+UseZGC",
        "384m, 1048576, -XX:+UseG1GC -XX:G1HeapRegionSize=2m"
    })
    void fullCommitQueueTakesNoMoreHeapThanItsLimit(String heapSize, String valueBytes, String collector)
            throws Exception {
        ChildJvm.runMain(QueueHeapCheck.class, heapSize, Map.of("JAVA_TOOL_OPTIONS", collector), directory, valueBytes);
    }

    static final class QueueHeapCheck {
        private static final long MAX_QUEUED_BYTES = 60 << 20;

        public static void main(String[] arguments) {
            List<KeyedValue> records = TestStore.createRecords(0, 1, Integer.parseInt(arguments[1]));
            var queue = new CommitQueue(MAX_QUEUED_BYTES, Integer.MAX_VALUE);
            long startBytes = measureUsedHeapBytes();

            while (!queue.isFull()) {
                var merge = new Mutation.Merge(records);
                queue.add(new CommitQueue.Request(merge, merge.getSizeBytes(), Runnable::run, _ -> {}));
            }

            assertThat(measureUsedHeapBytes() - startBytes)
                    .isBetween(MAX_QUEUED_BYTES * 3 / 4, MAX_QUEUED_BYTES * 5 / 4);
            while (!queue.isIdle()) {
                assertThat(queue.takeGroup()).isNotEmpty();
            }
            assertThat(queue.getQueuedBytes()).isZero();
        }

        private static long measureUsedHeapBytes() {
            System.gc();
            return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        }
    }

    private static void setDescriptorLimit(long limit) throws IOException {
        TestFiles.runProgram("prlimit", "--pid=" + ProcessHandle.current().pid(), "--nofile=" + limit + ":");
    }

    static final class KeyCountCheck {
        public static void main(String[] arguments) throws IOException {
            try (var store = new TestStore(Path.of(arguments[0], "data"), new StorageSettings(32 << 20))) {
                int keyCount = 0;
                for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
                    keyCount += store.scanHeaders(KeyTokens.getSlotRange(slot), 1000)
                            .size();
                }
                assertThat(keyCount).isEqualTo(Integer.parseInt(arguments[1]));
            }
        }
    }
}
