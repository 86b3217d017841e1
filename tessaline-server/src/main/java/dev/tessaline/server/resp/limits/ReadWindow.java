package dev.tessaline.server.resp.limits;

/**
 * Limits the concurrent reads of one connection by the size of their values. A size is unknown until the read completes,
 * so the window starts small and follows the largest recent value. Confined to the connection's loop.
 */
public final class ReadWindow {
    private static final long WINDOW_BYTES = 8 << 20;
    private static final long INITIAL_VALUE_BYTES = 1 << 20;

    private long expectedValueBytes = INITIAL_VALUE_BYTES;
    private int pendingReadCount;
    private int lastValueBytes;
    private int previousValueBytes;

    /** Returns the likely size of the next value. One large value among small ones does not raise it. */
    public int predictValueBytes() {
        return Math.min(lastValueBytes, previousValueBytes);
    }

    public boolean isFull() {
        return pendingReadCount * expectedValueBytes >= WINDOW_BYTES;
    }

    public void startRead() {
        pendingReadCount++;
    }

    /** A failure widens the window too. Otherwise a pipeline without a quorum would try only a few reads before its deadline. */
    public void cancelRead() {
        pendingReadCount--;
        expectedValueBytes -= expectedValueBytes / 4;
    }

    public void finishRead(int valueBytes) {
        pendingReadCount--;
        previousValueBytes = lastValueBytes;
        lastValueBytes = valueBytes;
        expectedValueBytes = Math.max(valueBytes, expectedValueBytes - expectedValueBytes / 4);
    }
}
