package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.Outcome;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterTimeTest {
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
    private static final long TOLERANCE_MILLIS = 5;
    private static final int READ_CLOCKS_TYPE = 33;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final SimulatedNode a1 = cluster.getNode("a1");
    private final SimulatedNode b1 = cluster.getNode("b1");
    private final SimulatedNode c1 = cluster.getNode("c1");

    @ParameterizedTest
    @ValueSource(longs = {-7200, 31_536_000})
    void aJumpChangesNoAnswerAndIsReported(long skewSeconds) {
        int valueId = setWithExpiry(b1, Duration.ofDays(30)).getValueId();

        a1.getHost().setClockSkew(Duration.ofSeconds(skewSeconds));

        assertThat(cluster.get("a1", "expiring").getValueId()).isEqualTo(valueId);
        assertTimeIsOffBy(Duration.ZERO);
        assertThat(a1.getHost().getMetrics().getGauge("clock_offset_seconds"))
                .isCloseTo((double) skewSeconds, within(0.01));
        assertThat(findNodesWith(ProblemKind.CLOCK_WRONG)).containsExactly("a1");
    }

    @Test
    void aStartOfAllNodesOutvotesAWrongClock() {
        a1.getHost().setClockSkew(YEAR);

        List.of(a1, b1, c1).forEach(SimulatedNode::restart);

        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    void twoRacksKeepTheTimeThroughRestartsAlthoughOneClockIsWrong() {
        c1.crash();
        a1.getHost().setClockSkew(YEAR);

        for (SimulatedNode node : List.of(a1, b1)) {
            assertTimeIsOffBy(Duration.ZERO);
            node.restart();
        }

        assertTimeIsOffBy(Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource({"600, false", "600, true", "-600, false", "-600, true"})
    void aRestartWithARackDownAdoptsNoClockErrorWithinTheTolerance(int skewMillis, boolean reboots) {
        cluster.runFor(SETTLING_TIME);
        c1.crash();
        a1.crash();
        if (reboots) {
            a1.getHost().reboot();
        }
        a1.getHost().setClockSkew(Duration.ofMillis(skewMillis));
        NetworkRule slowRequests =
                cluster.getNetwork().delay(packet -> packet.type() == READ_CLOCKS_TYPE, Duration.ofMillis(300));
        a1.start();
        cluster.runFor(Duration.ofSeconds(2));
        slowRequests.remove();

        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    void aRestartOfBothRemainingRacksAdoptsNoClockErrorWithinTheTolerance() {
        c1.crash();
        a1.getHost().setClockSkew(Duration.ofMillis(600));
        cluster.runFor(SETTLING_TIME);
        List.of(a1, b1).forEach(SimulatedNode::restart);

        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    void aRestartWithARackDownAdoptsNoTimeThatAShortPauseHasDelayed() {
        cluster.runFor(SETTLING_TIME);
        c1.crash();
        Runnable resume = b1.getHost().suspendWithWallClock();
        cluster.runFor(Duration.ofMillis(600));
        resume.run();
        a1.restart();
        cluster.runFor(SETTLING_TIME);

        assertThat(a1.getNode().getClusterClock().getTime().getEarliestMillis())
                .isCloseTo(getTrueTimeMillis(), within(TOLERANCE_MILLIS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a1", "c1"})
    void twoWrongClocksMoveNoNodeWhileTheOtherNodesOfTheirRacksAreSilent(String restartedName) {
        SimulatedCluster larger = SimulatedCluster.create(1, 6);
        larger.runFor(SETTLING_TIME);
        List.of("a1", "b1").forEach(name -> larger.getNode(name).getHost().setClockSkew(YEAR));
        NetworkRule lostReplies = larger.getNetwork()
                .drop(packet -> packet.requestType() == READ_CLOCKS_TYPE
                        && packet.isReply()
                        && Set.of("a2", "b2").contains(packet.source().getName()));
        if (!restartedName.isEmpty()) {
            larger.getNode(restartedName).restart();
        }

        for (int sample = 0; sample < 200; sample++) {
            larger.runFor(Duration.ofMillis(100));
            long trueTimeMillis = larger.getSimulation().getTrueTimeMillis();
            assertThat(larger.getNodes().getRunningMembers())
                    .allSatisfy(node -> assertThat(
                                    node.getNode().getClusterClock().getTime().getEarliestMillis())
                            .isLessThan(trueTimeMillis + ClusterClock.TOLERANCE.toMillis()));
        }
        lostReplies.remove();
        larger.runFor(SETTLING_TIME);
        assertEveryTime(larger, larger.getSimulation().getTrueTimeMillis(), TOLERANCE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {-365, 365})
    void twoRacksFindTheTimeAfterAPowerLossIfAClockWasAlreadyWrongBefore(int skewDays) {
        a1.getHost().setClockSkew(Duration.ofDays(skewDays));
        cluster.runFor(SETTLING_TIME);
        List.of(a1, b1, c1).forEach(SimulatedNode::crash);
        List.of(a1, b1).forEach(node -> node.getHost().reboot());
        cluster.runFor(Duration.ofMinutes(1));
        List.of(a1, b1).forEach(SimulatedNode::start);

        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    void twoRacksFindTheTimeAfterAPowerLossThatResetAClock() {
        restartAfterPowerLoss(YEAR.negated(), Duration.ZERO);

        assertTimeIsOffBy(Duration.ZERO);
        cluster.runFor(SETTLING_TIME);
        b1.restart();
        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    void twoResetClocksLeaveTheTimeBounded() {
        restartAfterPowerLoss(YEAR.negated(), YEAR.multipliedBy(-2));
        cluster.runFor(SETTLING_TIME);

        assertThat(List.of(a1, b1))
                .noneMatch(node -> node.getNode().getClusterClock().getTime().isExact());
    }

    private void restartAfterPowerLoss(Duration firstSkew, Duration secondSkew) {
        cluster.runFor(SETTLING_TIME);
        List.of(a1, b1, c1).forEach(SimulatedNode::crash);
        List.of(a1, b1).forEach(node -> node.getHost().reboot());
        a1.getHost().setClockSkew(firstSkew);
        b1.getHost().setClockSkew(secondSkew);
        List.of(a1, b1).forEach(SimulatedNode::start);
    }

    @Test
    @ExpectedToFail(value = "Nothing shows which of the two clocks is right", withExceptions = AssertionError.class)
    void twoRacksFindTheTimeAfterAPowerLossThatMadeAClockWrong() {
        cluster.runFor(SETTLING_TIME);
        List.of(a1, b1, c1).forEach(SimulatedNode::crash);
        List.of(a1, b1).forEach(node -> node.getHost().reboot());
        a1.getHost().setClockSkew(Duration.ofHours(1));
        List.of(a1, b1).forEach(SimulatedNode::start);

        assertTimeIsOffBy(Duration.ZERO);
    }

    @Test
    @ExpectedToFail(
            value = "A round that polls departed members does not restart when the view changes",
            withExceptions = AssertionError.class)
    void aNodeThatStartsWithAStaleViewFindsTheTimeOnceItsViewIsCurrent() {
        SimulatedNode spare = cluster.getNodes().addNode("a2");
        spare.markSpare();
        spare.start();
        cluster.awaitSettled();
        spare.crash();
        for (SimulatedNode leaver : List.of(b1, c1)) {
            SimulatedNode joiner = cluster.join(cluster.getNodes().createName(leaver.getRack()));
            cluster.runUntil(
                    joiner + " is NORMAL",
                    () -> joiner.isMember() && joiner.getMember().state() == NodeState.NORMAL);
            cluster.leave(leaver.getName());
            cluster.runUntil(leaver + " has left", () -> a1.isKnownDeparted(leaver.getId()));
            cluster.runFor(SETTLING_TIME);
            leaver.retire();
        }
        spare.start();
        cluster.runUntil(
                "the view of a2 is current",
                () -> spare.isMember() && spare.isKnownDeparted(b1.getId()) && spare.isKnownDeparted(c1.getId()));

        cluster.runFor(Duration.ofMillis(300));

        assertThat(spare.getNode().getClusterClock().getTime().isExact())
                .as("the time of a2 is exact")
                .isTrue();
    }

    @Test
    void twoRacksThatCannotAgreeServeOnlyWhatDoesNotDependOnTheTime() {
        int valueId = setWithExpiry(b1, Duration.ofDays(30)).getValueId();
        int plainValueId = cluster.set("b1", "plain").getValueId();
        a1.getHost().setClockSkew(YEAR);
        NetworkRule partition = cluster.getNetwork().partition(List.of(c1.getHost()), Set.of(Lane.DATAGRAM));
        List.of(a1, b1).forEach(SimulatedNode::restart);
        cluster.runFor(SETTLING_TIME.multipliedBy(2));

        for (String name : List.of("a1", "b1")) {
            assertThat(cluster.set(name, "plain").getOutcome()).isEqualTo(Outcome.REFUSED);
            assertThat(cluster.get(name, "plain").getValueId()).isEqualTo(plainValueId);
            assertThat(cluster.get(name, "expiring").getOutcome()).isEqualTo(Outcome.REFUSED);
        }
        assertThat(findNodesWith(ProblemKind.CLUSTER_TIME_UNKNOWN)).containsExactly("a1", "b1");

        partition.remove();
        assertTimeIsOffBy(Duration.ZERO);
        assertThat(cluster.get("a1", "expiring").getValueId()).isEqualTo(valueId);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 20_700, 21_400, 22_100})
    void aBoundedTimeIsExactWithinASecondOfTheThirdRacksReturn(int partitionMillis) {
        a1.getHost().setClockSkew(YEAR);
        NetworkRule partition = cluster.getNetwork().partition(List.of(c1.getHost()), Set.of(Lane.DATAGRAM));
        List.of(a1, b1).forEach(SimulatedNode::restart);
        cluster.runFor(Duration.ofMillis(partitionMillis));

        partition.remove();
        cluster.runFor(Duration.ofMillis(900));

        assertThat(a1.getNode().getClusterClock().getTime().isExact()).isTrue();
    }

    @Test
    void theTimeFollowsWhenAllClocksAreSteppedEitherWay() {
        for (Duration skew : List.of(YEAR, Duration.ZERO)) {
            List.of(a1, b1, c1).forEach(node -> node.getHost().setClockSkew(skew));
            assertTimeIsOffBy(skew);
        }
    }

    @Test
    void theFirstReadAfterASuspendSeesAnExpiry() {
        setWithExpiry(b1, Duration.ofSeconds(30));
        Runnable resume = a1.getHost().suspend();
        cluster.runFor(Duration.ofMinutes(1));

        resume.run();
        assertThat(a1.getNode().getClusterClock().getTime()).isEqualTo(TimeBounds.UNKNOWN);
        Call read = cluster.get("a1", "expiring");

        assertThat(read.isSuccessful()).isTrue();
        assertThat(read.getValueId()).isEqualTo(HistoryChecker.ABSENT);
    }

    @Test
    void aStartOfAllNodesFindsTheTimeAlthoughTwoRacksDisagreeInternally() {
        SimulatedCluster larger = SimulatedCluster.create(1, 6);
        List.of("a1", "b1").forEach(name -> larger.getNode(name).getHost().setClockSkew(YEAR.negated()));

        larger.getNodes().getActiveNodes().forEach(SimulatedNode::restart);
        larger.runFor(SETTLING_TIME);

        assertEveryTime(larger, larger.getSimulation().getTrueTimeMillis(), TOLERANCE_MILLIS);
    }

    @Test
    void oneWrongClockInEveryRackMovesNoNode() {
        SimulatedCluster large = SimulatedCluster.create(1, 18);
        List.of("a1", "b1", "c1").forEach(name -> large.getNode(name).getHost().setClockSkew(YEAR));

        for (int sample = 0; sample < 30; sample++) {
            large.runFor(Duration.ofSeconds(2));
            assertEveryTime(large, large.getSimulation().getTrueTimeMillis(), ClusterClock.TOLERANCE.toMillis());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void eachNodeSendsTwoRequestsPerSecondWhateverTheClusterSize(int nodeCount) {
        SimulatedCluster sized = SimulatedCluster.create(1, nodeCount);
        sized.runFor(SETTLING_TIME);
        AtomicInteger requestCount = new AtomicInteger();
        sized.getNetwork().addSendListener(packet -> requestCount.addAndGet(packet.type() == READ_CLOCKS_TYPE ? 1 : 0));

        sized.runFor(Duration.ofSeconds(10));

        assertThat(requestCount.get()).isBetween(18 * nodeCount, 20 * nodeCount);
    }

    private Call setWithExpiry(SimulatedNode node, Duration timeToLive) {
        return cluster.awaitReply(
                cluster.getClient().startSet(node, Key.of("expiring"), getTrueTimeMillis() + timeToLive.toMillis()));
    }

    private List<String> findNodesWith(ProblemKind kind) {
        return ProblemFinder.findProblems(cluster.getStatus("b1")).stream()
                .filter(problem -> problem.kind() == kind)
                .map(Problem::node)
                .toList();
    }

    private long getTrueTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    private void assertTimeIsOffBy(Duration error) {
        cluster.runFor(SETTLING_TIME);
        assertEveryTime(cluster, getTrueTimeMillis() + error.toMillis(), TOLERANCE_MILLIS);
    }

    private static void assertEveryTime(SimulatedCluster cluster, long expectedMillis, long toleranceMillis) {
        assertThat(cluster.getNodes().getRunningMembers()).isNotEmpty().allSatisfy(node -> {
            TimeBounds time = node.getNode().getClusterClock().getTime();
            assertThat(time.isExact()).as("%s is exact", time).isTrue();
            assertThat(time.getEarliestMillis()).isCloseTo(expectedMillis, within(toleranceMillis));
        });
    }
}
