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
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.quorum.QuorumRule;
import dev.tessaline.core.replication.quorum.ReplicaReply;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.RecordBuffer;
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
        ReplicaReply failed = new ReplicaReply(
                B, 1, 1, new ReplicaState(Role.OWNER, true, GENESIS), ReplyStatus.STORAGE_FAILED, 0, 0);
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
        assertThat(QuorumRule.hasNodeMajority(twoOfFour, A::equals)).isTrue();
        assertThat(QuorumRule.hasNodeMajority(List.of(createVote(A, HANDOFF), createVote(B, HANDOFF)), A::equals))
                .isFalse();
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
        ReplicaReply clone = new ReplicaReply(J, 2, 0, ReplicaState.NONE, ReplyStatus.NOT_OWNER, 0, 0);
        ReplicaReply successor =
                new ReplicaReply(J, 2, 0, new ReplicaState(Role.NONE, false, HANDOFF), ReplyStatus.NOT_OWNER, 0, 0);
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
        assertThat(combine(GENESIS, new Found(0, value), new Found(0, value)).isStoredByQuorum())
                .isTrue();
        assertThat(combine(HANDOFF, new Found(0, value), new Found(0, value)).isStoredByQuorum())
                .isFalse();
        QueryResult expiring = combine(GENESIS, new Found(0, value), new Found(0, tombstone));
        assertThat(expiring.isStoredByQuorum()).isFalse();
        assertThat(expiring.getLatest().toRecord()).isEqualTo(tombstone);
    }

    @Test
    void writeBackCarriesTheReplicatedRoundOfTheReplyThatHeldTheValue() {
        VersionedValue value = new VersionedValue(new Version(5, 1), new byte[1], 0);
        QueryResult result = combine(GENESIS, new Found(90, null), new Found(2, value));
        assertThat(result.getSourceReplicatedRound()).isEqualTo(2);
        assertThat(result.getHighestTimestampMicros()).isEqualTo(90);
    }

    @Test
    void replyFromBeforeAPurgeDoesNotPairWithOneFromAfterIt() {
        ReplicaState state = new ReplicaState(Role.OWNER, true, GENESIS);
        ReplicaReply early = new ReplicaReply(A, 1, 0, state, ReplyStatus.FOUND, 2, 2);
        assertThat(hasQueryQuorum(early, new ReplicaReply(B, 1, 1, state, ReplyStatus.FOUND, 90, 90)))
                .isFalse();
        assertThat(hasQueryQuorum(early, new ReplicaReply(B, 1, 1, state, ReplyStatus.FOUND, 90, 2)))
                .isTrue();
    }

    private record Found(long replicatedRound, VersionedValue value) {
        RecordBuffer toBuffer() {
            var buffer = new RecordBuffer();
            buffer.setRecord(value);
            return buffer;
        }
    }

    private static QueryResult combine(RangeDescriptor descriptor, Found first, Found second) {
        ReplicaState state = new ReplicaState(Role.OWNER, true, descriptor);
        List<ReplicaReply> replies = List.of(
                new ReplicaReply(A, 1, 0, state, ReplyStatus.FOUND, first.replicatedRound, 0),
                new ReplicaReply(B, 1, 1, state, ReplyStatus.FOUND, second.replicatedRound, 0));
        var result = new QueryResult();
        result.combine(new ReplySet(replies, 1).getQueryQuorum(), first.toBuffer(), second.toBuffer(), true, 0);
        return result;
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
                node, 1, getRack(node), new ReplicaState(Role.OWNER, true, descriptor), ReplyStatus.STORED, 0, 0);
    }

    private static ReplicaReply createPendingReply(NodeId node, RangeDescriptor descriptor) {
        return new ReplicaReply(
                node, 1, getRack(node), new ReplicaState(Role.PENDING, false, descriptor), ReplyStatus.STORED, 0, 0);
    }

    private static ReplicaReply createRefusal(NodeId node) {
        return new ReplicaReply(node, 1, getRack(node), ReplicaState.NONE, ReplyStatus.NOT_OWNER, 0, 0);
    }
}
