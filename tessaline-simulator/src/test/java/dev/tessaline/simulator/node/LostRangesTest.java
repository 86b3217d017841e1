package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica whose storage has erased a range because of a bad block. */
class LostRangesTest {
    private static final String LOST_KEY = "key:0";
    private static final long LOST_TOKEN = Key.of(LOST_KEY).getToken();
    private static final RangeSet LOST_RANGES = RangeSet.of(new TokenRange(LOST_TOKEN - 1000, LOST_TOKEN + 1000));

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final Map<String, Integer> valueIds = new TreeMap<>();

    @BeforeEach
    void writeKeys() {
        for (int index = 0; index < 20; index++) {
            valueIds.put("key:" + index, cluster.set("a1", "key:" + index).getValueId());
        }
        cluster.getLiveness().awaitReplicasConverged();
    }

    @Test
    void rebuildsTheLostRangeBeforeItVotesThere() {
        SimulatedNode node = cluster.getNode("b1");
        node.restartWithDisk(disk -> disk.loseRanges(LOST_RANGES));
        cluster.runUntil(
                "b1 votes", () -> node.isMember() && node.getState(LOST_TOKEN).voting());
        assertThat(node.getStoredValue(Key.of(LOST_KEY))).isNotNull();
        cluster.verifyFinalState();
    }

    @Test
    void duringAReplacementOnlyTheLostRangeIsRefused() {
        cluster.getNode("a1").crash();
        cluster.getNode("a1").retire();
        SimulatedNode successor = cluster.getNodes().addNode("a2");
        successor.setReplacedName("a1");
        successor.start();
        cluster.runUntil(
                "a1 is removed",
                () -> cluster.getNode("c1").getView().getMembers().stream()
                        .anyMatch(member -> member.state().isDeparted()));
        cluster.getNode("b1").restartWithDisk(disk -> disk.loseRanges(LOST_RANGES));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getStatus("c1").underReplicatedRanges()).isEqualTo(LOST_RANGES);
        valueIds.forEach((key, valueId) -> {
            if (key.equals(LOST_KEY)) {
                assertThat(cluster.get("c1", key).isSuccessful()).isFalse();
            } else {
                assertThat(cluster.get("c1", key).getValueId()).isEqualTo(valueId);
            }
        });

        cluster.<RangeSet>runCommand(
                "recover", callback -> cluster.getNode("c1").getAdmin().recoverUnavailableRanges(callback::onSuccess));
        cluster.awaitSettled();
        assertThat(cluster.get("a2", LOST_KEY).getValueId()).isEqualTo(valueIds.get(LOST_KEY));
    }
}
