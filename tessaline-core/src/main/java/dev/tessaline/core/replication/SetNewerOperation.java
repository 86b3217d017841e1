package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of SETNEWER requests by storing the one with the highest version. Replicas keep the highest version
 * anyway, so this needs no query.
 *
 * <p>The exception is an event time at or below a replica's purged round. The replica cannot tell such a store from one
 * that was delayed since before a DEL, and refuses it. The operation then queries, and stores the later of its own
 * record and the one that it found, under the replicated round of that query.
 */
final class SetNewerOperation extends Operation {
    private final TimeAdmission timeAdmission;
    private @Nullable VersionedValue newest;

    SetNewerOperation(RoundTable rounds, TimeAdmission timeAdmission, KeyQueue.Batch batch) {
        super(rounds, batch);
        this.timeAdmission = timeAdmission;
    }

    /** A tombstone pending erasure still rejects an earlier report here, because an ordinary copy of it may remain. */
    static VersionedValue selectLater(VersionedValue report, @Nullable VersionedValue found) {
        if (found == null) {
            return report;
        }
        return report.supersedes(found)
                        && report.version().compareTo(found.version().withoutPendingErasure()) >= 0
                ? report
                : found;
    }

    @Override
    void start() {
        TimeBounds now = timeAdmission.admitBatch(batch, null);
        if (now == null) {
            return;
        }
        for (ClientRequest request : batch.getRequests()) {
            VersionedValue value = ((ClientRequest.SetNewer) request).write().toRecord(now.getEarliestMillis());
            newest = value.supersedes(newest) ? value : newest;
        }
        new StoreRound(this, StoreRound.Kind.EVENT, Objects.requireNonNull(newest), ReplicaRequest.Store.NEW_REPORT)
                .start(rounds.getRouter().guessOwners(batch.getKey().getToken()));
    }

    @Override
    void handleQueryResult(QueryResult result) {
        VersionedValue value = selectLater(Objects.requireNonNull(newest), result.latest());
        new StoreRound(this, StoreRound.Kind.EVENT, value, result.sourceReplicatedRound()).start(result.descriptor());
    }

    /** A replica with a lower purge fence may have accepted the first store. */
    @Override
    boolean isPossiblyApplied() {
        return true;
    }

    @Override
    void handleStored(VersionedValue value) {
        WriteResult result = new WriteResult(value.version(), false);
        batch.complete(request -> ((ClientRequest.SetNewer) request).call().onSuccess(result));
    }
}
