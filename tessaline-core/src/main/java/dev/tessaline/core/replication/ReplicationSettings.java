package dev.tessaline.core.replication;

import java.time.Duration;

/**
 * The timing of one {@link Coordinator}.
 *
 * @param requestTimeout the longest time from a request to its result; the query phase gets two thirds of it
 * @param minHedgeDelay the shortest wait for a replica before the third one is asked
 */
public record ReplicationSettings(Duration requestTimeout, Duration minHedgeDelay) {
    public static final ReplicationSettings DEFAULT =
            new ReplicationSettings(Duration.ofMillis(1800), Duration.ofMillis(4));

    public ReplicationSettings {
        if (!minHedgeDelay.isPositive() || requestTimeout.compareTo(minHedgeDelay) <= 0) {
            throw new IllegalArgumentException("minHedgeDelay must be positive and below requestTimeout, got %s and %s"
                    .formatted(minHedgeDelay, requestTimeout));
        }
    }

    public ReplicationSettings withRequestTimeout(Duration timeout) {
        return new ReplicationSettings(timeout, minHedgeDelay);
    }
}
