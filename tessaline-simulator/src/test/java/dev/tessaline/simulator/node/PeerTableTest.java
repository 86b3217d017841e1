package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PeerTableTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 9);
    private final SimulatedNode subject = cluster.getNode("a1");
    private final NodeId subjectId = subject.getId();
    private final PeerTable table = cluster.getNode("b1").getNode().getPeers();

    @BeforeEach
    void watchAllPeers() {
        cluster.getNodes()
                .getAllNodes()
                .forEach(node -> node.getNode().getPeers().watchPeers(_ -> true));
    }

    @Test
    void everyWatcherMeasuresTheOutageOfADeadMember() {
        subject.crash();
        cluster.runFor(MINUTE);
        assertThat(cluster.getNodes().getRunningMembers()).hasSize(8).allSatisfy(node -> {
            PeerTable peers = node.getNode().getPeers();
            assertThat(peers.getUnreachableDuration(subjectId)).isBetween(Duration.ofSeconds(45), MINUTE);
            assertThat(peers.getDownDuration(subjectId)).isBetween(peers.getUnreachableDuration(subjectId), MINUTE);
        });
    }

    @Test
    void memberThatAnswersOverTcpIsDownButNotUnreachable() {
        cluster.getNetwork().partition(List.of(subject.getHost()), Set.of(Lane.DATAGRAM));
        cluster.runFor(MINUTE);
        assertThat(table.getDownDuration(subjectId)).isGreaterThan(Duration.ofSeconds(45));
        assertThat(table.isUnreachable(subjectId)).isFalse();
    }

    @Test
    void memberWhoseHeartbeatsArriveIsNotUnreachable() {
        cluster.getNetwork().partition(List.of(subject.getHost()), Set.of(Lane.CONTROL));
        cluster.runFor(MINUTE);
        assertThat(cluster.getNodes().getRunningMembers())
                .noneMatch(node -> node.getNode().getPeers().isUnreachable(subjectId));
    }

    @Test
    void oneReplyRestartsTheOutage() {
        cluster.getNetwork().partition(List.of(subject.getHost()), Set.of(Lane.DATAGRAM));
        NetworkRule tcpCut = cluster.partition("a1");
        cluster.runFor(MINUTE);
        assertThat(table.isUnreachable(subjectId)).isTrue();
        tcpCut.remove();
        cluster.runUntil("a1 answers", () -> !table.isUnreachable(subjectId));
        cluster.partition("a1");
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(table.getUnreachableDuration(subjectId)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(20));
    }

    @Test
    void pauseOfTheObserverRestartsTheOutage() {
        subject.crash();
        cluster.runFor(MINUTE);
        cluster.getNode("b1").getHost().pause(MINUTE);
        cluster.runFor(MINUTE.plusSeconds(20));
        assertThat(table.getUnreachableDuration(subjectId)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(20));
    }

    @Test
    void isolatedNodeHasNoEvidence() {
        cluster.partition("b1");
        cluster.runFor(MINUTE);
        assertThat(cluster.getNode("b1").getView().isUp(subjectId)).isFalse();
        assertThat(table.getDownDuration(subjectId)).isZero();
        assertThat(table.isUnreachable(subjectId)).isFalse();
    }
}
