package dev.tessaline.core.repair.protocol;

import java.util.Arrays;

/**
 * A set of the fingerprints of recent writes, which forgets the oldest. Nearly every change that a peer reports was written
 * here at the same time, so a hit among the local writes saves a storage lookup. A miss only costs that lookup.
 */
public final class FingerprintCache {
    /** The slots of one set are adjacent in memory, and ordered from newest to oldest. */
    private static final int SLOTS_PER_SET = 4;

    private final long[] slots;

    public FingerprintCache(int sizeBytes) {
        slots = new long[Integer.highestOneBit(Math.max(SLOTS_PER_SET, sizeBytes / Long.BYTES))];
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

    public void clear() {
        Arrays.fill(slots, 0);
    }

    private int getSetIndex(long fingerprint) {
        return (int) fingerprint & (slots.length - SLOTS_PER_SET);
    }
}
