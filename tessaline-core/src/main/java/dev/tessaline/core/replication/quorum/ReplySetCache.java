package dev.tessaline.core.replication.quorum;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which {@link ReplySet} a further reply leads to. Lookups compare every input of the rule, so a hash collision costs
 * only time. Confined to one data loop.
 */
public final class ReplySetCache {
    private static final int INDEX_BITS = 13;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ReplySet emptySet = new ReplySet(List.of(), 0);
    private final @Nullable Transition[] transitions = new Transition[1 << INDEX_BITS];

    private record Transition(ReplySet previous, ReplicaReply reply, ReplySet next) {}

    public ReplySet getEmptySet() {
        return emptySet;
    }

    /** Returns {@code previous} with {@code reply} as the latest one of {@code node}. */
    @SuppressWarnings("ReferenceEquality") // Equal inputs are mostly one instance, and a miss costs only time.
    public ReplySet addReply(ReplySet previous, NodeId node, long processId, int rack, Reply reply) {
        ReplicaState state = reply.getState().state();
        ReplyStatus status = reply.getStatus();
        long replicatedRound = reply.getReplicatedRound();
        long purgedRound = reply.getPurgedRound();
        long hash = (System.identityHashCode(previous) + node.value()) * HASH_MULTIPLIER
                + System.identityHashCode(state)
                + status.hashCode()
                + replicatedRound;
        int index = (int) ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
        Transition cached = transitions[index];
        if (cached != null
                && cached.previous == previous
                && cached.reply.state() == state
                && cached.reply.node().equals(node)
                && cached.reply.processId() == processId
                && cached.reply.rack() == rack
                && cached.reply.status() == status
                && cached.reply.replicatedRound() == replicatedRound
                && cached.reply.purgedRound() == purgedRound) {
            return cached.next;
        }
        var added = new ReplicaReply(node, processId, rack, state, status, replicatedRound, purgedRound);
        ReplySet next = previous.withReply(added);
        transitions[index] = new Transition(previous, added, next);
        return next;
    }
}
