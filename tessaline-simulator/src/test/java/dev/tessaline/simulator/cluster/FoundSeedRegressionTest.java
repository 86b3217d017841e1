package dev.tessaline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failures that random schedules found, as scenarios: a seed stops reproducing one once any message changes. */
class FoundSeedRegressionTest {
    private static final int GOSSIP_ROOT_HASH_TYPE = 16;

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
    void replacedOwnerLearnsItAlthoughAllItsCoOwnersHaveLeft() {
        SimulatedNode successor = cluster.join("c2");
        cluster.awaitSettled();
        cluster.set("a1", "vehicle");
        cluster.partition("c1");
        cluster.runUntil(
                "c1 is DOWN",
                () -> !successor.getView().isUp(cluster.getNode("c1").getId()));
        // Only c2 ever knows of this removal, so c1 is the target again once c2 is gone.
        cluster.getNetwork().partition(List.of(successor.getHost()), Set.of(Lane.DATAGRAM));
        cluster.remove("c2", "c1");
        cluster.runUntil("c2 has taken over", successor::isReady);
        cluster.runFor(Duration.ofSeconds(1));
        successor.crash();
        List.of("a3", "b2").forEach(cluster::join);
        cluster.runFor(Duration.ofSeconds(10));
        List<String> leavers = List.of("a1", "a2", "b1");
        leavers.forEach(cluster::leave);
        cluster.runUntil(
                "all have left", () -> leavers.stream().map(cluster::getNode).allMatch(SimulatedNode::isRetired));
        cluster.remove("a3", "c2");

        cluster.getNetwork().heal();

        cluster.verifyFinalState();
    }

    @Test
    void reusedGenerationIsRaisedWhicheverProcessHasTheNewerDigest() {
        SimulatedNode node = cluster.getNode("a1");
        for (int attempt = 0; attempt < 8; attempt++) {
            DiskImage snapshot = node.getDisk().getImage().copy();
            node.restart();
            cluster.awaitSettled();
            long usedGeneration = node.getMember().generation();
            NetworkRule partition = cluster.partition("a1");
            node.restartWithDisk(disk -> disk.rollBack(snapshot));
            cluster.runUntil("a1 has started", node::isMember);
            assertThat(node.getMember().generation()).isEqualTo(usedGeneration);

            partition.remove();
            cluster.runFor(Duration.ofSeconds(10));

            assertThat(node.getMember().generation()).isGreaterThan(usedGeneration);
        }
    }

    @Test
    void recordsWithoutMetadataAreDiscardedAfterASecondCorruption() {
        IntStream.range(0, 100).forEach(index -> cluster.set("a1", "vehicle" + index));
        cluster.getLiveness().awaitReplicasConverged();
        SimulatedNode node = cluster.getNode("b1");
        node.crash();
        node.getDisk().corruptMetadata();
        node.getDisk().corrupt();
        cluster.join("b2");
        cluster.runFor(Duration.ofSeconds(10));

        node.start();

        cluster.verifyFinalState();
    }

    @Test
    void joinerAnnouncesItselfAtOnceAlthoughItsSeedDoesNotAnswer() {
        cluster.getNetwork().drop(packet -> packet.type() == GOSSIP_ROOT_HASH_TYPE);
        SimulatedNode joiner = cluster.join("b2");
        cluster.runUntil("b2 has started", joiner::isMember);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(cluster.getNodes().getRunningMembers())
                .filteredOn(node -> node.getView().getMember(joiner.getId()) != null)
                .hasSizeGreaterThan(1);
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
