package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplacementTest {
    private SimulatedCluster cluster = SimulatedCluster.create(1, 9);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheReplacementReceivesData(boolean predecessorRuns) {
        // A node without a group would take the sets if it ever saw them vacant.
        cluster.join("a4");
        cluster.awaitSettled();
        IntStream.range(0, 100).forEach(index -> cluster.set("b1", "vehicle:" + index));
        cluster.getLiveness().awaitReplicasConverged();
        RangeSet expectedRanges = getTargetRanges("a2");
        Set<String> receiverNames = new HashSet<>();
        cluster.getNodes().addObserver(new NodeObserver() {
            @Override
            public void onRecordStored(SimulatedNode node, KeyedValue record) {
                receiverNames.add(node.getName());
            }
        });
        if (!predecessorRuns) {
            cluster.getNode("a2").retire();
        }

        startReplacement("a5", "a2");
        cluster.awaitSettled();

        assertThat(getTargetRanges("a5")).isEqualTo(expectedRanges);
        assertThat(receiverNames).containsExactly("a5");
        assertThat(getState("a2")).isEqualTo(predecessorRuns ? NodeState.LEFT : NodeState.REMOVED);
        cluster.verifyFinalState();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacementIsReadyOnlyOnceItHasTheRanges(boolean predecessorRuns) {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        if (!predecessorRuns) {
            cluster.getNode("a2").retire();
        }

        SimulatedNode spare = startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(45));
        assertThat(spare.getNode().getReadiness().findProblem()).contains("catching up or joining; see /status");

        blockedStreams.remove();
        cluster.runUntil(
                "a4 is ready",
                () -> spare.getNode().getReadiness().findProblem().isEmpty());
        assertThat(spare.isReady()).as("a4 votes on its target ranges").isTrue();
    }

    @Test
    void largerReplacementContinuesAfterARestart() {
        SimulatedNode spare = cluster.getNodes().addNode("a4");
        spare.setReplacedName("a1");
        spare.setWeight(2);
        spare.start();
        cluster.runUntil("a4 is a member", spare::isMember);
        spare.restart();
        cluster.awaitSettled();

        assertThat(listSets("a4")).containsExactly(0, 3);
        assertThat(getState("a1")).isEqualTo(NodeState.LEFT);
    }

    /** The lower id wins the token sets of two JOINING nodes, and the names give both orders. */
    @ParameterizedTest
    @CsvSource({"a4, a5", "a5, a4"})
    void deadJoiningPredecessorIsRemoved(String predecessorName, String successorName) {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode predecessor = cluster.join(predecessorName);
        cluster.runFor(Duration.ofSeconds(5));
        List<Integer> expectedSets = listSets(predecessorName);
        predecessor.retire();
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(15));

        startReplacement(successorName, predecessorName);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState(predecessorName)).isEqualTo(NodeState.REMOVED);
        assertThat(listSets(successorName)).isEqualTo(expectedSets);
        cluster.verifyFinalState();
    }

    /** The successor's id is the lower one, so it finishes its join while its predecessor is still a member. */
    @Test
    @ExpectedToFail(
            value = "a process that starts as NORMAL takes its replace setting for a leftover",
            withExceptions = AssertionError.class)
    void deadJoiningPredecessorIsRemovedAfterItsReplacementRestarts() {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode predecessor = cluster.join("a4");
        cluster.runFor(Duration.ofSeconds(5));
        predecessor.retire();
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(15));
        SimulatedNode spare = startReplacement("a5", "a4");
        cluster.runUntil(
                "a5 is NORMAL", () -> spare.isMember() && spare.getMember().state() == NodeState.NORMAL);

        spare.restart();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState("a4")).isEqualTo(NodeState.REMOVED);
    }

    @Test
    void leftoverSettingOfANormalNodeDoesNotRetireItsOwnReplacement() {
        NetworkRule blockedRequests = cluster.getNetwork()
                .drop(packet -> packet.requestType() == NodeMessages.REQUEST_LEAVE.type()
                        && packet.source().getName().equals("a4"));
        startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNode("a2").setReplacedName("a4");
        cluster.getNode("a2").restart();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getState("a4")).isEqualTo(NodeState.JOINING);

        blockedRequests.remove();
        awaitState("a2", NodeState.LEFT);
    }

    @Test
    void deadNodeIsNotRemovedWhileAnotherOfItsReplicasIsDown() {
        cluster.getNode("a2").retire();
        cluster.getNode("b2").crash();
        startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(getState("a2")).isEqualTo(NodeState.NORMAL);

        cluster.getNode("b2").start();
        cluster.awaitSettled();
        assertThat(listSets("a4")).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b2", "a9"})
    void refusesAPredecessorOutsideTheRack(String name) {
        SimulatedNode spare = startReplacement("a4", name);
        cluster.runUntil("a4 has stopped", spare::isRetired);

        assertThat(spare.getStopMessage()).contains("--replace must name a member of rack a", name);
    }

    @Test
    void spareWithoutAGroupTakesTheSetOfARemovedNode() {
        cluster.getNode("a2").crash();
        SimulatedNode spare = cluster.join("a4");
        cluster.runUntil("a4 is a member", spare::isMember);
        cluster.remove("a1", "a2");
        cluster.awaitSettled();

        assertThat(getTargetRanges("a4")).isEqualTo(getTargetRanges("b2"));
    }

    @Test
    void dryRunOfALeaveIncludesTheNodeThatFillsTheVacancy() throws AdminException {
        cluster.join("a4");
        cluster.awaitSettled();

        assertThat(cluster.getNode("a2").getAdmin().planLeave())
                .map(move -> move.sourceName() + ">" + move.targetName())
                .containsExactly("a2>a4", "a4>a1", "a4>a3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelledLeaveGetsItsSetBack(boolean joinerIsNormal) {
        for (int seed = 1; seed <= 10; seed++) {
            cluster = SimulatedCluster.create(seed, 6);
            SimulatedNode joiner = cluster.getNodes().addNode("a3");
            if (joinerIsNormal) {
                joiner.start();
                cluster.awaitSettled();
            }
            NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
            cluster.leave("a2");
            cluster.runFor(Duration.ofSeconds(1));
            if (!joinerIsNormal) {
                joiner.start();
            }
            cluster.runUntil(
                    "a3 selects set 1",
                    () -> joiner.isMember() && listSets("a3").contains(1));

            cancelMove("a2");
            blockedStreams.remove();
            cluster.awaitSettled();

            assertThat(listSets("a2")).as("seed %d", seed).containsExactly(1);
        }
    }

    @Test
    void predecessorsThatBootLateAfterAPowerLossFinishTheirHandoffs() {
        cluster = SimulatedCluster.create(1, 3);
        int valueId = cluster.set("c1", "vehicle").getValueId();
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        startReplacement("a2", "a1");
        startReplacement("b2", "b1");
        awaitState("a1", NodeState.LEAVING);
        awaitState("b1", NodeState.LEAVING);
        cluster.runFor(Duration.ofSeconds(2));

        cluster.getNodes().getAllNodes().forEach(SimulatedNode::losePower);
        blockedStreams.remove();
        Stream.of("c1", "a2", "b2").map(cluster::getNode).forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(List.of(getState("a1"), getState("b1"))).containsOnly(NodeState.LEAVING);

        Stream.of("a1", "b1").map(cluster::getNode).forEach(SimulatedNode::start);
        cluster.awaitSettled();
        assertThat(cluster.get("c1", "vehicle").getValueId()).isEqualTo(valueId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stoppedNodeIsNotRemovedWhileAnotherRackHasNoVotingOwner(boolean otherRackRebuilds) {
        cluster = SimulatedCluster.create(1, 3);
        int valueId = cluster.set("c1", "vehicle").getValueId();
        cluster.getNode("a1").retire();
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        if (otherRackRebuilds) {
            startReplacement("a2", "a1");
            awaitState("a1", NodeState.REMOVED);
        }
        cluster.runFor(Duration.ofSeconds(15));

        cluster.getNode("b1").stopGracefully();
        startReplacement("b2", "b1");
        cluster.runFor(Duration.ofSeconds(25));

        assertThat(getState("b1")).isEqualTo(NodeState.NORMAL);
        assertThat(cluster.getNode("b2").getNode().getHealth().findProblems())
                .anyMatch(problem -> problem.kind() == ProblemKind.MOVE_BLOCKED
                        && problem.cause().contains("b1"));
        blockedStreams.remove();
        cluster.getNode("b1").start();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.get("c1", "vehicle").getValueId()).isEqualTo(valueId);
    }

    @Test
    void restartedReplacementDoesNotRemoveAPredecessorThatWasHandingOff() {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode spare = startReplacement("a4", "a2");
        awaitState("a2", NodeState.LEAVING);
        cluster.runFor(Duration.ofSeconds(2));

        cluster.getNode("a2").crash();
        spare.restart();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState("a2")).isEqualTo(NodeState.LEAVING);
    }

    @Test
    void replacesANodeThatDiedDuringItsLeave() {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.leave("a2");
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getNode("a2").retire();
        blockedStreams.remove();

        startReplacement("a4", "a2");
        cluster.awaitSettled();

        assertThat(getState("a2")).isEqualTo(NodeState.REMOVED);
    }

    @Test
    void predecessorThatLacksOnlyDatagramsIsNotRemoved() {
        cluster.getNetwork().partition(List.of(cluster.getNode("a2").getHost()), Set.of(Lane.DATAGRAM));

        startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(45));

        assertThat(getState("a2")).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void predecessorThatAnsweredWithAFailedDiskIsRemovedOnceItIsDown() {
        cluster.getNode("a2").getDisk().setFull(true);
        startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(getState("a2")).isEqualTo(NodeState.NORMAL);

        cluster.getNode("a2").retire();

        awaitState("a2", NodeState.REMOVED);
    }

    @Test
    void leftoverSettingDoesNotRetireALaterNodeOfThatName() {
        SimulatedNode spare = startReplacement("a4", "a2");
        cluster.awaitSettled();
        cluster.getNode("a2").restartWithDisk(SimulatedDisk::wipe);
        cluster.awaitSettled();
        cluster.leave("a4");
        cluster.awaitSettled();

        spare.restartWithDisk(SimulatedDisk::wipe);
        cluster.awaitSettled();

        assertThat(List.of(getState("a2"), getState("a4"))).containsOnly(NodeState.NORMAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacementDuringAnUpgradeProceeds(boolean predecessorIsUpgraded) {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
        if (predecessorIsUpgraded) {
            releases.upgradeNode(cluster.getNode("a1"));
            cluster.awaitSettled();
        }

        startReplacement("a2", "a1");

        awaitState("a1", NodeState.LEFT);
    }

    @Test
    void replacementWhosePredecessorIsNeverAskedToLeaveIsReported() {
        cluster = SimulatedCluster.create(1, 3);
        cluster.getNetwork().drop(packet -> packet.type() == NodeMessages.REQUEST_LEAVE.type());

        SimulatedNode spare = startReplacement("a2", "a1");

        cluster.runFor(Duration.ofSeconds(30));
        assertThat(spare.getNode().getHealth().findProblems())
                .anyMatch(problem -> problem.kind() == ProblemKind.MOVE_BLOCKED
                        && String.valueOf(problem.advice()).contains("tessaline leave"));
        cluster.leave("a1");
        awaitState("a1", NodeState.LEFT);
    }

    @Test
    void cancelledLeaveKeepsItsSetAgainstADeadHolder() {
        for (int seed = 1; seed <= 6; seed++) {
            cluster = SimulatedCluster.create(seed, 7);
            List<Integer> expectedSets = listSets("a2");
            cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
            cluster.leave("a2");
            cluster.runFor(Duration.ofSeconds(2));
            assertThat(listSets("a3")).isEqualTo(expectedSets);
            cluster.getNode("a3").crash();

            cancelMove("a2");
            cluster.runFor(Duration.ofSeconds(30));

            assertThat(listSets("a2")).as("seed %d", seed).isEqualTo(expectedSets);
            assertThat(getTargetRanges("a2")).as("seed %d", seed).isEqualTo(getTargetRanges("b2"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartedReplacementRespectsTheCancel(boolean predecessorRuns) {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode spare = startReplacement("a4", "a2");
        awaitState("a2", NodeState.LEAVING);
        spare.crash();
        cancelMove("a2");
        awaitState("a2", NodeState.NORMAL);
        if (!predecessorRuns) {
            cluster.getNode("a2").crash();
        }

        spare.start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState("a2")).isEqualTo(NodeState.NORMAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacementAwaitsItsOwnCancelAfterThatOfThePredecessor(boolean replacementRestarts) {
        RangeSet expectedRanges = getTargetRanges("a2");
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode spare = startReplacement("a4", "a2");
        awaitState("a2", NodeState.LEAVING);
        cluster.runFor(Duration.ofSeconds(3));
        cancelMove("a2");
        if (replacementRestarts) {
            spare.restart();
        }
        cluster.runFor(Duration.ofSeconds(3));
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState("a4")).isEqualTo(NodeState.JOINING);
        assertThat(getTargetRanges("a2")).isEqualTo(expectedRanges);
        assertThat(cluster.getNode("a2").isReady()).isTrue();
        assertThat(spare.getNode().getHealth().findProblems())
                .anyMatch(problem -> String.valueOf(problem.advice()).contains("tessaline cancel --host a4:"));

        cancelMove("a4");
        cluster.verifyFinalState();
        assertThat(getState("a4")).isEqualTo(NodeState.LEFT);
    }

    /** With weight 2, the replacement keeps a set that the predecessor never had. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replacementWithoutItsOwnCancelJoinsAfterTheTimeout(int weight) {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        SimulatedNode spare = cluster.getNodes().addNode("a4");
        spare.setReplacedName("a2");
        spare.setWeight(weight);
        spare.start();
        awaitState("a2", NodeState.LEAVING);
        cancelMove("a2");
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(50));
        assertThat(spare.getNode().getHealth().findProblems()).asString().contains("tessaline cancel --host a4:");

        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getState("a4")).isEqualTo(NodeState.NORMAL);
        assertThat(listSets("a2")).containsExactly(1);
    }

    @Test
    void timeoutOfTheSecondCancelBeginsOnceTheRangesAreHandedBack() {
        // Empty ranges would otherwise all arrive at once, and finish the join before the cancel.
        NetworkRule slowStreams =
                cluster.getNetwork().delay(packet -> packet.lane() == Lane.BULK, Duration.ofSeconds(1));
        SimulatedNode spare = startReplacement("a4", "a2");
        cluster.runUntil(
                "a4 votes on a range",
                () -> !spare.getNode().getPublishedRanges().getVotingRanges().isEmpty());
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        slowStreams.remove();
        cancelMove("a2");
        cluster.runFor(Duration.ofSeconds(70));
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(45));

        assertThat(cluster.getNode("a2").isReady()).isTrue();
        assertThat(getState("a4")).isEqualTo(NodeState.JOINING);
    }

    @Test
    void lateLeaveRequestDoesNotUndoTheCancel() {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        NetworkRule requests =
                cluster.getNetwork().hold(packet -> packet.requestType() == NodeMessages.REQUEST_LEAVE.type());
        startReplacement("a4", "a2");
        cluster.runUntil("a4 has sent its request", () -> requests.getMatchCount() > 0);
        requests.deliverCopies();
        awaitState("a2", NodeState.LEAVING);
        cancelMove("a2");

        requests.release();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(getState("a2")).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void secondCancelOfAReplacementLeavesThePredecessorItsSet() {
        SimulatedNode spare = startReplacement("a4", "a2");
        cluster.runUntil(
                "a4 votes on a range",
                () -> !spare.getNode().getPublishedRanges().getVotingRanges().isEmpty());
        cluster.getNetwork().drop(packet -> packet.requestType() == OwnershipRpc.REQUEST_RANGES.type());

        for (String name : List.of("a4", "a2", "a4")) {
            cancelMove(name);
            cluster.runFor(Duration.ofSeconds(2));
        }
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listSets("a2")).containsExactly(1);
    }

    @Test
    void replacementThatIsCancelledWhileItWaitsIsNeverReady() {
        cluster.getNetwork().drop(packet -> packet.requestType() == NodeMessages.REQUEST_LEAVE.type());
        SimulatedNode spare = startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(10));
        // The leave cannot end until the predecessor has answered as the voting owner.
        cluster.getNetwork().drop(packet -> packet.requestType() == OwnershipRpc.REQUEST_RANGES.type());

        cancelMove("a4");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(spare.getNode().getReadiness().findProblem()).isPresent();
    }

    @Test
    void dryRunOfALeaveIncludesAVacancyMoveInAnotherRack() throws AdminException {
        cluster = SimulatedCluster.create(1, 8);
        cluster.leave("b2");
        cluster.awaitSettled();
        assertThat(listSets("b3")).containsExactly(2);

        List<PlannedMove> moves = cluster.getNode("a3").getAdmin().planLeave();
        cluster.leave("a3");
        cluster.awaitSettled();

        assertThat(listSets("b3")).containsExactly(1);
        assertThat(moves).map(PlannedMove::sourceName).contains("a3", "b3");
    }

    @Test
    void repeatedCancelOfAWaitingReplacementIsRefused() {
        cluster.getNode("a2").crash();
        cluster.getNode("b2").crash();
        startReplacement("a4", "a2");
        cluster.runFor(Duration.ofSeconds(15));
        cluster.getNetwork().drop(packet -> packet.requestType() == OwnershipRpc.REQUEST_RANGES.type());
        cancelMove("a4");

        assertThatThrownBy(() -> cancelMove("a4")).hasMessageContaining("a2 holds its tokens");
    }

    private void cancelMove(String name) {
        cluster.runCommand(
                "cancel", callback -> cluster.getNode(name).getAdmin().cancelMove(_ -> callback.onSuccess(true)));
    }

    private SimulatedNode startReplacement(String name, String replacedName) {
        SimulatedNode node = cluster.getNodes().addNode(name);
        node.setReplacedName(replacedName);
        node.start();
        return node;
    }

    private RangeSet getTargetRanges(String name) {
        return cluster.getNode("b1")
                .getView()
                .getTokenMap()
                .getTargetRanges(cluster.getNode(name).getId());
    }

    private void awaitState(String name, NodeState state) {
        cluster.runUntil(name + " is " + state, () -> getState(name) == state);
    }

    private NodeState getState(String name) {
        return Objects.requireNonNull(cluster.getNode("c1")
                        .getView()
                        .getMember(cluster.getNode(name).getId()))
                .state();
    }

    private List<Integer> listSets(String name) {
        return ((TokenSets) cluster.getNode(name).getMember().tokens()).indexes();
    }
}
