package dev.tessaline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.NodeListener;
import dev.tessaline.core.replication.ReplicationSettings;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Failures that random schedules found, as scenarios: a seed stops reproducing one once any message changes. */
class FoundSeedRegressionTest {
    private final SimulatedCluster cluster = SimulatedCluster.create(1, 4);

    @Test
    void leaverThatRestartsAsLeftStillTellsTheCluster() {
        SimulatedNode leaver = cluster.getNode("a2");
        cluster.leave("a2");
        cluster.runUntil("a2 is LEFT", () -> leaver.getMember().state() == NodeState.LEFT);

        cluster.getNodes().getAllNodes().forEach(SimulatedNode::crash);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::start);
        cluster.awaitSettled();

        assertThat(leaver.getStopReason()).isEqualTo(NodeListener.StopReason.LEFT);
        assertThat(cluster.getNode("b1").isKnownDeparted(leaver.getId())).isTrue();
    }

    @Test
    void scanThatStartsItsReadsLateKeepsItsDeadline() {
        SimulatedNode coordinator = cluster.getNode("b1");
        Key key = Key.of("disputed");
        cluster.partition("c1");
        assertThat(cluster.set("b1", key.toString()).isSuccessful()).isTrue();
        cluster.getNetwork().heal();
        cluster.partition("a1", "a2");
        cluster.getNetwork().drop(packet -> packet.lane() != Lane.DATA);
        NetworkRule heldReplies = cluster.getNetwork().hold(Packet::isReply);

        Call scan = cluster.getClient().startScan(coordinator, key.getToken(), 1);
        cluster.runFor(ReplicationSettings.DEFAULT.requestTimeout().minusMillis(100));
        heldReplies.deliverCopies();
        cluster.runFor(Duration.ofMillis(200));

        assertThat(scan.getOutcome()).isEqualTo(Outcome.REFUSED);
    }
}
