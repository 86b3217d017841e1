package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.time.ClusterClock;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of SETNEWER requests by storing the one with the highest version. Replicas keep the highest version
 * anyway, so this needs no query.
 *
 * <p>The exception is an event time at or below a replica's purged round. The replica cannot tell such a store from one
 * that was delayed since before a DEL, and refuses it. The operation then queries, and stores the later of its own
 * record and the one that it found, under the replicated round of that query.
 *
 * <p>A query also shows whether this node's time is behind after a pause. So one precedes the refusal of an event time, and
 * follows if replicas refuse a relative expiry as outdated.
 */
final class SetNewerOperation extends Operation {
    private final Metrics.Counter ignoredReports;
    private final JobWriter jobWriter;
    private final WriteDates writeDates;
    private @Nullable KeyRequest newest;
    private int ignoredCount;

    /** Is set once the report has been stored at a timestamp far in the future. */
    private WriteDates.@Nullable Order futureOrder;

    SetNewerOperation(Context context, KeyQueue.Batch batch) {
        super(context, batch);
        this.ignoredReports = context.ignoredReports();
        this.jobWriter = context.jobWriter();
        this.writeDates = context.writeDates();
    }

    /** A tombstone pending erasure still rejects an earlier report here, because an ordinary copy of it may remain. */
    static RecordBuffer selectLater(RecordBuffer report, RecordBuffer found) {
        if (found.isAbsent()) {
            return report;
        }
        return report.supersedes(found)
                        && report.getVersion().compareTo(found.getVersion().withoutPendingErasure()) >= 0
                ? report
                : found;
    }

    @Override
    void run() {
        newest = null;
        ignoredCount = 0;
        futureOrder = null;
        updateTime();
        if (!now.isKnown()) {
            timeAdmission.deferBatch(batch);
        } else if (timeAdmission.hasRefusal(batch, null, now)) {
            startQuery(false);
        } else {
            storeReport(selectNewest());
        }
    }

    @Override
    void releaseRequests() {
        super.releaseRequests();
        newest = null;
    }

    private KeyRequest selectNewest() {
        KeyRequest selected = batch.getFirst();
        Versions.setReportVersion(selected, now);
        for (KeyRequest request = selected.next; request != null; request = request.next) {
            Versions.setReportVersion(request, now);
            if (request.getRecord().supersedes(selected.getRecord())) {
                selected = request;
            }
            ignoredCount +=
                    request.getRecord().getVersion().equals(selected.getRecord().getVersion()) ? 0 : 1;
        }
        newest = selected;
        return selected;
    }

