package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.function.Consumer;

/**
 * Stores one record of {@code tessaline import}, like SET or RESTOREREPORT but just above a fence that the command chose while
 * it ran. So a request that waited in a paused node until the command had ended replaces no later write.
 */
record ImportOperation(
        Coordinator coordinator,
        ClusterClock clock,
        Key key,
        ImportedRecord record,
        ClientCall<ImportedRecord.Outcome> call) {

    void start() {
        coordinator.readRecord(key, continueWith(this::handleRead));
    }

    private void handleRead(StoredRecord stored) {
        TimeBounds now = clock.getTime();
        long expiresAtMillis = stored.value() == null
                ? VersionedValue.NO_EXPIRY
                : stored.value().expiresAtMillis();
        if (!now.isKnown() || Expiry.isExpired(expiresAtMillis, now) != Expiry.mayBeExpired(expiresAtMillis, now)) {
            call.onFailure(RequestException.createClusterTimeError());
        } else if (record.eventTimeMillis().isPresent()) {
            importReport(stored, record.eventTimeMillis().getAsLong(), now);
        } else {
            importValue(stored, now);
        }
    }

    private void importValue(StoredRecord stored, TimeBounds now) {
        if (stored.getTimestampMicros() > record.fenceMicros()) {
            call.onSuccess(new ImportedRecord.Fenced(stored.getTimestampMicros()));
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

    private void importReport(StoredRecord stored, long eventTimeMillis, TimeBounds now) {
        long maxMillis = Math.min(
                now.getLatestMillis() + coordinator.getMaxEventTimeLead().toMillis(),
                EventTimeWrite.MAX_EVENT_TIME_MILLIS);
        if (eventTimeMillis < 0 || eventTimeMillis > maxMillis) {
            call.onFailure(new RequestException(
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
                call.onSuccess(new ImportedRecord.Fenced(foundMicros));
            } else {
                storeVersion(stored, Versions.createRestoredVersion(report.version(), foundMicros + 1));
            }
        } else {
            Version version = Versions.isRestored(found.version())
                    ? Versions.createRestoredVersion(report.version(), foundMicros)
                    : report.version();
            boolean present = Versions.hasSameContents(found, report);
            if (present || version.compareTo(found.version()) <= 0) {
                call.onSuccess(new ImportedRecord.Finished(present));
            } else {
                storeVersion(stored, version);
            }
        }
    }

    private void storeVersion(StoredRecord stored, Version version) {
        coordinator.storeRecord(
                key,
                new VersionedValue(version, record.value(), record.expiresAtMillis()),
                stored.sourceReplicatedRound(),
                continueWith(_ -> call.onSuccess(new ImportedRecord.Finished(true))));
    }

    /** Returns a call with the deadline and the budget of the client's. */
    private <T> ClientCall<T> continueWith(Consumer<T> nextStep) {
        return new ClientCall<T>() {
            @Override
            public long getDeadlineNanos() {
                return call.getDeadlineNanos();
            }

            @Override
            public int getMaxReadBytes() {
                return call.getMaxReadBytes();
            }

            @Override
            public void reserveReadBytes(int valueBytes, Completion completion) {
                call.reserveReadBytes(valueBytes, completion);
            }

            @Override
            public void onSuccess(T result) {
                nextStep.accept(result);
            }

            @Override
            public void onFailure(Exception cause) {
                call.onFailure(cause);
            }
        };
    }
}
