package dev.tessaline.simulator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A removal is published only after a probe of 1 s, during which the removed node still votes on its ranges. */
class DamageLimitTest {
    private final SimulatedCluster cluster = SimulatedCluster.create(1, 6);
    private final FaultContext context = createContext(cluster);
    private final DamageLimit limit = new DamageLimit(context);
    private final SimulatedOperator operator = new SimulatedOperator(context, limit, new NetworkFaults(context, limit));
    private final SimulatedNode removedNode = cluster.getNode("b2");
    private final SimulatedNode wipedNode = cluster.getNode("c2");

    @Test
    void secondRackIsDamagedOnlyAfterTheRebuildOfARemovedNode() {
        assertThat(cluster.set("a1", "vehicle").isSuccessful()).isTrue();
        startRemoval();

        waitUntilSecondRackMayBeDamaged();

        assertThat(cluster.getNode("a1").isKnownDeparted(removedNode.getId())).isTrue();
        wipedNode.restartWithDisk(SimulatedDisk::wipe);
        cluster.verifyFinalState();
    }

    @Test
    void removalThatIsLostInACrashDoesNotBlockLaterDamage() {
        startRemoval();
        cluster.getNodes().getRunningMembers().forEach(SimulatedNode::restart);

        waitUntilSecondRackMayBeDamaged();

        assertThat(cluster.getNode("a1").isKnownDeparted(removedNode.getId())).isFalse();
    }

    /** Returns once a member has accepted the command, and before it publishes the removal. */
    private void startRemoval() {
        NetworkRule partition = cluster.partition("b2");
        assertThat(operator.removeLiveNode(removedNode)).isTrue();
        cluster.runUntil("the removal is accepted", () -> !limit.hasPendingRemoval());
        assertThat(cluster.getNodes().getRunningMembers()).noneMatch(node -> node.isKnownDeparted(removedNode.getId()));
        context.scheduler.schedule(Duration.ofSeconds(2), partition::remove);
    }

    private void waitUntilSecondRackMayBeDamaged() {
        assertThat(context.scheduler.runUntil(
                        () -> limit.tryDamageRack(wipedNode.getRack()), Duration.ofMinutes(1), Duration.ofMillis(20)))
                .isTrue();
    }

    private static FaultContext createContext(SimulatedCluster cluster) {
        RunParameters parameters = new RunParameters(
                RunProfile.ONE_DAMAGED_RACK,
                6,
                ClusterSettings.DEFAULT,
                WorkloadSettings.DEFAULT,
                NetworkConditions.RELIABLE,
                1 << 20,
                List.of(),
                0,
                1000,
                1000);
        return new FaultContext(cluster, new RandomChoices(new SplittableRandom(1)), parameters);
    }
}
