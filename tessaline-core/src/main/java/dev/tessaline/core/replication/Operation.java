package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;

/**
 * One run of the register protocol for a batch of requests on one key. It starts query and store rounds and receives
 * their outcomes. Confined to one data loop.
 */
abstract class Operation {
    final RoundTable rounds;
    final KeyQueue.Batch batch;

    Operation(RoundTable rounds, KeyQueue.Batch batch) {
        this.rounds = rounds;
        this.batch = batch;
    }

    abstract void start();

    abstract void handleQueryResult(QueryResult result);

    abstract void handleStored(VersionedValue value);

    /** Returns, during a query, whether a write of the batch may have taken effect already. */
    abstract boolean isPossiblyApplied();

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
            } else if (isPossiblyApplied()) {
                batch.failAfterStore();
            } else {
                batch.complete(request -> request.call().onFailure(refusal));
            }
        });
    }

    /** Queries again after a purge fence refused a store, unless the time for queries is up. */
    final void repeatQuery() {
        if (rounds.getTimeNanos() - batch.getQueryDeadlineNanos() < 0) {
            QueryRound.start(this, true);
        } else {
            handleQueryTimeout();
        }
    }
}
