package dev.tessaline.core.replication.round;

import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sets of owners at which a round has timed out, and none has found a quorum since. Later rounds still ask them, but
 * do not wait for those that are DOWN, nor repeat refused requests. Replies are in order, so that wait would delay every
 * command of a shared connection. Confined to one data loop.
 */
final class KnownOutages {
    private static final long RETENTION_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MAX_OUTAGE_COUNT = 4096;

    private final Map<Phase, Outage> outages = new HashMap<>();
    private long lastExpiryNanos;

    /**
     * The queries or the stores of some owners.
     *
     * @param downReceivers the pending receivers that are DOWN. Their ranges can lack a quorum while the other ranges of the same
     *     owners have one.
     */
    record Phase(boolean store, List<NodeId> owners, List<NodeId> downReceivers) {}

    /** {@code timeoutNanos} is the time of the last round that has waited until its deadline. */
    record Outage(long timeoutNanos, long expiryNanos) {}

    /** Returns whether there may be any outage. Only then do {@link #findOutage} and {@link #removeOutage} need to be called. */
    boolean isActive(long nowNanos) {
        if (!outages.isEmpty() && nowNanos - lastExpiryNanos >= 0) {
            outages.clear();
        }
        return !outages.isEmpty();
    }

    /** Records an outage, or extends its retention. */
    void recordOutage(Phase phase, long timeoutNanos, long nowNanos) {
        if (outages.size() >= MAX_OUTAGE_COUNT) {
            outages.clear();
        }
        lastExpiryNanos = nowNanos + RETENTION_NANOS;
        outages.put(phase, new Outage(timeoutNanos, lastExpiryNanos));
    }

    @Nullable
    Outage findOutage(Phase phase, long nowNanos) {
        Outage outage = outages.get(phase);
        return outage == null || nowNanos - outage.expiryNanos >= 0 ? null : outage;
    }

    void removeOutage(Phase phase) {
        outages.remove(phase);
    }
}
