package dev.tessaline.core.repair.protocol;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/**
 * A set of the fingerprints of recent writes, which forgets the oldest. Nearly every change that a peer reports was written
 * here at the same time, so a hit among the local writes saves a storage lookup. A miss only costs that lookup.
 */
public final class FingerprintCache {
    /** The slots of one set are adjacent in memory, and ordered from newest to oldest. */
    private static final int SLOTS_PER_SET = 8;

    /** Collectors align large arrays, so after the 16-byte header this many slots put each set in one cache line. */
    private static final int PADDING_SLOT_COUNT = 6;

    private static final int PREFETCH_COUNT = 128;

    private final long[] slots;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long prefetchSink;

    public FingerprintCache(int sizeBytes) {
        slots = new long[PADDING_SLOT_COUNT + Integer.highestOneBit(Math.max(SLOTS_PER_SET, sizeBytes / Long.BYTES))];
    }

    public void add(long fingerprint) {
        int index = getSetIndex(fingerprint);
        for (int way = SLOTS_PER_SET - 1; way > 0; way--) {
            slots[index + way] = slots[index + way - 1];
        }
        slots[index] = fingerprint;
    }

    public boolean contains(long fingerprint) {
        int index = getSetIndex(fingerprint);
        long zeroFlags = 0;
        // Without a branch per slot there is none to mispredict, so the cache misses of successive lookups overlap.
        for (int way = 0; way < SLOTS_PER_SET; way++) {
            long difference = slots[index + way] ^ fingerprint;
            zeroFlags |= (difference - 1) & ~difference;
        }
        return zeroFlags < 0;
    }

    /** Adds the results of {@code source} for the indexes below {@code count}. */
    public void addAll(int count, IntToLongFunction source) {
        long[] group = new long[PREFETCH_COUNT];
        for (int startIndex = 0; startIndex < count; startIndex += PREFETCH_COUNT) {
            int groupSize = Math.min(PREFETCH_COUNT, count - startIndex);
            for (int index = 0; index < groupSize; index++) {
                group[index] = source.applyAsLong(startIndex + index);
            }
            prefetchSets(group, 0);
            for (int index = 0; index < groupSize; index++) {
                add(group[index]);
            }
        }
    }

    /** Returns those of {@code fingerprints} that the cache does not contain, in their order. */
    public long[] findMissing(long[] fingerprints) {
        LongStream.Builder missing = LongStream.builder();
        for (int index = 0; index < fingerprints.length; index++) {
            if (index % PREFETCH_COUNT == 0) {
                prefetchSets(fingerprints, index);
            }
            if (!contains(fingerprints[index])) {
                missing.add(fingerprints[index]);
            }
        }
        return missing.build().toArray();
    }

    public void clear() {
        Arrays.fill(slots, 0);
    }

    /** Loads the next sets into the processor's cache. In so short a loop, many misses overlap. */
    private void prefetchSets(long[] fingerprints, int startIndex) {
        long sum = 0;
        int endIndex = Math.min(fingerprints.length, startIndex + PREFETCH_COUNT);
        for (int index = startIndex; index < endIndex; index++) {
            int setIndex = getSetIndex(fingerprints[index]);
            sum += slots[setIndex] + slots[setIndex + SLOTS_PER_SET - 1];
        }
        prefetchSink = sum;
    }

    private int getSetIndex(long fingerprint) {
        return PADDING_SLOT_COUNT + ((int) fingerprint & (slots.length - PADDING_SLOT_COUNT - SLOTS_PER_SET));
    }
}
