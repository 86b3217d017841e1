package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/**
 * Starts every batch but one of reports, and runs GET and SET on the ABD register of their key (Attiya, Bar-Noy and
 * Dolev, "Sharing memory robustly in message-passing systems", 1995). It leaves the batch to a {@link
 * ProposalOperation} if that has a conditional write, or meets one.
 *
 * <p>Reads query a quorum, and store what they found unless the replies prove that a quorum has it. A value that has
 * expired at this node's cluster time is replaced by a tombstone of the same version before it is reported absent, so a
 * coordinator whose time is behind cannot return it afterwards.
 *
 * <p>A batch with writes then stores only its last write, blind, under a higher version. The earlier writes are
 * linearized immediately before that one, so only the reads of this batch can observe them. Below feature level 5, a
 * DEL is such a write too.
 *
 * <p>If the batch starts with a SET, its query only serves to choose that version. Replicas may then omit a record that is older
 * than a recent cluster time, instead of reading it from the disk. See journal/uncached-requests.md.
 */
final class RegisterOperation extends Operation {
    /** The query of a batch with writes, while its leading reads write back. */
    private @Nullable QueryResult suspendedQuery;

    /** The first write, once the batch has been stored. The requests before it have their results. */
    private @Nullable KeyRequest firstStoredWrite;

    RegisterOperation(Context context, KeyQueue.Batch batch) {
        super(context, batch);
    }

    @Override
    void start() {
        startQuery(chooseOmissionBoundMicros());
    }

    @Override
    @Nullable
    RecordBuffer getValueBuffer() {
        KeyRequest first = batch.getFirst();
        return first.isRead() ? first.getRecord() : first.needsValue() ? new RecordBuffer() : null;
    }

    @Override
    void handleQueryResult(QueryResult result) {
        boolean startsWithRead = batch.getFirst().isRead();
        if (hasConditionalWrite() || (startsWithRead && result.hasOpenPromise())) {
            new ProposalOperation(this).handleQueryResult(result);
            return;
        }
        if (startsWithRead && result.isUnconfirmedReport()) {
            confirmReport(result);
            return;
        }
        RecordBuffer latest = result.getLatest();
        boolean writes = findLastWrite() != null;
        boolean expires = latest.hasValue() && latest.getExpiresAtMillis() != VersionedValue.NO_EXPIRY;
        if ((writes || expires) && !admitBatch(latest.isAbsent() ? null : latest)) {
            return;
        }
        boolean expired = expires && Expiry.isExpired(latest.getExpiresAtMillis(), now);
        if (startsWithRead && (expired || !result.isStoredByQuorum())) {
            suspendedQuery = writes ? result.createCopy() : null;
            writeBack(StoreRound.Kind.WRITE_BACK, result, expired);
        } else if (writes) {
            startWrite(result);
        } else {
            completeReads(latest);
        }
    }

    @Override
    void handleStored(RecordBuffer stored) {
        QueryResult query = suspendedQuery;
        if (query != null) {
            suspendedQuery = null;
            query.markStoredByQuorum();
            startWrite(query);
        } else if (firstStoredWrite != null) {
            batch.complete();
        } else {
            completeReads(stored);
        }
    }

    @Override
    void handleMissedVotes(Version promise) {
        suspendedQuery = null;
        if (firstStoredWrite != null) {
            new ProposalOperation(this).resumeBlindWrite(firstStoredWrite, promise);
        } else if (promise.isNone()) {
            repeatQuery();
        } else {
            new ProposalOperation(this).handleMissedVotes(promise);
        }
    }

    @Override
    boolean isPossiblyApplied() {
        return firstStoredWrite != null;
    }

    private long chooseOmissionBoundMicros() {
        TimeBounds recentTime = timeAdmission.getLastTime();
        return batch.getFirst().getKind() == KeyRequest.Kind.SET
                        && recentTime.isKnown()
                        && canPropose()
                        && !hasConditionalWrite()
                ? recentTime.earliestMicros() - Versions.WRITE_STEP_MICROS
                : ReplicaRequest.NO_OMISSION;
    }

    private void completeReads(RecordBuffer latest) {
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            request.setReadResult(latest.hasValue() ? latest : null, now);
        }
        batch.complete();
    }

    private void startWrite(QueryResult query) {
        long minMicros = Versions.getMinWriteMicros(query, now);
        if (omissionBoundMicros != ReplicaRequest.NO_OMISSION
                && (minMicros < omissionBoundMicros + Versions.WRITE_STEP_MICROS || !canStoreBlind(query))) {
            // Cluster time has stepped back, or a proposal follows, which must not take an omitted record for absent.
            repeatQuery();
        } else if (!canPropose() && minMicros <= query.getFenceMicros()) {
            QueryResult copy = query.createCopy();
            context.reservations()
                    .readReservedMicros(
                            batch.getKey().toKey(),
                            getQueryDeadlineNanos(),
                            Callback.of(
                                    reservedMicros -> storeWrite(
                                            copy, Math.max(minMicros, reservedMicros + Versions.WRITE_STEP_MICROS)),
                                    _ -> handleTimeout()));
        } else if (canPropose() && !canStoreBlind(query)) {
            new ProposalOperation(this).handleQueryResult(query);
        } else {
            storeWrite(query, minMicros);
        }
    }

    private void storeWrite(QueryResult query, long minMicros) {
        if (!admitNewVersion()) {
            return;
        }
        RecordBuffer latest = query.getLatest();
        Version version = context.versions().createBlindVersion(minMicros, latest);
        RecordExtension extension =
                canPropose() ? Versions.createBlindExtension(version, latest, now) : RecordExtension.NONE;
        RecordBuffer stored = setResults(latest, version);
        stored.setExtension(extension);
        getStoreRound().startAfterQuery(StoreRound.Kind.WRITE, stored, query);
    }

    /** Gives each request its result, and returns the record of the last write. */
    private RecordBuffer setResults(RecordBuffer latest, Version version) {
        RecordBuffer current = latest;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            boolean hasValue = current.hasValue() && !Expiry.isExpired(current.getExpiresAtMillis(), now);
            if (request.isRead()) {
                request.setReadResult(hasValue ? current : null, now);
            } else {
                firstStoredWrite = firstStoredWrite == null ? request : firstStoredWrite;
                request.keyExisted = hasValue;
                current = request.getRecord();
                current.setVersion(version.timestampMicros(), version.writeId(), request.computeExpiresAtMillis(now));
            }
        }
        return current;
    }
}
