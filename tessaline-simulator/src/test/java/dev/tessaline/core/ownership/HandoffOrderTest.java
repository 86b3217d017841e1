package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoffOrderTest {
    private static final int READ_CHUNK_TYPE = 113;
    private static final int SAMPLE_BIT_COUNT = 8;

    @Test
    void racksHandOffDifferentRangesFirst() {
        SimulatedCluster cluster = SimulatedCluster.create(1, 3, ClusterSettings.DEFAULT.withTokenCount(256));
        List<SimulatedNode> owners =
                Stream.of("a1", "b1", "c1").map(cluster::getNode).toList();
        cluster.getNetwork().drop(packet -> packet.requestType() == READ_CHUNK_TYPE);
        Stream.of("a2", "b2", "c2").forEach(cluster::join);

        Map<Integer, List<Long>> firstTokensByRack = new HashMap<>();
        cluster.runUntil("every rack has begun", () -> {
            for (int rack = 0; rack < owners.size(); rack++) {
                List<Long> tokens = getMovingTokens(owners.get(rack), rack);
                if (!tokens.isEmpty()) {
                    firstTokensByRack.putIfAbsent(rack, tokens);
                }
            }
            return firstTokensByRack.size() == owners.size();
        });

        assertThat(firstTokensByRack.values().stream().flatMap(List::stream)).doesNotHaveDuplicates();
    }

    @Test
    void joinerReceivesFourRangesAtATime() {
        SimulatedCluster cluster = createBusyCluster();
        SimulatedNode joiner = cluster.join("a4");
        IntSummaryStatistics pendingCounts = new IntSummaryStatistics();

        cluster.runUntil("a4 has joined", () -> {
            pendingCounts.accept(countPendingRanges(joiner));
            return joiner.isReady();
        });

        assertThat(pendingCounts.getMax()).isEqualTo(4);
    }

    @Test
    void ownerThatIsDownDoesNotDelayTheRangesOfOthers() {
        SimulatedCluster cluster = createBusyCluster();
        SimulatedNode owner = cluster.getNode("a1");
        cluster.getNetwork()
                .drop(packet -> packet.requestType() == READ_CHUNK_TYPE && packet.involvesHost(owner.getHost()));
        SimulatedNode joiner = cluster.join("a4");
        cluster.runFor(Duration.ofSeconds(8));
        assertThat(countPendingRanges(joiner)).isEqualTo(4);

        owner.crash();

        cluster.runUntil(
                "a2 and a3 have handed off their ranges",
                () -> Stream.of("a2", "a3")
                        .map(cluster::getNode)
                        .allMatch(node -> node.getStates()
                                .findRanges(ReplicaState::voting)
                                .equals(node.getView().getTokenMap().getTargetRanges(node.getId()))));
    }

    @Test
    void busyOwnerWaitsForTheHandoffInAnotherRack() {
        SimulatedCluster cluster = createBusyCluster();
        SimulatedNode first = cluster.join("a4");
        NetworkRule stall = cluster.getNetwork()
                .drop(packet -> packet.requestType() == READ_CHUNK_TYPE && packet.involvesHost(first.getHost()));
        cluster.runUntil("a4 is pending", () -> countPendingRanges(first) == 4);
        SimulatedNode second = cluster.join("b4");

        cluster.runFor(Duration.ofSeconds(15));

        RangeSet stalledRanges = first.getStates().findRanges(state -> state.role() == Role.PENDING);
        assertThat(second.getStates().findRanges(state -> state.role() != Role.NONE))
                .isEqualTo(second.getView()
                        .getTokenMap()
                        .getTargetRanges(second.getId())
                        .subtract(stalledRanges));
        stall.remove();
        cluster.awaitSettled();
    }

    private static SimulatedCluster createBusyCluster() {
        SimulatedCluster cluster = SimulatedCluster.create(1, 9, ClusterSettings.DEFAULT.withTokenCount(32));
        cluster.startWorkload(new WorkloadSettings(64, Duration.ofMillis(20), WorkloadSettings.DEFAULT.requestKinds()));
        cluster.runFor(Duration.ofSeconds(1));
        return cluster;
    }

    private static int countPendingRanges(SimulatedNode node) {
        return node.hasPublishedRanges()
                ? node.getStates()
                        .findRanges(state -> state.role() == Role.PENDING)
                        .getRanges()
                        .size()
                : 0;
    }

    private static List<Long> getMovingTokens(SimulatedNode owner, int rack) {
        return LongStream.range(0, 1 << SAMPLE_BIT_COUNT)
                .map(index -> index << (Long.SIZE - SAMPLE_BIT_COUNT))
                .filter(token ->
                        owner.getState(token).descriptor().getEntry(rack).pending() != null)
                .boxed()
                .toList();
    }
}
