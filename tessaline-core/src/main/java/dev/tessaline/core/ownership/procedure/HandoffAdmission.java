package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.Member;
import java.util.Collection;
import java.util.Comparator;

/**
 * Limits the ranges that this node receives at a time. The first member of a new group has up to 80 sources, and a pending node gets
 * every write of its ranges in small batches from all their coordinators. So it reports the other ranges as deferred, and their
 * owners wait. Safety does not depend on it. Confined to the control loop.
 */
final class HandoffAdmission {
    private static final int MAX_ADMITTED_COUNT = 4;

    private final OwnershipContext context;
    private final RangeClient client;

    HandoffAdmission(OwnershipContext context, RangeClient client) {
        this.context = context;
        this.client = client;
    }

    /** Each rack begins at another third of the ring, so a range is seldom due in two at once. */
    static Comparator<LocalRange> createHandoffOrder(int rack) {
        long rackOffset = Long.divideUnsigned(-1L, Member.RACK_COUNT) * rack;
        return Comparator.comparingLong(range -> range.getTokens().first() - rackOffset);
    }

    /** Admits deferred {@code ranges} while there is capacity, and tells their owners. */
    void admitQueuedRanges(Collection<LocalRange> ranges, long nowNanos) {
        long freeCount = MAX_ADMITTED_COUNT
                - ranges.stream().filter(range -> isAdmitted(range, nowNanos)).count();
        if (freeCount > 0) {
            ranges.stream()
                    .filter(HandoffAdmission::isQueued)
                    .sorted(Comparator.comparing(LocalRange::isMovingInOtherRack)
                            .thenComparing(createHandoffOrder(context.rack())))
                    .limit(freeCount)
                    .forEachOrdered(range -> admitRange(range, nowNanos));
        }
    }

    /** A range whose owner is DOWN, or has not started the handoff in time, leaves its capacity to another one. */
    private boolean isAdmitted(LocalRange range, long nowNanos) {
        if (range.isIdle()) {
            return false;
        }
        return range.isLocalProcessPending()
                ? context.clusterView().isUp(range.getEntry().owner())
                : range.getWork().isTimeoutRunning(RangeWork.Timeout.ADMITTED_HANDOFF, nowNanos);
    }

    private static boolean isQueued(LocalRange range) {
        RangeWork.Wait wait = range.isDeferringHandoff() ? range.getWork().getWait() : null;
        return wait != null && wait.cause() == WaitCause.HANDOFF_QUEUE;
    }

    private void admitRange(LocalRange range, long nowNanos) {
        range.getWork()
                .startTimeout(
                        RangeWork.Timeout.ADMITTED_HANDOFF,
                        nowNanos + context.settings().pendingTimeout().toNanos());
        client.shareOnce(range, range.getEntry().owner());
    }
}
