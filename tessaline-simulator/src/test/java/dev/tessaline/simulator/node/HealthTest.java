package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ProblemFinder;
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

    @ParameterizedTest
    @CsvSource({"100, 1, 1", "20, 1, 0", "300, 200, 0", "2000, 2000, 6"})
    void diskIsSlowOnlyAsAnOutlierOrBeyondAnyLoad(long firstSyncMillis, long otherSyncMillis, int expectedCount) {
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            long syncMillis = node.getName().equals("a1") ? firstSyncMillis : otherSyncMillis;
            node.getNode().getHealth().addMeasure(Measure.SYNC_MICROS, () -> 1000 * syncMillis);
        }
        assertThat(findProblems()).hasSize(expectedCount);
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

    private void startMonitors() {
        cluster.getNodes()
                .getRunningMembers()
                .forEach(node -> node.getNode().getHealthMonitor().start(() -> 0));
    }

    private List<Problem> findProblems() {
        return ProblemFinder.findProblems(cluster.getStatus("b1"));
    }
}
