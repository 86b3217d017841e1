package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps a schedule within the product's stated limit: data is damaged in one rack at a time. A rack counts as damaged
 * from a wipe, rollback, clone or removal until it has one undisputed voting owner per token, and no message from before
 * the damage, which could carry an abandoned claim or a conflicting entry, is still in flight.
 */
final class DamageLimit {
    private static final int NO_RACK = -1;
    private static final Duration REMOVAL_POLL_INTERVAL = Duration.ofMillis(10);

    private final FaultContext context;
    private final Duration maxMessageDelay;
    private final List<Duration> holdStartTimes = new ArrayList<>();
    private int damagedRack = NO_RACK;
    private Duration damageTime = Duration.ZERO;
    private Duration lastDeliveryTime = Duration.ZERO;
    private int pendingRemovalCount;
    private int unpublishedRemovalCount;

    DamageLimit(FaultContext context) {
        this.context = context;
        NetworkConditions network = context.parameters.network();
        this.maxMessageDelay =
                network.maxDelay().plus(network.maxLongDelay()).plusMillis(NetworkFaults.MAX_LANE_DELAY_MILLIS);
    }

    /** Records damage to {@code rack} if the limit allows it now, and returns whether it does. */
    boolean tryDamageRack(int rack) {
        if (damagedRack != NO_RACK && damagedRack != rack) {
            if (context.parameters.profile() != RunProfile.UNLIMITED_DAMAGE && !isRecovered()) {
                return false;
            }
            context.nodes.getActiveNodes().forEach(node -> node.getDisk().clearRestored());
        }

        damagedRack = rack;
        damageTime = context.scheduler.getTime();
        lastDeliveryTime = damageTime.plus(maxMessageDelay);
        return true;
    }

    /** Records that messages are held from now on. The result reports their release. */
    Runnable trackHeldMessages() {
        Duration startTime = context.scheduler.getTime();
        holdStartTimes.add(startTime);
        return () -> context.scheduler.schedule(maxMessageDelay, () -> holdStartTimes.remove(startTime));
    }

    /** Records that an operator is trying to remove a node of the damaged rack. The result reports the end. */
    Runnable trackRemoval() {
        pendingRemovalCount++;
        return () -> {
            pendingRemovalCount--;
            tryDamageRack(damagedRack);
        };
    }

    /**
     * Keeps the damaged rack damaged until {@code hasEnded} holds. A member publishes a removal only after it has probed the
     * removed node, and the rack looks intact until then.
     */
    void trackAcceptedRemoval(BooleanSupplier hasEnded) {
        unpublishedRemovalCount++;
        waitUntilRemovalEnds(hasEnded);
    }

    private void waitUntilRemovalEnds(BooleanSupplier hasEnded) {
        if (hasEnded.getAsBoolean()) {
            unpublishedRemovalCount--;
            tryDamageRack(damagedRack);
        } else {
            context.scheduler.schedule(REMOVAL_POLL_INTERVAL, () -> waitUntilRemovalEnds(hasEnded));
        }
    }

    /** Keeps the damaged rack damaged for as long as two hosts run one of its members. */
    void trackDuplicates() {
        tryDamageRack(damagedRack);
        if (context.nodes.getActiveNodes().stream().anyMatch(SimulatedNode::hasActiveDuplicate)) {
            context.scheduler.schedule(maxMessageDelay, this::trackDuplicates);
        }
    }

    boolean hasPendingRemoval() {
        return pendingRemovalCount > 0;
    }

    boolean hasDamagedAnyRack() {
        return damagedRack != NO_RACK;
    }

    private boolean isRecovered() {
        List<SimulatedNode> nodes = context.nodes.getActiveNodes();
        return !hasPendingRemoval()
                && unpublishedRemovalCount == 0
                && context.scheduler.getTime().compareTo(lastDeliveryTime) > 0
                && holdStartTimes.stream().allMatch(startTime -> startTime.compareTo(damageTime) > 0)
                && nodes.stream().noneMatch(SimulatedNode::hasActiveDuplicate)
                && nodes.stream().allMatch(DamageLimit::publishesItsState)
                && nodes.stream()
                                .map(node -> node.getView().getTokenMap().getDigest())
                                .distinct()
                                .count()
                        == 1
                && findUndisputedRanges(nodes).equals(RangeSet.ALL);
    }

    /** A node that is stopped, paused or unable to write may know more than its published ranges show. */
    private static boolean publishesItsState(SimulatedNode node) {
        return node.isMember()
                && node.hasPublishedRanges()
                && !node.isKnownDeparted(node.getId())
                && !node.getHost().getProcess().getControlLoop().eventLoop().isPaused()
                && node.getDisk().isHealthy();
    }

    private RangeSet findUndisputedRanges(List<SimulatedNode> nodes) {
        List<TokenRange> ranges = new ArrayList<>();
        for (SimulatedNode node : context.nodes.getActiveNodes(damagedRack)) {
            for (Interval<ReplicaState> interval : node.getStates().getIntervals(TokenRange.ALL)) {
                if (interval.value().role() == Role.OWNER) {
                    if (!interval.value().voting() || !isUndisputed(interval, nodes)) {
                        return RangeSet.EMPTY;
                    }
                    ranges.add(interval.range());
                }
            }
        }
        return RangeSet.of(ranges);
    }

    private boolean isUndisputed(Interval<ReplicaState> owned, List<SimulatedNode> nodes) {
        Entry entry = owned.value().descriptor().getEntry(damagedRack);
        ProcessRef pending = entry.pending();
        return (pending == null || nodes.stream().anyMatch(node -> node.getProcessId() == pending.processId()))
                && nodes.stream()
                        .flatMap(node -> node.getStates().getIntervals(owned.range()).stream())
                        .noneMatch(interval -> interval.value().descriptor().supersedesOrFences(damagedRack, entry));
    }
}
