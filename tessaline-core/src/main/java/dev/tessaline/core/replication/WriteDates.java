package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps the <i>date</i> of a key whose timestamp is far in the future: the event time up to which it ignores reports. Such a timestamp
 * comes from wrong clocks in two racks or from an earlier release, and every later write inherits it. Confined to one data loop.
 *
 * <p>A write whose version has no room for its date first stores that on a quorum, as a tombstone under a {@linkplain
 * ReservationKeys#createDateKey hidden key}. So whoever has seen the write then reads its date or a later one. A record without a true
 * date in either place was written before cluster time became stable.
 *
 * <pre>
 * timestamp  that of the record which the write replaces, so the tombstone is purged once that is no longer in the future
 * write id   the date, then a 1 if the key has a report history, whose date must be in backups
 * </pre>
 */
final class WriteDates {
    private static final long NO_DATE = -1;

    private final Coordinator coordinator;
    private final RoundTable rounds;
    private final TimeAdmission timeAdmission;

    WriteDates(Coordinator coordinator, RoundTable rounds, TimeAdmission timeAdmission) {
        this.coordinator = coordinator;
        this.rounds = rounds;
        this.timeAdmission = timeAdmission;
    }

    /** Returns whether a write at {@code timestampMicros} must state its date. */
    boolean needsDate(long timestampMicros, TimeBounds now) {
        return timeAdmission.isFarInFuture(timestampMicros / 1000, now) && rounds.isActive(FeatureLevel.LEVEL_4);
    }

    /** Reads the event time up to which the key ignores reports, after its record was seen to have the version {@code found}. */
    void readDate(Key key, Version found, TimeBounds now, long deadlineNanos, Callback<Long> callback) {
        long stableMillis = timeAdmission.getStableSinceMicros() / 1000;
        // Versions decide between reports with valid event times, also if those are equal.
        long foundMillis = timeAdmission.hasValidEventTime(found, now) ? NO_DATE : Versions.getOrderTimeMillis(found);
        LongConsumer onRead = storedMillis -> callback.onSuccess(Math.max(
                selectTrueDate(storedMillis, stableMillis, now), selectTrueDate(foundMillis, stableMillis, now)));
        readStoredDate(key, deadlineNanos, onRead, callback::onFailure);
    }

    /**
     * Prepares a write that must ignore the same reports as the record that it replaces, and those up to {@code minDateMillis}.
     *
     * @param replaced the version of that record, or for a key without one, any version with the timestamp that the write exceeds
     */
    void raiseDate(
            Key key,
            Version replaced,
            long minDateMillis,
            boolean hasReportHistory,
            TimeBounds now,
            long deadlineNanos,
            Completion outcome) {
        long stableMillis = Math.min(timeAdmission.getStableSinceMicros() / 1000, now.getLatestMillis());
        LongConsumer onRead = storedMillis -> {
            long dateMillis = Math.max(
                    selectTrueDate(storedMillis, stableMillis, now),
                    selectTrueDate(Versions.getOrderTimeMillis(replaced), stableMillis, now));
            storeDate(
                    key,
                    replaced.timestampMicros(),
                    Math.max(dateMillis, minDateMillis),
                    hasReportHistory,
                    deadlineNanos,
                    outcome);
        };
        readStoredDate(key, deadlineNanos, onRead, outcome::onComplete);
    }

    /** Prepares a write at {@code dateMillis} that exceeds {@code replacedMicros}. The date stays true, so no purge outdates its store. */
    void storeDate(
            Key key,
            long replacedMicros,
            long dateMillis,
            boolean hasReportHistory,
            long deadlineNanos,
            Completion outcome) {
        WriteKind kind = hasReportHistory ? WriteKind.MERGED_WITH_REPORT : WriteKind.PLAIN;
        long writeId = kind.createWriteId(Math.clamp(dateMillis, 0, EventTimeWrite.MAX_EVENT_TIME_MILLIS) << 1);
        Callback<Empty> onStored = Callback.of(_ -> outcome.onComplete(null), outcome::onComplete);
        coordinator.storeRecord(
                ReservationKeys.createDateKey(key),
                VersionedValue.createTombstone(new Version(replacedMicros, writeId)),
                Long.MAX_VALUE,
                new JobCall<>(rounds, deadlineNanos, null, onStored));
    }

    private void readStoredDate(Key key, long deadlineNanos, LongConsumer onRead, Consumer<Exception> onFailure) {
        Consumer<StoredRecord> decodeDate = stored -> {
            VersionedValue record = stored.value();
            onRead.accept(
                    record == null
                            ? NO_DATE
                            : (record.version().writeId() >> 1) & EventTimeWrite.MAX_EVENT_TIME_MILLIS);
        };
        coordinator.readRecord(
                ReservationKeys.createDateKey(key),
                new JobCall<>(rounds, deadlineNanos, null, Callback.of(decodeDate, onFailure)));
    }

    private long selectTrueDate(long dateMillis, long stableMillis, TimeBounds now) {
        return timeAdmission.isFarInFuture(dateMillis, now) ? stableMillis : dateMillis;
    }
}
