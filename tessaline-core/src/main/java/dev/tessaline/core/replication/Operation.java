package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the protocol for a batch of requests on one key. It starts query and store rounds and receives their outcomes.
 * Confined to one data loop.
 */
abstract class Operation {
    /** What the operations of one coordinator share. */
    record Context(
            RoundTable rounds,
            TimeAdmission timeAdmission,
            Versions versions,
            Metrics.Counter ignoredReports,
            QueryResult queryResult,
            Contention.Statistics contention,
            ReservationReader reservations,
            Forwarder forwarder,
            Clock clock) {}

    final Context context;
    final RoundTable rounds;
    final KeyQueue.Batch batch;
    final TimeAdmission timeAdmission;

    /** The time at which the batch runs. It is set by {@link #updateTime}, which most reads do not need. */
    TimeBounds now = TimeBounds.UNKNOWN;

    /** The time that the last query found on the replicas, of which one is in another rack. */
    long peerTimeMillis = ClusterClock.NO_PEER_TIME;

    /** The last query may have omitted records with a timestamp below this. */
    long omissionBoundMicros = ReplicaRequest.NO_OMISSION;

    private @Nullable QueryRound queryRound;
    private @Nullable StoreRound storeRound;
    private @Nullable QueryResult unconfirmedResult;

    Operation(Context context, KeyQueue.Batch batch) {
        this.context = context;
        this.rounds = context.rounds;
        this.timeAdmission = context.timeAdmission;
        this.batch = batch;
    }

    /** Starts the running requests of the batch. The operation ends in a later task, by completing or failing them. */
    void start() {
        startQuery();
    }

    abstract void handleQueryResult(QueryResult result);

    abstract void handleStored(RecordBuffer record);

    /** Like {@link #handleStored}, if a replica has answered that it holds the later {@code version}. */
    void handleSuperseded(RecordBuffer record, Version version) {
        handleStored(record);
    }

    /**
     * Handles a store that has missed its votes. Replicas may hold its record all the same.
     *
     * @param promise the highest one that denied a vote, or {@link Version#NONE} if the store was only refused
     */
    abstract void handleMissedVotes(Version promise);

    /**
     * Returns whether a store of a report should await every replica, since it may have met a wrong floor.
     *
     * @param highestVersion the highest version or promise in the replies
     */
    boolean needsAllReplies(Version highestVersion, boolean belowPurgedRound) {
        return false;
    }

    /** Returns whether a write of the batch may have taken effect, or may do so later. The batch then cannot change. */
    abstract boolean isPossiblyApplied();

    /** Returns a buffer that the next query may overwrite with the value that it finds, or null if it needs none. */
    abstract @Nullable RecordBuffer getValueBuffer();

    /**
     * Asks whether a quorum has had the {@linkplain QueryResult#isUnconfirmedReport unconfirmed report} of {@code
     * result} as its latest record. If so, {@link #handleQueryResult} gets the result again.
     */
    final void confirmReport(QueryResult result) {
        unconfirmedResult = result.createCopy();
        getStoreRound().startAfterQuery(StoreRound.Kind.CONFIRMATION, result.getLatest(), result);
    }

    final void handleConfirmation(boolean confirmed) {
        QueryResult result = Objects.requireNonNull(unconfirmedResult);
        unconfirmedResult = null;
        if (confirmed) {
            result.markStoredByQuorum();
            handleQueryResult(result);
        } else {
            repeatQuery();
        }
    }

    /** Stores the latest record of {@code result} again, or its tombstone if it has {@code expired}. */
    final void writeBack(StoreRound.Kind kind, QueryResult result, boolean expired) {
        RecordBuffer record = result.getLatest();
        if (expired) {
            record.setRecord(
                    new VersionedValue(record.getVersion(), null, record.getExpiresAtMillis(), record.getExtension()));
        }
        getStoreRound().startAfterQuery(kind, record, result);
    }

    /** See {@code Round.prefetch}. */
    final long prefetch() {
        return peerTimeMillis + batch.getFirst().queryDeadlineNanos + (batch.getFirst().next == null ? 0 : 1);
    }

    /** Like {@link #prefetch}, for the store that follows the query of a write. */
    final long prefetchStore() {
        return batch.getFirst().isRead() ? 0 : batch.getKey().prefetchValue();
    }

