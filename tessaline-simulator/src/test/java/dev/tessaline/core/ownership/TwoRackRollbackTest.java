package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TwoRackRollbackTest {
    @Test
    @ExpectedToFail(value = "No disk holds the write or any trace of it", withExceptions = AssertionError.class)
    void aWriteSurvivesOrItsKeyIsRefusedAfterBothOfItsRacksWereRolledBack() {
        SimulatedCluster cluster = SimulatedCluster.create(1, 3);
        List<SimulatedNode> holders = List.of(cluster.getNode("a1"), cluster.getNode("b1"));
        SimulatedNode third = cluster.getNode("c1");
        third.crash();
        List<DiskImage> snapshots =
                holders.stream().map(node -> node.getDisk().getImage().copy()).toList();
        cluster.set("a1", "vehicle");
        cluster.acceptDataLoss();
        for (int index = 0; index < holders.size(); index++) {
            holders.get(index).crash();
            holders.get(index).getHost().reboot();
            holders.get(index).getDisk().rollBack(snapshots.get(index));
        }
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(30));

        Key key = Key.of("vehicle");
        assertThat(holders)
                .noneMatch(node -> node.getState(key.getToken()).voting() && node.getStoredValue(key) == null);
    }

    /** The third rack has seen later positions of both, but is down when they start. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void keyIsRefusedIfThePeerThatReturnsKnowsOfTheRollback(boolean restartsEarlier, boolean restartsAgain) {
        SimulatedCluster cluster = SimulatedCluster.create(1, 3);
        List<SimulatedNode> holders = List.of(cluster.getNode("a1"), cluster.getNode("b1"));
        SimulatedNode third = cluster.getNode("c1");
        List<DiskImage> snapshots =
                holders.stream().map(node -> node.getDisk().getImage().copy()).toList();
        cluster.set("a1", "earlier");
        cluster.runFor(Duration.ofSeconds(30));
        third.crash();
        cluster.set("a1", "vehicle");
        cluster.acceptDataLoss();
        holders.forEach(SimulatedNode::losePower);
        for (int index = 0; index < holders.size(); index++) {
            holders.get(index).getDisk().rollBack(snapshots.get(index));
        }
        holders.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(30));

        if (restartsEarlier) {
            holders.forEach(SimulatedNode::restart);
            cluster.runFor(Duration.ofSeconds(30));
        }
        third.start();
        cluster.runFor(Duration.ofSeconds(30));
        if (restartsAgain) {
            cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
            cluster.runFor(Duration.ofSeconds(30));
        }

        assertThat(cluster.get("c1", "vehicle").isSuccessful()).isFalse();
        assertThat(ProblemFinder.findProblems(cluster.getStatus("c1")))
                .asString()
                .contains("recover --accept-data-loss");
        cluster.<RangeSet>runCommand(
                "recover",
                callback -> third.getAdmin()
                        .startRecovery(new RecoveryRequest(RangeSet.ALL, List.of()), callback::onSuccess));
        cluster.awaitSettled();
        assertThat(holders).allMatch(node -> node.getStoredValue(Key.of("earlier")) != null);
    }
}
