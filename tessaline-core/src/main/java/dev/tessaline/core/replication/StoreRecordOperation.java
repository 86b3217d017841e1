package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.store.RecordBuffer;

/** Runs the store half of a write, whose version a job has chosen after a {@link ReadRecordOperation}. */
final class StoreRecordOperation extends Operation {
    private final long sourceReplicatedRound;

    StoreRecordOperation(Context context, KeyQueue.Batch batch, long sourceReplicatedRound) {
        super(context, batch);
        this.sourceReplicatedRound = sourceReplicatedRound;
    }

    @Override
    void run() {
        getStoreRound()
                .startWithoutQuery(
                        StoreRound.Kind.QUERIED_REPORT,
                        batch.getFirst().getRecord(),
                        sourceReplicatedRound,
                        ReplicaRequest.NO_DEADLINE);
    }

    /** A purge has overtaken the store. Repeating it under this query's round could undo a DEL. */
    @Override
    void handleQueryResult(QueryResult result) {
        batch.failAfterStore();
    }

    @Override
    void handleStored(RecordBuffer stored) {
        batch.complete();
    }

    @Override
    boolean isPossiblyApplied() {
        return true;
    }
}
