package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of GET, SET and DEL requests on the ABD register of their key (Attiya, Bar-Noy and Dolev, "Sharing memory
 * robustly in message-passing systems", 1995).
 *
 * <p>A batch of reads queries a quorum, and stores what it found unless the replies prove that a quorum has it. A value
 * that has expired at this node's cluster time is replaced by a tombstone of the same version before it is reported absent, so
 * a coordinator whose time is behind cannot return it afterwards.
 *
 * <p>A batch with writes queries, and then stores only its last write, under a higher version. The earlier writes are
 * linearized immediately before that one, so only the reads of this batch can observe them. Reads that precede the first
 * write return the queried value without a write-back, because the store hides every older value.
 */
final class RegisterOperation extends Operation {

    private final Versions versions;
    private ClientRequest.@Nullable Write lastWrite;
    /** The value that the next request of the batch observes, or null if the key has none. */
    private @Nullable VersionedValue current;

    RegisterOperation(RoundTable rounds, TimeAdmission timeAdmission, Versions versions, KeyQueue.Batch batch) {
        super(rounds, timeAdmission, batch);
        this.versions = versions;
        for (ClientRequest request : batch.getRequests()) {
            if (request instanceof ClientRequest.Write write) {
                lastWrite = write;
            }
        }
    }

    @Override
    void start() {
        QueryRound.start(this, startsWithRead());
    }

    private boolean startsWithRead() {
        return batch.getRequests().getFirst() instanceof ClientRequest.Get;
    }

    @Override
    void handleQueryResult(QueryResult result) {
        VersionedValue latest = result.latest();

        boolean needsTime =
                lastWrite != null || (latest != null && latest.expiresAtMillis() != VersionedValue.NO_EXPIRY);
        if (needsTime && !admitBatch(latest)) {
            return;
        }
        boolean expired = latest != null && Expiry.isExpired(latest.expiresAtMillis(), now);
        current = latest == null || latest.isTombstone() || expired ? null : latest;
        if (lastWrite != null) {
            VersionedValue value =
                    lastWrite.createRecord(versions.createVersionAfter(result, now.earliestMicros()), now);
            new StoreRound(this, StoreRound.Kind.WRITE, value, 0).start(result.descriptor());
        } else if (latest != null && (expired || !result.storedByQuorum())) {
            VersionedValue value = expired ? VersionedValue.createTombstone(latest.version()) : latest;
            new StoreRound(this, StoreRound.Kind.WRITE_BACK, value, result.sourceReplicatedRound())
                    .start(result.descriptor());
        } else {
            batch.complete(request -> ((ClientRequest.Get) request).call().onSuccess(current));
        }
    }

    @Override
    void handleStored(VersionedValue value) {
        batch.complete(request -> answerRequest(request, value.version()));
    }

    private void answerRequest(ClientRequest request, Version version) {
        if (request instanceof ClientRequest.Write write) {
            WriteResult result =
                    new WriteResult(version, current != null && !Expiry.isExpired(current.expiresAtMillis(), now));
            current = write.value() == null ? null : write.createRecord(version, now);
            write.call().onSuccess(result);
        } else {
            ((ClientRequest.Get) request).call().onSuccess(current);
        }
    }

    @Override
    boolean isPossiblyApplied() {
        return false;
    }
}
