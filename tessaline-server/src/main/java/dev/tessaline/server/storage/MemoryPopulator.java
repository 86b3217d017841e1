package dev.tessaline.server.storage;

import static dev.tessaline.server.storage.memory.NativeMemory.HUGE_PAGE_BYTES;

import com.sun.management.OperatingSystemMXBean;
import dev.tessaline.server.storage.memory.NativeMemory;
import dev.tessaline.server.storage.memory.PagePool;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Takes the page faults of the log's first lap off the commit thread: in a virtual machine they last milliseconds. The
 * caches grow in proportion, so that they are resident by the first checkpoint.
 */
final class MemoryPopulator {
    private static final long MAX_AHEAD_BYTES = 64L << 20;

    /** Nodes that share a machine may have more memory configured than it has. */
    private static final double MIN_FREE_MEMORY_FRACTION = 0.25;

    private final PagePool pool;
    private final MemorySegment logMemory;
    private final MemorySegment cacheMemory;
    private final Executor backgroundThread;

    /** Owned by the commit thread. */
    private long requestedLogBytes = HUGE_PAGE_BYTES;

    /** Owned by the background thread. */
    private long populatedCacheBytes;

    MemoryPopulator(RecordDatabase records, Executor backgroundThread) {
        pool = records.hot().getPool();
        logMemory = pool.getMemory();
        cacheMemory = records.cold().getCacheMemory();
        this.backgroundThread = backgroundThread;
    }

    void populateAhead() {
        long logOffset = pool.getTouchedBytes();
        long end = Math.min(logMemory.byteSize(), logOffset + Math.min(logOffset, MAX_AHEAD_BYTES));
        for (; requestedLogBytes < end; requestedLogBytes += HUGE_PAGE_BYTES) {
            long pageOffset = requestedLogBytes;
            backgroundThread.execute(() -> populatePages(pageOffset));
        }
    }

    /** Populates all pages on the calling thread, while the machine has much free memory and {@code cancelled} does not hold. */
    void populateAll(BooleanSupplier cancelled) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        for (long offset = 0; offset < logMemory.byteSize() && !cancelled.getAsBoolean(); offset += HUGE_PAGE_BYTES) {
            if (offset % MAX_AHEAD_BYTES == 0
                    && system.getFreeMemorySize() < MIN_FREE_MEMORY_FRACTION * system.getTotalMemorySize()) {
                return;
            }
            populatePages(offset);
        }
    }

    private void populatePages(long logOffset) {
        NativeMemory.populatePage(logMemory, logOffset);
        double fraction = (double) logOffset / logMemory.byteSize();
        for (; populatedCacheBytes < fraction * cacheMemory.byteSize(); populatedCacheBytes += HUGE_PAGE_BYTES) {
            NativeMemory.populatePage(cacheMemory, populatedCacheBytes);
        }
    }
}
