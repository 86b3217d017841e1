package dev.tessaline.server.storage.records;

import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import java.lang.foreign.MemorySegment;

/**
 * Loads the entry headers that a reader of the log is about to visit into the processor's cache. Each entry's offset depends
 * on the previous entry, so a reader takes its cache misses one at a time. Walking several frames in turn overlaps them.
 * Confined to one thread.
 */
final class FramePrefetcher {
    private static final int MAX_FRAME_COUNT = 12;

    private final RingLog log;
    private final long endPosition;
    private final long[] offsets = new long[MAX_FRAME_COUNT];
    private final long[] endOffsets = new long[MAX_FRAME_COUNT];
    private long prefetchedPosition;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private volatile long prefetchSink;

    FramePrefetcher(RingLog log, long endPosition) {
        this.log = log;
        this.endPosition = endPosition;
    }

    /** Prefetches some frames from {@code position} on, unless an earlier call has covered the first of them. */
    void prefetchFrames(long position) {
        if (position < prefetchedPosition) {
            return;
        }
        prefetchedPosition = position;
        int frameCount = 0;
        while (frameCount < MAX_FRAME_COUNT && prefetchedPosition < endPosition) {
            FrameHeader frame = log.readHeader(prefetchedPosition);
            if (frame == null) {
                break;
            }
            offsets[frameCount] = log.getOffset(frame.getPayloadStart());
            endOffsets[frameCount] = Math.min(offsets[frameCount] + frame.payloadBytes(), log.getUsableBytes());
            frameCount++;
            prefetchedPosition = log.getNextPosition(frame);
        }
        touchEntries(frameCount);
    }

    /** A frame that is overwritten meanwhile yields wrong sizes, which only make the walk useless. */
    private void touchEntries(int frameCount) {
        MemorySegment memory = log.getMemory();
        long sum = 0;
        for (boolean advanced = true; advanced; ) {
            advanced = false;
            for (int index = 0; index < frameCount; index++) {
                long offset = offsets[index];
                if (offset < endOffsets[index]) {
                    sum += LogEntry.peek(memory, offset);
                    offsets[index] = offset + LogEntry.read(memory, offset).getSizeBytes();
                    advanced = true;
                }
            }
        }
        prefetchSink = sum;
    }
}
