package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** States in which enough intact replicas run, and the cluster still waits. docs/known-issues.md lists them. */
class OpenRefusalScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(6);
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    @ExpectedToFail(value = "two of four replicas are no majority", withExceptions = AssertionError.class)
    void writesSucceedWhileTheRackOfAHandoffIsDown() {
        SimulatedNode receiver = scenario.getSuccessor(scenario.ownerA);
        cluster.leave(scenario.ownerA.getName());
        scenario.awaitStage(receiver, Stage.RECEIVED);

        scenario.ownerA.crash();
        receiver.crash();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(cluster.set(scenario.ownerB.getName(), KEY).isSuccessful()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a rebooted node cannot tell its disk from a snapshot",
            withExceptions = AssertionError.class)
    void rebootedNodeServesWhileAnotherReplicaIsDown() {
        scenario.ownerC.crash();
        scenario.ownerA.restartWithDisk(SimulatedDisk::discardProof);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.get(scenario.ownerB.getName(), KEY).isSuccessful()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "nothing shows that a copy without metadata is complete",
            withExceptions = AssertionError.class)
    void twoRacksThatLostOnlyMetadataServeWithoutAnOperator() {
        scenario.ownerA.restartWithDisk(SimulatedDisk::corruptMetadata);
        scenario.ownerB.restartWithDisk(SimulatedDisk::corruptMetadata);
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(cluster.get(scenario.ownerC.getName(), KEY).isSuccessful()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "discovery and gossip use only datagrams", withExceptions = AssertionError.class)
    void nodeJoinsWhileUdpIsBlocked() {
        scenario.network.drop(packet -> packet.lane() == Lane.DATAGRAM);
        SimulatedNode joiner = cluster.join("a3");
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(joiner.isMember()).isTrue();
    }
}
