package dev.tessaline.server.monitoring;

import java.io.Closeable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sums the time in which the whole process did not run, from the lateness of a thread that does nothing else. A busy event
 * loop therefore does not count. Thread-safe.
 */
public final class PauseMeter implements Closeable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Shorter delays are ordinary scheduling on a busy host. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pause-meter").daemon().factory());
    private final AtomicLong pausedNanos = new AtomicLong();
    private long lastRunNanos = System.nanoTime();

    public PauseMeter() {
        var _ = thread.scheduleWithFixedDelay(this::measureLateness, 0, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    public double getPausedSeconds() {
        return pausedNanos.get() / 1e9;
    }

    private void measureLateness() {
        long nowNanos = System.nanoTime();
        long latenessNanos = nowNanos - lastRunNanos - INTERVAL_NANOS;
        lastRunNanos = nowNanos;
        if (latenessNanos >= MIN_PAUSE_NANOS) {
            pausedNanos.addAndGet(latenessNanos);
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
