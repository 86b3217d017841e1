package dev.tessaline.core.repair;

import java.util.Arrays;

/**
 * The fingerprints of recent durable local writes, direct-mapped. Nearly every change that a peer reports was written
 * here at the same time, so a hit saves a storage lookup. A miss only costs that lookup.
 */
final class FingerprintCache {
    private final long[] slots;

    FingerprintCache(int sizeBytes) {
        slots = new long[Integer.highestOneBit(Math.max(1, sizeBytes / Long.BYTES))];
    }

    void add(long fingerprint) {
        slots[getIndex(fingerprint)] = fingerprint;
    }

    boolean contains(long fingerprint) {
        return slots[getIndex(fingerprint)] == fingerprint;
    }

    void clear() {
        Arrays.fill(slots, 0);
    }

    private int getIndex(long fingerprint) {
        return (int) fingerprint & (slots.length - 1);
    }
}
