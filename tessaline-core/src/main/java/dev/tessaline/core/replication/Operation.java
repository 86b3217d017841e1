package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/**
 * One run of the register protocol for a batch of requests on one key. It starts query and store rounds and receives
 * their outcomes. Confined to one data loop.
 */
abstract class Operation {
    final RoundTable rounds;
    final KeyQueue.Batch batch;

    final TimeAdmission timeAdmission;

    /** The time at which the batch runs. It is unknown before {@link #admitBatch}, which most reads do not need. */
    TimeBounds now = TimeBounds.UNKNOWN;

    /** The time that the last query found on the replicas, of which one is in another rack. */
    long peerTimeMillis = ClusterClock.NO_PEER_TIME;

    Operation(RoundTable rounds, TimeAdmission timeAdmission, KeyQueue.Batch batch) {
        this.timeAdmission = timeAdmission;
        this.rounds = rounds;
        this.batch = batch;
    }

    abstract void start();

    abstract void handleQueryResult(QueryResult result);

    abstract void handleStored(VersionedValue value);

    /** Like {@link #handleStored}, if a replica has answered that it holds the later {@code version}. */
    void handleSuperseded(VersionedValue value, Version version) {
        handleStored(value);
    }

    /** Returns, during a query, whether a write of the batch may have taken effect already. */
    abstract boolean isPossiblyApplied();

    /** Sets {@link #now}, or returns false if {@link TimeAdmission#admitBatch} has ended this operation. */
    final boolean admitBatch(@Nullable VersionedValue found) {
        updateTime();
        return timeAdmission.admitBatch(batch, found, now);
    }

    final void updateTime() {
        now = timeAdmission.getTimeAfter(peerTimeMillis);
    }

    final void handleQueryTimeout() {
        if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.failBeforeStore();
        }
    }

    /** Handles a query that ended because the value, of {@code valueBytes}, exceeds what the batch has room for. */
    final void handleLargeValue(int valueBytes) {
        batch.reserveReadBytes(valueBytes, refusal -> {
            if (refusal == null) {
                repeatQuery();
            } else {
                handleQueryRefusal(refusal);
            }
        });
    }

    final void handleQueryRefusal(Exception refusal) {
        if (isPossiblyApplied()) {
            batch.failAfterStore();
        } else {
            batch.complete(request -> request.call().onFailure(refusal));
        }
    }

    /** Queries again after replicas refused a store, unless the time for queries is up. */
    final void repeatQuery() {
        if (rounds.getTimeNanos() - batch.getQueryDeadlineNanos() < 0) {
            QueryRound.start(this, true);
        } else {
            handleQueryTimeout();
        }
    }
}