    final void startQuery() {
        startQuery(ReplicaRequest.NO_OMISSION);
    }

    /** See {@link ReplicaRequest#setOmissionBoundMicros}. */
    final void startQuery(long boundMicros) {
        omissionBoundMicros = boundMicros;
        if (queryRound == null) {
            queryRound = new QueryRound(this);
        }
        queryRound.start(getValueBuffer(), boundMicros);
    }

    /** A write that may have been applied uses all its time to find out, since it can no longer fail cleanly. */
    final long getQueryDeadlineNanos() {
        return isPossiblyApplied() ? batch.getFirst().getDeadlineNanos() : batch.getFirst().queryDeadlineNanos;
    }

    final StoreRound getStoreRound() {
        if (storeRound == null) {
            storeRound = new StoreRound(this);
        }
        return storeRound;
    }

    /** Sets {@link #now}, or returns false if {@link TimeAdmission#admitBatch} has ended this operation. */
    final boolean admitBatch(@Nullable RecordBuffer found) {
        updateTime();
        return timeAdmission.admitBatch(batch, found, now);
    }

    final void updateTime() {
        now = timeAdmission.getTimeAfter(peerTimeMillis, rounds.getReplyGroup());
    }

    /**
     * Returns whether the writes of the batch may take a new version, or else ends this operation. After a pause of
     * this process, that version would exceed those of the writes that their clients have made since.
     */
    final boolean admitNewVersion() {
        long nowNanos = rounds.getTimeNanos();
        if (nowNanos - batch.getFirst().getDeadlineNanos() >= 0) {
            handleTimeout();
        } else if (!batch.mayHaveAbandonedWrite(nowNanos)) {
            return true;
        } else if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.refuseAbandonedWrites(nowNanos);
        }
        return false;
    }

    final boolean canPropose() {
        return rounds.isActive(FeatureLevel.LEVEL_5);
    }

    final @Nullable KeyRequest findLastWrite() {
        KeyRequest lastWrite = null;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            lastWrite = request.isRead() ? lastWrite : request;
        }
        return lastWrite;
    }

    final boolean hasConditionalWrite() {
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            if (request.getKind() == KeyRequest.Kind.UPDATE
                    || (request.getKind() == KeyRequest.Kind.DELETE && canPropose())) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether a SET needs no proposal after {@code query}. The version of a blind write is its floor, so it must be
     * at cluster time, or at a valid floor that the key has. It also erases the history, which a running proposal may need.
     */
    final boolean canStoreBlind(QueryResult query) {
        if (query.hasOpenPromise()) {
            return false;
        }
        long timeMillis = Versions.getMinWriteMicros(query, now) / 1000;
        if (timeMillis == now.getEarliestMillis()) {
            return true;
        }
        RecordBuffer latest = query.getLatest();
        return !latest.isAbsent()
                && latest.getExtension().history() == null
                && !latest.getVersion().isPendingErasure()
                && timeMillis == latest.getTimestampMicros() / 1000
                && timeMillis <= timeAdmission.getMaxEventTimeMillis(now);
    }

    final void handleTimeout() {
        batch.discountPause();
        if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.failBeforeStore();
        }
    }

    /**
     * Handles a query that ended because the value, of {@code valueBytes}, exceeds what the batch has room for. A
     * request that finds no room fails alone, since the others may belong to other clients.
     */
    final void handleLargeValue(int valueBytes) {
        KeyRequest first = batch.getFirst();
        first.possiblyApplied = isPossiblyApplied();
        first.reserveReadBytes(valueBytes, refusal -> {
            if (refusal == null) {
                repeatQuery();
            } else if (isPossiblyApplied()) {
                batch.failAfterStore();
            } else if (first.next != null && first.next.isRead()) {
                batch.refuseFirst((RequestException) refusal);
                handleLargeValue(valueBytes);
            } else {
                batch.refuseRequests(request -> request.equals(first) ? (RequestException) refusal : null);
            }
        });
    }

    final void handleQueryRefusal(RequestException refusal) {
        if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.refuseRequests(_ -> refusal);
        }
    }

    /** Queries again, unless the time for queries is up. */
    final void repeatQuery() {
        if (rounds.getTimeNanos() - getQueryDeadlineNanos() < 0) {
            startQuery();
        } else {
            handleTimeout();
        }
    }
}
