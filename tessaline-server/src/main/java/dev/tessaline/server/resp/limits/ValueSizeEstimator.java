package dev.tessaline.server.resp.limits;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;

/** Predicts the size of the next value that one connection reads from those that it has read. Confined to its loop. */
public final class ValueSizeEstimator {
    /** Reserving up to this much is cheaper than repeating a query, so such a maximum decays slowly. */
    private static final int MAX_CHEAP_BYTES = 16 << 10;

    private static final int FAST_DECAY_SHIFT = 2;
    private static final int SLOW_DECAY_SHIFT = 9;
    private static final int INITIAL_READ_COUNT = 16;

    private int meanBytes;
    private int recentMaxBytes;
    private long valueCount;

    public int getMeanBytes() {
        return meanBytes;
    }

    /** Returns the memory to reserve for a value, which few exceed. */
    public int getHighBytes() {
        return Math.clamp(
                recentMaxBytes + recentMaxBytes / 8L,
                RecordBuffer.MAX_REUSED_VALUE_BYTES,
                VersionedValue.MAX_VALUE_BYTES);
    }

    /** Returns how many reads may rely on the estimate at once. Each value that it rests on allows one more. */
    public long getMaxReadCount() {
        return INITIAL_READ_COUNT + valueCount;
    }

    /** Returns whether the estimate rests on too few values to be reliable. */
    public boolean hasFewValues() {
        return valueCount < INITIAL_READ_COUNT;
    }

    public void recordValue(int valueBytes) {
        valueCount++;
        meanBytes += (valueBytes - meanBytes) >> FAST_DECAY_SHIFT;
        int decayShift = recentMaxBytes > MAX_CHEAP_BYTES ? FAST_DECAY_SHIFT : SLOW_DECAY_SHIFT;
        recentMaxBytes = Math.max(valueBytes, recentMaxBytes - (recentMaxBytes >> decayShift));
    }
}
