package dev.tessaline.server.storage.memory;

import java.lang.invoke.VarHandle;

/**
 * A queue of bytes in pages of a {@link PagePool}. A position counts bytes and is never reused.
 *
 * <p>One thread at a time changes the rings of a pool. Other threads read without a lock, and then use {@link #isRetained} to
 * learn whether the page may have been reused meanwhile. The offset of any position is within the pool.
 */
public final class PagedRing {
    private final PagePool pool;
    private final Runnable pageReclaimer;
    private final int pageShift;
    private final int[] pages;
    private volatile long head;
    private long firstPageNumber;
    private long endPageNumber;

    /** @param pageReclaimer returns a page to {@code pool} when that has none */
    public PagedRing(PagePool pool, Runnable pageReclaimer) {
        this.pool = pool;
        this.pageReclaimer = pageReclaimer;
        pageShift = Integer.numberOfTrailingZeros(pool.getPageBytes());
        pages = new int[2 * Integer.highestOneBit(pool.getPageCount())];
    }

    public long getHead() {
        return head;
    }

    /** Returns the offset of {@code position} in the memory of the pool. */
    public long getOffset(long position) {
        return ((long) pages[getPageIndex(position >>> pageShift)] << pageShift) | (position & ((1L << pageShift) - 1));
    }

    /** Returns the distance from {@code position} to the end of its page. */
    public int getContiguousBytes(long position) {
        return (1 << pageShift) - ((int) position & ((1 << pageShift) - 1));
    }

    /** Returns whether what this thread has read so far, at {@code position} or later, was intact. */
    public boolean isRetained(long position) {
        VarHandle.loadLoadFence();
        return position >= head;
    }

    /** Provides pages for the positions before {@code end}. */
    public void extendTo(long end) {
        while ((endPageNumber << pageShift) < end) {
            int page = pool.takePage();
            if (page == PagePool.NO_PAGE) {
                pageReclaimer.run();
            } else {
                pages[getPageIndex(endPageNumber++)] = page;
            }
        }
    }

    /** Returns the pages that end at or before {@code position} to the pool. */
    public void advanceHead(long position) {
        if (position > (endPageNumber << pageShift)) {
            throw new IllegalStateException(
                    "position must be at most %d, got %d".formatted(endPageNumber << pageShift, position));
        }
        head = position;
        VarHandle.storeStoreFence();
        while (firstPageNumber < (position >>> pageShift)) {
            pool.returnPage(pages[getPageIndex(firstPageNumber++)]);
        }
    }

    private int getPageIndex(long pageNumber) {
        return (int) pageNumber & (pages.length - 1);
    }
}
