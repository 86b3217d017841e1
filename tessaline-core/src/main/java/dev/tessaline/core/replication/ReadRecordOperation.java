package dev.tessaline.core.replication;

import dev.tessaline.core.store.RecordBuffer;

/** Runs the query half of a write, for a job that chooses the version itself. The record that it returns is durable. */
final class ReadRecordOperation extends Operation {
    private final CallRequest<StoredRecord> request;

    ReadRecordOperation(Context context, KeyQueue.Batch batch, CallRequest<StoredRecord> request) {
        super(context, batch);
        this.request = request;
    }

    @Override
    void run() {
        startQuery(true);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        RecordBuffer latest = result.getLatest();
        updateTime();
        request.setResult(result.toStoredRecord(now));
        if (result.isStoredByQuorum()) {
            batch.complete();
        } else {
            getStoreRound().startAfterQuery(StoreRound.Kind.WRITE_BACK, latest, result);
        }
    }

    @Override
    void handleStored(RecordBuffer stored) {
        batch.complete();
    }

    @Override
    boolean exposesQueriedRecord() {
        return true;
    }

    @Override
    boolean isPossiblyApplied() {
        return false;
    }
}
