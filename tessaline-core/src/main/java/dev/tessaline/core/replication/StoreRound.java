package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.round.Round;
import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.replication.routing.Route;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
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
        WRITE_BACK,
        /** A write-back of a report, which also asks whether a quorum has had it as the latest record. It is part of the query. */
        CONFIRMATION,
        /** No record is stored: the replicas raise their {@link ReservationFence}. */
        FENCE_UPDATE;

        /** Returns whether the operation may abandon this round and start again with a query. */
        boolean isRepeatable() {
            return this != WRITE && this != FENCE_UPDATE;
        }
    }

    private final Operation operation;
    private Kind kind = Kind.WRITE;
    private boolean awaitingOtherRack;
    private @Nullable Version supersedingVersion;

    StoreRound(Operation operation) {
        super(operation.rounds, new ReplicaRequest(RequestKind.STORE, operation.batch.getKey()));
        this.operation = operation;
    }

    /** Stores {@code record} on the replicas that {@code query} found. The record must not change until the round ends. */
    void startAfterQuery(Kind newKind, RecordBuffer record, QueryResult query) {
        if (newKind == Kind.WRITE
                && table.getTimeNanos() - operation.batch.getFirst().getDeadlineNanos() >= 0) {
            // After a pause of this process, the new version would exceed those of the writes that the client has made
            // since.
            operation.handleQueryTimeout();
            return;
        }
        if (newKind == Kind.WRITE && operation.batch.refuseAbandonedWrites(table.getTimeNanos())) {
            return;
        }
        long sourceReplicatedRound =
                newKind == Kind.WRITE ? query.getWriteReplicatedRound() : query.getSourceReplicatedRound();
        start(
                newKind,
                record,
                sourceReplicatedRound,
                ReplicaRequest.NO_DEADLINE,
                router.getRoute(query.getDescriptor()));
    }

    /**
     * Stores {@code record} on the probable replicas.
     *
     * @param deadlineMillis the time after which replicas refuse the store, or {@link ReplicaRequest#NO_DEADLINE}. The local rack
     *     may have been paused together with this node, so with a deadline it is asked only after another rack has accepted.
     */
    void startWithoutQuery(Kind newKind, RecordBuffer record, long sourceReplicatedRound, long deadlineMillis) {
        start(
                newKind,
                record,
                sourceReplicatedRound,
                deadlineMillis,
                router.guessRoute(operation.batch.getKey().getToken()));
    }

    /** Raises the fence of the probable replicas of {@code key}. */
    void startFenceUpdate(RecordBuffer key, long reservedMicros) {
        key.copyKey(operation.batch.getKey());
        request.prepareFenceUpdate(key, reservedMicros);
        sendStores(Kind.FENCE_UPDATE, false, router.guessRoute(key.getToken()));
    }

    private void start(
            Kind newKind, RecordBuffer record, long sourceReplicatedRound, long deadlineMillis, Route route) {
        if (newKind != Kind.WRITE && newKind != Kind.NEW_REPORT) {
            record.copyKey(operation.batch.getKey());
        }
        if (newKind == Kind.CONFIRMATION) {
            request.prepareConfirmation(record, sourceReplicatedRound);
        } else {
            request.prepareStore(record, sourceReplicatedRound, newKind == Kind.NEW_REPORT, deadlineMillis);
        }
        sendStores(newKind, deadlineMillis != ReplicaRequest.NO_DEADLINE, route);
    }

    private void sendStores(Kind newKind, boolean otherRackFirst, Route route) {
        kind = newKind;
        awaitingOtherRack = otherRackFirst;
        supersedingVersion = null;
        begin(operation.batch.getFirst().getDeadlineNanos());
        Peer delayedOwner = router.chooseDelayedOwner(route, request.getToken());
        for (Peer node : route.nodes()) {
            askPeer(node, node.equals(delayedOwner));
        }
    }

    @Override
    protected long prefetch() {
        return super.prefetch() + operation.prefetch();
    }

    @Override
    protected boolean acceptReply(Reply reply, int index) {
        if (reply.getStatus() == ReplyStatus.SUPERSEDED) {
            Version version = reply.getRecord().getVersion();
            if (supersedingVersion == null || version.compareTo(supersedingVersion) > 0) {
                supersedingVersion = version;
            }
        } else if (reply.getStatus() != ReplyStatus.STORED) {
            return !reply.getStatus().isSuccess();
        }
        awaitingOtherRack = false;
        return true;
    }

    @Override
    protected boolean evaluateReplies(ReplySet replySet) {
        if (replySet.hasStoreQuorum()
                && (kind == Kind.WRITE_BACK
                        || kind == Kind.CONFIRMATION
                        || replySet.hasNodeMajority(table.getCluster()))) {
            finishWithQuorum();
            if (kind == Kind.CONFIRMATION) {
                operation.handleConfirmation(supersedingVersion == null);
            } else if (supersedingVersion == null) {
                operation.handleStored(request.getRecord());
            } else {
                operation.handleSuperseded(request.getRecord(), supersedingVersion);
            }
            return true;
        }
        if (kind.isRepeatable() && needsQuery(replySet)) {
            finish();
            operation.repeatQuery();
            return true;
        }
        return false;
    }

    /** A single refusal ends the round only after the other replicas have had the hedge delay to form a quorum. */
    private boolean needsQuery(ReplySet replySet) {
        return replySet.countRefusals(ReplyStatus.BELOW_PURGED_ROUND)
                        + replySet.countRefusals(ReplyStatus.DEADLINE_PASSED)
                > (wasRetried() ? 0 : 1);
    }

    @Override
    protected void askDeferredNodes(@Nullable Reply reply) {
        if (reply != null) {
            askNodes(router.getRoute(reply.getState().state().descriptor()).nodes());
        }
    }

    @Override
    protected boolean isRackDeferred(int rack) {
        return awaitingOtherRack && router.isLocalRack(rack);
    }

    @Override
    protected void handleTimeout() {
        if (kind == Kind.CONFIRMATION) {
            operation.handleQueryTimeout();
        } else {
            operation.batch.failAfterStore();
        }
    }
}
