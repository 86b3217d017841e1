package dev.tessaline.server.storage.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Overlaps reads that may each wait for the disk. */
public final class ParallelReads {
    /** Waking a thread costs about as much as this many reads from the page cache. */
    private static final int READS_PER_TASK = 16;

    /** The read for one item. */
    @FunctionalInterface
    public interface Read<T> {
        void run(T item) throws IOException;
    }

    private ParallelReads() {}

    /** Runs {@code read} for each of {@code items}, on {@code threads} and the calling thread, and waits for all of them. */
    public static <T> void readEach(List<T> items, Executor threads, Read<T> read) throws IOException {
        List<CompletableFuture<Optional<IOException>>> tasks = new ArrayList<>();
        for (int start = 0; start < items.size(); start += READS_PER_TASK) {
            int end = Math.min(items.size(), start + READS_PER_TASK);
            List<T> slice = items.subList(start, end);
            tasks.add(CompletableFuture.supplyAsync(
                    () -> readSlice(slice, read), end < items.size() ? threads : Runnable::run));
        }
        List<IOException> failures =
                tasks.stream().flatMap(task -> task.join().stream()).toList();
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private static <T> Optional<IOException> readSlice(List<T> items, Read<T> read) {
        try {
            for (T item : items) {
                read.run(item);
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }
}
