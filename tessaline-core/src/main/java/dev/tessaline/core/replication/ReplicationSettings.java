package dev.tessaline.core.replication;

import java.time.Duration;

/**
 * The limits of one {@link Coordinator}.
 *
 * @param requestTimeout the longest time from a request to its result; the query phase gets two thirds of it
 * @param minHedgeDelay the shortest wait for a replica before the third one is asked
 * @param maxPendingRequests the number of unfinished requests at which new ones are refused
 * @param maxPendingBytes the size of their keys and values at which new ones are refused
 */
public record ReplicationSettings(
        Duration requestTimeout, Duration minHedgeDelay, int maxPendingRequests, long maxPendingBytes) {
    public static final ReplicationSettings DEFAULT =
            new ReplicationSettings(Duration.ofMillis(1800), Duration.ofMillis(4), 8192, 64L << 20);

    public ReplicationSettings {
        if (!minHedgeDelay.isPositive() || requestTimeout.compareTo(minHedgeDelay) <= 0) {
            throw new IllegalArgumentException("minHedgeDelay must be positive and below requestTimeout, got %s and %s"
                    .formatted(minHedgeDelay, requestTimeout));
        }
        if (maxPendingRequests < 1 || maxPendingBytes < 1) {
            throw new IllegalArgumentException("maxPendingRequests and maxPendingBytes must be positive, got %d and %d"
                    .formatted(maxPendingRequests, maxPendingBytes));
        }
    }

    public ReplicationSettings withRequestTimeout(Duration timeout) {
        return new ReplicationSettings(timeout, minHedgeDelay, maxPendingRequests, maxPendingBytes);
    }

    public ReplicationSettings withMaxPendingBytes(long byteCount) {
        return new ReplicationSettings(requestTimeout, minHedgeDelay, maxPendingRequests, byteCount);
    }
}
