package dev.tessaline.simulator.check;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Version;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.List;

/** Checks {@link Check#P1_DURABLE_WRITE} on the disks, at the instant of each acknowledgement. */
final class DurableWriteChecker {
    private DurableWriteChecker() {}

    /** Checks one acknowledgement. Pending nodes count only if no replica changed state during the write. */
    static void checkWrite(NodeRegistry nodes, KeyTracker tracker, Version version, boolean votesUnchanged) {
        List<SimulatedNode> holders = tracker.findHolders(version);
        List<Vote> votes = tracker.getVotes();
        long pendingCount = votesUnchanged
                ? votes.stream()
                        .filter(vote -> isUndisputedPending(nodes, votes, vote))
                        .filter(vote -> !isOwnerDepartedWithoutWrite(nodes, holders, vote))
                        .count()
                : 0;
        long replicaCount = Member.RACK_COUNT + pendingCount;
        if (holders.size() * 2L <= replicaCount
                || holders.stream().map(SimulatedNode::getRack).distinct().count() < 2) {
            throw new CheckFailure(
                    Check.P1_DURABLE_WRITE,
                    "key %s has %d replicas, but %s was acknowledged when only %s had stored it"
                            .formatted(tracker.getKey(), replicaCount, version, holders));
        }
    }

    /** Checks that two racks hold a version that was acknowledged or read while no replica changed state. */
    static void checkStoredByTwoRacks(KeyTracker tracker, Version version) {
        List<SimulatedNode> holders = tracker.findHolders(version);
        if (tracker.getQuorums().stream()
                .noneMatch(quorum -> isHeldByRack(tracker, quorum.first(), version, holders)
                        && isHeldByRack(tracker, quorum.second(), version, holders))) {
            throw new CheckFailure(
                    Check.P1_DURABLE_WRITE,
                    "key %s completed %s when %s had stored it, which are not two owners with their pending nodes among %s"
                            .formatted(tracker.getKey(), version, holders, tracker.getVotes()));
        }
    }

    private static boolean isHeldByRack(KeyTracker tracker, Vote owner, Version version, List<SimulatedNode> holders) {
        ProcessRef pending = owner.getEntry().pending();
        return (holders.contains(owner.node()) || tracker.heldAtVoteChange(owner.node(), version))
                && (pending == null
                        || holders.stream().anyMatch(holder -> holder.getId().equals(pending.node())));
    }

    /** The rack of {@code pending} then counts as one replica. A departed owner among {@code holders} remains a replica too. */
    private static boolean isOwnerDepartedWithoutWrite(NodeRegistry nodes, List<SimulatedNode> holders, Vote pending) {
        NodeId owner = pending.getEntry().owner();
        return isDeparted(nodes, owner)
                && holders.stream().noneMatch(holder -> holder.getId().equals(owner));
    }

    private static boolean isDeparted(NodeRegistry nodes, NodeId id) {
        return nodes.getRunningMembers().stream().anyMatch(node -> node.isKnownDeparted(id));
    }

    private static boolean isUndisputedPending(NodeRegistry nodes, List<Vote> votes, Vote candidate) {
        int rack = candidate.node().getRack();
        return candidate.state().role() == Role.PENDING
                && votes.stream()
                        .allMatch(
                                vote -> vote.state().descriptor().getEntry(rack).equals(candidate.getEntry())
                                        && !vote.state().descriptor().isFenced(rack))
                && votes.stream()
                        .anyMatch(vote ->
                                vote.nodeId().equals(candidate.getEntry().owner()))
                && !isDeparted(nodes, candidate.nodeId());
    }
}
