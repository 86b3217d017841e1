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

    abstract void handleQueryTimeout();

    /** Handles a query that ended because the value, of {@code valueBytes}, exceeds the batch's share of the window. */
    abstract void handleLargeValue(int valueBytes);

    abstract void handleStored(VersionedValue value);

    /** Queries again after a purge fence refused a store, unless the time for queries is up. */
    final void repeatQuery() {
        if (rounds.getTimeNanos() - batch.getQueryDeadlineNanos() < 0) {
            QueryRound.start(this, true);
        } else {
            handleQueryTimeout();
        }
    }
}
