package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores one record of {@code tessaline import}, like SET or RESTOREREPORT but just above a fence that the command chose while
 * it ran. So a request that waited in a paused node until the command had ended replaces no later write.
 */
final class ImportOperation extends Operation {
    private final CallRequest<ImportedRecord.Outcome> request;
    private final ImportedRecord record;
    private @Nullable StoredRecord queried;
    private boolean versionChosen;

    ImportOperation(
            Context context, KeyQueue.Batch batch, CallRequest<ImportedRecord.Outcome> request, ImportedRecord record) {
        super(context, batch);
        this.request = request;
        this.record = record;
    }

    @Override
    void run() {
        startQuery(true);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (versionChosen) {
            // A purge has overtaken the store. Repeating it under this query's round could undo a DEL.
            batch.failAfterStore();
            return;
        }
        queried = result.toStoredRecord();
        if (result.isStoredByQuorum()) {
            handleRead(queried);
        } else {
            getStoreRound().startAfterQuery(StoreRound.Kind.WRITE_BACK, result.getLatest(), result);
        }
    }

    @Override
    void handleStored(RecordBuffer stored) {
        if (versionChosen) {
            completeWith(new ImportedRecord.Finished(true));
        } else {
            handleRead(Objects.requireNonNull(queried));
        }
    }

    @Override
    boolean isPossiblyApplied() {
        return versionChosen;
    }

    private void handleRead(StoredRecord stored) {
        updateTime();
        long expiresAtMillis = stored.value() == null
                ? VersionedValue.NO_EXPIRY
                : stored.value().expiresAtMillis();
        if (!now.isKnown() || Expiry.isExpired(expiresAtMillis, now) != Expiry.mayBeExpired(expiresAtMillis, now)) {
            handleQueryRefusal(RequestException.createClusterTimeError());
        } else if (record.eventTimeMillis().isPresent()) {
            importReport(stored, record.eventTimeMillis().getAsLong());
        } else {
            importValue(stored);
        }
    }

    private void importValue(StoredRecord stored) {
        if (stored.getTimestampMicros() > record.fenceMicros()) {
            completeWith(new ImportedRecord.Fenced(stored.getTimestampMicros()));
            return;
        }
        long timestampMicros =
                Math.max(stored.getTimestampMicros(), Math.min(record.fenceMicros(), now.earliestMicros())) + 1;
        WriteKind kind = stored.value() != null && stored.value().version().hasReportHistory()
                ? WriteKind.AFTER_REPORT
                : WriteKind.PLAIN;
        long hash = Versions.hashContents(record.value(), record.expiresAtMillis());
        storeVersion(stored, new Version(timestampMicros, kind.createWriteId(hash)));
    }

    private void importReport(StoredRecord stored, long eventTimeMillis) {
        long maxMillis = timeAdmission.getMaxEventTimeMillis(now);
        if (eventTimeMillis < 0 || eventTimeMillis > maxMillis) {
            handleQueryRefusal(new RequestException(
                    RequestException.Kind.ERR,
                    "event_time_ms must be in [0, %d], got %d".formatted(maxMillis, eventTimeMillis)));
            return;
        }
        VersionedValue report = new EventTimeWrite(
                        eventTimeMillis, record.value(), Expiry.ofUnixTime(record.expiresAtMillis()))
                .toRecord(0);
        VersionedValue found = stored.value();
        long foundMicros = stored.getTimestampMicros();
        if (found == null || foundMicros < report.version().timestampMicros()) {
            storeVersion(stored, report.version());
        } else if (found.isTombstone() || Expiry.isExpired(found.expiresAtMillis(), now)) {
            if (foundMicros > record.fenceMicros()) {
                completeWith(new ImportedRecord.Fenced(foundMicros));
            } else {
                storeVersion(stored, Versions.createRestoredVersion(report.version(), foundMicros + 1));
            }
        } else {
            Version version = Versions.isRestored(found.version())
                    ? Versions.createRestoredVersion(report.version(), foundMicros)
                    : report.version();
            boolean present = Versions.hasSameContents(found, report);
            if (present || version.compareTo(found.version()) <= 0) {
                completeWith(new ImportedRecord.Finished(present));
            } else {
                storeVersion(stored, version);
            }
        }
    }

    private void storeVersion(StoredRecord stored, Version version) {
        versionChosen = true;
        request.getRecord().setVersion(version.timestampMicros(), version.writeId(), record.expiresAtMillis());
        getStoreRound()
                .startWithoutQuery(
                        StoreRound.Kind.QUERIED_REPORT,
                        request.getRecord(),
                        stored.sourceReplicatedRound(),
                        ReplicaRequest.NO_DEADLINE);
    }

    private void completeWith(ImportedRecord.Outcome outcome) {
        request.setResult(outcome);
        batch.complete();
    }
}
