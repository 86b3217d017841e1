package dev.tessaline.server.system;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates pools of daemon threads. */
public final class DaemonPools {
    private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(10);

    private DaemonPools() {}

    /** Returns a pool whose caller bounds the number of waiting tasks. */
    public static ThreadPoolExecutor createPool(String name, int threadCount) {
        return createPool(name, threadCount, DEFAULT_IDLE_TIMEOUT, Integer.MAX_VALUE);
    }

    /** Returns a pool whose threads start on demand, and exit after {@code idleTimeout}. */
    public static ThreadPoolExecutor createPool(String name, int threadCount, Duration idleTimeout, int queueCapacity) {
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                idleTimeout.toNanos(),
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>(queueCapacity),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
