package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RestartState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the witnesses with which a restarted node catches up at a time. In a large cluster it has hundreds, and when a
 * whole rack contacts them all at once, the retries alone exceed the hosts' capacity. Waiting here is indistinguishable
 * from a slow network, so it does not affect safety. Confined to the control loop.
 */
final class RestartAdmission {
    private static final int MAX_BUSY_WITNESS_COUNT = 32;
    /** A range that has waited this long for one cause may be blocked, and no longer holds up others. */
    private static final Duration MAX_COUNTED_WAIT = Duration.ofSeconds(10);

    private final OwnershipContext context;
    private final Set<NodeId> busyWitnesses = new HashSet<>();

    RestartAdmission(OwnershipContext context) {
        this.context = context;
    }

    /** Forgets the witnesses whose restarts have finished. */
    void countBusyWitnesses(Collection<LocalRange> ranges) {
        busyWitnesses.clear();
        for (LocalRange range : ranges) {
            if (isRestarting(range)
                    && !range.isIdle()
                    && range.getWork().restart != RestartState.QUEUED
                    && range.getWork().getWaitDuration().compareTo(MAX_COUNTED_WAIT) < 0) {
                busyWitnesses.addAll(listWitnesses(range));
            }
        }
    }

    /** Returns whether {@code range} is queued and would be admitted now. */
    boolean isDue(LocalRange range) {
        return busyWitnesses.size() < MAX_BUSY_WITNESS_COUNT && !range.isIdle() && isQueued(range);
    }

    /** Returns whether the procedures may run on {@code range}, and otherwise makes it wait. */
    boolean admitRange(LocalRange range) {
        if (!isQueued(range)) {
            return true;
        }
        List<NodeId> witnesses = listWitnesses(range);
        // With a witness DOWN, the range refuses requests until this node votes.
        boolean urgent = !witnesses.stream().allMatch(context.clusterView()::isUp);
        if (urgent || busyWitnesses.size() < MAX_BUSY_WITNESS_COUNT || busyWitnesses.containsAll(witnesses)) {
            busyWitnesses.addAll(witnesses);
            range.getWork().restart = RestartState.ADMITTED;
            return true;
        }
        range.getWork().waitFor(MoveKind.RESTART, WaitCause.RESTART_QUEUE, witnesses.getFirst());
        return false;
    }

    private static boolean isRestarting(LocalRange range) {
        return range.getRole() == Role.OWNER && !range.isVoting();
    }

    private static boolean isQueued(LocalRange range) {
        return isRestarting(range) && range.getWork().restart == RestartState.QUEUED;
    }

    private List<NodeId> listWitnesses(LocalRange range) {
        return context.getWitnessRacks().stream()
                .map(rack -> range.getDescriptor().getEntry(rack).owner())
                .toList();
    }
}
