package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Fills the disks of nodes between which ranges move. None of this is damage. Each method returns whether it reached its state. */
final class FullDiskFaults {
    private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final FaultContext context;
    private final RandomChoices random;
    private final SimulatedOperator operator;
    private final ProcessFaults processes;
    private final DiskDamage disks;

    FullDiskFaults(FaultContext context, SimulatedOperator operator, ProcessFaults processes, DiskDamage disks) {
        this.context = context;
        this.random = context.random;
        this.operator = operator;
        this.processes = processes;
        this.disks = disks;
    }

    /** Fills the disk of a pending node. If there is none, a node joins {@code rack} first. */
    boolean fillReceiver(int rack) {
        BiPredicate<SimulatedNode, ReplicaState> isPending = (_, state) -> state.role() == Role.PENDING;
        if (findNode(isPending) == null && !operator.joinRack(rack)) {
            return false;
        }
        SimulatedNode receiver = awaitNode(isPending, HANDOFF_TIMEOUT);
        if (receiver != null) {
            limitSpace(receiver);
        }
        return receiver != null;
    }

    /** Returns with a claim open against {@code owner}, often after faults of the claimant and of a witness. */
    boolean leaveOnFullDisk(SimulatedNode owner) {
        if (!owner.isReady()
                || (context.nodes.getActiveNodes(owner.getRack()).size() == 1 && !operator.joinRack(owner.getRack()))) {
            return false;
        }
        context.log("restart %s on a full disk".formatted(owner));
        owner.getDisk().setOnReserve(true);
        context.cluster.runFor(random.drawMillis(500, 2000));
        if (!owner.isRetired()) {
            owner.restart();
            context.scheduler.runUntil(owner::hasPublishedRanges, HANDOFF_TIMEOUT);
        }
        SimulatedNode claimant = operator.startLeave(owner)
                ? awaitNode((node, state) -> isClaimAgainst(owner, node, state), CLAIM_TIMEOUT)
                : null;
        context.beginFault(
                "keep the disk of %s full".formatted(owner),
                () -> owner.getDisk().setOnReserve(false));
        if (claimant != null) {
            interruptTakeover(claimant);
        }
        return claimant != null;
    }

    private void interruptTakeover(SimulatedNode claimant) {
        context.cluster.runFor(random.drawMillis(0.1, 300));
        if (random.drawBoolean(0.3)) {
            limitSpace(claimant);
        }
        if (random.drawBoolean(0.5)) {
            processes.crashNode(claimant);
        }
        SimulatedNode witness = random.drawElement(context.nodes.getActiveNodes(disks.drawOtherRack(claimant)));
        if (random.drawBoolean(0.4)) {
            var _ = disks.wipeDisk(witness);
        } else if (random.drawBoolean(0.7)) {
            processes.crashNode(witness);
        }
    }

    private void limitSpace(SimulatedNode node) {
        int freeBytes = random.drawElement(List.of(0, 0, 100));
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
        context.beginFault(
                "leave %d bytes on the disk of %s".formatted(freeBytes, node),
                () -> node.getDisk().setOnReserve(false));
    }

    private static boolean isClaimAgainst(SimulatedNode owner, SimulatedNode node, ReplicaState state) {
        return !node.equals(owner)
                && state.descriptor().getEntry(node.getRack()).owner().equals(owner.getId())
                && state.descriptor().claims().stream()
                        .anyMatch(claim -> claim.node().equals(node.getId()));
    }

    private @Nullable SimulatedNode awaitNode(BiPredicate<SimulatedNode, ReplicaState> condition, Duration timeout) {
        context.scheduler.runUntil(() -> findNode(condition) != null, timeout, POLL_INTERVAL);
        return findNode(condition);
    }

    private @Nullable SimulatedNode findNode(BiPredicate<SimulatedNode, ReplicaState> condition) {
        return context.nodes.getRunningMembers().stream()
                .filter(node -> !node.getStates()
                        .findRanges(state -> condition.test(node, state))
                        .isEmpty())
                .findFirst()
                .orElse(null);
    }
}
