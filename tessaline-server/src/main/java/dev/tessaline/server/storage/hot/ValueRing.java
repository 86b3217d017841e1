package dev.tessaline.server.storage.hot;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.memory.NativeMemory;
import dev.tessaline.server.storage.memory.PagePool;
import dev.tessaline.server.storage.memory.PagedRing;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * The values of the log that are in memory. It has the pages that the {@link HeaderLog} leaves, and evicts the oldest. Threads
 * use it as they do a {@link PagedRing}.
 *
 * <p>It also remembers which keys were read recently, as one bit per token hash. A node serves the values of a third of its
 * keys, and few of those are popular, so admitting only them saves most disk reads. See journal/log-larger-than-memory.md.
 */
final class ValueRing {
    static final long NOT_CACHED = -1;

    private static final int MAX_VALUE_DIVISOR = 8;
    private static final int PEEK_BYTES = 512;
    private static final int BYTES_PER_HISTORY_BYTE = 256;

    /** A read is forgotten within the time in which this multiple of the pool is evicted. */
    private static final int HISTORY_LAP_COUNT = 4;

    private final MemorySegment memory;
    private final PagedRing ring;
    private final int pageBytes;

    /** Updates race, which at worst costs a disk read. */
    private final byte[] readHistory;

    private volatile boolean recordsReads;
    private int agingIndex;
    private long tail;

    ValueRing(PagePool pool) {
        memory = pool.getMemory();
        pageBytes = pool.getPageBytes();
        readHistory =
                new byte[(int) Math.min(memory.byteSize() / BYTES_PER_HISTORY_BYTE, Integer.MAX_VALUE / Byte.SIZE)];
        ring = new PagedRing(pool, this::evictOldestPage);
    }

    /** Copies a value from {@code source}, and returns its position, or {@link #NOT_CACHED} if it is too large. */
    long append(MemorySegment source, long offset, int length) {
        if (length > memory.byteSize() / MAX_VALUE_DIVISOR) {
            return NOT_CACHED;
        }
        long position = tail;
        tail += length;
        ring.extendTo(tail);
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, ring.getContiguousBytes(position + copied));
            MemorySegment.copy(source, offset + copied, memory, ring.getOffset(position + copied), count);
            copied += count;
        }
        return position;
    }

    /** Loads the value of {@code target}, whose length is set, from {@code position}. Returns false if it was evicted. */
    boolean tryLoad(long position, RecordBuffer target) {
        int length = target.getValueLength();
        if (length > 0 && !ring.isRetained(position)) {
            return false;
        }
        byte[] value = target.prepareValue(length);
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, ring.getContiguousBytes(position + copied));
            MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, ring.getOffset(position + copied), value, copied, count);
            copied += count;
        }
        return length == 0 || ring.isRetained(position);
    }

    /** Reads from the first cache lines at {@code position}, which may be any number. */
    long peekValue(long position) {
        long offset = Math.min(ring.getOffset(position), memory.byteSize() - PEEK_BYTES);
        long sum = 0;
        for (int distance = 0; distance < PEEK_BYTES; distance += 2 * NativeMemory.CACHE_LINE_BYTES) {
            sum += memory.get(ValueLayout.JAVA_BYTE, offset + distance);
        }
        return sum;
    }

    boolean isRetained(long position) {
        return ring.isRetained(position);
    }

    /** For any thread. */
    void recordRead(long token) {
        if (recordsReads && !hasHistoryBit(token)) {
            long bit = getHistoryBit(token);
            int index = (int) (bit / Byte.SIZE);
            readHistory[index] = (byte) (readHistory[index] | (1 << (bit % Byte.SIZE)));
        }
    }

    /** Reads are recorded from the first call on, so a node whose keys fit in memory does not pay for that. */
    boolean wasReadRecently(long token) {
        if (!recordsReads) {
            recordsReads = true;
        }
        return hasHistoryBit(token);
    }

    void evictOldestPage() {
        ring.advanceHead(ring.getHead() + pageBytes);
        int end = Math.min(readHistory.length, agingIndex + pageBytes / BYTES_PER_HISTORY_BYTE / HISTORY_LAP_COUNT);
        Arrays.fill(readHistory, agingIndex, end, (byte) 0);
        agingIndex = end % readHistory.length;
    }

    private boolean hasHistoryBit(long token) {
        long bit = getHistoryBit(token);
        return (readHistory[(int) (bit / Byte.SIZE)] & (1 << (bit % Byte.SIZE))) != 0;
    }

    private long getHistoryBit(long token) {
        return TokenHash.chooseIndex(token, (long) readHistory.length * Byte.SIZE);
    }
}
