package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotMapTest {
    static SlotMap computeSlotMap(TestClusterView cluster) {
        return SlotMap.compute(cluster.getTokenMap(), cluster.getMembers());
    }

    @ParameterizedTest
    @CsvSource({"3, 0.999", "4, 0.999", "7, 0.999", "30, 0.99", "99, 0.99", "399, 0.95", "400, 0.95", "999, 0.9"})
    void spreadsSlotsEvenlyOverTheirReplicas(int nodeCount, double minReplicaShare) {
        TestClusterView cluster = new TestClusterView(nodeCount);
        SlotMap slotMap = computeSlotMap(cluster);
        Map<NodeId, Integer> slotCounts = new HashMap<>();
        double replicaShare = 0;
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            NodeId node = slotMap.getNode(slot).id();
            slotCounts.merge(node, 1, Integer::sum);
            replicaShare +=
                    SlotMap.computeCoverage(cluster.getTokenMap(), slot).getOrDefault(node, 0.0) / KeyTokens.SLOT_COUNT;
        }
        assertThat(replicaShare).isGreaterThan(minReplicaShare);
        assertThat(slotCounts).hasSize(nodeCount);
        assertThat((double) Collections.max(slotCounts.values()))
                .isLessThan(1.03 * KeyTokens.SLOT_COUNT / nodeCount + 3);
    }

    @Test
    void givesSlotsInProportionToWeight() {
        List<Member> members = new ArrayList<>(new TestClusterView(6).getMembers());
        members.subList(3, 6).replaceAll(member -> member.withTokens(new TokenSets(256, List.of(1, 2, 3))));

        SlotMap slotMap = SlotMap.compute(TokenMap.of(members), members);

        assertThat(IntStream.range(0, KeyTokens.SLOT_COUNT)
                        .mapToObj(slotMap::getNode)
                        .filter(members.getLast()::equals)
                        .count())
                .isBetween(4000L, 4200L);
    }

    @Test
    void runsCoverEverySlotExactlyOnce() {
        int nextSlot = 0;
        for (SlotMap.Run run : computeSlotMap(new TestClusterView(5)).getRuns()) {
            assertThat(run.firstSlot()).isEqualTo(nextSlot).isLessThanOrEqualTo(run.lastSlot());
            nextSlot = run.lastSlot() + 1;
        }
        assertThat(nextSlot).isEqualTo(KeyTokens.SLOT_COUNT);
    }
}
