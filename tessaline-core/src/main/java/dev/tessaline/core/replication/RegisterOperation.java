package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.util.function.Consumer;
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
 * write return the queried value without a write-back, because the store hides every older value. If the version
 * would not exceed the {@link ReservationFence}, it must exceed the reservations of the key, which takes another round trip.
 */
final class RegisterOperation extends Operation {
    private final Versions versions;
    private final JobWriter jobWriter;
    private final WriteDates writeDates;

    /** The value that the first request of the batch observes, or null if the key has none. */
    private @Nullable RecordBuffer queriedValue;

    /** Whether the batch stores a dated write. */
    private boolean dated;

    RegisterOperation(Context context, KeyQueue.Batch batch) {
        super(context, batch);
        this.versions = context.versions();
        this.jobWriter = context.jobWriter();
        this.writeDates = context.writeDates();
    }

    @Override
    void run() {
        dated = false;
        startQuery(batch.getFirst().isRead());
    }

    @Override
    RecordBuffer getValueBuffer() {
        return batch.getFirst().isRead() ? batch.getFirst().getRecord() : super.getValueBuffer();
    }

    @Override
    void handleQueryResult(QueryResult result) {
        RecordBuffer latest = result.getLatest();
        KeyRequest lastWrite = findLastWrite();
        boolean expires = latest.hasValue() && latest.getExpiresAtMillis() != VersionedValue.NO_EXPIRY;
        boolean needsTime = lastWrite != null || expires;
        if (needsTime && !admitBatch(latest.isAbsent() ? null : latest)) {
            return;
        }
        boolean expired = expires && Expiry.isExpired(latest.getExpiresAtMillis(), now);
        queriedValue = latest.hasValue() && !expired ? latest : null;
        if (lastWrite != null && staysBelowReplicatedRound(result)) {
            result.excludeReplicatedRounds();
            // A job that found the key absent has reserved a timestamp above the round, without raising the fence.
            storeAboveReservations(lastWrite, result.createCopy());
        } else if (lastWrite != null && Versions.needsReservations(result, now)) {
            storeAboveReservations(lastWrite, result.createCopy());
        } else if (lastWrite != null) {
            storeWrite(lastWrite, result, Reservations.NONE);
        } else if (expired || !result.isStoredByQuorum()) {
            if (expired) {
                replaceByTombstone(latest);
            }
            getStoreRound().startAfterQuery(StoreRound.Kind.WRITE_BACK, latest, result);
        } else {
            handleStored(latest);
        }
    }

    @Override
    void releaseRequests() {
        super.releaseRequests();
        queriedValue = null;
    }

    /** Above a round that is far in the future, a write would replace every concurrent report, whatever its event time. */
    private boolean staysBelowReplicatedRound(QueryResult query) {
        RecordBuffer latest = query.getLatest();
        return writeDates.needsDate(query.getHighestTimestampMicros(), now)
                && !latest.isAbsent()
                && latest.getVersion().hasReportHistory()
                && !latest.getVersion().isPendingErasure()
                && writeDates.isOrderedByTimestamp(latest.getVersion(), now);
    }

    /** A closed reservation counts too, since the job's store may have arrived after {@code query}. */
    private void storeAboveReservations(KeyRequest write, QueryResult query) {
        jobWriter.readReservations(
                batch.getKey().toKey(),
                batch.getFirst().queryDeadlineNanos,
                Callback.of(
                        reservations -> storeWrite(write, query, reservations.getLatestMicros()),
                        _ -> handleQueryTimeout()));
    }

    private void storeWrite(KeyRequest write, QueryResult query, long reservedMicros) {
        versions.setVersionAfter(write, query, reservedMicros, now);
        RecordBuffer record = write.getRecord();
        if (writeDates.needsDate(record.getTimestampMicros(), now)) {
            if (!query.hasReportHistory()) {
                storeAfterDate(record, query.createCopy());
            } else if (timeAdmission.isFarInFuture(
                    Versions.getOrderTimeMillis(query.getLatest().getVersion()), now)) {
                storeAfterDateCheck(record, query.createCopy());
            } else {
                storeDatedWrite(record, query);
            }
            return;
        }
        if (record.getTimestampMicros() > now.latestMicros()
                && record.getVersion().hasReportHistory()) {
            // A purge round that is ahead has a wrong timestamp, like a write without a report history.
            Version replaced =
                    query.getHighestTimestampMicros() > query.getLatest().getTimestampMicros()
                            ? new Version(query.getHighestTimestampMicros(), WriteKind.PLAIN.createWriteId(0))
                            : query.getLatest().getVersion();
            if (writeDates.mayNeedWrongTimestampMark(replaced, now)) {
                storeAfterMark(record, replaced, query.createCopy());
                return;
            }
        }
        storeAfterWriteTime(record, query);
    }

