package dev.tessaline.core.replication.routing;

import java.time.Duration;

/**
 * Decides when a round asks more replicas than it needs. Confined to one data loop.
 *
 * <p>The hedge delay is a multiple of the mean round trip, so a slow network does not hedge every query. A token bucket limits
 * hedges to a share of the queries, so an overloaded cluster does not either. It holds enough for all that a sudden failure hits.
 */
public final class HedgePolicy {
    private static final int HEDGE_DELAY_ROUND_TRIPS = 3;
    private static final int SMOOTHING_SAMPLE_COUNT = 32;
    private static final int MIN_HEDGES_PER_TIMEOUT = 8;
    private static final int QUERIES_PER_HEDGE = 16;
    private static final int MAX_CREDIT = 2048 * QUERIES_PER_HEDGE;

    private final long minDelayNanos;
    private final long maxDelayNanos;
    private long meanRoundTripNanos;
    private long delayNanos;
    private int credit = MAX_CREDIT;

    public HedgePolicy(Duration minDelay, Duration requestTimeout) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = Math.max(minDelayNanos, requestTimeout.toNanos() / MIN_HEDGES_PER_TIMEOUT);
        delayNanos = minDelayNanos;
    }

    long getMeanRoundTripNanos() {
        return meanRoundTripNanos;
    }

    public long getDelayNanos() {
        return delayNanos;
    }

    public long getMaxDelayNanos() {
        return maxDelayNanos;
    }

    /** Records the mean round trip of {@code queryCount} queries that were answered together. */
    public void recordRoundTrip(long roundTripNanos, int queryCount) {
        meanRoundTripNanos += (Math.min(roundTripNanos, maxDelayNanos) - meanRoundTripNanos) / SMOOTHING_SAMPLE_COUNT;
        delayNanos = Math.clamp(HEDGE_DELAY_ROUND_TRIPS * meanRoundTripNanos, minDelayNanos, maxDelayNanos);
        credit = Math.min(MAX_CREDIT, credit + queryCount);
    }

    public boolean tryHedge() {
        if (credit < QUERIES_PER_HEDGE) {
            return false;
        }
        credit -= QUERIES_PER_HEDGE;
        return true;
    }
}
