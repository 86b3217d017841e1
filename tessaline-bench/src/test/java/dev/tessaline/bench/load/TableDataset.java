package dev.tessaline.bench.load;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.cold.TableFiles;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Records that are written straight into the tables of a stopped node, on all CPUs. They have the generator's keys and
 * values, and key numbers above those of its workload. Immutable.
 */
public final class TableDataset {
    /** With values of 512 bytes, a partition gives a file of the size that compactions write. */
    private static final int KEYS_PER_PARTITION = 180_000;

    private static final int PAGE_BYTES = 1 << 20;
    private static final int RUN_ID = 1;
    private static final int VALUE_ID = 1;

    private final ValueCodec codec;
    private final Version version = new Version(System.currentTimeMillis() * 1000, 0);

    /** The first token of each partition. */
    private final long[] firstTokens;

    private final List<int[]> keyIndexesByPartition;

    /** Creates the dataset of the keys of {@code workload}. */
    public TableDataset(Workload workload) {
        codec = new ValueCodec(workload, RUN_ID);
        long[] tokens = new long[workload.getTotalKeyCount()];
        Arrays.parallelSetAll(tokens, keyIndex -> createKey(keyIndex).getToken());
        long[] sortedTokens = tokens.clone();
        Arrays.parallelSort(sortedTokens);
        firstTokens = IntStream.iterate(0, index -> index < tokens.length, index -> index + KEYS_PER_PARTITION)
                .mapToLong(index -> sortedTokens[index])
                .toArray();
        List<IntStream.Builder> builders =
                Arrays.stream(firstTokens).mapToObj(_ -> IntStream.builder()).toList();
        for (int keyIndex = 0; keyIndex < tokens.length; keyIndex++) {
            int index = Arrays.binarySearch(firstTokens, tokens[keyIndex]);
            builders.get(index >= 0 ? index : -index - 2).add(keyIndex);
        }
        keyIndexesByPartition =
                builders.stream().map(builder -> builder.build().toArray()).toList();
    }

    /** Writes the files in {@code directory}, which must be on the file system of {@code store}, and ingests them. */
    public void writeRecords(ColdStore store, Path directory) throws IOException {
        long checkpoint = store.loadCheckpoint();
        forEachPartition(partition -> {
            try (TableFiles files = store.createTableFiles(directory.resolve("partition-" + partition), true, 0)) {
                for (KeyedValue record : createRecords(partition)) {
                    files.addRecord(record);
                }
                files.finishFiles();
                synchronized (store) {
                    store.ingestFiles(files, checkpoint);
                }
            }
        });
    }

    /** Throws unless {@code store} has every record, with its version and value. It may have others. */
    public void verifyRecords(RecordDatabase store) {
        forEachPartition(partition -> {
            List<KeyedValue> expectedRecords = createRecords(partition);
            var range = new TokenRange(
                    firstTokens[partition], expectedRecords.getLast().key().getToken());
            int matchCount = 0;
            Page<KeyedValue> page = null;
            while (page == null || !page.complete()) {
                Key lastKey = page == null ? null : page.items().getLast().key();
                page = store.scan(ScanKind.RECORDS, range, lastKey, PAGE_BYTES);
                for (KeyedValue record : page.items()) {
                    if (matchCount < expectedRecords.size() && record.equals(expectedRecords.get(matchCount))) {
                        matchCount++;
                    }
                }
            }
            if (matchCount < expectedRecords.size()) {
                throw new IllegalStateException("the record of %s is missing or differs"
                        .formatted(expectedRecords.get(matchCount).key()));
            }
        });
    }

    private Key createKey(int keyIndex) {
        return Key.of(codec.encodeKeyAtIndex(keyIndex));
    }

    private List<KeyedValue> createRecords(int partition) {
        return Arrays.stream(keyIndexesByPartition.get(partition))
                .mapToObj(keyIndex -> new KeyedValue(
                        createKey(keyIndex),
                        new VersionedValue(version, codec.encodeValue(keyIndex, VALUE_ID), VersionedValue.NO_EXPIRY)))
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
    }

    private void forEachPartition(PartitionAction action) {
        IntStream.range(0, keyIndexesByPartition.size()).parallel().forEach(partition -> {
            try {
                action.run(partition);
            } catch (IOException | RocksDBException e) {
                throw new IllegalStateException("partition %d failed".formatted(partition), e);
            }
        });
    }

    @FunctionalInterface
    private interface PartitionAction {
        void run(int partition) throws IOException, RocksDBException;
    }
}