    /**
     * A write above an undated record stays undated. That record may be valid while cluster time is behind, and a date would then admit the
     * reports that it has rejected.
     */
    private void storeAfterDateCheck(RecordBuffer record, QueryResult query) {
        Consumer<WriteDates.Order> onRead = order -> {
            if (order.dateMillis() == Long.MAX_VALUE) {
                storeAfterWriteTime(record, query);
            } else {
                storeDatedWrite(record, query);
            }
        };
        writeDates.readOrder(
                batch.getKey().toKey(),
                query.getLatest().getVersion(),
                batch.getFirst().queryDeadlineNanos,
                Callback.of(onRead, _ -> handleQueryTimeout()));
    }

    /** A repetition of the replaced report must not undo this write. */
    private void storeDatedWrite(RecordBuffer record, QueryResult query) {
        Version replaced = query.getLatest().getVersion();
        long replacedMillis = Versions.getOrderTimeMillis(replaced);
        versions.setDatedVersion(
                record,
                Math.max(
                        Math.max(now.getEarliestMillis(), writeDates.getTimestampDateMillis(replaced, now)),
                        timeAdmission.isFarInFuture(replacedMillis, now) ? 0 : replacedMillis));
        dated = true;
        storeAfterWriteTime(record, query);
    }

    private void storeAfterMark(RecordBuffer record, Version replaced, QueryResult query) {
        writeDates.keepWrongTimestampMark(
                batch.getKey().toKey(),
                replaced,
                now,
                batch.getFirst().queryDeadlineNanos,
                Completions.continueWith(_ -> handleQueryTimeout(), () -> storeAfterWriteTime(record, query)));
    }

    private void storeAfterWriteTime(RecordBuffer record, QueryResult query) {
        if (record.getTimestampMicros() > now.latestMicros() && writeDates.needsWriteTime(record.getVersion(), now)) {
            writeDates.storeWriteTime(
                    batch.getKey().toKey(),
                    record.getVersion(),
                    now,
                    batch.getFirst().getDeadlineNanos(),
                    createDeferredStore(record, query.createCopy()));
        } else {
            getStoreRound().startAfterQuery(StoreRound.Kind.WRITE, record, query);
        }
    }

    private Completion createDeferredStore(RecordBuffer record, QueryResult query) {
        return Completions.continueWith(
                _ -> handleQueryTimeout(), () -> getStoreRound().startAfterQuery(StoreRound.Kind.WRITE, record, query));
    }

    /** A dated version would give the key a report history, and so make its tombstone permanent. */
    private void storeAfterDate(RecordBuffer record, QueryResult query) {
        writeDates.storeDate(
                batch.getKey().toKey(),
                record.getTimestampMicros() - Versions.WRITE_STEP_MICROS,
                now.getEarliestMillis(),
                false,
                batch.getFirst().getDeadlineNanos(),
                createDeferredStore(record, query));
    }

    private @Nullable KeyRequest findLastWrite() {
        KeyRequest lastWrite = null;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            lastWrite = request.isRead() ? lastWrite : request;
        }
        return lastWrite;
    }

    /** A tombstone that will be purged keeps the expiry, from which its age counts. */
    private void replaceByTombstone(RecordBuffer record) {
        boolean keepsExpiry = !record.getVersion().hasReportHistory() && rounds.isActive(FeatureLevel.LEVEL_4);
        record.setHeader(
                record.getTimestampMicros(),
                record.getWriteId(),
                keepsExpiry ? record.getExpiresAtMillis() : VersionedValue.NO_EXPIRY,
                RecordBuffer.TOMBSTONE);
    }

    /** A concurrent write with an earlier date may replace a dated write. The date follows the store, so that a refused write drops no report. */
    @Override
    void handleStored(RecordBuffer stored) {
        if (dated) {
            writeDates.raiseMinDate(
                    batch.getKey().toKey(),
                    Versions.getOrderTimeMillis(stored.getVersion()),
                    batch.getFirst().getDeadlineNanos(),
                    Completions.continueWith(_ -> batch.failAfterStore(), () -> completeBatch(stored)));
        } else {
            completeBatch(stored);
        }
    }

    private void completeBatch(RecordBuffer stored) {
        RecordBuffer current = queriedValue;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            RecordBuffer record = request.getRecord();
            if (!request.isRead()) {
                request.keyExisted = current != null && !Expiry.isExpired(current.getExpiresAtMillis(), now);
                record.setVersion(
                        stored.getTimestampMicros(), stored.getWriteId(), request.computeExpiresAtMillis(now));
                current = record.hasValue() ? record : null;
            } else if (current == null) {
                record.setAbsent();
            } else {
                if (current.getExpiresAtMillis() != VersionedValue.NO_EXPIRY) {
                    request.setReadTime(now);
                }
                if (!current.equals(record)) {
                    record.copyRecord(current);
                }
            }
        }
        batch.complete();
    }

    @Override
    boolean exposesQueriedRecord() {
        return batch.getFirst().isRead();
    }

    @Override
    boolean isPossiblyApplied() {
        return false;
    }
}
