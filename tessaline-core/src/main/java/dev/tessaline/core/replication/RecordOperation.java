package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Empty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one half of a write, the query or the store, for a job that chooses the version between the two. */
final class RecordOperation extends Operation {
    private final ClientRequest request;
    private @Nullable StoredRecord found;

    RecordOperation(RoundTable rounds, TimeAdmission timeAdmission, KeyQueue.Batch batch) {
        super(rounds, timeAdmission, batch);
        this.request = batch.getRequests().getFirst();
    }

    @Override
    void start() {
        if (request instanceof ClientRequest.StoreRecord store) {
            new StoreRound(this, StoreRound.Kind.QUERIED_REPORT, store.value(), store.sourceReplicatedRound())
                    .start(rounds.getRouter().guessOwners(batch.getKey().getToken()));
        } else {
            QueryRound.start(this, true);
        }
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (isPossiblyApplied()) {
            // A purge has overtaken the store. Repeating it under this query's round could undo a DEL.
            batch.failAfterStore();
            return;
        }
        VersionedValue latest = result.latest();
        found = new StoredRecord(latest, result.sourceReplicatedRound(), result.purgedRound());
        if (latest == null || result.storedByQuorum()) {
            completeRequest();
        } else {
            new StoreRound(this, StoreRound.Kind.WRITE_BACK, latest, result.sourceReplicatedRound())
                    .start(result.descriptor());
        }
    }

    @Override
    void handleStored(VersionedValue value) {
        completeRequest();
    }

    @Override
    boolean isPossiblyApplied() {
        return request instanceof ClientRequest.StoreRecord;
    }

    private void completeRequest() {
        batch.complete(_ -> {
            if (request instanceof ClientRequest.StoreRecord store) {
                store.call().onSuccess(Empty.INSTANCE);
            } else {
                ((ClientRequest.ReadRecord) request).call().onSuccess(Objects.requireNonNull(found));
            }
        });
    }
}
