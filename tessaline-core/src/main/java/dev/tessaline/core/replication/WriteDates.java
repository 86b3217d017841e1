package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import java.util.function.Consumer;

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

    /**
     * How a report compares with a record.
     *
     * @param dateMillis the event time up to which the report is ignored
     * @param sharesTimestamp whether the record is a report with a valid event time, against which versions decide
     */
    record Order(long dateMillis, boolean sharesTimestamp) {}

    /** Returns whether a write at {@code timestampMicros} must state its date, since some coordinator may find it far in the future. */
    boolean needsDate(long timestampMicros, TimeBounds now) {
        return timeAdmission.isFarInFuture((timestampMicros + ClusterClock.MAX_WRITER_SKEW_MICROS) / 1000, now)
                && rounds.isActive(FeatureLevel.LEVEL_4);
    }

    /**
     * Reads the date of a key whose record was seen to have the version {@code found}. By an outdated time, a valid version would be far in
     * the future. So the time of this read decides, which follows that version and has been checked against another rack's.
     */
    void readOrder(Key key, Version found, long deadlineNanos, Callback<Order> callback) {
        readOrder(key, found, rounds.getTimeNanos(), deadlineNanos, callback);
    }

    private void readOrder(Key key, Version found, long seenNanos, long deadlineNanos, Callback<Order> callback) {
        Consumer<StoredRecord> onRead = stored -> {
            TimeBounds now = stored.time();
            if (!now.isKnown() || mayFollowUnseenStep(found, seenNanos, now)) {
                rounds.getLoop()
                        .schedule(
                                ClusterClock.UNKNOWN_TIME_RETRY_DELAY,
                                () -> readOrder(key, found, seenNanos, deadlineNanos, callback));
                return;
            }
            long stableMillis = timeAdmission.getStableSinceMicros() / 1000;
            boolean sharesTimestamp = timeAdmission.hasValidEventTime(found, now);
            long foundMillis = sharesTimestamp ? NO_DATE : Versions.getOrderTimeMillis(found);
            long dateMillis = Math.max(
                    selectTrueDate(decodeDate(stored), stableMillis, now),
                    selectTrueDate(foundMillis, stableMillis, now));
            callback.onSuccess(new Order(
                    timeAdmission.isFarInFuture(found.timestampMicros() / 1000, now) ? dateMillis : Long.MAX_VALUE,
                    sharesTimestamp));
        };
        readDateRecord(key, deadlineNanos, Callback.of(onRead, callback::onFailure));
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
        Consumer<StoredRecord> onRead = stored -> {
            long dateMillis = Math.max(
                    selectTrueDate(decodeDate(stored), stableMillis, now),
                    selectTrueDate(Versions.getOrderTimeMillis(replaced), stableMillis, now));
            storeDate(
                    key,
                    replaced.timestampMicros(),
                    Math.max(dateMillis, minDateMillis),
                    hasReportHistory,
                    deadlineNanos,
                    outcome);
        };
        readDateRecord(key, deadlineNanos, Callback.of(onRead, outcome::onComplete));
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

    /** The writer of an undated version may have followed a forward step of two racks that this node and its peer have yet to notice. */
    private boolean mayFollowUnseenStep(Version found, long seenNanos, TimeBounds now) {
        return timeAdmission.isFarInFuture(Versions.getOrderTimeMillis(found), now)
                && timeAdmission.getStableSinceMicros() != Long.MAX_VALUE
                && !timeAdmission.ensureCheckedSince(seenNanos);
    }

    private void readDateRecord(Key key, long deadlineNanos, Callback<StoredRecord> callback) {
        coordinator.readRecord(
                ReservationKeys.createDateKey(key), new JobCall<>(rounds, deadlineNanos, null, callback));
    }

    private static long decodeDate(StoredRecord stored) {
        VersionedValue record = stored.value();
        return record == null ? NO_DATE : (record.version().writeId() >> 1) & EventTimeWrite.MAX_EVENT_TIME_MILLIS;
    }

    private long selectTrueDate(long dateMillis, long stableMillis, TimeBounds now) {
        return timeAdmission.isFarInFuture(dateMillis, now) ? stableMillis : dateMillis;
    }
}
