package dev.tessaline.core.replication.context;

import java.time.Duration;

/**
 * The timing of one {@link Coordinator}.
 *
 * @param requestTimeout the longest time from a request to its result; the query phase gets two thirds of it
 * @param minHedgeDelay the shortest wait for a replica before the third one is asked
 * @param maxEventTimeLead how far an event time may be ahead of cluster time, and so how long one report can hide later ones
 */
public record ReplicationSettings(Duration requestTimeout, Duration minHedgeDelay, Duration maxEventTimeLead) {
    public static final ReplicationSettings DEFAULT =
            new ReplicationSettings(Duration.ofMillis(1800), Duration.ofMillis(4), Duration.ofMinutes(5));

    public ReplicationSettings {
        if (!minHedgeDelay.isPositive() || requestTimeout.compareTo(minHedgeDelay) <= 0) {
            throw new IllegalArgumentException("minHedgeDelay must be positive and below requestTimeout, got %s and %s"
                    .formatted(minHedgeDelay, requestTimeout));
        }
    }

    public ReplicationSettings withRequestTimeout(Duration timeout) {
        return new ReplicationSettings(timeout, minHedgeDelay, maxEventTimeLead);
    }

    public ReplicationSettings withMaxEventTimeLead(Duration lead) {
        return new ReplicationSettings(requestTimeout, minHedgeDelay, lead);
    }
}
