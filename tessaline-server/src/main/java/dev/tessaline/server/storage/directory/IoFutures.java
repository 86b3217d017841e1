package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;

/** Waits for I/O that runs on another thread. */
public final class IoFutures {
    private IoFutures() {}

    /** Runs {@code action} on {@code executor}, and waits for it. */
    public static void runOn(Executor executor, DiskSpace.Action action) throws IOException {
        var task = new FutureTask<>(() -> {
            action.run();
            return true;
        });
        try {
            executor.execute(task);
        } catch (RejectedExecutionException e) {
            throw new IOException("storage is closed", e);
        }
        var _ = getResult(task);
    }

    public static <T> T getResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IllegalStateException("a storage thread failed", e);
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while waiting for a storage thread", e);
        }
    }
}
