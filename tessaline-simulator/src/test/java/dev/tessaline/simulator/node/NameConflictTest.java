package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.identity.IdentityRecord;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two blank nodes named x join on the two sides of a partition, of which only one has a quorum. */
class NameConflictTest {
    private static final int KEY_COUNT = 50;
    private static final int BUCKET_HASHES_TYPE = 17;
    private static final int DELTAS_TYPE = 20;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @Test
    void unfinishedJoinLosesToFinishedJoinInAnotherRack() {
        SimulatedNode winner = addNode("a2");
        SimulatedNode loser = addNode("b2");
        joinDuringPartition(winner, loser).remove();

        cluster.verifyFinalState();

        assertThat(winner.isReady()).isTrue();
        assertThat(loser.getStopReason()).isEqualTo(StopReason.REJECTED);
        assertThat(loser.getStopMessage()).contains("name x belongs to another member, at a2:", "another --name");
    }

    @Test
    void loserThatOwnsRangesHandsThemOff() {
        SimulatedNode loser = addNode("a2");
        SimulatedNode winner = addNode("b2");
        storeMember(winner, new NodeId(Long.MAX_VALUE), NodeState.NORMAL);
        joinDuringPartition(loser, winner).remove();

        cluster.verifyFinalState();

        assertThat(winner.getView().getMember(loser.getId()))
                .extracting(Member::state)
                .isEqualTo(NodeState.LEFT);
        assertThat(loser.getStopReason()).isEqualTo(StopReason.REJECTED);
    }

    @Test
    void nodesOfOneRackAreOneMember() {
        SimulatedNode first = addNode("a2");
        SimulatedNode second = addNode("a3");
        joinDuringPartition(first, second).remove();

        cluster.verifyFinalState();

        assertThat(second.getId()).isEqualTo(first.getId());
        assertThat(List.of(first, second)).filteredOn(SimulatedNode::isRunning).hasSize(1);
    }

    @Test
    void removalNeedsTheAddressOnlyIfBothAreDown() throws AdminException {
        SimulatedNode first = addNode("a2");
        SimulatedNode second = addNode("b2");
        NetworkRule partition = joinDuringPartition(first, second);
        first.crash();
        second.retire();
        partition.remove();
        cluster.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> cluster.getNode("a1").getAdmin().planRemoval("x"))
                .hasMessageContainingAll("several DOWN members are named x", "x@a2:", "x@b2:");

