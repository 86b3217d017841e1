package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

            cluster.runCommand(
                    "cancel", callback -> cluster.getNode("a2").getAdmin().cancelMove(_ -> callback.onSuccess(true)));
            blockedStreams.remove();
            cluster.awaitSettled();

            assertThat(listSets("a2")).as("seed %d", seed).containsExactly(1);
        }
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

    private NodeState getState(String name) {
        return Objects.requireNonNull(cluster.getNode("b1")
                        .getView()
                        .getMember(cluster.getNode(name).getId()))
                .state();
    }

    private List<Integer> listSets(String name) {
        return ((TokenSets) cluster.getNode(name).getMember().tokens()).indexes();
    }
}
