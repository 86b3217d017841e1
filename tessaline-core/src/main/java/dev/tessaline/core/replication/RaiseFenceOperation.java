package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.store.RecordBuffer;

/** Raises the {@link ReservationFence} on a store quorum of a key, whose record does not change. */
final class RaiseFenceOperation extends Operation {
    private final long reservedMicros;

    RaiseFenceOperation(Context context, KeyQueue.Batch batch, long reservedMicros) {
        super(context, batch);
        this.reservedMicros = reservedMicros;
    }

    @Override
    void run() {
        getStoreRound().startFenceUpdate(batch.getFirst().getRecord(), reservedMicros);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        throw new IllegalStateException("a fence update has no query");
    }

    @Override
    void handleStored(RecordBuffer stored) {
        batch.complete();
    }

    @Override
    boolean isPossiblyApplied() {
        return false;
    }
}
