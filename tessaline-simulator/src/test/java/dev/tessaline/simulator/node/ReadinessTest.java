package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(15);
    private static final int FIRST_READINESS_TYPE = 37;
    private static final int CONNECTION_PING_TYPE = 39;
    private static final int LAST_READINESS_TYPE = 40;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 4);

    @BeforeEach
    void waitUntilAllAreReady() {
        waitUntilReady("a1", "a2", "b1", "c1");
    }

    @Test
    void startOfAWholeClusterTakesNoExchangePerPair() {
        int nodeCount = 90;
        SimulatedCluster large = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        AtomicInteger requestCount = new AtomicInteger();
        large.getNetwork()
                .addSendListener(packet -> requestCount.addAndGet(packet.type() == FIRST_READINESS_TYPE ? 1 : 0));

        large.initialize(nodeCount);
        large.runFor(OBSERVATION_TIME);
        assertThat(requestCount.getAndSet(0)).isBetween(nodeCount, nodeCount * nodeCount / 2);

        large.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        large.runFor(OBSERVATION_TIME);
        assertThat(requestCount.get()).isBetween(nodeCount, nodeCount * nodeCount / 2);
    }

    @Test
    void receiverOfALeaveIsReadyAlsoAfterARestart() {
        cluster.getNetwork()
                .drop(packet -> packet.lane() == Lane.BULK
                        && packet.involvesHost(cluster.getNode("a2").getHost()));
        cluster.leave("a2");
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(getReadiness("a1")).isEqualTo("ready");

        cluster.getNode("a1").restart();
        waitUntilReady("a1");

        assertThat(cluster.getNode("a1").isReady())
                .as("a1 votes on all its target ranges")
                .isFalse();
    }

    @Test
    void nodeWithoutPeersIsNotReadyUntilOneReturns() {
        cluster.getNode("b1").crash();
        cluster.getNode("c1").crash();
        cluster.runFor(OBSERVATION_TIME);
        assertThat(getReadiness("a1")).startsWith("no quorum");

        cluster.getNode("b1").start();
        waitUntilReady("a1", "b1");
    }

    @Test
    void peersThatAreUpWithoutVotesGiveNoQuorum() {
        cluster.getNode("b1").restartWithDisk(SimulatedDisk::wipe);
        cluster.getNode("c1").restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(OBSERVATION_TIME);

        assertThat(getReadiness("a1")).startsWith("no quorum");
        assertThat(getReadiness("b1")).startsWith("catching up");
    }

    @Test
    void restartedNodeIsReadyOnlyOnceEveryPeerReachesIt() {
        NetworkRule firewall = cluster.getNetwork()
                .drop(packet -> packet.type() == CONNECTION_PING_TYPE
                        && packet.source().equals(cluster.getNode("c1").getHost()));
        cluster.getNode("b1").restart();
        cluster.runFor(OBSERVATION_TIME);
        assertThat(getReadiness("b1")).contains("have not reached this node", "[c1]");

        firewall.remove();
        waitUntilReady("b1");
    }

    @Test
    void stableClusterSendsNoReadinessMessages() {
        cluster.runFor(OBSERVATION_TIME);
        NetworkRule rule = cluster.getNetwork()
                .drop(packet -> packet.type() >= FIRST_READINESS_TYPE && packet.type() <= LAST_READINESS_TYPE);
        cluster.runFor(OBSERVATION_TIME);

        assertThat(rule.getMatchCount()).isZero();
    }

    private void waitUntilReady(String... names) {
        cluster.runUntil(
                String.join(", ", names) + " are ready",
                () -> Stream.of(names).map(this::getReadiness).allMatch("ready"::equals));
    }

    private String getReadiness(String name) {
        return cluster.getNode(name).getNode().getReadiness().findProblem().orElse("ready");
    }
}
