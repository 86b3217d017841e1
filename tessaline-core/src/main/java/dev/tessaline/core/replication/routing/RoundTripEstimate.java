package dev.tessaline.core.replication.routing;

import java.time.Duration;

/** The smoothed time until a replica acknowledges a batch of one {@link RequestQueue}. It follows one batch at a time. */
final class RoundTripEstimate {
    private static final int SMOOTHING_SAMPLE_COUNT = 16;
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MIN_DIFFERENCE_NANOS = Duration.ofMillis(1).toNanos();

    private boolean sampling;
    private long sampledPosition;
    private long sampleStartNanos;
    private long meanNanos;
    private long updateNanos;

    /** Records that the batch which ends at {@code position} was sent. */
    void recordBatch(long position, long nowNanos) {
        if (!sampling || nowNanos - sampleStartNanos > MAX_AGE_NANOS) {
            sampling = true;
            sampledPosition = position;
            sampleStartNanos = nowNanos;
        }
    }

    void recordAcknowledgement(long position, long nowNanos) {
        if (sampling && position >= sampledPosition) {
            sampling = false;
            long sampleNanos = nowNanos - sampleStartNanos;
            meanNanos =
                    isCurrent(nowNanos) ? meanNanos + (sampleNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT : sampleNanos;
            updateNanos = nowNanos;
        }
    }

    /** Returns whether both estimates are current, and this one is longer by half and by more than a turn's jitter. */
    boolean isClearlyLongerThan(RoundTripEstimate other, long nowNanos) {
        return meanNanos > other.meanNanos + other.meanNanos / 2 + MIN_DIFFERENCE_NANOS
                && isCurrent(nowNanos)
                && other.isCurrent(nowNanos);
    }

    private boolean isCurrent(long nowNanos) {
        return meanNanos > 0 && nowNanos - updateNanos < MAX_AGE_NANOS;
    }
}
