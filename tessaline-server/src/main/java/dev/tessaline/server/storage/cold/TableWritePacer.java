package dev.tessaline.server.storage.cold;

import java.io.Closeable;
import org.rocksdb.RateLimiter;

/**
 * Limits flushes and compactions to the rate that the checkpoints require. Unlimited, a compaction takes a whole core and
 * much of the disk for seconds, and then nothing. Thread-safe.
 */
public final class TableWritePacer implements Closeable {
    private static final double MIN_BYTES_PER_SECOND = 64 << 20;
    private static final double MAX_BYTES_PER_SECOND = 16L << 30;
    private static final long REFILL_PERIOD_MICROS = 5000;
    private static final double EXPECTED_WRITE_AMPLIFICATION = 4;
    private static final double NORMAL_BACKLOG = 1.5;
    private static final double GROWTH_PER_BACKLOG = 4;

    private final RateLimiter limiter = new RateLimiter((long) MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    private double bytesPerSecond = MIN_BYTES_PER_SECOND;
    private boolean unlimited;
    private long lastFlushNanos = System.nanoTime();

    RateLimiter getLimiter() {
        return limiter;
    }

    /**
     * Sets the rate before a flush of {@code flushBytes}.
     *
     * @param backlog the level-0 files as a multiple of those that start a compaction
     */
    synchronized void adjustRate(long flushBytes, double backlog) {
        long nowNanos = System.nanoTime();
        double flushBytesPerSecond = flushBytes * 1e9 / Math.max(1, nowNanos - lastFlushNanos);
        lastFlushNanos = nowNanos;
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, EXPECTED_WRITE_AMPLIFICATION * flushBytesPerSecond)
                * Math.pow(GROWTH_PER_BACKLOG, Math.max(0, backlog - NORMAL_BACKLOG));
        applyRate();
    }

    /** Suspends the limit while writes are about to wait for a checkpoint. */
    public synchronized void setUnlimited(boolean newUnlimited) {
        if (unlimited != newUnlimited) {
            unlimited = newUnlimited;
            applyRate();
        }
    }

    @Override
    public void close() {
        limiter.close();
    }

    private void applyRate() {
        limiter.setBytesPerSecond(
                (long) (unlimited ? MAX_BYTES_PER_SECOND : Math.min(bytesPerSecond, MAX_BYTES_PER_SECOND)));
    }
}
