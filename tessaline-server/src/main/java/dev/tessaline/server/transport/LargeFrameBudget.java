package dev.tessaline.server.transport;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of large frames in one direction, over all connections of a node. A connection must accept one frame
 * of any size, so limits per connection would allow a value of the maximum size for every peer and loop. Thread-safe.
 */
final class LargeFrameBudget {
    /** Smaller frames are not counted, so they touch no shared state and are never refused. */
    static final int MIN_FRAME_BYTES = 256 << 10;

    private final Semaphore freeBytes;
    private final int limitBytes;
    private final AtomicLong starvationCount = new AtomicLong();

    LargeFrameBudget(long maxBytes) {
        limitBytes = Math.clamp(maxBytes, FrameCodec.MAX_FRAME_BYTES, Integer.MAX_VALUE);
        freeBytes = new Semaphore(limitBytes);
    }

    static boolean isLargeFrame(int frameBytes) {
        return frameBytes >= MIN_FRAME_BYTES;
    }

    /** A connection that holds {@code heldBytes} gets no more unless as much is free, so a frozen peer cannot take all. */
    boolean tryReserve(int frameBytes, long heldBytes) {
        return !isLargeFrame(frameBytes)
                || (heldBytes + frameBytes <= freeBytes.availablePermits() && freeBytes.tryAcquire(frameBytes));
    }

    /** Like {@link #tryReserve}, for a connection whose peer does not answer. All of those together leave half of the budget free. */
    boolean tryReserveForSilentPeer(int frameBytes, long heldBytes) {
        return tryReserve(frameBytes, Math.max(heldBytes, Math.min(limitBytes / 2, limitBytes - frameBytes)));
    }

    /** Records that a connection that holds nothing, and whose peer answers, got no room. Silent ones then give up theirs. */
    void recordStarvation() {
        starvationCount.incrementAndGet();
    }

    long getStarvationCount() {
        return starvationCount.get();
    }

    void release(int frameBytes) {
        if (isLargeFrame(frameBytes)) {
            freeBytes.release(frameBytes);
        }
    }
}
