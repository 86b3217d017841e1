package dev.tessaline.server.storage;

import dev.tessaline.server.system.DaemonPools;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;

/** Creates storage's daemon threads. */
final class StorageThreads {
    private static final int MAX_QUEUED_TASK_COUNT = 16_384;
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private StorageThreads() {}

    /** Returns a pool with a bounded queue, whose idle threads exit. */
    static ThreadPoolExecutor createPool(String name, int threadCount) {
        return DaemonPools.createPool(name, threadCount, IDLE_TIMEOUT, MAX_QUEUED_TASK_COUNT);
    }

    /** Like {@link #createPool}, but the caller runs the tasks that the queue cannot take. */
    static ThreadPoolExecutor createHelperPool(String name, int threadCount) {
        ThreadPoolExecutor pool = createPool(name, threadCount);
        pool.setRejectedExecutionHandler((task, _) -> task.run());
        return pool;
    }

    static ScheduledExecutorService createScheduler(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
    }
}
