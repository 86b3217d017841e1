package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for I/O that runs on another thread. */
public final class IoFutures {
    private IoFutures() {}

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