    /** Replicas refuse a relative expiry once {@link #now}, from which it follows, is outdated by their time. */
    private void storeReport(KeyRequest report) {
        long deadlineMillis = report.isExpiryRelative()
                ? now.getLatestMillis() + ClusterClock.TOLERANCE.toMillis()
                : ReplicaRequest.NO_DEADLINE;
        getStoreRound().startWithoutQuery(StoreRound.Kind.NEW_REPORT, report.getRecord(), 0, deadlineMillis);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (newest == null) {
            if (admitBatch(null)) {
                storeReport(selectNewest());
            }
            return;
        }
        RecordBuffer report = newest.getRecord();
        if (newest.isExpiryRelative()) {
            updateTime();
            if (!now.isExact()) {
                rounds.getLoop().schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, this::repeatQuery);
                return;
            }
            report.setVersion(report.getTimestampMicros(), report.getWriteId(), newest.computeExpiresAtMillis(now));
        }
        RecordBuffer later = selectLater(report, result.getLatest());
        if (!later.getVersion().equals(report.getVersion())) {
            ignoredCount = batch.countRequests();
        } else if (futureOrder == null && writeDates.needsDate(result.getHighestTimestampMicros(), now)) {
            storeAfterDate(later, result.createCopy());
            return;
        }
        getStoreRound().startAfterQuery(StoreRound.Kind.QUERIED_REPORT, later, result);
    }

    /**
     * After a purge under wrong clocks, a concurrent SET or DEL goes above the purged round, and so replaces {@code record} without knowing
     * it.
     */
    private void storeAfterDate(RecordBuffer record, QueryResult query) {
        writeDates.raiseMinDate(
                batch.getKey().toKey(),
                Objects.requireNonNull(newest).getEventTimeMillis(),
                batch.getFirst().getDeadlineNanos(),
                Completions.continueWith(
                        _ -> batch.failAfterStore(),
                        () -> getStoreRound().startAfterQuery(StoreRound.Kind.QUERIED_REPORT, record, query)));
    }

    /** A replica with a lower purge fence may have accepted the first store. */
    @Override
    boolean isPossiblyApplied() {
        return newest != null;
    }

    @Override
    void handleStored(RecordBuffer stored) {
        // After a query, the stored record can be the later one that it found.
        if (stored.getVersion()
                        .compareTo(Objects.requireNonNull(newest).getRecord().getVersion())
                > 0) {
            handleSuperseded(stored, stored.getVersion());
        } else {
            finishBatch(stored);
        }
    }

    /** A timestamp far in the future would hide every report, so the {@linkplain WriteDates date} of such a key decides instead. */
    @Override
    void handleSuperseded(RecordBuffer stored, Version version) {
        KeyRequest report = Objects.requireNonNull(newest);
        // A concurrent DEL may have moved the reports to a higher timestamp since the last store.
        boolean mayPass = futureOrder == null
                || Versions.getEventTimeMillis(version).orElse(Long.MAX_VALUE) < report.getEventTimeMillis();
        if (!mayPass || !timeAdmission.isFarInFuture(version.timestampMicros() / 1000, now)) {
            ignoreOrRefuseReports(stored, version);
            return;
        }
        jobWriter.readReservations(
                batch.getKey().toKey(),
                batch.getFirst().getDeadlineNanos(),
                Callback.of(reservations -> checkDate(stored, version, reservations), _ -> batch.failAfterStore()));
    }

    private void checkDate(RecordBuffer stored, Version found, Reservations reservations) {
        KeyRequest report = Objects.requireNonNull(newest);
        Consumer<WriteDates.Order> onRead = order -> {
            if (order.undated()) {
                timeAdmission.refuseUndatedKey(batch, found);
            } else if (report.getEventTimeMillis() > order.dateMillis()) {
                storeAtFutureTimestamp(report, found, reservations, order);
            } else if (order.dateMillis() == Long.MAX_VALUE) {
                ignoreOrRefuseReports(stored, found);
            } else {
                ignoreReports(stored);
            }
        };
        writeDates.readOrder(
                batch.getKey().toKey(),
                found,
                batch.getFirst().getDeadlineNanos(),
                Callback.of(onRead, _ -> batch.failAfterStore()));
    }

    /** Reports share their timestamp, also with a concurrent RESTOREREPORT, so that event times decide. */
    private void storeAtFutureTimestamp(
            KeyRequest report, Version found, Reservations reservations, WriteDates.Order order) {
        RecordBuffer record = report.getRecord();
        var ordinary = new Version(report.getEventTimeMillis() * 1000, record.getWriteId());
        long reservedMicros = reservations.getReportFloorMicros(ordinary, true);
        Version version = order.sharesTimestamp()
                ? Versions.createVersionBeside(ordinary, found, reservedMicros)
                : Versions.createVersionAbove(ordinary, found, reservedMicros);
        record.setVersion(version.timestampMicros(), version.writeId(), record.getExpiresAtMillis());
        futureOrder = order;
        storeReport(report);
    }

    /** A timestamp that is ahead, but not far, hides the report. That is right only if a valid report has caused it. */
    private void ignoreOrRefuseReports(RecordBuffer stored, Version found) {
        if (futureOrder != null
                || !WriteDates.mayHaveWrongTimestamp(found, now)
                || Objects.requireNonNull(newest).getEventTimeMillis()
                        <= (found.isReport() ? Versions.getOrderTimeMillis(found) : -1)) {
            ignoreReports(stored);
            return;
        }
        Consumer<Boolean> onRead = wrong -> {
            if (wrong) {
                timeAdmission.refuseWrongTimestamp(batch, found);
            } else {
                ignoreReports(stored);
            }
        };
        writeDates.readWrongTimestamp(
                batch.getKey().toKey(),
                found,
                batch.getFirst().getDeadlineNanos(),
                Callback.of(onRead, _ -> batch.failAfterStore()));
    }

    private void ignoreReports(RecordBuffer stored) {
        ignoredCount = batch.countRequests();
        finishBatch(stored);
    }

    /** A concurrent SET or DEL replaces a report at a future timestamp without knowing it, so the date must reject its repetitions. */
    private void finishBatch(RecordBuffer stored) {
        RecordBuffer record = Objects.requireNonNull(newest).getRecord();
        if (futureOrder == null || !writeDates.needsDate(record.getTimestampMicros(), now)) {
            completeBatch(stored);
            return;
        }
        writeDates.storeReportDate(
                batch.getKey().toKey(),
                record.getVersion(),
                futureOrder,
                batch.getFirst().getDeadlineNanos(),
                Completions.continueWith(_ -> batch.failAfterStore(), () -> completeBatch(stored)));
    }

    private void completeBatch(RecordBuffer stored) {
        if (ignoredCount > 0) {
            ignoredReports.add(ignoredCount);
        }
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            request.getRecord()
                    .setVersion(stored.getTimestampMicros(), stored.getWriteId(), stored.getExpiresAtMillis());
        }
        batch.complete();
    }
}
