package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.runtime.Clock;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The rate that moves this node's data within the rebuild deadline. It applies while the node takes part in a transfer
 * and one of its ranges has only two copies. Confined to the control loop.
 */
public final class MinimumRate {
    private static final long ACTIVITY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final Duration deadline;
    private final PublishedRanges publishedRanges;
    private LongSupplier storedBytesSource = () -> 0;
    private long incomingBytes;
    private long transferEndNanos;
    private long catchUpEndNanos;
    private long nextRefreshNanos;
    private double bytesPerSecond;

    public MinimumRate(Clock clock, Duration deadline, PublishedRanges publishedRanges) {
        this.clock = clock;
        this.deadline = deadline;
        this.publishedRanges = publishedRanges;
        this.transferEndNanos = clock.getTimeNanos();
        this.catchUpEndNanos = transferEndNanos;
        this.nextRefreshNanos = transferEndNanos;
    }

    public void setStoredBytesSource(LongSupplier source) {
        storedBytesSource = source;
    }

    /** Sets the size of the store that this node is cloning, which its own store does not show until the end. */
    public void setIncomingBytes(long byteCount) {
        incomingBytes = byteCount;
    }

    /** Notes that a peer is catching up from this node, which no local range state shows. */
    public void recordCatchUpRequest() {
        catchUpEndNanos = clock.getTimeNanos() + ACTIVITY_NANOS;
    }

    /** Returns 0 while the minimum does not apply. */
    public double getBytesPerSecond() {
        long nowNanos = clock.getTimeNanos();
        if (nowNanos - nextRefreshNanos >= 0) {
            nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
            boolean applies = nowNanos - transferEndNanos < 0
                    && (nowNanos - catchUpEndNanos < 0
                            || !publishedRanges
                                    .getSnapshot()
                                    .findRanges(MinimumRate::lacksCopy)
                                    .isEmpty());
            bytesPerSecond = applies
                    ? 1e9
                            * (double) Math.max(incomingBytes, storedBytesSource.getAsLong())
                            / (double) deadline.toNanos()
                    : 0;
        }
        return bytesPerSecond;
    }

    void recordTransferTask() {
        transferEndNanos = clock.getTimeNanos() + ACTIVITY_NANOS;
    }

    /** The claimant of a takeover and both witnesses hold its claim. */
    private static boolean lacksCopy(ReplicaState state) {
        return !state.descriptor().claims().isEmpty() || (state.role() == Role.OWNER && !state.voting());
    }
}