        first.start();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.getNode("a1").getAdmin().removeMember("x", _ -> {});
        cluster.verifyFinalState();
        assertThat(first.isReady()).isTrue();
    }

    /** Release 0.3.0 gave both nodes one id. Either may survive, so each is made to in turn. */
    @ParameterizedTest
    @CsvSource({"a2, a1", "b2, b1"})
    void oneIdInTwoRacksEndsWithThreeReplicas(String stoppedName, String rackPeerName) {
        SimulatedNode first = addNode("a2");
        SimulatedNode second = addNode("b2");
        storeMember(first, new NodeId(7), NodeState.JOINING);
        storeMember(second, new NodeId(7), NodeState.JOINING);
        NetworkRule partition = joinDuringPartition(first, second);
        SimulatedNode rackPeer = cluster.getNode(rackPeerName);
        rackPeer.crash();
        cluster.getNode(stoppedName).retire();
        partition.remove();
        // The survivor receives the same ranges in its own rack before the stopped node's rack can take them over.
        cluster.runFor(Duration.ofSeconds(40));
        rackPeer.start();

        cluster.getLiveness().awaitTokenMapAgreement();
        cluster.verifyFinalState();

        assertThat(cluster.getStatus("c1").underReplicatedRanges().isEmpty()).isTrue();
        List.of(first, second).forEach(SimulatedNode::crash);
        cluster.getNode(stoppedName).start();
        cluster.runUntil("the loser stops", () -> !cluster.getNode(stoppedName).isRunning());
        assertThat(cluster.getNode(stoppedName).getStopMessage()).contains("node x is a member of rack");
    }

    /** Equal root hashes end an exchange. Dropping its later messages has the effect of a collision of member hashes. */
    @Test
    void reusedGenerationIsRaisedAlthoughDigestsShowNoDifference() {
        SimulatedNode node = cluster.getNode("a1");
        DiskImage snapshot = node.getDisk().getImage().copy();
        node.restart();
        cluster.awaitSettled();
        long usedGeneration = node.getMember().generation();
        cluster.getNetwork()
                .drop(packet -> packet.type() == BUCKET_HASHES_TYPE
                        || (packet.type() == DELTAS_TYPE && packet.source().equals(node.getHost())));
        NetworkRule partition = cluster.partition("a1");
        node.restartWithDisk(disk -> disk.rollBack(snapshot));
        cluster.runUntil("a1 has started", node::isMember);
        assertThat(node.getMember().generation()).isEqualTo(usedGeneration);

        partition.remove();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(node.getMember().generation()).isGreaterThan(usedGeneration);
    }

    /** The first peer's copy ends the comparison of the start, so only a later exchange can reveal the reuse. */
    @Test
    void reusedGenerationIsRaisedAlthoughTheFirstPeerHadMissedIt() {
        SimulatedNode node = cluster.getNode("a1");
        DiskImage snapshot = node.getDisk().getImage().copy();
        NetworkRule peerPartition = cluster.partition("b1");
        node.restart();
        cluster.runFor(Duration.ofSeconds(10));
        long usedGeneration = node.getMember().generation();
        cluster.getNetwork()
                .drop(packet -> packet.type() == BUCKET_HASHES_TYPE
                        || (packet.type() == DELTAS_TYPE && packet.source().equals(node.getHost())));
        NetworkRule partition = cluster.partition("a1", "b1");
        peerPartition.remove();
        node.restartWithDisk(disk -> disk.rollBack(snapshot));
        cluster.runUntil("a1 has started", node::isMember);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(node.getMember().generation()).isEqualTo(usedGeneration);

        partition.remove();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(node.getMember().generation()).isGreaterThan(usedGeneration);
    }

    @Test
    @ExpectedToFail(value = "the same disk gives the same generation", withExceptions = AssertionError.class)
    void cutOffStartFromAnOldDiskHasANewGeneration() {
        SimulatedNode node = cluster.getNode("a1");
        DiskImage snapshot = node.getDisk().getImage().copy();
        node.restart();
        cluster.awaitSettled();
        long usedGeneration = node.getMember().generation();
        cluster.partition("a1");

        node.restartWithDisk(disk -> disk.rollBack(snapshot));
        cluster.runUntil("a1 has started", node::isMember);

        assertThat(node.getMember().generation()).isGreaterThan(usedGeneration);
    }

    private SimulatedNode addNode(String hostName) {
        SimulatedNode node = cluster.getNodes().addNode(hostName);
        node.setMemberName("x");
        return node;
    }

    /** Returns once {@code majorityNode} has joined and has acknowledged writes that only one other replica holds. */
    private NetworkRule joinDuringPartition(SimulatedNode majorityNode, SimulatedNode minorityNode) {
        NetworkRule partition = cluster.partition("c1", minorityNode.getName());
        majorityNode.start();
        minorityNode.start();
        cluster.runUntil(
                "both have joined",
                () -> minorityNode.isMember()
                        && majorityNode.isReady()
                        && majorityNode.getMember().state() == NodeState.NORMAL);
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> assertThat(
                                cluster.set("b1", "vehicle-" + index).isSuccessful())
                        .isTrue());
        assertThat(majorityNode.getDisk().getImage().getRecords()).isNotEmpty();
        return partition;
    }

    /** Gives the blank directory of {@code node} the identity of a member that has not started yet. */
    private void storeMember(SimulatedNode node, NodeId id, NodeState state) {
        ClusterIdentity identity =
                Objects.requireNonNull(cluster.getStatus("a1").cluster());
        Member member = new Member(
                id, "x", node.getRack(), node.getHost().getAddress(), state, TokenChoices.of(new int[4]), 1, 0, 0);
        MetadataBatch batch = new IdentityRecord(identity, member, StartMode.STALE).createBatch();
        MembershipService.addMembers(batch, cluster.getNode("a1").getView().getMembers());
        node.getHost().startProcess(1).getMetadataStore().write(batch, _ -> {});
        cluster.runFor(Duration.ofSeconds(1));
        node.getHost().crash();
    }
}
