package dev.tessaline.server.transport;

import java.util.concurrent.Semaphore;

/**
 * Bounds the memory of large frames in one direction, over all connections of a node. A connection must accept one frame
 * of any size, so limits per connection would allow a value of the maximum size for every peer and loop. Thread-safe.
 */
final class LargeFrameBudget {
    /** Smaller frames are not counted, so they touch no shared state and are never refused. */
    static final int MIN_FRAME_BYTES = 256 << 10;

    private final Semaphore freeBytes;

    LargeFrameBudget(long maxBytes) {
        freeBytes = new Semaphore(Math.clamp(maxBytes, FrameCodec.MAX_FRAME_BYTES, Integer.MAX_VALUE));
    }

    static boolean isLargeFrame(int frameBytes) {
        return frameBytes >= MIN_FRAME_BYTES;
    }

    /** A connection that holds {@code heldBytes} gets no more unless as much is free, so a frozen peer cannot take all. */
    boolean tryReserve(int frameBytes, long heldBytes) {
        return !isLargeFrame(frameBytes)
                || (heldBytes + frameBytes <= freeBytes.availablePermits() && freeBytes.tryAcquire(frameBytes));
    }

    void release(int frameBytes) {
        if (isLargeFrame(frameBytes)) {
            freeBytes.release(frameBytes);
        }
    }
}
