package dev.tessaline.core.replication.quorum;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.ring.NodeId;

/** What the quorum rule needs of a reply, attributed to the process that sent it. Only the result of a query has purge bounds. */
public record ReplicaReply(
        NodeId node,
        long processId,
        int rack,
        ReplicaState state,
        ReplyStatus status,
        long replicatedRound,
        long purgedRound) {
    public RangeDescriptor getDescriptor() {
        return state.descriptor();
    }

    /** Returns the sender's entry for its own rack. */
    Entry getEntry() {
        return state.descriptor().getEntry(rack);
    }

    /** Returns whether the voting owner of {@code rack} executed the request, and knew of no claim against its entry. */
    boolean isVote() {
        return state.voting()
                && status.isSuccess()
                && getEntry().owner().equals(node)
                && !getDescriptor().isFenced(rack);
    }

    /**
     * Returns whether this reply of the pending node of {@code entry} shows that it is not receiving. Another process than the pending
     * one may be its clone, and reports that entry only if it knows that the pending process has ended.
     */
    boolean refusesHandoff(Entry entry) {
        ProcessRef pending = entry.pending();
        return status == ReplyStatus.NOT_OWNER
                && pending != null
                && (pending.processId() == processId || getEntry().equals(entry));
    }

    boolean isOutdatedBy(ReplicaReply other) {
        return other.getDescriptor().supersedesOrFences(rack, getEntry()) || predatesPurgeOf(other);
    }

    /** Returns whether this reply may hold a value whose tombstone the sender of {@code other} has since erased. */
    private boolean predatesPurgeOf(ReplicaReply other) {
        return status.isQueryResult() && replicatedRound < other.purgedRound;
    }
}
