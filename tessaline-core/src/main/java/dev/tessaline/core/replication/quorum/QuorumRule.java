package dev.tessaline.core.replication.quorum;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides, as pure functions of the replies of one round, whether they form a quorum. The token map, liveness verdicts
 * and clocks play no part: a reply counts by the descriptor that it carries.
 *
 * <p>Any two quorums share a rack. Each change of a rack's owner is first recorded by the owners of the other racks, so
 * a reply from a replaced owner, or one that predates a handoff, is contradicted by the other reply of its pair.
 */
public final class QuorumRule {
    private QuorumRule() {}

    /** Consistent replies from the voting owners of two racks. */
    public record OwnerPair(ReplicaReply first, ReplicaReply second) {
        /** Returns whether a handoff is under way, in which case an owner's copy alone does not make its rack store it. */
        boolean hasPendingNode() {
            return first.getEntry().pending() != null || second.getEntry().pending() != null;
        }
    }

    /** Returns a quorum for a query, or null if there is none. */
    public static @Nullable OwnerPair findQueryQuorum(List<ReplicaReply> replies) {
        return findOwnerPair(replies, false);
    }

    /** Returns whether two racks with consistent owners store the version. This suffices for a read's write-back. */
    public static boolean hasStoreQuorum(List<ReplicaReply> replies) {
        return findStoreQuorum(replies) != null;
    }

    /** Returns the owners of {@link #hasStoreQuorum}, or null. */
    static @Nullable OwnerPair findStoreQuorum(List<ReplicaReply> replies) {
        return findOwnerPair(replies, true);
    }

    /**
     * Returns whether a majority of the owners and pending nodes in the merged descriptor stored the version, which a
     * client's write needs besides {@link #hasStoreQuorum}. A pending node that {@linkplain ReplicaReply#refusesHandoff is not receiving}, or
     * for which {@code isDeparted} holds, is not counted as a replica. Neither is a departed owner beside a pending node, so that rack counts once.
     * So does a rack with a fenced entry, whose handoff can no longer yield a vote.
     */
    public static boolean hasNodeMajority(List<ReplicaReply> replies, Predicate<NodeId> isDeparted) {
        int replicaCount = 0;
        int holderCount = 0;
        RangeDescriptor descriptor = mergeDescriptors(replies);
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            Entry entry = descriptor.getEntry(rack);
            ProcessRef pending = descriptor.isFenced(rack) ? null : entry.pending();
            if (pending == null || !isDeparted.test(entry.owner())) {
                replicaCount++;
                holderCount += holdsStore(findReply(replies, entry.owner())) ? 1 : 0;
            }
            if (pending != null && !isDeparted.test(pending.node())) {
                ReplicaReply reply = findReply(replies, pending.node());
                replicaCount += reply != null && reply.refusesHandoff(entry) ? 0 : 1;
                holderCount += holdsStore(reply) ? 1 : 0;
            }
        }
        return holderCount * 2 > replicaCount;
    }

    /** Returns whether a client's write succeeds if exactly {@code replies} answer its store. Their owners answer its query too. */
    public static boolean hasWriteQuorum(List<ReplicaReply> replies, Predicate<NodeId> isDeparted) {
        return hasStoreQuorum(replies) && hasNodeMajority(replies, isDeparted);
    }

    static RangeDescriptor mergeDescriptors(List<ReplicaReply> replies) {
        RangeDescriptor merged =
                replies.isEmpty() ? RangeDescriptor.UNKNOWN : replies.getFirst().getDescriptor();
        for (int index = 1; index < replies.size(); index++) {
            merged = merged.merge(replies.get(index).getDescriptor());
        }
        return merged;
    }

    private static @Nullable OwnerPair findOwnerPair(List<ReplicaReply> replies, boolean requirePendingNodes) {
        for (int firstIndex = 0; firstIndex < replies.size(); firstIndex++) {
            ReplicaReply first = replies.get(firstIndex);
            for (int secondIndex = firstIndex + 1; secondIndex < replies.size(); secondIndex++) {
                ReplicaReply second = replies.get(secondIndex);
                if (areConsistentVotes(first, second)
                        && (!requirePendingNodes
                                || (isStoredByRack(replies, first) && isStoredByRack(replies, second)))) {
                    return new OwnerPair(first, second);
                }
            }
        }
        return null;
    }

    private static boolean areConsistentVotes(ReplicaReply first, ReplicaReply second) {
        return first.isVote()
                && second.isVote()
                && first.rack() != second.rack()
                && !first.isOutdatedBy(second)
                && !second.isOutdatedBy(first);
    }

    /** Returns whether the pending node that {@code owner} names, if any, stored the version under the same entry. */
    private static boolean isStoredByRack(List<ReplicaReply> replies, ReplicaReply owner) {
        ProcessRef pending = owner.getEntry().pending();
        if (pending == null) {
            return true;
        }
        ReplicaReply reply = findReply(replies, pending.node());
        return reply != null && reply.status().isSuccess() && reply.getEntry().equals(owner.getEntry());
    }

    /** A node that denies its vote has the record on disk all the same, or a later one. */
    private static boolean holdsStore(@Nullable ReplicaReply reply) {
        return reply != null && (reply.status().isSuccess() || reply.status() == ReplyStatus.OUTBID);
    }

    private static @Nullable ReplicaReply findReply(List<ReplicaReply> replies, NodeId node) {
        for (ReplicaReply reply : replies) {
            if (reply.node().equals(node)) {
                return reply;
            }
        }
        return null;
    }

    /** Returns whether two racks have yet to restore the range, so that no query quorum exists. */
    static boolean isAwaitingRestore(List<ReplicaReply> replies) {
        int rackMask = 0;
        for (ReplicaReply reply : replies) {
            if (reply.status() == ReplyStatus.NOT_RESTORED) {
                rackMask |= 1 << reply.rack();
            }
        }
        return Integer.bitCount(rackMask) > 1;
    }
}
