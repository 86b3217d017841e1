package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.node.status.StopCheck;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares what status and {@code check-stop} say with the requests that then succeed. */
class AvailabilityTest {
    private static final int DESCRIBE_COPY_TYPE = 112;
    private static final Duration DOWN_VERDICT_DURATION = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 6);

    enum Condition {
        HEALTHY,
        B1_DEAD,
        B1_DISK_FULL,
        B1_DISK_HUNG,
        B1_TCP_BLOCKED,
        B1_LARGE_PACKETS_LOST,
        A1_B1_LINK_CUT,
        B1_NOT_VOTING,
        A3_RECEIVING,
        A3_RECEIVING_FROM_DEAD_A1,
        A3_CANCELLED_BESIDE_DEAD_A1,
        A3_REFUSING_HANDOFFS,
        A3_AND_B3_RECEIVING
    }

    @ParameterizedTest
    @CsvSource({
        "HEALTHY, a1 a2, true",
        "HEALTHY, a1 b2, true",
        "HEALTHY, a1 b1, false",
        "B1_DEAD, a2, true",
        "B1_DEAD, b1 b2, true",
        "B1_DEAD, a1, false",
        "B1_DISK_FULL, a2, true",
        "B1_DISK_FULL, a1, false",
        "B1_DISK_HUNG, a2, true",
        "B1_DISK_HUNG, b1, true",
        "B1_DISK_HUNG, a1, false",
        "B1_TCP_BLOCKED, a2, true",
        "B1_TCP_BLOCKED, b1, true",
        "B1_TCP_BLOCKED, a1, false",
        "A1_B1_LINK_CUT, a1, true",
        "B1_NOT_VOTING, a2, true",
        "B1_NOT_VOTING, a1, false",
        "A3_RECEIVING, a3, true",
        "A3_RECEIVING, b1, true",
        "A3_RECEIVING, a1 a3, false",
        "A3_RECEIVING, b1 a3, false",
        "A3_REFUSING_HANDOFFS, b1, false",
        "A3_RECEIVING_FROM_DEAD_A1, a3, false",
        "A3_CANCELLED_BESIDE_DEAD_A1, a3, false",
        "A3_AND_B3_RECEIVING, a3 b3, false"
    })
    void stopIsSafeExactlyIfEveryWriteThenSucceeds(Condition condition, String names, boolean expectedSafe) {
        applyCondition(condition);
        List<String> stoppedNames = List.of(names.split(" ", -1));

        StopCheck check = cluster.runCommand(
                "check-stop",
                callback -> cluster.getNode("c2").getAdmin().checkStop(stoppedNames, callback::onSuccess));
        stoppedNames.forEach(name -> cluster.getNode(name).crash());

        assertThat(check.safe()).as(check.reason()).isEqualTo(expectedSafe);
        assertThat(tryWrites()).isEqualTo(expectedSafe);
    }

    @ParameterizedTest
    @CsvSource({
        "B1_DISK_HUNG, the disk of b1 completed no write",
        "B1_TCP_BLOCKED, a1 does not reach b1",
        "B1_LARGE_PACKETS_LOST, a1 does not reach b1",
        "A1_B1_LINK_CUT, a1 does not reach b1"
    })
    void replicaThatOnlyAnswersDatagramsCountsInNoQuorum(Condition condition, String expectedCause) {
        applyCondition(condition);

        StopCheck check = cluster.runCommand(
                "check-stop",
                callback -> cluster.getNode("c1").getAdmin().checkStop(List.of("c1"), callback::onSuccess));

        assertThat(check.safe()).isFalse();
        assertThat(check.reason()).contains(expectedCause);
        assertThat(cluster.getStatus("c2").unavailableRanges().isEmpty()).isTrue();

        cluster.getNode("c1").crash();

        assertThat(ProblemFinder.findProblems(cluster.getStatus("c2"))
                        .getFirst()
                        .cause())
                .contains("fewer than two working replicas", expectedCause);
    }

    @Test
    void everyStepOfAnUpgradeIsSafe() {
        SimulatedCluster mixed = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(mixed, 3, TokenScheme.GROUPED);

        for (String name : List.of("a1", "b1", "c1")) {
            releases.upgradeNode(mixed.getNode(name));
            mixed.awaitSettled();
            for (String stoppedName : List.of("a1", "b1", "c1")) {
                StopCheck check = mixed.runCommand(
                        "check-stop",
                        callback ->
                                mixed.getNode(name).getAdmin().checkStop(List.of(stoppedName), callback::onSuccess));
                assertThat(check.safe()).as(check.reason()).isTrue();
            }
        }
    }

    @Test
    void stopIsUnsafeIfAnyCoordinatorWouldLoseItsQuorum() {
        cluster.getNetwork()
                .drop(packet -> packet.involvesHost(cluster.getNode("a1").getHost())
                        && packet.involvesHost(cluster.getNode("b2").getHost()));

        StopCheck check = cluster.runCommand(
                "check-stop",
                callback -> cluster.getNode("c2").getAdmin().checkStop(List.of("c2"), callback::onSuccess));

        assertThat(check.safe()).isFalse();
        assertThat(check.reason()).contains("a1 does not reach b2");
    }

    @Test
    void requestAboutACoordinatorDoesNotHideItsCutLinkFromAnother() {
        cluster.getNetwork()
                .drop(packet -> packet.involvesHost(cluster.getNode("a1").getHost())
                        && packet.involvesHost(cluster.getNode("b2").getHost()));
        NodeAdmin admin = cluster.getNode("c1").getAdmin();

        StopCheck check = cluster.runCommand("check-stop", callback -> {
            admin.getStatus(_ -> {});
            admin.checkStop(List.of("a1"), _ -> {});
            admin.checkStop(List.of("c2"), callback::onSuccess);
        });

        assertThat(check.safe()).isFalse();
    }

    @Test
    void stopIsUnsafeIfACoordinatorMissesAReceiver() {
        applyCondition(Condition.A3_RECEIVING);
        cluster.getNetwork()
                .drop(packet -> packet.lane() != Lane.DATAGRAM
                        && packet.involvesHost(cluster.getNode("c2").getHost())
                        && packet.involvesHost(cluster.getNode("a3").getHost()));
        assertThat(tryWrites()).isTrue();

        StopCheck check = checkStop(cluster, List.of("b1"));
        cluster.getNode("b1").crash();

        assertThat(tryWrites()).isFalse();
        assertThat(check.safe()).isFalse();
    }

    /** The members of 12 groups do not fit in one probe, nor do the partners of a whole rack. */
    @Test
    void stopInALargeClusterIsUnsafeIfAnyCoordinatorWouldLoseItsQuorum() {
        SimulatedCluster large = SimulatedCluster.create(1, 36);
        List<String> rackNames = large.getNodes().getActiveNodes(2).stream()
                .map(SimulatedNode::getName)
                .toList();
        SimulatedNode coordinator = large.getNode("a1");
        assertThat(checkStop(large, rackNames).safe()).isTrue();

        for (SimulatedNode replica : large.getNodes().getActiveNodes(1)) {
            NetworkRule cut = large.getNetwork()
                    .drop(packet -> packet.lane() != Lane.DATAGRAM
                            && packet.involvesHost(coordinator.getHost())
                            && packet.involvesHost(replica.getHost()));

            assertThat(checkStop(large, rackNames).reason()).contains("a1 does not reach " + replica.getName());
            cut.remove();
        }
    }

    @Test
    @Tag("slow")
    void checkOfARackProbesSamplesThatCoverEveryCoordinatorAndReplica() {
        int nodeCount = 210;
        SimulatedCluster large = SimulatedCluster.create(1, nodeCount);
        List<String> rackNames = large.getNodes().getActiveNodes(2).stream()
                .map(SimulatedNode::getName)
                .toList();
        Set<List<Object>> links = new HashSet<>();
        NetworkRule observer = large.getNetwork().drop(packet -> {
            if (packet.lane() == Lane.CONTROL) {
                links.add(List.of(packet.source(), packet.destination()));
            }
            return false;
        });

        assertThat(checkStop(large, rackNames).safe()).isTrue();

        observer.remove();
        // Each probe is answered, and all pairs would be 140 * 209 links.
        assertThat(links).hasSizeBetween(140 * 32, 2 * nodeCount * 32);

        // The link to its own partner stays, so only the samples can find these faults.
        SimulatedNode node = large.getTarget("vehicle", 1);
        SimulatedNode partner = large.getTarget("vehicle", 0);
        List<SimulatedNode> unreachableNodes = large.getNodes().getActiveNodes(0).stream()
                .filter(peer -> !peer.equals(partner))
                .toList();
        large.getNetwork()
                .drop(packet -> packet.lane() != Lane.DATAGRAM
                        && packet.involvesHost(node.getHost())
                        && unreachableNodes.stream().anyMatch(peer -> packet.involvesHost(peer.getHost())));

        assertThat(checkStop(large, rackNames).reason()).contains("does not reach " + node.getName());
    }

    @Test
    void stopOfOneNodeOfALargeClusterNeedsOnlyTheLinksToItsGroup() {
        SimulatedCluster large = SimulatedCluster.create(1, 36);
        SimulatedNode replica = large.getTarget("vehicle", 1);
        SimulatedNode partner = large.getTarget("vehicle", 2);
        SimulatedNode coordinator = large.getNodes().getActiveNodes(0).stream()
                .filter(node -> !node.equals(large.getTarget("vehicle", 0)))
                .findFirst()
                .orElseThrow();
        large.getNetwork()
                .drop(packet -> packet.lane() != Lane.DATAGRAM
                        && packet.involvesHost(coordinator.getHost())
                        && packet.involvesHost(replica.getHost()));

        assertThat(checkStop(large, List.of(replica.getName())).safe()).isTrue();
        assertThat(checkStop(large, List.of(partner.getName())).safe()).isFalse();

        partner.crash();
        assertThat(large.set(coordinator.getName(), "vehicle").isSuccessful()).isFalse();
    }

    @Test
    void stopIsUnsafeBetweenTheAbortOfAHandoffAndItsNextAttempt() {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.join("a3");
        cluster.runFor(Duration.ofSeconds(30));
        cluster.runUntil("a handoff is pending", this::hasPendingEntry);
        cluster.runUntil("every handoff is aborted", () -> !hasPendingEntry());

        StopCheck check = checkStop(cluster, List.of("b1"));

        assertThat(hasPendingEntry()).isFalse();
        assertThat(check.safe()).as(check.reason()).isFalse();
        cluster.getNode("b1").crash();
        cluster.runUntil("a handoff is pending again", this::hasPendingEntry);
        cluster.runFor(Duration.ofMillis(500));
        assertThat(tryWrites()).isFalse();
    }

    private boolean hasPendingEntry() {
        return !cluster.getNode("a1")
                .getStates()
                .findRanges(state -> state.descriptor().getEntry(0).pending() != null)
                .isEmpty();
    }

    private static StopCheck checkStop(SimulatedCluster target, List<String> names) {
        return target.runCommand(
                "check-stop", callback -> target.getNode("a1").getAdmin().checkStop(names, callback::onSuccess));
    }

    @Test
    void onlyTheGroupOfADeadNodeMustStayUp() {
        applyCondition(Condition.B1_DEAD);

        assertThat(cluster.getStatus("c2").availability().findRequiredNodes())
                .containsExactlyInAnyOrder(
                        cluster.getNode("a1").getId(), cluster.getNode("c1").getId());
    }

    @Test
    void outageNamesOnlyTheNodesWhoseReturnEndsIt() {
        List.of("b2", "c2", "c1").forEach(name -> cluster.getNode(name).crash());
        cluster.runFor(DOWN_VERDICT_DURATION);

        List<Problem> problems = ProblemFinder.findProblems(cluster.getStatus("a1"));

        assertThat(problems.getFirst().cause()).endsWith("for lack of b2, c2");
        assertThat(problems)
                .filteredOn(problem -> String.valueOf(problem.advice()).contains("keep its disk"))
                .map(Problem::getLabel)
                .containsExactly("NODE_DOWN of b2", "NODE_DOWN of c2");
    }

    @Test
    void rackThatConcurrentRemovalsHaveEmptiedIsAProblem() {
        cluster.getNode("a1").crash();
        cluster.getNode("a2").crash();
        cluster.partition("b1", "b2");
        cluster.remove("b1", "a1");
        cluster.remove("c1", "a2");
        cluster.getNetwork().heal();
        cluster.runFor(DOWN_VERDICT_DURATION);

        assertThat(ProblemFinder.findProblems(cluster.getStatus("b1")))
                .anyMatch(problem -> problem.cause().startsWith("rack a has no member"));
    }

    @Test
    void rackWhoseNodesAllLeaveIsAProblemUntilOneCancels() {
        cluster.partition("a1");
        cluster.leave("a1");
        cluster.leave("a2");
        cluster.getNetwork().heal();
        cluster.runFor(DOWN_VERDICT_DURATION);

        assertThat(ProblemFinder.findProblems(cluster.getStatus("b1")))
                .hasSize(2)
                .allMatch(problem -> problem.cause().endsWith("every node of rack a is leaving"));

        cluster.runCommand(
                "cancel", callback -> cluster.getNode("a1").getAdmin().cancelMove(_ -> callback.onSuccess(true)));
        cluster.awaitSettled();
        assertThat(ProblemFinder.findProblems(cluster.getStatus("b1"))).isEmpty();
    }

    private void applyCondition(Condition condition) {
        SimulatedNode node = cluster.getNode("b1");
        switch (condition) {
            case HEALTHY -> {}
            case B1_DEAD -> {
                node.crash();
                cluster.runFor(DOWN_VERDICT_DURATION);
            }
            case B1_DISK_FULL -> {
                node.getDisk().setFull(true);
                assertThat(tryWrites()).isTrue();
            }
            case B1_DISK_HUNG -> node.getDisk().setLatency(Duration.ofDays(1));
            case B1_TCP_BLOCKED ->
                cluster.getNetwork().partition(List.of(node.getHost()), Set.of(Lane.CONTROL, Lane.BULK, Lane.DATA));
            case B1_LARGE_PACKETS_LOST ->
                cluster.getNetwork()
                        .drop(packet -> packet.involvesHost(node.getHost()) && packet.payload().length > 1500);
            case A1_B1_LINK_CUT ->
                cluster.getNetwork()
                        .drop(packet -> packet.involvesHost(node.getHost())
                                && packet.involvesHost(cluster.getNode("a1").getHost()));
            case B1_NOT_VOTING -> {
                cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
                node.restart();
                cluster.runUntil("b1 is a member", node::isMember);
            }
            case A3_RECEIVING -> startStalledJoins("a3");
            case A3_REFUSING_HANDOFFS -> {
                cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
                cluster.join("a3");
                cluster.runFor(Duration.ofSeconds(30));
                // Between an abort and the next attempt, no range is pending.
                long startedCount = countStartedHandoffs();
                cluster.runUntil("a handoff starts again", () -> countStartedHandoffs() > startedCount);
                cluster.runFor(Duration.ofMillis(500));
            }
            case A3_RECEIVING_FROM_DEAD_A1 -> {
                startStalledJoins("a3");
                cluster.getNode("a1").crash();
                cluster.runFor(DOWN_VERDICT_DURATION);
            }
            case A3_CANCELLED_BESIDE_DEAD_A1 -> {
                applyCondition(Condition.A3_RECEIVING_FROM_DEAD_A1);
                cluster.leave("a3");
                cluster.runFor(Duration.ofSeconds(5));
            }
            case A3_AND_B3_RECEIVING -> startStalledJoins("a3", "b3");
        }
    }

    private void startStalledJoins(String... names) {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK && packet.type() > DESCRIBE_COPY_TYPE);
        List.of(names).forEach(cluster::join);
        cluster.runFor(Duration.ofSeconds(4));
    }

    private long countStartedHandoffs() {
        return cluster.getNodes().sumCounter("ownership_events", "event", "handoff_started");
    }

    private boolean tryWrites() {
        List<Call> calls = IntStream.range(0, 60)
                .mapToObj(index -> cluster.getClient().startSet(cluster.getNode("c2"), Key.of("vehicle:" + index)))
                .toList();
        return calls.stream().map(cluster::awaitReply).allMatch(Call::isSuccessful);
    }
}
