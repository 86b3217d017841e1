package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Runs {@code cancel} at each instant just before a move ends. An accepted command must take effect. */
class CancelRaceScenarioTest {
    private static final Duration DISK_LATENCY = Duration.ofMillis(20);
    private static final Duration STEP = Duration.ofMillis(5);
    private static final int STEP_COUNT = 12;

    @Test
    void acceptedCancelOfALeaveKeepsTheNode() {
        assertCancelTakesEffect(NodeState.LEAVING, NodeState.NORMAL, cluster -> {
            cluster.leave("a2");
            return cluster.getNode("a2");
        });
    }

    @Test
    void acceptedCancelOfAJoinMakesTheNodeLeave() {
        assertCancelTakesEffect(NodeState.JOINING, NodeState.LEFT, cluster -> {
            SimulatedNode joiner = cluster.join("a3");
            cluster.runUntil("a3 is a member", joiner::isMember);
            return joiner;
        });
    }

    private static void assertCancelTakesEffect(
            NodeState movingState, NodeState expectedState, Function<SimulatedCluster, SimulatedNode> moveStarter) {
        SimulatedCluster reference = SimulatedCluster.create(1, 4);
        SimulatedNode referenceNode = moveStarter.apply(reference);
        referenceNode.getDisk().setLatency(DISK_LATENCY);
        Duration startTime = reference.getSimulation().getScheduler().getTime();
        reference.runUntil("the move ends", () -> referenceNode.getMember().state() != movingState);
        Duration moveDuration =
                reference.getSimulation().getScheduler().getTime().minus(startTime);

        int acceptedCount = 0;
        for (int step = 1; step <= STEP_COUNT; step++) {
            SimulatedCluster cluster = SimulatedCluster.create(1, 4);
            SimulatedNode node = moveStarter.apply(cluster);
            node.getDisk().setLatency(DISK_LATENCY);
            cluster.runFor(moveDuration.minus(STEP.multipliedBy(step)));
            if (tryCancel(cluster, node)) {
                acceptedCount++;
                cluster.runFor(OwnershipScenario.LONG_WAIT);
                assertThat(cluster.getNode("b1")
                                .getView()
                                .getMember(node.getId())
                                .state())
                        .as("state after a cancel %s before the end", STEP.multipliedBy(step))
                        .isEqualTo(expectedState);
            }
        }
        assertThat(acceptedCount).isPositive();
    }

    private static boolean tryCancel(SimulatedCluster cluster, SimulatedNode node) {
        List<Boolean> results = new ArrayList<>();
        try {
            node.getAdmin().cancelMove(failure -> results.add(failure == null));
        } catch (AdminException refusal) {
            return false;
        }
        cluster.runUntil("cancel ends", () -> !results.isEmpty());
        return results.getFirst();
    }
}
