package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashMap;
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

    private static List<Long> getMovingTokens(SimulatedNode owner, int rack) {
        return LongStream.range(0, 1 << SAMPLE_BIT_COUNT)
                .map(index -> index << (Long.SIZE - SAMPLE_BIT_COUNT))
                .filter(token ->
                        owner.getState(token).descriptor().getEntry(rack).pending() != null)
                .boxed()
                .toList();
    }
}
