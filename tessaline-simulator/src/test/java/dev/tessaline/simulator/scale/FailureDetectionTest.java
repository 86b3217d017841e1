package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection in small clusters, including the ways in which it has gone wrong in other systems. */
class FailureDetectionTest {
    private static final int HEARTBEAT_TYPE = 32;
    private static final Duration DETECTION_LIMIT = Duration.ofSeconds(10);

    private final MembershipCluster cluster = new MembershipCluster(1, 24);
    private final Simulation simulation = cluster.getSimulation();
    private final SimulatedNetwork network = simulation.getNetwork();
    private final List<MembershipNode> subjects = cluster.drawNodes(1);
    private final MembershipNode subject = subjects.getFirst();
    private final List<MembershipNode> others = cluster.listOthers(subjects);

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6, 12, 60})
    void survivorsMarkTwoCrashedRacksDown(int nodeCount) {
        MembershipCluster small = new MembershipCluster(2, nodeCount);
        List<MembershipNode> survivors = small.listRack(0);
        List<MembershipNode> victims = small.listOthers(survivors);
        victims.forEach(MembershipNode::crash);
        assertThat(small.waitUntilDown(survivors, victims)).isLessThan(DETECTION_LIMIT);

        victims.forEach(MembershipNode::restart);
        assertThat(small.waitUntilAllUp()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void deadNodeStaysDownWhileItsOnlyOtherAccuserRestarts() {
        MembershipCluster small = new MembershipCluster(3, 3);
        List<MembershipNode> nodes = small.listRunningNodes();
        nodes.get(0).crash();
        small.waitUntilDown(nodes.subList(1, 3), nodes.subList(0, 1));

        nodes.get(1).restart();
        small.getSimulation().runFor(Duration.ofSeconds(2));

        assertThat(nodes.get(2).getService().isUp(nodes.get(0).getId())).isFalse();
    }

    @Test
    void restartedNodeStaysUpWhileOnlyItsHeartbeatsArrive() {
        network.drop(packet -> packet.involvesHost(subject.getHost()) && packet.type() != HEARTBEAT_TYPE);
        subject.restart();
        simulation.runFor(DETECTION_LIMIT);

        assertThat(others).allMatch(node -> node.getService().isUp(subject.getId()));
        subject.crash();
        assertThat(cluster.waitUntilDown(others, subjects)).isLessThan(DETECTION_LIMIT);
    }

    @Test
    void announcedStopIsKnownAtOnce() {
        subject.getService().announceStop();
        subject.crash();

        assertThat(cluster.waitUntilDown(others, subjects)).isLessThanOrEqualTo(Duration.ofMillis(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 60})
    void pausedObserverSuspectsNobodyOnWaking(int pauseSeconds) {
        ClusterView view = subject.getService();
        List<MembershipNode> convicted = new ArrayList<>();
        view.addListener(
                () -> others.stream().filter(node -> !view.isUp(node.getId())).forEach(convicted::add));
        // What arrives during the pause is lost, as when the socket buffer overflows.
        network.drop(packet -> packet.destination().equals(subject.getHost()));
        subject.getHost().pause(Duration.ofSeconds(pauseSeconds));
        simulation.runFor(Duration.ofSeconds(pauseSeconds));
        network.heal();

        assertThat(cluster.waitUntilAllUp()).isLessThan(Duration.ofSeconds(3));
        simulation.runFor(DETECTION_LIMIT);
        assertThat(convicted).isEmpty();
    }

    @Test
    void longOutageDoesNotSlowDownTheNextDetection() {
        network.partition(List.of(subject.getHost()));
        Duration firstDetectionTime = cluster.waitUntilDown(others, subjects);
        simulation.runFor(Duration.ofMinutes(10));
        network.heal();
        cluster.waitUntilAllUp();
        simulation.runFor(Duration.ofSeconds(2));

        subject.crash();

        assertThat(cluster.waitUntilDown(others, subjects)).isLessThan(firstDetectionTime.plusSeconds(1));
    }

    @Test
    void restartedNodeComesUpAlthoughItsFirstMessagesAreLost() {
        subject.crash();
        cluster.waitUntilDown(others, subjects);
        network.partition(List.of(subject.getHost()));
        subject.restart();
        simulation.runFor(Duration.ofSeconds(8));
        network.heal();

        assertThat(cluster.waitUntilAllUp()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void replayedHeartbeatsDoNotKeepADeadNodeUp() {
        NetworkRule heldPackets = network.hold(packet -> packet.source().equals(subject.getHost()));
        simulation.runFor(Duration.ofSeconds(2));
        subject.crash();

        for (long second = 0; second < DETECTION_LIMIT.toSeconds(); second++) {
            heldPackets.deliverCopies();
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.waitUntilDown(others, subjects)).isZero();
    }

    @Test
    void brokenLinksToSomePeersCauseNoVerdict() {
        List<SimulatedHost> peers = MembershipCluster.listHosts(
                cluster.listRack((subject.getMember().rack() + 1) % 3));
        network.cutOneWay(List.of(subject.getHost()), peers);
        network.cutOneWay(peers, List.of(subject.getHost()));
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(subject.getHost().getMetrics().getGauge("members_suspected")).isEqualTo(1);
        assertThat(MembershipCluster.countDownVerdicts(cluster.listRunningNodes()))
                .isZero();
    }

    @Test
    void nodeThatOnlyItsObserversCannotHearRefutesWithDamping() {
        int heartbeatType = 32;
        network.drop(packet -> packet.source().equals(subject.getHost()) && packet.type() == heartbeatType);
        simulation.runFor(Duration.ofMinutes(5));

        // Undamped, it would be accused again every 5 s, which is about 60 times.
        assertThat(MembershipCluster.countDownVerdicts(others.subList(0, 1))).isBetween(5L, 20L);
    }

    @ParameterizedTest
    @EnumSource
    void halfConnectedNodeConvictsNobody(HostFaults.LinkFault fault) {
        assertThat(LivenessScenarios.runLinkFault(cluster, fault)).allMatch(Measurement::isWithinLimit);
    }

    @Test
    void healedPartitionCausesNoFurtherVerdict() {
        List<Measurement> measurements =
                PartitionScenarios.runPartition(cluster, PartitionScenarios.Shape.RACK, Duration.ofSeconds(30));

        assertThat(measurements)
                .allMatch(Measurement::isWithinLimit)
                .contains(new Measurement("down_verdicts_after_healing", 0, Measurement.NO_LIMIT));
    }

    @ParameterizedTest
    @CsvSource({"6, 8", "6, 14", "30, 6", "30, 14"})
    void healedOneWayCutConvictsNoNodeThatWasNeverCutOff(int deafCount, int cutSeconds) {
        for (int seed = 1; seed <= 3; seed++) {
            MembershipCluster large = new MembershipCluster(seed, 60);

            assertThat(PartitionScenarios.runInboundCut(large, deafCount, Duration.ofSeconds(cutSeconds)))
                    .as("seed %d", seed)
                    .allMatch(Measurement::isWithinLimit);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 12, 20})
    void fewSurvivorsMarkEveryDeadMemberDown(int survivorCount) {
        MembershipCluster large = new MembershipCluster(4, 120);
        List<MembershipNode> survivors = large.listRack(0).subList(0, survivorCount);
        List<MembershipNode> victims = large.listOthers(survivors);

        victims.forEach(MembershipNode::crash);
        large.getSimulation().runFor(Duration.ofSeconds(20));

        for (int second = 0; second < 20; second++) {
            large.getSimulation().runFor(Duration.ofSeconds(1));
            for (MembershipNode viewer : survivors) {
                assertThat(victims).noneMatch(node -> viewer.getService().isUp(node.getId()));
                assertThat(survivors).allMatch(node -> viewer.getService().isUp(node.getId()));
            }
        }
        victims.forEach(MembershipNode::restart);
        assertThat(large.waitUntilAllUp()).isLessThan(DETECTION_LIMIT);
    }

    @Test
    void crashJustAfterTheStartOfALargeClusterIsDetectedInTime() {
        MembershipCluster large = new MembershipCluster(1, 600, MembershipSettings.DEFAULT, Duration.ofSeconds(2));
        List<MembershipNode> victims = large.drawNodes(1);

        victims.getFirst().crash();

        assertThat(large.waitUntilDown(large.listRunningNodes(), victims)).isLessThan(DETECTION_LIMIT);
    }
}
