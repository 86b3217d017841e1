package dev.tessaline.server.resp.limits;

/** Predicts the size of the next value that one connection reads from those that it has read. Confined to its loop. */
public final class ValueSizeEstimator {
    private static final int DECAY_DIVISOR = 4;

    private int lastBytes;
    private int previousBytes;
    private int recentMaxBytes;

    /** Returns the likely size. One large value among small ones does not raise it. */
    public int getLikelyBytes() {
        return Math.min(lastBytes, previousBytes);
    }

    /** Returns a high estimate, which follows the largest recent value. */
    public int getRecentMaxBytes() {
        return recentMaxBytes;
    }

    /** Notes a value that is known to exist but is not read yet. */
    public void expectValue(int valueBytes) {
        recentMaxBytes = Math.max(recentMaxBytes, valueBytes);
    }

    public void recordValue(int valueBytes) {
        previousBytes = lastBytes;
        lastBytes = valueBytes;
        recentMaxBytes = Math.max(valueBytes, recentMaxBytes - recentMaxBytes / DECAY_DIVISOR);
    }
}
