package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Races blind and conditional writes through all nodes, while some have raised their level to 5 and others have not. */
class LevelChangeTest {
    private static final int SEED_COUNT = Integer.getInteger("levelChange.seedCount", 5);
    private static final int GET_LEVELS_TYPE = 8;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);

    private SimulatedCluster cluster;
    private RandomGenerator random;
    private Workload workload;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void onlyConditionalWritesBelowLevel5Fail(long seed) {
        runUntilFirstRaise(seed, 1);

        runToEnd();

        assertThat(workload.getFailingCoordinators().stream().map(workload::describeFirstFailure))
                .isEmpty();
    }

    /** The levels then differ for longer. Contended proposals can fail on such disks, at any time. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void slowDisksGiveNoWrongAnswer(long seed) {
        runUntilFirstRaise(seed, 20);

        runToEnd();
    }

    /** The old release cannot reach the raised nodes, nor the others once those have heard from them. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void nodeThatIsDowngradedDuringTheRaiseGivesNoWrongAnswer(long seed) {
        MixedReleases releases = runUntilFirstRaise(seed, 20);
        SimulatedNode node = cluster.getNodes().getRunningMembers().stream()
                .filter(member -> !isRaised(member))
                .findFirst()
                .orElseThrow();
        releases.tryDowngradeNode(node);
        // The old process finds peers at level 4 for longer than its start takes.
        cluster.getNetwork()
                .delay(
                        packet -> packet.source().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_5),
                        Duration.ofMillis(random.nextLong(1, 1500)));
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getNetwork().heal();
        releases.upgradeNode(node);

        runToEnd();
    }

    /** Lets only one node decide, and the others learn of it only from requests. */
    private MixedReleases runUntilFirstRaise(long seed, int maxLatencyMillis) {
        cluster = new SimulatedCluster(seed, ClusterSettings.DEFAULT);
        random = cluster.getSimulation().createRandom();
        MixedReleases releases = MixedReleases.initializeCluster(cluster, random.nextInt(3, 7), TokenScheme.GROUPED);
        List<SimulatedNode> nodes = cluster.getNodes().getRunningMembers();
        cluster.getNetwork().drop(packet -> packet.type() == GET_LEVELS_TYPE);
        for (SimulatedNode node : nodes) {
            releases.upgradeNode(node);
            cluster.awaitSettled();
        }
        SimulatedNode firstNode = nodes.get(random.nextInt(nodes.size()));
        nodes.forEach(node -> node.getDisk().setLatency(drawLatency(maxLatencyMillis)));
        cluster.getNetwork().heal();
        cluster.getNetwork()
                .drop(packet ->
                        packet.type() == GET_LEVELS_TYPE && !packet.source().equals(firstNode.getHost()));
        cluster.getNetwork()
                .delay(
                        packet -> packet.lane() != Lane.DATA
                                && packet.source()
                                        .getProcess()
                                        .getLocalProcess()
                                        .isActive(FeatureLevel.LEVEL_5),
                        Duration.ofMillis(200));
        cluster.getNetwork().delay(packet -> packet.lane() == Lane.DATA, drawLatency(maxLatencyMillis));
        // The mixed requests include RESTOREREPORT, and expect its refusal below level 5.
        var kinds = List.copyOf(EnumSet.complementOf(EnumSet.of(RequestKind.REPORT_LIFECYCLE)));
        workload = cluster.startWorkload(new WorkloadSettings(4, REQUEST_INTERVAL, kinds));
        workload.startMixedRequests(REQUEST_INTERVAL, true);
        cluster.runUntil("the first node has raised its level", () -> isRaised(firstNode));
        return releases;
    }

    private Duration drawLatency(int maxMillis) {
        return Duration.ofMillis(1 + random.nextInt(maxMillis));
    }

    private void runToEnd() {
        cluster.runUntil(
                "all nodes have raised their level",
                () -> cluster.getNodes().getActiveNodes().stream().allMatch(node -> node.isMember() && isRaised(node)));
        cluster.runFor(Duration.ofSeconds(1));
        workload.stop();
        cluster.getNetwork().heal();
        cluster.verifyFinalState();
    }

    private static boolean isRaised(SimulatedNode node) {
        return node.getHost().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_5);
    }
}
