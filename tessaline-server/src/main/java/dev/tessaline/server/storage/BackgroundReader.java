package dev.tessaline.server.storage;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.system.SpareCpuExecutor;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/** A bounded pool of threads for reads that may wait for the disk. Idle threads exit. Thread-safe. */
final class BackgroundReader implements AutoCloseable {
    /** A read that may block. */
    @FunctionalInterface
    interface Read<T extends @Nullable Object> {
        T run() throws IOException;
    }

    private final StorageHealth health;
    private final Executor executor;
    private final Runnable closer;

    BackgroundReader(String threadName, int threadCount, StorageHealth health) {
        this.health = health;
        ThreadPoolExecutor pool = StorageThreads.createPool(threadName, threadCount);
        executor = pool;
        closer = () -> {
            pool.getQueue().clear();
            pool.close();
        };
    }

    BackgroundReader(SpareCpuExecutor threads, StorageHealth health) {
        this.health = health;
        executor = threads;
        closer = threads::close;
    }

    /** Runs {@code read} in the background, and then {@code callback} on {@code loop}. */
    <T extends @Nullable Object> void submit(Executor loop, Read<T> read, Callback<T> callback) {
        try {
            executor.execute(() -> loop.execute(runRead(read, callback)));
        } catch (RejectedExecutionException e) {
            loop.execute(() -> callback.onFailure(new StorageException("the read queue is full or closed", e)));
        }
    }

    @Override
    public void close() {
        closer.run();
    }

    /** Returns the task that reports the outcome. */
    private <T extends @Nullable Object> Runnable runRead(Read<T> read, Callback<T> callback) {
        try {
            health.awaitReadable();
            T result = read.run();
            return () -> callback.onSuccess(result);
        } catch (StorageException e) {
            return () -> callback.onFailure(e);
        } catch (IOException e) {
            StorageException failure = health.reportFailure(e);
            return () -> callback.onFailure(failure);
        }
    }
}
