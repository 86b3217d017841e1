package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;

/**
 * Keeps the heap of a small node near its share of {@code --memory}. Its hard limit is higher, for bursts of large values,
 * and the serial collector, which ignores {@code SoftMaxHeapSize}, would fill all of it with garbage. Confined to one loop.
 */
final class SoftHeapLimit {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_IDLE_GROWTH_BYTES = 256 << 10;
    /** MIN_HEAP_MIB of bin/lib/node-jvm.sh. Full collections of a larger heap would take too long. */
    private static final long MIN_HARD_LIMIT_BYTES = 192L << 20;

    private final long limitBytes;
    private long liveBytes;

    private SoftHeapLimit(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    static void enforceLimit(long limitBytes, EventLoop loop) {
        long hardLimitBytes = Runtime.getRuntime().maxMemory();
        if (limitBytes < hardLimitBytes && hardLimitBytes <= MIN_HARD_LIMIT_BYTES) {
            new SoftHeapLimit(limitBytes).checkRepeatedly(loop, 0);
        }
    }

    private void checkRepeatedly(EventLoop loop, long previousUsedBytes) {
        collectIfExceeded();
        long usedBytes = getUsedBytes();
        boolean idle = usedBytes >= previousUsedBytes && usedBytes - previousUsedBytes < MAX_IDLE_GROWTH_BYTES;
        loop.schedule(idle ? IDLE_CHECK_INTERVAL : CHECK_INTERVAL, () -> checkRepeatedly(loop, usedBytes));
    }

    private void collectIfExceeded() {
        // Live data near or above the limit must not cause a collection at every check.
        if (getUsedBytes() > Math.max(limitBytes, liveBytes + limitBytes / 2)) {
            System.gc();
            liveBytes = getUsedBytes();
        }
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
