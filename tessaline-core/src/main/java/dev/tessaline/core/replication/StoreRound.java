package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.Role;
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
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends one record to all replicas of its key, and waits until a quorum has it on disk. A replica whose promise is
 * higher than the record's version keeps the record but denies its vote.
 */
final class StoreRound extends Round {
    /** Why the record is stored. */
    enum Kind {
        /** A blind SET, or below feature level 5 a DEL. */
        WRITE,

        /** A report, whose version follows from its arguments. The replies tell whether it is superseded. */
        REPORT,

        /** The result of a proposal. */
        ACCEPT,

        /** A read that stores what it is about to return. It does not need the majority of nodes. */
        WRITE_BACK,

        /** A write-back of the record that contains or supersedes a write, which is then acknowledged. */
        ACKNOWLEDGED_WRITE_BACK,

        /** A write-back of a report, which also asks whether a quorum has had it as the latest record. */
        CONFIRMATION;

        /** Returns whether the record has a new version, so that its timestamp admits it, or nothing can. */
        boolean hasNewVersion() {
            return this == WRITE || this == ACCEPT;
        }
    }

    private final Operation operation;
    private Kind kind = Kind.WRITE;
    private boolean awaitingOtherRack;
    private @Nullable Version supersedingVersion;
    private Version highestPromise = Version.NONE;

    /** Whether a replica may hold a report of this operation as its record, with no promise above it. */
    private boolean reportHeld;

    /** The lowest promise that has denied a report its vote. That replica may hold the report all the same. */
    private @Nullable Version lowestPromise;

    /** The replies so far, while the round has its outcome and awaits the others. */
    private @Nullable ReplySet decidedReplies;

    private boolean waitedForAllReplies;

    StoreRound(Operation operation) {
        super(operation.rounds, new ReplicaRequest(RequestKind.STORE, operation.batch.getKey()));
        this.operation = operation;
    }

    /** Stores {@code record} on the replicas that {@code query} found. The record must not change until the round ends. */
    void startAfterQuery(Kind newKind, RecordBuffer record, QueryResult query) {
        if (newKind != Kind.WRITE && newKind != Kind.REPORT) {
            record.copyKey(operation.batch.getKey());
        }
        if (newKind == Kind.ACCEPT && !table.isActive(FeatureLevel.LEVEL_6)) {
            record.setExtension(record.getExtension().withoutFieldFloors());
        }
        long sourceReplicatedRound = newKind.hasNewVersion() ? 0 : query.getSourceReplicatedRound();
        if (newKind == Kind.CONFIRMATION) {
            request.prepareConfirmation(record, sourceReplicatedRound);
        } else {
            request.prepareStore(record, sourceReplicatedRound, newKind == Kind.REPORT, ReplicaRequest.NO_DEADLINE);
        }
        sendStores(newKind, false, router.getRoute(query.getDescriptor()));
    }

    /**
     * Stores a report that follows no query on the probable replicas.
     *
     * @param deadlineMillis the time after which replicas refuse the store, or {@link ReplicaRequest#NO_DEADLINE}. The
     *     local rack may have been paused together with this node, so with a deadline it is asked only after another
     *     rack has accepted.
     */
    void startReport(RecordBuffer report, long deadlineMillis) {
        request.prepareStore(report, 0, true, deadlineMillis);
        sendStores(Kind.REPORT, deadlineMillis != ReplicaRequest.NO_DEADLINE, router.guessRoute(report.getToken()));
    }

    private void sendStores(Kind newKind, boolean otherRackFirst, Route route) {
        kind = newKind;
        waitedForAllReplies = false;
        decidedReplies = null;
        awaitingOtherRack = otherRackFirst;
        supersedingVersion = null;
        if (!highestPromise.isNone()) {
            highestPromise = Version.NONE;
        }
        begin(operation.batch.getFirst().getDeadlineNanos());
        // A replica that gets an accept late shows an open promise meanwhile, for which other requests wait.
        Peer delayedOwner = kind == Kind.ACCEPT ? null : router.chooseDelayedOwner(route, request.getToken());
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
        if (kind == Kind.REPORT) {
            recordReportReply(reply);
        }
        if (reply.getStatus() == ReplyStatus.SUPERSEDED) {
            Version version = reply.getRecord().getVersion();
            supersedingVersion = supersedingVersion == null ? version : Version.max(supersedingVersion, version);
        } else if (reply.getStatus() == ReplyStatus.OUTBID) {
            highestPromise = Version.max(highestPromise, reply.getPromise());
        } else if (reply.getStatus() != ReplyStatus.STORED) {
            return !reply.getStatus().isSuccess();
        }
        awaitingOtherRack = false;
        return true;
    }

