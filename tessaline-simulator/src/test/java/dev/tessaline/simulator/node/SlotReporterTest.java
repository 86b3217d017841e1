package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the slot reports as they arrive at node c2. */
class SlotReporterTest {
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);
    private static final SlotReport SERVING = new SlotReport(SlotReport.FULL_SHARE, List.of());
    private static final SlotReport DEGRADED = new SlotReport(0, List.of());
    private static final List<String> NAMES = List.of("a1", "b1", "c1", "a2", "b2", "c2");
    private static final int GET_LOAD_TYPE = 41;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, NAMES.size());
    private final Map<String, SlotReports> reportsByObserver = new HashMap<>();

    @BeforeEach
    void startAllReports() {
        NAMES.forEach(this::startReports);
        waitUntilAllServe();
    }

    @Test
    void idleClusterSendsNoPoll() {
        NetworkRule rule = cluster.getNetwork().drop(packet -> packet.type() == GET_LOAD_TYPE);
        cluster.runFor(OBSERVATION_TIME);

        assertThat(rule.getMatchCount()).isZero();
    }

    @Test
    void nodeThatHearsNoPeerGivesUpItsShareUntilTheHeal() {
        cluster.getNetwork()
                .cutOneWay(
                        NAMES.stream()
                                .skip(1)
                                .map(name -> cluster.getNode(name).getHost())
                                .toList(),
                        List.of(cluster.getNode("a1").getHost()));
        cluster.runFor(OBSERVATION_TIME);

        assertThat(NAMES).map(this::findReport).containsExactly(DEGRADED, SERVING, SERVING, SERVING, SERVING, SERVING);
        runRounds(Duration.ofMillis(1), Duration.ofMillis(1));
        assertThat(NAMES)
                .filteredOn(name -> reportsByObserver
                                .get(name)
                                .getMissedPollCount(cluster.getNode("a1").getId())
                        >= 3)
                .containsExactly("b1", "c1");
        cluster.getNetwork().heal();
        waitUntilAllServe();
    }

    /** The rounds take a second, as on a link that is suddenly very slow, and each request fails after the request timeout. */
    @Test
    @ExpectedToFail(
            value = "A node sheds its slots only after its first requests have failed",
            withExceptions = AssertionError.class)
    void nodeWithASuddenlySlowLinkGivesUpItsShareWithinTheRequestTimeout() {
        runRounds(Duration.ofMillis(1), Duration.ofMillis(1));

        runRounds(Duration.ofSeconds(1), Duration.ofMillis(1), ReplicationSettings.DEFAULT.requestTimeout());

        assertThat(findReport("a1")).isEqualTo(DEGRADED);
    }

    @Test
    void onlyANodeThatIsSlowerThanItsPeersGivesUpItsShare() {
        runRounds(Duration.ofMillis(200), Duration.ofMillis(200));
        assertThat(NAMES).map(this::findReport).containsOnly(SERVING);

        runRounds(Duration.ofMillis(40), Duration.ofMillis(1));
        assertThat(NAMES).map(this::findReport).containsExactly(DEGRADED, SERVING, SERVING, SERVING, SERVING, SERVING);
        waitUntilAllServe();
    }

    @Test
    void nodeWhoseLinkPassesOnlyDatagramsIsNotReady() {
        SimulatedNode node = cluster.getNode("a1");
        cluster.getNetwork().drop(packet -> packet.lane() != Lane.DATAGRAM && packet.involvesHost(node.getHost()));
        runRounds(Duration.ofMillis(1), Duration.ofMillis(1));

        assertThat(NAMES).map(this::findReport).containsExactly(DEGRADED, SERVING, SERVING, SERVING, SERVING, SERVING);
        assertThat(node.getNode().getReadiness().findProblem()).contains("its peers answer too slowly or not at all");
    }

    @Test
    void rackThatIsCutOffGivesUpItsShareToTheOthers() {
        cluster.partition("a1", "a2");

        runRounds(Duration.ofMillis(1), Duration.ofMillis(1));
        cluster.runFor(OBSERVATION_TIME);

        ClusterView view = cluster.getNode("a1").getNode().getClusterView();
        assertThat(List.of("a1", "a2"))
                .map(name -> view.findSlotReport(cluster.getNode(name).getId()))
                .containsOnly(DEGRADED);
        assertThat(NAMES)
                .noneMatch(name -> reportsByObserver
                        .get("a1")
                        .isReportedDown(cluster.getNode(name).getId()));
        cluster.getNetwork().heal();
        cluster.runFor(OBSERVATION_TIME);
        waitUntilAllServe();
    }

    @Test
    void cutOffNodeKeepsTheVerdictsFromBeforeTheCut() {
        NodeId deadId = cluster.getNode("b1").getId();
        cluster.getNode("b1").crash();
        cluster.runFor(OBSERVATION_TIME);

        cluster.partition("a1");
        cluster.runFor(OBSERVATION_TIME);

        assertThat(cluster.getNode("a1")
                        .getNode()
                        .getClusterView()
                        .findSlotReport(cluster.getNode("a1").getId()))
                .isEqualTo(DEGRADED);
        assertThat(reportsByObserver.get("a1").isReportedDown(deadId)).isTrue();
        assertThat(reportsByObserver
                        .get("a1")
                        .isReportedDown(cluster.getNode("c1").getId()))
                .isFalse();
    }

    @Test
    void nodeWhoseLinkLosesLargePacketsIsNotReadyUntilTheHeal() {
        SimulatedNode node = cluster.getNode("a1");
        NetworkRule rule = cluster.getNetwork()
                .drop(packet -> packet.payload().length > 1500 && packet.involvesHost(node.getHost()));

        for (int second = 0; second < 30; second++) {
            // Once its clients have left, the node has no further failure.
            if (second < 5) {
                node.getNode().getRequestHealth().addEvents(RequestHealth.Stage.FAILED_ROUND, 100, 0);
            } else {
                assertThat(findReport("a1")).isEqualTo(DEGRADED);
                assertThat(node.getNode().getReadiness().findProblem()).isPresent();
            }
            cluster.runFor(Duration.ofSeconds(1));
        }

        rule.remove();
        waitUntilAllServe();
    }

    @Test
    void restartedNodeHasNoShareUntilItHasCaughtUp() {
        NetworkRule rule = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.getNode("a1").restart();
        startReports("a1");
        cluster.runFor(OBSERVATION_TIME);
        assertThat(findReport("a1")).isEqualTo(DEGRADED);

        rule.remove();
        waitUntilAllServe();
    }

    @Test
    void restartedNodeHasNoShareBeforeItsFirstReport() {
        cluster.getNode("a1").restart();
        cluster.runFor(OBSERVATION_TIME);

        assertThat(findReport("a1")).isEqualTo(DEGRADED);
    }

    @Test
    void restartedNodeLearnsFromItsPeersWhetherTheyServeRequests() {
        cluster.getNode("a1").restart();
        startReports("a1");
        assertThat(checkPeerLoad("a1")).isFalse();

        runRounds(Duration.ofMillis(1), Duration.ofMillis(1));
        assertThat(checkPeerLoad("a1")).isTrue();
    }

    @Test
    void joinerReportsItsSlotsAsMissingUntilItHoldsThem() {
        NetworkRule rule = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.join("a3");
        startReports("a3");
        cluster.runFor(OBSERVATION_TIME);
        assertThat(findReport("a3").missingBounds()).isNotEmpty();

        rule.remove();
        cluster.runUntil("a3 serves", () -> SERVING.equals(findReport("a3")));
    }

    /** Makes a1 and the other nodes record rounds of the given durations. */
    private void runRounds(Duration firstDuration, Duration otherDuration) {
        runRounds(firstDuration, otherDuration, OBSERVATION_TIME);
    }

    private void runRounds(Duration firstDuration, Duration otherDuration, Duration totalDuration) {
        Duration stepDuration = Duration.ofMillis(100);
        int roundCount = 500;
        for (int step = 0; step < totalDuration.dividedBy(stepDuration); step++) {
            for (String name : NAMES) {
                long roundNanos = (name.equals("a1") ? firstDuration : otherDuration).toNanos();
                cluster.getNode(name)
                        .getNode()
                        .getRequestHealth()
                        .addEvents(RequestHealth.Stage.ROUND, roundCount, roundCount * roundNanos);
            }
            cluster.runFor(stepDuration);
        }
    }

    private boolean checkPeerLoad(String name) {
        CompletableFuture<Boolean> busy = new CompletableFuture<>();
        cluster.getNode(name).getNode().checkPeerLoad(busy::complete);
        cluster.runUntil(name + " has asked its peers", busy::isDone);
        return busy.join();
    }

    private void startReports(String name) {
        cluster.runUntil(name + " is a member", cluster.getNode(name)::isMember);
        reportsByObserver.put(name, cluster.getNode(name).getNode().startSlotReports(() -> RequestHealth.Total.ZERO));
    }

    private void waitUntilAllServe() {
        cluster.runUntil(
                "all nodes serve", () -> NAMES.stream().map(this::findReport).allMatch(SERVING::equals));
    }

    private SlotReport findReport(String name) {
        return cluster.getNode("c2")
                .getNode()
                .getClusterView()
                .findSlotReport(cluster.getNode(name).getId());
    }
}
