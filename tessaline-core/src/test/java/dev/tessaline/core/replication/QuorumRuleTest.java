package dev.tessaline.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A, B and C own the range in racks 0, 1 and 2. J, K and L are other nodes of the same racks. */
class QuorumRuleTest {
    private static final NodeId A = new NodeId(3);
    private static final NodeId B = new NodeId(4);
    private static final NodeId C = new NodeId(5);
    private static final NodeId J = new NodeId(6);
    private static final NodeId K = new NodeId(7);
    private static final NodeId L = new NodeId(8);
    private static final RangeDescriptor GENESIS =
            new RangeDescriptor(Stream.of(A, B, C).map(Entry::createGenesis).toList(), List.of());
    private static final RangeDescriptor HANDOFF = advanceEntry(GENESIS, A, J);

    @Test
    void queryNeedsOwnersOfTwoRacks() {
        assertThat(hasQueryQuorum(createVote(A, GENESIS))).isFalse();
        assertThat(hasQueryQuorum(createVote(A, GENESIS), createVote(C, GENESIS)))
                .isTrue();
        assertThat(hasQueryQuorum(createVote(A, GENESIS), createVote(A, GENESIS)))
                .isFalse();
    }

    @Test
    void refusalsAndPendingNodesAreNotVotes() {
        ReplicaReply failed =
                new ReplicaReply(B, 1, 1, new ReplicaState(Role.OWNER, true, GENESIS), ReplyBody.Status.STORAGE_FAILED);
        assertThat(hasQueryQuorum(createVote(A, GENESIS), failed)).isFalse();
        assertThat(hasQueryQuorum(createVote(A, GENESIS), createRefusal(B))).isFalse();
        assertThat(hasQueryQuorum(createPendingReply(J, HANDOFF), createVote(B, HANDOFF)))
                .isFalse();
    }

    @Test
    void supersededReplyDoesNotCount() {
        assertThat(hasQueryQuorum(createVote(A, GENESIS), createVote(B, HANDOFF)))
                .isFalse();
        assertThat(hasQueryQuorum(createVote(B, HANDOFF), createVote(A, GENESIS)))
                .isFalse();
        assertThat(hasQueryQuorum(createVote(A, HANDOFF), createVote(B, GENESIS)))
                .isTrue();
        assertThat(hasQueryQuorum(createVote(B, HANDOFF), createVote(C, GENESIS)))
                .isTrue();
        assertThat(QuorumRule.hasStoreQuorum(List.of(createVote(A, GENESIS), createVote(B, HANDOFF))))
                .isFalse();
    }

    @Test
    void equalEpochWithOtherContentsSupersedes() {
        assertThat(hasQueryQuorum(createVote(A, advanceEntry(GENESIS, A, null)), createVote(B, HANDOFF)))
                .isFalse();
    }

    @Test
    void fencedOwnerDoesNotCount() {
        RangeDescriptor claimed = GENESIS.withClaim(new Claim(new Term(5, 1), 0, J));
        assertThat(hasQueryQuorum(createVote(A, GENESIS), createVote(B, claimed)))
                .isFalse();
        assertThat(hasQueryQuorum(createVote(A, claimed), createVote(B, GENESIS)))
                .isFalse();
        assertThat(hasQueryQuorum(createVote(B, claimed), createVote(C, claimed)))
                .isTrue();
    }

    @Test
    void rackStoresOnlyWithItsPendingNodeUnderTheSameEntry() {
        ReplicaReply first = createVote(A, HANDOFF);
        ReplicaReply second = createVote(B, HANDOFF);
        assertThat(QuorumRule.hasStoreQuorum(List.of(first, second))).isFalse();
        assertThat(QuorumRule.hasStoreQuorum(List.of(first, second, createRefusal(J))))
                .isFalse();
        assertThat(QuorumRule.hasStoreQuorum(
                        List.of(first, second, createPendingReply(J, advanceEntry(HANDOFF, A, J)))))
                .isFalse();
        assertThat(QuorumRule.hasStoreQuorum(List.of(first, second, createPendingReply(J, HANDOFF))))
                .isTrue();
        assertThat(QuorumRule.hasStoreQuorum(List.of(second, createVote(C, HANDOFF))))
                .isTrue();
    }

    @Test
    void majorityCountsPendingNodesUnlessTheyRefuseOrDeparted() {
        List<ReplicaReply> twoOfFour = List.of(createVote(B, HANDOFF), createVote(C, GENESIS));
        assertThat(QuorumRule.hasNodeMajority(twoOfFour, _ -> false)).isFalse();
        assertThat(QuorumRule.hasNodeMajority(twoOfFour, A::equals)).isFalse();
        assertThat(QuorumRule.hasNodeMajority(twoOfFour, J::equals)).isTrue();
        assertThat(hasMajority(createVote(B, HANDOFF), createVote(C, HANDOFF), createRefusal(J)))
                .isTrue();
        assertThat(hasMajority(createVote(B, HANDOFF), createVote(C, HANDOFF), createRefusal(A)))
                .isFalse();
        assertThat(hasMajority(createVote(B, HANDOFF), createVote(C, HANDOFF), createVote(A, HANDOFF)))
                .isTrue();
    }