    private void recordReportReply(Reply reply) {
        switch (reply.getStatus()) {
            case SUPERSEDED, BELOW_PURGED_ROUND, DEADLINE_PASSED -> {}
            case OUTBID -> {
                if (lowestPromise == null || reply.getPromise().compareTo(lowestPromise) < 0) {
                    lowestPromise = reply.getPromise();
                }
            }
            // An owner that does not vote yet writes what it refuses.
            case NOT_OWNER -> reportHeld |= reply.getState().state().role() == Role.OWNER;
            default -> reportHeld = true;
        }
    }

    /**
     * Returns whether a client may have read a report of this round, before the blind write {@code root} replaced it. One
     * replica that holds it suffices for that, since a read or a proposal spreads it to the others.
     *
     * @param result a later query, whose record descends from {@code root}
     */
    boolean mayHaveExposedReport(Version root, QueryResult result) {
        // Only a ballot above a replica's promise can expose its record. That is above the root, or the query shows it.
        return reportHeld
                || (lowestPromise != null
                        && lowestPromise.compareTo(root) < 0
                        && (!result.isStoredByQuorum() || result.getPromise().compareTo(lowestPromise) > 0));
    }

    @Override
    protected boolean evaluateReplies(ReplySet replySet) {
        if (replySet.hasStoreQuorum()
                && (kind == Kind.WRITE_BACK
                        || kind == Kind.CONFIRMATION
                        || replySet.hasNodeMajority(table.getCluster()))) {
            if (supersedingVersion != null && tryAwaitAllReplies(replySet)) {
                return false;
            }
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
        int refusalCount = replySet.countRefusals(ReplyStatus.OUTBID);
        // A blind write that a purge has overtaken could only end UNCERTAIN.
        if (kind != Kind.WRITE) {
            refusalCount += replySet.countRefusals(ReplyStatus.BELOW_PURGED_ROUND)
                    + replySet.countRefusals(ReplyStatus.DEADLINE_PASSED);
        }
        if (hasLostQuorum(refusalCount)) {
            if (tryAwaitAllReplies(replySet)) {
                return false;
            }
            finish();
            operation.handleMissedVotes(highestPromise);
            return true;
        }
        return false;
    }

    /** Returns whether the outcome of a report waits for further replies, which it does for the longest hedge delay at most. */
    private boolean tryAwaitAllReplies(ReplySet replySet) {
        if (kind != Kind.REPORT) {
            return false;
        }
        if (waitedForAllReplies
                || reportHeld
                || !operation.needsAllReplies(
                        Version.max(highestPromise, supersedingVersion == null ? Version.NONE : supersedingVersion),
                        replySet.countRefusals(ReplyStatus.BELOW_PURGED_ROUND) > 0)
                || !askAllNodes()) {
            reportHeld |= !hasAllReplies();
            return false;
        }
        if (decidedReplies == null) {
            long roundId = request.getRoundId();
            table.getLoop().schedule(Duration.ofNanos(table.getMaxHedgeDelayNanos()), () -> endWait(roundId));
        }
        decidedReplies = replySet;
        return true;
    }

    private void endWait(long roundId) {
        if (isRunning() && request.getRoundId() == roundId) {
            waitedForAllReplies = true;
            var _ = evaluateReplies(Objects.requireNonNull(decidedReplies));
        }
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
        operation.handleTimeout();
    }

    @Override
    protected void handleOutage() {
        operation.handleQueryRefusal(new RequestException(RequestException.Kind.NOQUORUM));
    }
}
