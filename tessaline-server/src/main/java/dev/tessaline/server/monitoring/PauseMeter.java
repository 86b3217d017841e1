package dev.tessaline.server.monitoring;

import java.io.Closeable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Sums the time in which the whole process did not run, from the lateness of a thread that does nothing else. A busy event
 * loop therefore does not count. A node with no requests and no recent pause wakes less often, and may miss a first short pause. Thread-safe.
 */
public final class PauseMeter implements Closeable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Shorter delays are ordinary scheduling on a busy host. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pause-meter").daemon().factory());
    private final AtomicLong pausedNanos = new AtomicLong();
    private final LongSupplier requestCount;
    private long lastRequestCount;
    private long lastActiveNanos = System.nanoTime();

    /** {@code requestCount} is thread-safe, and changes whenever the node works for a client. */
    public PauseMeter(LongSupplier requestCount) {
        this.requestCount = requestCount;
        scheduleMeasurement(INTERVAL_NANOS);
    }

    public double getPausedSeconds() {
        return pausedNanos.get() / 1e9;
    }

    private void scheduleMeasurement(long delayNanos) {
        long dueNanos = System.nanoTime() + delayNanos;
        var _ = thread.schedule(() -> measureLateness(dueNanos), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void measureLateness(long dueNanos) {
        long nowNanos = System.nanoTime();
        long count = requestCount.getAsLong();
        boolean paused = nowNanos - dueNanos >= MIN_PAUSE_NANOS;
        if (paused) {
            pausedNanos.addAndGet(nowNanos - dueNanos);
        }
        if (paused || count != lastRequestCount) {
            lastActiveNanos = nowNanos;
            lastRequestCount = count;
        }
        scheduleMeasurement(nowNanos - lastActiveNanos < IDLE_DELAY_NANOS ? INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
