package dev.tessaline.core.repair.protocol;

import java.util.Arrays;

/**
 * The fingerprints of recent durable local writes. Nearly every change that a peer reports was written
 * here at the same time, so a hit saves a storage lookup. A miss only costs that lookup.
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
        boolean found = false;
        // Without an early exit there is no mispredicted branch, so the cache misses of successive lookups overlap.
        for (int way = 0; way < SLOTS_PER_SET; way++) {
            found |= slots[index + way] == fingerprint;
        }
        return found;
    }

    public void clear() {
        Arrays.fill(slots, 0);
    }

    private int getSetIndex(long fingerprint) {
        return (int) fingerprint & (slots.length - SLOTS_PER_SET);
    }
}
