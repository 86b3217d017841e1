package dev.tessaline.simulator.scale;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The loss of one machine, and the virtual times at which the cluster was first seen to have reacted to it. */
final class Death {
    private final NodeRegistry nodes;
    private final NodeId id;
    private final int rack;
    private final RangeSet ranges;
    private final Duration deathTime;
    private @Nullable Duration exclusionTime;
    private @Nullable Duration healingTime;
    private @Nullable Duration removalTime;

    /** Destroys the running member {@code node}. */
    Death(NodeRegistry nodes, SimulatedNode node) {
        this.nodes = nodes;
        this.id = node.getId();
        this.rack = node.getRack();
        this.ranges = getVotingRanges(node);
        this.deathTime = getTime();
        node.retire();
    }

    static RangeSet getVotingRanges(SimulatedNode node) {
        return node.getStates().findRanges(ReplicaState::voting);
    }

    /** Records the steps that have happened since the last call. {@code members} are those that run. */
    void recordProgress(List<SimulatedNode> members) {
        Member member = Objects.requireNonNull(members.getFirst().getView().getMember(id));
        if (exclusionTime == null && !member.isActive()) {
            exclusionTime = getTime();
        }
        if (exclusionTime != null && healingTime == null && areRangesRebuilt(members)) {
            healingTime = getTime();
        }
        if (removalTime == null && member.state().isDeparted()) {
            removalTime = getTime();
        }
    }

    RangeSet getRanges() {
        return ranges;
    }

    Duration getDeathTime() {
        return deathTime;
    }

    Duration getExclusionTime() {
        return Objects.requireNonNull(exclusionTime, "the node is not excluded");
    }

    /** Returns whether other nodes of the rack vote on all ranges of the dead one. */
    boolean isHealed() {
        return healingTime != null;
    }

    Duration getHealingTime() {
        return Objects.requireNonNull(healingTime, "the ranges are not rebuilt");
    }

    boolean isRemoved() {
        return removalTime != null;
    }

    Duration getTimeUntilRemoval() {
        return Objects.requireNonNull(removalTime, "the node is not removed").minus(deathTime);
    }

    private boolean areRangesRebuilt(List<SimulatedNode> members) {
        return RangeSet.of(members.stream()
                        .filter(node -> node.getRack() == rack)
                        .flatMap(node -> getVotingRanges(node).getRanges().stream())
                        .toList())
                .containsAll(ranges);
    }

    private Duration getTime() {
        return nodes.getSimulation().getScheduler().getTime();
    }
}
