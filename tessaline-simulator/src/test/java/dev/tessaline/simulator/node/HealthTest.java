package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.readiness.Readiness;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HealthTest {
    private static final int DESCRIBE_COPY_TYPE = 112;
    private static final long BYTES_PER_GIGABYTE = 1_000_000_000;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 6);

    enum JoinFault {
        FULL_DISK,
        ABORTED_HANDOFFS,
        /** A transfer counts as stalled only after a minute without progress. */
        STALLED_TRANSFERS
    }

    @Test
    void healthyJoinGivesNoAdvice() {
        SimulatedNode joiner = cluster.join("a3");
        int moveCount = 0;
        while (!joiner.isReady()) {
            ClusterStatus status = cluster.getStatus("b1");
            assertThat(ProblemFinder.findProblems(status)).isEmpty();
            for (ClusterStatus.MemberStatus node : status.nodes()) {
                assertThat(node.getMoves())
                        .allSatisfy(move -> assertThat(move.cause()).doesNotContain("remove", "recover"));
                moveCount += node.getMoves().size();
            }
        }
        assertThat(moveCount).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"FULL_DISK, 30", "ABORTED_HANDOFFS, 30", "STALLED_TRANSFERS, 80"})
    void joinWhoseHandoffsFailStaysBlockedAcrossRetries(JoinFault fault, int detectionSeconds) {
        SimulatedNode joiner = cluster.join("a3");
        cluster.runUntil("a3 is a member", joiner::isMember);
        cluster.getNetwork()
                .drop(packet -> packet.involvesHost(joiner.getHost())
                        && packet.lane() == Lane.BULK
                        && (fault != JoinFault.STALLED_TRANSFERS || packet.type() > DESCRIBE_COPY_TYPE));
        joiner.getDisk().setFull(fault == JoinFault.FULL_DISK);
        cluster.runFor(Duration.ofSeconds(detectionSeconds));
        for (int second = 0; second < 120; second++) {
            assertThat(findProblems())
                    .as("second %d", second)
                    .anyMatch(problem -> problem.kind() == ProblemKind.MOVE_BLOCKED
                            && problem.cause().contains("a3"));
            cluster.runFor(Duration.ofSeconds(1));
        }

        joiner.getDisk().setFull(false);
        cluster.getNetwork().heal();
        cluster.awaitSettled();
        assertThat(findProblems()).isEmpty();
    }

    @Test
    void nodeWithoutTcpIsNamedAlthoughItIsUp() {
        startMonitors();
        SimulatedHost host = cluster.getNode("c2").getHost();
        cluster.getNetwork().drop(packet -> packet.lane() != Lane.DATAGRAM && packet.involvesHost(host));
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(findProblems()).map(Problem::getLabel).containsExactly("NODE_UNREACHABLE of c2");
    }

    @Test
    void nodeThatCannotReachItsOwnPeerPortReportsItself() {
        cluster.getNetwork().drop(packet -> packet.source().equals(packet.destination()));

        assertThat(ProblemFinder.findProblems(cluster.getStatus("b1"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockedUdpIsNamedAndLeavesNodesReadyUntilTheyLackAQuorum(boolean onlyBetweenRacks) {
        startMonitors();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.getNetwork()
                .drop(packet -> packet.lane() == Lane.DATAGRAM
                        && (!onlyBetweenRacks
                                || packet.source().getName().charAt(0)
                                        != packet.destination().getName().charAt(0)));
        Readiness readiness = cluster.getNode("b1").getNode().getReadiness();
        for (int second = 0; second < 30; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(cluster.set("b1", "key").isSuccessful()).isTrue();
            assertThat(readiness.findProblem()).as("second %d", second).isEmpty();
        }
        assertThat(readiness.findWarning().orElseThrow()).contains("UDP");
        assertThat(findProblems()).map(Problem::kind).containsExactly(ProblemKind.UDP_BLOCKED);

        cluster.getNodes().getRunningMembers().stream()
                .filter(node -> node.getRack() != 1)
                .forEach(SimulatedNode::crash);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(readiness.findProblem().orElseThrow()).startsWith("no quorum");
        assertThat(findProblems()).map(Problem::kind).contains(ProblemKind.KEYS_UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"100, 1, 1", "20, 1, 0", "300, 200, 0", "2000, 2000, 6"})
    void diskIsSlowOnlyAsAnOutlierOrBeyondAnyLoad(long firstSyncMillis, long otherSyncMillis, int expectedCount) {
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            long syncMillis = node.getName().equals("a1") ? firstSyncMillis : otherSyncMillis;
            setMeasure(node.getName(), Measure.SYNC_MICROS, 1000 * syncMillis);
        }
        assertThat(findProblems()).hasSize(expectedCount);
    }

    @Test
    void slowLinkIsAttributedToItsNodeUntilItHeals() {
        startMonitors();
        SimulatedHost host = cluster.getNode("c2").getHost();
        cluster.getNetwork().delay(packet -> packet.involvesHost(host), Duration.ofMillis(200));
        cluster.runFor(Duration.ofSeconds(12));
        assertThat(findProblems()).map(Problem::getLabel).containsExactly("NETWORK_SLOW of c2");

        cluster.getNetwork().heal();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(findProblems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"9, 100, 80, 1", "10, 100, 80, 0", "4, 100, 1, 1", "9, 100, 1, 0", "0, 0, 0, 0"})
    void diskIsNearlyFullUnlessItsFreeSpaceIsAmple(
            long freeGigabytes, long sizeGigabytes, long storedGigabytes, int expectedCount) {
        setMeasure("a1", Measure.DISK_FREE_BYTES, freeGigabytes * BYTES_PER_GIGABYTE);
        setMeasure("a1", Measure.DISK_SIZE_BYTES, sizeGigabytes * BYTES_PER_GIGABYTE);
        setMeasure("a1", Measure.STORED_BYTES, storedGigabytes * BYTES_PER_GIGABYTE);
        assertThat(findProblems())
                .map(Problem::getLabel)
                .hasSize(expectedCount)
                .allMatch("DISK_NEARLY_FULL of a1"::equals);
    }

    @Test
    void overloadedNodeIsNamedWithItsRefusalRate() {
        setMeasure("a1", Measure.WINDOW_MILLIS, 10_000);
        setMeasure("a1", Measure.OVERLOAD_REFUSAL_COUNT, 2500);
        assertThat(findProblems())
                .map(Problem::cause)
                .containsExactly("a1 refuses 250 requests per second as OVERLOADED");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 300, 30_000})
    void everyNodeEstimatesTheKeysWhateverTheHashTags(int tagCount) {
        long keyCount = 30_000;
        VersionedValue value = new VersionedValue(
                new Version(SimulatedHost.START_WALL_TIME_MICROS, 1), new byte[1], VersionedValue.NO_EXPIRY);
        for (int index = 0; index < keyCount; index++) {
            String key = "{depot-" + index % tagCount + "}" + index;
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                cluster.getTarget(key, rack).getDisk().mergeRecord(new KeyedValue(Key.of(key), value));
            }
        }
        startMonitors();
        cluster.runFor(Duration.ofSeconds(15));
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            assertThat(node.getNode().getHealthMonitor().getClusterKeyCount())
                    .isCloseTo(keyCount, withinPercentage(tagCount == keyCount ? 0 : 5));
        }
    }

    private void setMeasure(String nodeName, Measure measure, long value) {
        cluster.getNode(nodeName).getNode().getHealth().addMeasure(measure, () -> value);
    }

    private void startMonitors() {
        cluster.getNodes()
                .getRunningMembers()
                .forEach(node -> node.getNode().getHealthMonitor().start(() -> 0));
    }

    private List<Problem> findProblems() {
        return ProblemFinder.findProblems(cluster.getStatus("b1"));
    }
}
