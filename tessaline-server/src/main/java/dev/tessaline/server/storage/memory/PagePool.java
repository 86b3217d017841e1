package dev.tessaline.server.storage.memory;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Native memory in pages of one size, which {@link PagedRing}s take and return. One thread at a time may do either. */
public final class PagePool implements Closeable {
    static final int NO_PAGE = -1;

    private static final int MIN_PAGE_BYTES = 32 << 10;
    private static final int MAX_PAGE_BYTES = 512 << 10;
    private static final int MIN_PAGE_COUNT = 256;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;
    private final int pageBytes;
    private final int[] returnedPages;
    private int returnedCount;
    private int touchedCount;

    public PagePool(long sizeBytes) throws IOException {
        pageBytes = Math.clamp(Long.highestOneBit(sizeBytes / MIN_PAGE_COUNT), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        returnedPages = new int[Math.toIntExact(sizeBytes / pageBytes)];
        memory = NativeMemory.allocate((long) returnedPages.length * pageBytes, arena);
    }

    public MemorySegment getMemory() {
        return memory;
    }

    public int getPageBytes() {
        return pageBytes;
    }

    /** Returns the offset from which no page has been taken yet. */
    public long getTouchedBytes() {
        return (long) touchedCount * pageBytes;
    }

    /** Makes the first {@code sizeBytes} resident. For any thread. */
    public void populatePages(long sizeBytes) {
        for (long offset = 0; offset < Math.min(sizeBytes, memory.byteSize()); offset += NativeMemory.HUGE_PAGE_BYTES) {
            NativeMemory.populatePage(memory, offset);
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    int getPageCount() {
        return returnedPages.length;
    }

    /** Returns the index of a free page, or {@link #NO_PAGE}. */
    int takePage() {
        if (returnedCount > 0) {
            return returnedPages[--returnedCount];
        }
        return touchedCount < returnedPages.length ? touchedCount++ : NO_PAGE;
    }

    void returnPage(int page) {
        returnedPages[returnedCount++] = page;
    }
}
