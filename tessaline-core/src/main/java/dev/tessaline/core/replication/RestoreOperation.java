package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.time.TimeBounds;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Restores one report from a backup. It queries first: a value yields to the report only as it would to SETNEWER, but a
 * deleted or expired key always does. The report is then stored just above the tombstone, so that every report that the
 * tombstone rejected stays rejected, and every other one still takes effect.
 */
final class RestoreOperation extends Operation {
    /** Exceeds the duration of a request plus the difference between the times of two coordinators. */
    private static final long EXPIRY_MARGIN_MICROS = 10_000_000;

    private final CallRequest<Boolean> request;
    private final RecordBuffer report;
    private final JobWriter jobWriter;
    private final WriteDates writeDates;

    /**
     * Is read only if the key holds a restored report, whose timestamp this one could share, or has a timestamp far in the future. The
     * query is then repeated, so that no reservation is that of a job which replaces a later record.
     */
    private @Nullable Reservations reservations;

    /** The version is chosen at the first query only: a record that was stored under two versions could take effect twice. */
    private boolean versionChosen;

    RestoreOperation(Context context, KeyQueue.Batch batch, CallRequest<Boolean> request) {
        super(context, batch);
        this.request = request;
        this.report = request.getRecord();
        this.jobWriter = context.jobWriter();
        this.writeDates = context.writeDates();
    }

    @Override
    void run() {
        startQuery(true);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        RecordBuffer found = result.getLatest();
        if (!versionChosen) {
            if (reservations == null && found.hasValue() && Versions.isRestored(found.getVersion())) {
                readReservations();
                return;
            }
            if (!admitBatch(found.isAbsent() ? null : found) || batch.refuseAbandonedWrites(rounds.getTimeNanos())) {
                return;
            }
            Versions.setReportVersion(request, now);
            if (writeDates.needsDate(found.getTimestampMicros(), now)
                    && (isDeleted(found) || !timeAdmission.hasValidEventTime(found.getVersion(), now))) {
                if (reservations == null) {
                    readReservations();
                } else {
                    checkDate(result.createCopy());
                }
                return;
            }
            if (isDeleted(found) && writeDates.mayNeedWrongTimestampMark(found.getVersion(), now)) {
                storeAfterMark(result.createCopy());
                return;
            }
            setChosenVersion(chooseVersion(found));
        }
        storeLaterRecord(result);
    }

    private void storeAfterMark(QueryResult result) {
        Runnable store = () -> {
            setChosenVersion(chooseVersion(result.getLatest()));
            storeLaterRecord(result);
        };
        writeDates.keepWrongTimestampMark(
                batch.getKey().toKey(),
                result.getLatest().getVersion(),
                now,
                request.queryDeadlineNanos,
                Completions.continueWith(_ -> handleQueryTimeout(), store));
    }

    private boolean isDeleted(RecordBuffer found) {
        return found.isTombstone() || Expiry.isExpired(found.getExpiresAtMillis(), now);
    }

    /** The key's timestamp is far in the future. Its date must outlast a tombstone, and decides whether a value yields. */
    private void checkDate(QueryResult result) {
        Key key = batch.getKey().toKey();
        Version found = result.getLatest().getVersion();
        if (isDeleted(result.getLatest())) {
            Completion onRaised = Completions.continueWith(_ -> handleQueryTimeout(), () -> storeAbove(result));
            writeDates.raiseDate(key, found, false, 0, true, now, request.getDeadlineNanos(), onRaised);
            return;
        }
        Consumer<WriteDates.Order> onRead = order -> {
            if (request.getEventTimeMillis() > order.dateMillis() && !order.sharesTimestamp()) {
                storeAbove(result);
            } else {
                setChosenVersion(report.getVersion());
                storeLaterRecord(result);
            }
        };
        writeDates.readOrder(key, found, request.queryDeadlineNanos, Callback.of(onRead, _ -> handleQueryTimeout()));
    }

    /** Takes the timestamp that a concurrent SETNEWER takes, so that event times decide. */
    private void storeAbove(QueryResult result) {
        setChosenVersion(Versions.createVersionAbove(
                report.getVersion(),
                result.getLatest().getVersion(),
                Objects.requireNonNull(reservations).getReportFloorMicros(report.getVersion(), true)));
        storeLaterRecord(result);
    }

    private void setChosenVersion(Version version) {
        report.setVersion(version.timestampMicros(), version.writeId(), report.getExpiresAtMillis());
        versionChosen = true;
    }

    private void storeLaterRecord(QueryResult result) {
        RecordBuffer found = result.getLatest();
        getStoreRound()
                .startAfterQuery(StoreRound.Kind.QUERIED_REPORT, SetNewerOperation.selectLater(report, found), result);
    }

    private void readReservations() {
        Consumer<Reservations> onRead = result -> {
            reservations = result;
            repeatQuery();
        };
        jobWriter.readReservations(
                batch.getKey().toKey(), request.queryDeadlineNanos, Callback.of(onRead, _ -> handleQueryTimeout()));
    }

    private Version chooseVersion(RecordBuffer found) {
        Version version = report.getVersion();
        long foundMicros = found.getVersion().withoutPendingErasure().timestampMicros();
        if (found.isAbsent() || foundMicros < version.timestampMicros()) {
            return version;
        }
        if (isDeleted(found)) {
            return Versions.createRestoredVersion(version, foundMicros + Versions.WRITE_STEP_MICROS);
        }
        if (isSameReport(found)) {
            return found.getVersion();
        }
        // The timestamp of a dated write is not far here. Its date may stem from clocks that were behind.
        if (!Versions.isRestored(found.getVersion()) || Versions.isDatedWrite(found.getVersion())) {
            return version;
        }
        long floorMicros = Objects.requireNonNull(reservations)
                .getReportFloorMicros(version, timeAdmission.isFarInFuture(foundMicros / 1000, now));
        return createVersionBeside(version, found.getVersion(), found.getExpiresAtMillis(), floorMicros, now);
    }

    /** Like {@link Versions#createVersionBeside}, for a restored report {@code found} that may be about to expire. */
    static Version createVersionBeside(
            Version report, Version found, long foundExpiresAtMillis, long floorMicros, TimeBounds now) {
        // A concurrent restore may find the value expired. Sharing its timestamp lets the event times decide.
        boolean expiring = Expiry.mayBeExpired(
                foundExpiresAtMillis, TimeBounds.ofExact(now.latestMicros() + EXPIRY_MARGIN_MICROS));
        return Versions.createVersionBeside(
                report,
                found,
                expiring
                        ? Math.max(floorMicros, found.timestampMicros() + Versions.WRITE_STEP_MICROS - 1)
                        : floorMicros);
    }

    private boolean isSameReport(RecordBuffer record) {
        return Versions.hasSameContents(
                Objects.requireNonNull(record.toRecord()), Objects.requireNonNull(report.toRecord()));
    }

    @Override
    boolean exposesQueriedRecord() {
        return !versionChosen;
    }

    @Override
    boolean isPossiblyApplied() {
        return versionChosen;
    }

    @Override
    void handleStored(RecordBuffer stored) {
        // A repetition with a relative expiry has the version of the first arrival, whose earlier expiry stays.
        boolean repeated = stored.getVersion().equals(report.getVersion()) && stored.hasSameValue(report);
        request.setResult(repeated || isSameReport(stored));
        batch.complete();
    }
}
