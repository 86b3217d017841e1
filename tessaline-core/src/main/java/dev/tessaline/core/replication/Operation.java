package dev.tessaline.core.replication;

import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the register protocol for a batch of requests on one key, and again for each later batch. It starts query and store rounds
 * and receives their outcomes. Confined to one data loop.
 */
abstract class Operation {
    /** What the operations of one coordinator share. */
    record Context(
            RoundTable rounds,
            TimeAdmission timeAdmission,
            Versions versions,
            Metrics.Counter ignoredReports,
            QueryResult queryResult,
            JobWriter jobWriter,
            WriteDates writeDates) {}

    final RoundTable rounds;
    final KeyQueue.Batch batch;
    final TimeAdmission timeAdmission;

    /** The time at which the batch runs. It is set by {@link #updateTime}, which most reads do not need. */
    TimeBounds now = TimeBounds.UNKNOWN;

    /** The time that the last query found on the replicas, of which one is in another rack. */
    long peerTimeMillis;

    private final QueryResult queryResult;
    private @Nullable QueryRound queryRound;
    private @Nullable StoreRound storeRound;
    private @Nullable QueryResult unconfirmedResult;

    Operation(Context context, KeyQueue.Batch batch) {
        this.rounds = context.rounds;
        this.timeAdmission = context.timeAdmission;
        this.queryResult = context.queryResult;
        this.batch = batch;
    }

    /** Starts the running requests of the batch. The operation ends in a later task, by completing or failing them. */
    final void start() {
        now = TimeBounds.UNKNOWN;
        peerTimeMillis = ClusterClock.NO_PEER_TIME;
        run();
    }

    abstract void run();

    abstract void handleQueryResult(QueryResult result);

    abstract void handleStored(RecordBuffer record);

    /** Like {@link #handleStored}, if a replica has answered that it holds the later {@code version}. */
    void handleSuperseded(RecordBuffer record, Version version) {
        handleStored(record);
    }

    /** Returns, during a query, whether a write of the batch may have taken effect already. */
    abstract boolean isPossiblyApplied();

    /** Returns, during a query, whether a client's reply depends on the record that it finds. The query then includes the value. */
    boolean exposesQueriedRecord() {
        return false;
    }

    /**
     * A report is stored without a query, so a replica that lacks an acknowledged write can hold an older report that was sent after
     * it. The key never has that value, and the other reply may be too early to show it. So a report that only one reply has counts once a
     * quorum has had it as the latest record.
     */
    final void handleQueryQuorum(QueryResult result) {
        if (result.isUnconfirmedReport() && exposesQueriedRecord()) {
            unconfirmedResult = result.createCopy();
            getStoreRound().startAfterQuery(StoreRound.Kind.CONFIRMATION, result.getLatest(), result);
        } else {
            handleQueryResult(result);
        }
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

    /** Returns a buffer that a query may overwrite with the value that it finds. */
    RecordBuffer getValueBuffer() {
        return new RecordBuffer();
    }

    /** Drops every reference to the requests of the finished batch, and to their records. */
    void releaseRequests() {
        unconfirmedResult = null;
        if (queryRound != null) {
            queryRound.releaseRecords();
        }
        if (storeRound != null) {
            storeRound.releaseRecords();
        }
    }

    /** See {@code Round.prefetch}. */
    final long prefetch() {
        return peerTimeMillis + batch.getFirst().queryDeadlineNanos + (batch.getFirst().next == null ? 0 : 1);
    }

    /** Like {@link #prefetch}, for the next start of an operation that has ended. */
    final long prefetchStart() {
        return peerTimeMillis + (queryRound == null ? 0 : queryRound.prefetchOwnObjects());
    }

    /** Like {@link #prefetch}, for the store that follows the query of a write. */
    final long prefetchStore() {
        return storeRound == null || batch.getFirst().isRead()
                ? 0
                : storeRound.prefetchOwnObjects() + batch.getKey().prefetchValue();
    }

    final void startQuery(boolean includeValue) {
        if (queryRound == null) {
            queryRound = new QueryRound(this);
        }
        queryRound.start(includeValue ? getValueBuffer() : null);
    }

    final QueryResult getQueryResult() {
        return queryResult;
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

    final void handleQueryTimeout() {
        if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.failBeforeStore();
        }
    }

    /**
     * Handles a query that ended because the value, of {@code valueBytes}, exceeds what the batch has room for. A request that finds no
     * room fails alone, since the others may belong to other clients.
     */
    final void handleLargeValue(int valueBytes) {
        KeyRequest first = batch.getFirst();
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

    /** Queries again after replicas refused a store, unless the time for queries is up. */
    final void repeatQuery() {
        if (rounds.getTimeNanos() - batch.getFirst().queryDeadlineNanos < 0) {
            startQuery(true);
        } else {
            handleQueryTimeout();
        }
    }
}
