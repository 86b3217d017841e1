package dev.tessaline.server.backup.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Overlaps requests to a store, each of which mostly waits. */
public final class ConcurrentIo {
    private static final int CONCURRENCY = 16;

    /** A step that uses a store. */
    @FunctionalInterface
    public interface Action<T> {
        void run(T item) throws IOException;
    }

    private ConcurrentIo() {}

    /** Runs {@code action} for each of {@code items}, and stops at the first failure. */
    public static <T> void forEach(List<T> items, Action<T> action) throws IOException {
        Optional<IOException> failure = items.stream()
                .gather(Gatherers.<T, Optional<IOException>>mapConcurrent(CONCURRENCY, item -> runAction(action, item)))
                .flatMap(Optional::stream)
                .findFirst();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private static <T> Optional<IOException> runAction(Action<T> action, T item) {
        try {
            action.run(item);
            return Optional.empty();
        } catch (IOException failure) {
            return Optional.of(failure);
        }
    }
}
