package dev.tessaline.server.storage.cold;

import java.io.Closeable;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RateLimiter;

/**
 * Limits flushes and compactions to the rate that the checkpoints require. Unlimited, a compaction takes a whole core and
 * much of the disk for seconds, and then nothing. Thread-safe.
 */
public final class TableWritePacer implements Closeable {
    private static final double MIN_BYTES_PER_SECOND = 64 << 20;
    private static final double MAX_BYTES_PER_SECOND = 16L << 30;
    private static final long REFILL_PERIOD_MICROS = 5000;

    private static final double NORMAL_BACKLOG = 1.5;
    private static final double GROWTH_PER_BACKLOG = 4;
    private static final double BACKLOG_PER_DEBT = 2.5;
    private static final double MAX_DEBT = 2;

    /** The rate of checkpoints falls from this at a debt of 1 to {@link #MIN_CHECKPOINT_RATE_FRACTION} of it at the highest debt. */
    private static final double DELAYED_CHECKPOINT_BYTES_PER_SECOND = 256 << 20;

    private static final double MIN_CHECKPOINT_RATE_FRACTION = 1.0 / 32;

    private final RateLimiter limiter = new RateLimiter((long) MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    private double bytesPerSecond = MIN_BYTES_PER_SECOND;
    private boolean unlimited;
    private volatile double debt;
    private long lastFlushNanos = System.nanoTime();

    RateLimiter getLimiter() {
        return limiter;
    }

    /**
     * Sets the rate before a flush, which with its later compactions will write {@code expectedBytes}.
     *
     * @param backlog the level-0 files as a multiple of those that start a compaction
     * @param newDebt see {@link TableTuner#getDebt}
     */
    synchronized void adjustRate(double expectedBytes, double backlog, double newDebt) {
        debt = Math.min(newDebt, MAX_DEBT);
        long nowNanos = System.nanoTime();
        double expectedBytesPerSecond = expectedBytes * 1e9 / Math.max(1, nowNanos - lastFlushNanos);
        lastFlushNanos = nowNanos;
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, expectedBytesPerSecond)
                * Math.pow(
                        GROWTH_PER_BACKLOG, Math.max(0, Math.max(backlog, BACKLOG_PER_DEBT * debt) - NORMAL_BACKLOG));
        applyRate();
    }

    /** Blocks after a checkpoint has copied {@code sizeBytes}, if compactions are so far behind that the disk would fill. */
    public void delayCheckpoint(long sizeBytes) {
        double excess = debt - 1;
        if (excess > 0) {
            double rate = DELAYED_CHECKPOINT_BYTES_PER_SECOND * Math.pow(MIN_CHECKPOINT_RATE_FRACTION, excess);
            LockSupport.parkNanos((long) (sizeBytes * 1e9 / rate));
        }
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
