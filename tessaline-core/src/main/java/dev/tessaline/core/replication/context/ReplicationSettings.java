package dev.tessaline.core.replication.context;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * The timing of one {@link Coordinator}.
 *
 * @param requestTimeout the longest time from a request to its result; the query phase gets two thirds of it
 * @param minHedgeDelay the shortest wait for a replica before the third one is asked
 * @param maxEventTimeLeadSource supplies how far an event time may be ahead of cluster time, and so how long one report can
 *     hide later ones. In a proxy it follows the nodes. It must be thread-safe.
 */
public record ReplicationSettings(
        Duration requestTimeout, Duration minHedgeDelay, Supplier<Duration> maxEventTimeLeadSource) {
    private static final Duration DEFAULT_MAX_EVENT_TIME_LEAD = Duration.ofMinutes(5);

    public static final ReplicationSettings DEFAULT =
            new ReplicationSettings(Duration.ofMillis(1800), Duration.ofMillis(4), () -> DEFAULT_MAX_EVENT_TIME_LEAD);

    public ReplicationSettings {
        if (!minHedgeDelay.isPositive() || requestTimeout.compareTo(minHedgeDelay) <= 0) {
            throw new IllegalArgumentException("minHedgeDelay must be positive and below requestTimeout, got %s and %s"
                    .formatted(minHedgeDelay, requestTimeout));
        }
    }

    public ReplicationSettings withRequestTimeout(Duration timeout) {
        return new ReplicationSettings(timeout, minHedgeDelay, maxEventTimeLeadSource);
    }

    public ReplicationSettings withMaxEventTimeLead(Duration lead) {
        return withMaxEventTimeLeadSource(() -> lead);
    }

    public ReplicationSettings withMaxEventTimeLeadSource(Supplier<Duration> source) {
        return new ReplicationSettings(requestTimeout, minHedgeDelay, source);
    }

    /** Returns the present limit, which a caller must not retain. */
    public Duration maxEventTimeLead() {
        return maxEventTimeLeadSource.get();
    }
}
