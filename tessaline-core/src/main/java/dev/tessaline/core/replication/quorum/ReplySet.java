package dev.tessaline.core.replication.quorum;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest reply of each node that has answered a round, in the order of their first replies, and the verdicts of {@link
 * QuorumRule} on them. Rounds with equal replies share an instance through {@link ReplySetCache}, so the rule runs once for all
 * of them. Confined to one data loop.
 */
public final class ReplySet {
    private final List<ReplicaReply> replies;
    private final int latestIndex;
    private final RangeDescriptor descriptor;
    private final @Nullable QueryQuorum queryQuorum;
    private final @Nullable QueryQuorum storeQuorum;
    private final boolean awaitingRestore;
    private final boolean pendingNode;
    private final int refusalCount;
    private @Nullable List<Member> majorityMembers;
    private boolean nodeMajority;

    /**
     * Two consistent votes.
     *
     * @param firstIndex the index of the first vote in {@link #getReplies}
     * @param descriptor the merged descriptor of the two, which routes the store phase
     */
    public record QueryQuorum(
            QuorumRule.OwnerPair pair,
            int firstIndex,
            int secondIndex,
            RangeDescriptor descriptor,
            boolean hasPendingNode) {}

    /** {@code latestIndex} is the index of the reply that arrived last. */
    public ReplySet(List<ReplicaReply> replies, int latestIndex) {
        this.replies = replies;
        this.latestIndex = latestIndex;
        descriptor = QuorumRule.mergeDescriptors(replies);
        QuorumRule.OwnerPair pair = QuorumRule.findQueryQuorum(replies);
        queryQuorum = createQuorum(pair);
        storeQuorum = pair == null ? null : createQuorum(QuorumRule.findStoreQuorum(replies));
        awaitingRestore = QuorumRule.isAwaitingRestore(replies);
        pendingNode = descriptor.entries().stream().anyMatch(entry -> entry.pending() != null);
        refusalCount = (int)
                replies.stream().filter(reply -> !reply.status().isSuccess()).count();
    }

    ReplySet withReply(ReplicaReply reply) {
        List<ReplicaReply> updated = new ArrayList<>(replies);
        int index = findIndex(reply.node());
        if (index < replies.size()) {
            updated.set(index, reply);
        } else {
            updated.add(reply);
        }
        return new ReplySet(updated, index);
    }

    /** The caller must not modify the result. */
    public List<ReplicaReply> getReplies() {
        return replies;
    }

    public int getLatestIndex() {
        return latestIndex;
    }

    public RangeDescriptor getMergedDescriptor() {
        return descriptor;
    }

    public @Nullable QueryQuorum getQueryQuorum() {
        return queryQuorum;
    }

    public boolean hasStoreQuorum() {
        return storeQuorum != null;
    }

    /** Returns two consistent votes whose racks store the request, pending nodes included. */
    public @Nullable QueryQuorum getStoreQuorum() {
        return storeQuorum;
    }

    public boolean isAwaitingRestore() {
        return awaitingRestore;
    }

    @SuppressWarnings("ReferenceEquality") // The list of members is one instance until a member changes.
    public boolean hasNodeMajority(ClusterView cluster) {
        if (majorityMembers == null || (pendingNode && majorityMembers != cluster.getMembers())) {
            majorityMembers = cluster.getMembers();
            nodeMajority = QuorumRule.hasNodeMajority(replies, node -> {
                Member member = cluster.getMember(node);
                return member != null && member.state().isDeparted();
            });
        }
        return nodeMajority;
    }

    /** Returns how many replies have the status {@code refusal}. */
    public int countRefusals(ReplyStatus refusal) {
        return refusalCount == 0
                ? 0
                : (int) replies.stream()
                        .filter(reply -> reply.status() == refusal)
                        .count();
    }

    /** Returns whether {@code node} has answered with a refusal or an outdated reply. */
    public boolean hasUnusableReply(NodeId node) {
        int index = findIndex(node);
        return index < replies.size() && !isUsable(replies.get(index));
    }

    public boolean hasOwnerReply() {
        return replies.stream().anyMatch(reply -> reply.state().role() == Role.OWNER);
    }

    public boolean hasUsableVote(int rack) {
        return replies.stream().anyMatch(reply -> reply.rack() == rack && reply.isVote() && isUsable(reply));
    }

    private @Nullable QueryQuorum createQuorum(QuorumRule.@Nullable OwnerPair pair) {
        return pair == null
                ? null
                : new QueryQuorum(
                        pair,
                        findIndex(pair.first().node()),
                        findIndex(pair.second().node()),
                        pair.first().getDescriptor().merge(pair.second().getDescriptor()),
                        pair.hasPendingNode());
    }

    private boolean isUsable(ReplicaReply reply) {
        boolean usable = reply.status().isSuccess();
        for (ReplicaReply other : replies) {
            usable &= !reply.isOutdatedBy(other);
        }
        return usable;
    }

    /** Returns the number of replies if {@code node} has not answered. */
    private int findIndex(NodeId node) {
        int index = 0;
        while (index < replies.size() && !replies.get(index).node().equals(node)) {
            index++;
        }
        return index;
    }
}
