package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeLifecycleTest {
    private final SimulatedCluster cluster = SimulatedCluster.create(1, 6);

    @Test
    void wipedNodeKeepsItsIdentityUnderAHigherGeneration() {
        SimulatedNode node = cluster.getNode("b2");
        node.restart();
        cluster.awaitSettled();
        Member before = node.getMember();

        node.restartWithDisk(SimulatedDisk::wipe);
        cluster.awaitSettled();

        assertThat(node.getMember().id()).isEqualTo(before.id());
        assertThat(node.getMember().tokens()).isEqualTo(before.tokens());
        assertThat(node.getMember().generation()).isEqualTo(3);
    }

    @Test
    void removedNodeStopsAndItsNameJoinsAgainWithANewId() {
        SimulatedNode node = cluster.getNode("b2");
        NodeId removedId = node.getId();
        node.crash();
        cluster.remove("a1", "b2");
        cluster.awaitSettled();

        node.start();
        cluster.runUntil("b2 stops", () -> !node.isRunning());
        assertThat(node.getStopReason()).isEqualTo(StopReason.REMOVED);

        node.restartWithDisk(SimulatedDisk::wipe);
        cluster.awaitSettled();
        assertThat(node.getId()).isNotIn(removedId, NodeId.NONE);
    }

    @Test
    void refusesToRemoveUpNodeOrToEmptyARack() {
        assertThatThrownBy(() -> cluster.getNode("a1").getAdmin().planRemoval("b1"))
                .hasMessageContaining("b1 is UP");
        assertThatThrownBy(() -> cluster.getNode("a1").getAdmin().planRemoval("b9"))
                .hasMessageContaining("no member is named 'b9'");

        cluster.leave("c2");
        cluster.awaitSettled();
        assertThatThrownBy(() -> cluster.leave("c1")).hasMessageContaining("c1 is the last node of rack c");
    }

    @Test
    void dryRunReportsTheLeaversShareAndMovesNothing() throws AdminException {
        SimulatedNode node = cluster.getNode("a2");
        double ownership = node.getView().getTokenMap().getOwnership(node.getId());

        assertThat(node.getAdmin().planLeave()).singleElement().satisfies(move -> {
            assertThat(move.targetName()).isEqualTo("a1");
            assertThat(move.ringFraction()).isBetween(ownership - 1e-9, ownership + 1e-9);
        });
        assertThat(node.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void statusReportsExactlyTheRangesOfDeadNodes() {
        assertThat(cluster.getStatus("a1").underReplicatedRanges()).isEqualTo(RangeSet.EMPTY);
        TokenMap tokenMap = cluster.getNode("a1").getView().getTokenMap();
        RangeSet firstRanges = tokenMap.getTargetRanges(cluster.getNode("b1").getId());
        RangeSet secondRanges = tokenMap.getTargetRanges(cluster.getNode("c2").getId());

        cluster.getNode("b1").crash();
        cluster.getNode("c2").crash();
        ClusterStatus status = cluster.getStatus("a1");

        assertThat(status.underReplicatedRanges()).isEqualTo(firstRanges.union(secondRanges));
        assertThat(status.unavailableRanges()).isEqualTo(firstRanges.intersect(secondRanges));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1", "b1"})
    void refusesToRemoveARunningNodeWhileDatagramsAreBlocked(String blockedName) {
        cluster.getNetwork().partition(List.of(cluster.getNode(blockedName).getHost()), Set.of(Lane.DATAGRAM));

        assertThatThrownBy(() -> cluster.remove("a1", "b1"))
                .hasMessageContaining(blockedName.equals("a1") ? "a1 hears no other member" : "b1 is UP");
        assertThat(cluster.getNode("a1").isKnownDeparted(cluster.getNode("b1").getId()))
                .isFalse();
    }

    @Test
    void restartAfterACloneKeepsACancelledLeave() {
        SimulatedNode node = cluster.getNode("a2");
        NetworkRule blockedStreams = startBlockedLeave(node);
        node.restart();
        cluster.runUntil("a2 has started", node::isMember);
        cancelLeave(node, blockedStreams);
        SimulatedNode clone = cluster.getNodes().addClone(node, node.getDisk().getImage());
        NetworkRule partition = cluster.partition("a2");
        clone.start();
        cluster.runUntil("the clone has started", clone::isMember);
        cluster.runFor(Duration.ofSeconds(1));
        clone.retire();
        partition.remove();
        cluster.awaitSettled();

        node.restart();
        cluster.runFor(Duration.ofSeconds(30));

        assertNormalOnAllNodes(node);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "2, true"})
    void oldDiskThatStartsCutOffDoesNotReviveACancelledLeave(int startCount, boolean restartsAtTheHeal) {
        SimulatedNode node = cluster.getNode("a2");
        NetworkRule blockedStreams = startBlockedLeave(node);
        DiskImage snapshot = node.getDisk().getImage().copy();
        cancelLeave(node, blockedStreams);
        NetworkRule partition = cluster.partition("a2");
        node.crash();
        node.getDisk().rollBack(snapshot);
        for (int index = 0; index < startCount; index++) {
            node.restart();
            cluster.runFor(Duration.ofSeconds(3));
        }

        if (restartsAtTheHeal) {
            node.restart();
        }
        partition.remove();
        cluster.runFor(Duration.ofSeconds(30));

        assertNormalOnAllNodes(node);
    }

    @Test
    void leaveThatNoPeerHasSeenSurvivesARestart() {
        SimulatedNode node = cluster.getNode("a2");
        NetworkRule partition = cluster.partition("a2");
        cluster.leave("a2");
        node.restart();
        cluster.runFor(Duration.ofSeconds(3));

        partition.remove();
        cluster.awaitSettled();

        assertThat(node.getStopReason()).isEqualTo(StopReason.LEFT);
    }

    @Test
    void concurrentRemovalsDoNotEmptyARack() throws AdminException {
        cluster.getNode("c1").crash();
        cluster.getNode("c2").crash();
        cluster.runFor(Duration.ofSeconds(15));

        cluster.getNode("a1").getAdmin().removeMember("c1", _ -> {});

        assertThatThrownBy(() -> cluster.remove("a1", "c2")).hasMessageContaining("c2 is the last node of rack c");
    }

    /** Releases before 0.6.0 reset the version at each start, so a peer's old disk can hold a higher version of an earlier state. */
    @Test
    void versionFromBeforeAnUpgradeDoesNotReviveALeave() {
        SimulatedNode node = cluster.getNode("a2");
        node.restart();
        cluster.awaitSettled();
        Member current = node.getMember();
        Member outdated = new Member(
                current.id(), "a2", current.rack(), current.address(), NodeState.LEAVING, current.tokens(), 1, 7, 1);
        MetadataBatch batch = new MetadataBatch();
        MembershipService.addMembers(batch, List.of(outdated));
        SimulatedNode peer = cluster.getNode("b1");
        cluster.runCommand(
                "write",
                callback -> peer.getHost().getProcess().getMetadataStore().write(batch, _ -> callback.onSuccess(true)));
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::crash);

        peer.start();
        node.start();
        cluster.runUntil("a2 has started", node::isMember);

        assertThat(node.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void oldDiskBesideAPeerThatMissedTheCancelDoesNotReviveTheLeave() {
        SimulatedNode node = cluster.getNode("a2");
        NetworkRule blockedStreams = startBlockedLeave(node);
        DiskImage snapshot = node.getDisk().getImage().copy();
        NetworkRule peerPartition = cluster.partition("c1");
        cluster.runCommand("cancel", callback -> node.getAdmin().cancelMove(_ -> callback.onSuccess(true)));
        cluster.runFor(Duration.ofSeconds(5));
        NetworkRule partition = cluster.partition("a2", "c1");
        node.restartWithDisk(disk -> disk.rollBack(snapshot));
        peerPartition.remove();
        cluster.runFor(Duration.ofSeconds(5));

        partition.remove();
        blockedStreams.remove();
        cluster.runFor(Duration.ofSeconds(30));

        assertNormalOnAllNodes(node);
    }

    private Member getMemberAt(String viewerName, SimulatedNode node) {
        return Objects.requireNonNull(cluster.getNode(viewerName).getView().getMember(node.getId()));
    }

    private NetworkRule startBlockedLeave(SimulatedNode node) {
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.leave(node.getName());
        cluster.runFor(Duration.ofSeconds(1));
        return blockedStreams;
    }

    private void cancelLeave(SimulatedNode node, NetworkRule blockedStreams) {
        cluster.runCommand("cancel", callback -> node.getAdmin().cancelMove(_ -> callback.onSuccess(true)));
        blockedStreams.remove();
        cluster.awaitSettled();
    }

    private void assertNormalOnAllNodes(SimulatedNode node) {
        assertThat(node.isRunning()).as("%s runs", node).isTrue();
        assertThat(cluster.getNodes().getRunningMembers())
                .map(viewer -> getMemberAt(viewer.getName(), node))
                .allMatch(member -> member.state() == NodeState.NORMAL && member.processId() == node.getProcessId());
    }
}
