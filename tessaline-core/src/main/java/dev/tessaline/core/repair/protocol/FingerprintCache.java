package dev.tessaline.core.repair.protocol;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/**
 * A set of the fingerprints of recent writes, which forgets the oldest. Nearly every change that a peer reports was written
 * here at the same time, so a hit among the local writes saves a storage lookup. A miss only costs that lookup.
 *
 * <p>One large hash table would miss the processor's cache and TLB at each access. So consecutive additions share a small table, a
 * <i>generation</i>, and a lookup starts at the generation of the last hit, since peers list writes in nearly the same order.
 */
public final class FingerprintCache {
    private static final long EMPTY = 0;
    private static final int SLOTS_PER_CACHE_LINE = 8;
    private static final int MIN_SLOTS_PER_GENERATION = 32_768;

    /** Every lookup searches this many generations. In a run of misses, only some search all of them. */
    private static final int NEARBY_GENERATION_COUNT = 4;

    private static final int MAX_MISSES_PER_FULL_SEARCH = 64;

    private final long[][] generations;
    private int currentIndex;
    private int currentSize;
    private int lastHitIndex;
    private int consecutiveMissCount;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long prefetchSink;

    /** Creates a cache of about {@code capacity} fingerprints, which take 16 bytes each. */
    public FingerprintCache(int capacity) {
        int slotCount = 2 * Integer.highestOneBit(Math.max(NEARBY_GENERATION_COUNT, capacity));
        int generationCount = Math.clamp(slotCount / MIN_SLOTS_PER_GENERATION, NEARBY_GENERATION_COUNT, Long.SIZE);
        generations = new long[generationCount][slotCount / generationCount];
    }

    public void add(long fingerprint) {
        if (2 * currentSize == generations[currentIndex].length) {
            currentIndex = (currentIndex + 1) % generations.length;
            currentSize = 0;
            Arrays.fill(generations[currentIndex], EMPTY);
        }
        long[] slots = generations[currentIndex];
        slots[findSlot(slots, fingerprint)] = fingerprint;
        currentSize++;
    }

    /** Adds the results of {@code source} for the indexes below {@code count}. */
    public void addAll(int count, IntToLongFunction source) {
        prefetchGeneration(currentIndex, count);
        for (int index = 0; index < count; index++) {
            add(source.applyAsLong(index));
        }
    }

    /** Returns true only if {@code fingerprint} was added since the last {@link #clear}. */
    public boolean contains(long fingerprint) {
        int searchedCount = Integer.bitCount(consecutiveMissCount) <= 1 ? generations.length : NEARBY_GENERATION_COUNT;
        for (int step = 0; step < searchedCount; step++) {
            int index = (lastHitIndex + (step % 2 == 0 ? -step / 2 : step / 2 + 1)) & (generations.length - 1);
            if (generations[index][findSlot(generations[index], fingerprint)] != EMPTY) {
                lastHitIndex = index;
                consecutiveMissCount = 0;
                return true;
            }
        }
        consecutiveMissCount = consecutiveMissCount < 2 * MAX_MISSES_PER_FULL_SEARCH
                ? consecutiveMissCount + 1
                : MAX_MISSES_PER_FULL_SEARCH + 1;
        return false;
    }

    /** Returns those of {@code fingerprints} that the cache does not find, in their order. */
    public long[] findMissing(long[] fingerprints) {
        LongStream.Builder missing = LongStream.builder();
        long prefetchedGenerations = 0;
        consecutiveMissCount = 0;
        for (long fingerprint : fingerprints) {
            if (!contains(fingerprint)) {
                missing.add(fingerprint);
            } else if ((prefetchedGenerations & (1L << lastHitIndex)) == 0) {
                prefetchedGenerations |= 1L << lastHitIndex;
                prefetchGeneration(lastHitIndex, fingerprints.length);
            }
        }
        return missing.build().toArray();
    }

    public void clear() {
        for (long[] slots : generations) {
            Arrays.fill(slots, EMPTY);
        }
    }

    /** Returns the slot that holds {@code fingerprint}, or else the empty one where it belongs. At most half of the slots are used. */
    private static int findSlot(long[] slots, long fingerprint) {
        int index = (int) fingerprint & (slots.length - 1);
        while (slots[index] != fingerprint && slots[index] != EMPTY) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    /** Loads a generation sequentially into the processor's cache, if that is faster than {@code accessCount} random misses. */
    private void prefetchGeneration(int generationIndex, int accessCount) {
        long[] slots = generations[generationIndex];
        if (accessCount * 4L >= slots.length / SLOTS_PER_CACHE_LINE) {
            long sum = 0;
            for (int index = 0; index < slots.length; index += SLOTS_PER_CACHE_LINE) {
                sum += slots[index];
            }
            prefetchSink = sum;
        }
    }
}
