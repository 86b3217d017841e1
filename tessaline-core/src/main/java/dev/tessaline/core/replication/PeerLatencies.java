package dev.tessaline.core.replication;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how quickly replicas answer queries, on a time scale of milliseconds where the failure detector needs seconds.
 * Confined to one data loop.
 *
 * <p>A replica that misses the hedge delay is avoided for a period that doubles with each consecutive miss. The hedge
 * delay is a multiple of the mean round trip, so a slow network or an overloaded cluster does not hedge every query. A replica
 * that the {@link LagDetector} reports is avoided too.
 */
final class PeerLatencies {
    private static final long MIN_PENALTY_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_PENALTY_NANOS = Duration.ofMillis(3200).toNanos();
    private static final long LAG_PENALTY_NANOS = Duration.ofMillis(400).toNanos();
    private static final int HEDGE_DELAY_ROUND_TRIPS = 3;
    private static final int SMOOTHING_SAMPLE_COUNT = 32;
    private static final int MIN_HEDGES_PER_TIMEOUT = 8;

    private final Clock clock;
    private final long minHedgeDelayNanos;
    private final long maxHedgeDelayNanos;
    private final Map<NodeId, Penalty> penalties = new HashMap<>();
    private final Map<NodeId, Penalty> lagPenalties = new HashMap<>();
    private long meanRoundTripNanos;

    PeerLatencies(ReplicationSettings settings, Clock clock) {
        this.clock = clock;
        this.minHedgeDelayNanos = settings.minHedgeDelay().toNanos();
        this.maxHedgeDelayNanos =
                Math.max(minHedgeDelayNanos, settings.requestTimeout().toNanos() / MIN_HEDGES_PER_TIMEOUT);
    }

    private record Penalty(long endNanos, long durationNanos) {}

    long getHedgeDelayNanos() {
        return Math.clamp(HEDGE_DELAY_ROUND_TRIPS * meanRoundTripNanos, minHedgeDelayNanos, maxHedgeDelayNanos);
    }

    /** Returns for how much longer {@code node} should be avoided, or 0. */
    long getPenaltyNanos(NodeId node) {
        return getRemainingNanos(penalties.get(node)) + getRemainingNanos(lagPenalties.get(node));
    }

    /** Avoids {@code node} for a while, however quickly it answers queries. */
    void recordLag(NodeId node) {
        lagPenalties.values().removeIf(penalty -> getRemainingNanos(penalty) == 0);
        lagPenalties.put(node, new Penalty(clock.getTimeNanos() + LAG_PENALTY_NANOS, LAG_PENALTY_NANOS));
    }

    private long getRemainingNanos(@Nullable Penalty penalty) {
        return penalty == null ? 0 : Math.max(0, penalty.endNanos - clock.getTimeNanos());
    }

    void recordRoundTrip(NodeId node, long roundTripNanos) {
        if (roundTripNanos < getHedgeDelayNanos()) {
            penalties.remove(node);
        }
        meanRoundTripNanos +=
                (Math.min(roundTripNanos, maxHedgeDelayNanos) - meanRoundTripNanos) / SMOOTHING_SAMPLE_COUNT;
    }

    void recordTimeout(NodeId node, long nowNanos) {
        Penalty previous = penalties.get(node);
        if (previous != null && previous.endNanos - nowNanos > 0) {
            return;
        }
        penalties.values().removeIf(penalty -> nowNanos - penalty.endNanos > MAX_PENALTY_NANOS);
        long durationNanos = previous == null || !penalties.containsKey(node)
                ? MIN_PENALTY_NANOS
                : Math.min(2 * previous.durationNanos, MAX_PENALTY_NANOS);
        penalties.put(node, new Penalty(nowNanos + durationNanos, durationNanos));
    }
}
