package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Tracks the most disk space that a directory takes until {@link #close}. Hard links count once. */
final class DiskUsageSampler implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 200;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong peakBytes = new AtomicLong();

    DiskUsageSampler(Path directory) {
        Runnable takeSample = () -> {
            try {
                peakBytes.accumulateAndGet(measureUsedBytes(directory), Math::max);
            } catch (IOException | InterruptedException e) {
                System.err.printf("Cannot measure the size of %s: %s%n", directory, e);
            }
        };
        var _ = thread.scheduleWithFixedDelay(takeSample, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Files that are deleted meanwhile are skipped. */
    static long measureUsedBytes(Path directory) throws IOException, InterruptedException {
        return Long.parseLong(Commands.run("sh", "-c", "du -s -B1 \"$0\" 2>/dev/null | cut -f1", directory.toString())
                .strip());
    }

    long getPeakBytes() {
        return peakBytes.get();
    }

    @Override
    public void close() {
        thread.close();
    }
}