    @Test
    void refusalOfAnotherProcessCountsOnlyUnderThePendingEntry() {
        ReplyBody refusal = new ReplyBody.NotOwner(List.of());
        ReplicaReply clone = new ReplicaReply(J, 2, 0, ReplicaState.NONE, refusal);
        ReplicaReply successor = new ReplicaReply(J, 2, 0, new ReplicaState(Role.NONE, false, HANDOFF), refusal);
        assertThat(hasMajority(createVote(B, HANDOFF), createVote(C, HANDOFF), clone))
                .isFalse();
        assertThat(hasMajority(createVote(B, HANDOFF), createVote(C, HANDOFF), successor))
                .isTrue();
    }

    @Test
    void threeHandoffsNeedFourOfSix() {
        RangeDescriptor moving = advanceEntry(advanceEntry(HANDOFF, B, K), C, L);
        assertThat(hasMajority(createVote(A, moving), createVote(B, moving), createVote(C, moving)))
                .isFalse();
        assertThat(hasMajority(
                        createVote(A, moving),
                        createVote(B, moving),
                        createVote(C, moving),
                        createPendingReply(L, moving)))
                .isTrue();
    }

    @Test
    void readSkipsWriteBackOnlyForEqualVersionsWithoutPendingNode() {
        VersionedValue value = new VersionedValue(new Version(5, 1), new byte[1], 0);
        VersionedValue tombstone = VersionedValue.createTombstone(value.version());
        assertThat(combine(GENESIS, new ReplyBody.Found(0, 0, value), new ReplyBody.Found(0, 0, value))
                        .storedByQuorum())
                .isTrue();
        assertThat(combine(HANDOFF, new ReplyBody.Found(0, 0, value), new ReplyBody.Found(0, 0, value))
                        .storedByQuorum())
                .isFalse();
        QueryResult expiring = combine(GENESIS, new ReplyBody.Found(0, 0, value), new ReplyBody.Found(0, 0, tombstone));
        assertThat(expiring.storedByQuorum()).isFalse();
        assertThat(expiring.latest()).isEqualTo(tombstone);
    }

    @Test
    void writeBackCarriesTheReplicatedRoundOfTheReplyThatHeldTheValue() {
        VersionedValue value = new VersionedValue(new Version(5, 1), new byte[1], 0);
        QueryResult result = combine(GENESIS, new ReplyBody.Found(90, 0, null), new ReplyBody.Found(2, 0, value));
        assertThat(result.sourceReplicatedRound()).isEqualTo(2);
        assertThat(result.highestTimestampMicros()).isEqualTo(90);
    }

    @Test
    void replyFromBeforeAPurgeDoesNotPairWithOneFromAfterIt() {
        ReplicaState state = new ReplicaState(Role.OWNER, true, GENESIS);
        VersionedValue deletedValue = new VersionedValue(new Version(5, 1), new byte[1], 0);
        ReplicaReply early = new ReplicaReply(A, 1, 0, state, new ReplyBody.Found(2, 2, deletedValue));
        assertThat(hasQueryQuorum(early, new ReplicaReply(B, 1, 1, state, new ReplyBody.Found(90, 90, null))))
                .isFalse();
        assertThat(hasQueryQuorum(early, new ReplicaReply(B, 1, 1, state, new ReplyBody.Found(90, 2, null))))
                .isTrue();
    }

    private static QueryResult combine(RangeDescriptor descriptor, ReplyBody.Found first, ReplyBody.Found second) {
        ReplicaState state = new ReplicaState(Role.OWNER, true, descriptor);
        return QueryResult.of(new QuorumRule.OwnerPair(
                new ReplicaReply(A, 1, 0, state, first), new ReplicaReply(B, 1, 1, state, second)));
    }

    private static boolean hasQueryQuorum(ReplicaReply... replies) {
        return QuorumRule.findQueryQuorum(List.of(replies)) != null;
    }

    private static boolean hasMajority(ReplicaReply... replies) {
        return QuorumRule.hasNodeMajority(List.of(replies), _ -> false);
    }

    private static int getRack(NodeId node) {
        return (int) (node.value() % Member.RACK_COUNT);
    }

    private static RangeDescriptor advanceEntry(RangeDescriptor descriptor, NodeId owner, NodeId pending) {
        Epoch epoch = descriptor.getEntry(getRack(owner)).epoch();
        return descriptor.withEntry(
                getRack(owner),
                new Entry(
                        new Epoch(epoch.term(), epoch.sequence() + 1),
                        owner,
                        pending == null ? null : new ProcessRef(pending, 1),
                        new ProcessRef(owner, 1)));
    }

    private static ReplicaReply createVote(NodeId node, RangeDescriptor descriptor) {
        return new ReplicaReply(
                node, 1, getRack(node), new ReplicaState(Role.OWNER, true, descriptor), ReplyBody.Status.STORED);
    }

    private static ReplicaReply createPendingReply(NodeId node, RangeDescriptor descriptor) {
        return new ReplicaReply(
                node, 1, getRack(node), new ReplicaState(Role.PENDING, false, descriptor), ReplyBody.Status.STORED);
    }

    private static ReplicaReply createRefusal(NodeId node) {
        return new ReplicaReply(node, 1, getRack(node), ReplicaState.NONE, new ReplyBody.NotOwner(List.of()));
    }
}
