package dev.tessaline.server.storage;

import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates storage's daemon threads. */
final class StorageThreads {
    private static final int MAX_QUEUED_TASK_COUNT = 16_384;
    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private StorageThreads() {}

    /** Returns a pool with a bounded queue, whose idle threads exit. */
    static ThreadPoolExecutor createPool(String name, int threadCount) {
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());

        pool.allowCoreThreadTimeOut(true);
        return pool;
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
