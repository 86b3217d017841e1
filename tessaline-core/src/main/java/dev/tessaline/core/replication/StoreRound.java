package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one record to all replicas of its key, and waits until a quorum has it on disk. */
final class StoreRound extends Round {
    /** Why the record is stored. */
    enum Kind {
        /** A SET or DEL. Some replica may already expose its version, so it is never repeated under another one. */
        WRITE,
        /** A report that follows no query. Its version follows from its arguments. */
        NEW_REPORT,
        /** A report, or the later record that its query found. */
        QUERIED_REPORT,
        /** A read that stores what it is about to return. It does not need the majority of nodes. */
        WRITE_BACK;

        /** Returns whether the operation may abandon this round and start again with a query. */
        boolean isRepeatable() {
            return this != WRITE;
        }
    }

    private final Operation operation;
    private final Kind kind;
    private final VersionedValue value;
    private final long sourceReplicatedRound;
    private long deadlineMillis = ReplicaRequest.Store.NO_DEADLINE;
    private boolean awaitingOtherRack;
    private @Nullable Version supersedingVersion;

    StoreRound(Operation operation, Kind kind, VersionedValue value, long sourceReplicatedRound) {
        super(operation.rounds, operation.batch.getKey().getToken(), operation.batch.getDeadlineNanos());
        this.operation = operation;
        this.kind = kind;
        this.value = value;
        this.sourceReplicatedRound = sourceReplicatedRound;
    }

    /**
     * Makes replicas refuse the store once {@code now}, from which its expiry follows, is outdated by their time. The local rack
     * may have been paused together with this node, so it is asked only after another rack has accepted.
     */
    void requireRecentTime(TimeBounds now) {
        deadlineMillis = now.getLatestMillis() + 2 * ClusterClock.TOLERANCE.toMillis();
        awaitingOtherRack = true;
    }

    /** Starts with the owners and pending nodes of {@code descriptor}. */
    void start(RangeDescriptor descriptor) {
        List<NodeId> replicas = new ArrayList<>(Member.RACK_COUNT);
        for (Entry entry : descriptor.entries()) {
            replicas.add(entry.owner());
            if (entry.pending() != null) {
                replicas.add(entry.pending().node());
            }
        }
        start(replicas);
    }

    @Override
    ReplicaRequest createRequest(long roundId) {
        return new ReplicaRequest.Store(
                roundId,
                operation.batch.getKey(),
                value,
                sourceReplicatedRound,
                kind == Kind.NEW_REPORT,
                deadlineMillis,
                operation.rounds.getRouter().getMessageFormat());
    }

    @Override
    void evaluateReplies(List<ReplicaReply> replies) {
        if (QuorumRule.hasStoreQuorum(replies)
                && (kind == Kind.WRITE_BACK
                        || QuorumRule.hasNodeMajority(replies, operation.rounds.getRouter()::isDeparted))) {
            finishWithQuorum();
            sampleLag();
            if (supersedingVersion == null) {
                operation.handleStored(value);
            } else {
                operation.handleSuperseded(value, supersedingVersion);
            }
        } else if (kind.isRepeatable() && needsQuery(replies)) {
            finish();
            operation.repeatQuery();
        }
    }

    /** A single refusal ends the round only after the other replicas have had the hedge delay to form a quorum. */
    private boolean needsQuery(List<ReplicaReply> replies) {
        int refusalCount = 0;
        for (ReplicaReply reply : replies) {
            refusalCount += reply.body() == ReplyBody.Status.BELOW_PURGED_ROUND
                            || reply.body() == ReplyBody.Status.DEADLINE_PASSED
                    ? 1
                    : 0;
        }
        return refusalCount > (wasRetried() ? 0 : 1);
    }

    @Override
    @Nullable
    ReplyBody acceptBody(ReplyBody body) {
        awaitingOtherRack = false;
        if (body instanceof ReplyBody.Superseded(Version version)) {
            if (supersedingVersion == null || version.compareTo(supersedingVersion) > 0) {
                supersedingVersion = version;
            }
            return ReplyBody.Status.STORED;
        }
        return body == ReplyBody.Status.STORED ? body : null;
    }

    @Override
    boolean isRackDeferred(int rack) {
        return awaitingOtherRack && operation.rounds.getRouter().isLocalRack(rack);
    }

    @Override
    void handleTimeout() {
        operation.batch.failAfterStore();
    }

    @Override
    int getValueBytes() {
        return value.getValueLength();
    }

    @Override
    boolean isSentToAllReplicas() {
        return true;
    }
}
