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
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps the <i>date</i> of a key whose timestamp is far in the future: the event time up to which it ignores reports. Such a timestamp
 * comes from wrong clocks in two racks or from an earlier release, and every later write inherits it. Confined to one data loop.
 *
 * <p>A write whose version has no room for its date first stores that on a quorum, as a tombstone under a {@linkplain
 * ReservationKeys#createDateKey hidden key}. So whoever has seen the write then reads its date or a later one. Nothing tells when a
 * record without a date in either place was written, so no report may pass it.
 *
 * <pre>
 * timestamp  that of the record which the write replaces, so the tombstone is purged once that is no longer in the future
 * write id   the date; a 1 if it rejects every report at the date, which only the date of a SETNEWER does not; a 1 if the key has a
 *            report history, whose date must be in backups
 * </pre>
 *
 * <p>A concurrent write with a higher timestamp and an earlier date can replace both a version and that record. So a dated write, and a report
 * below a purge round far in the future, raise the key's <i>minimum date</i>: a permanent tombstone whose timestamp is the date.
 *
 * <p>A report may also be ahead within the limit on event times. A write without an event time above it stores its <i>write time</i> in
 * the same form, under its own timestamp, for the times of {@code restore --match}.
 *
 * <p>Once a wrong timestamp is within that limit, no report passes it. The two records then only tell it from a valid one, so that a
 * report is refused instead of ignored.
 */
final class WriteDates {
    private static final long NO_DATE = -1;
    private static final int TIME_SHIFT = 2;
    private static final long REJECTS_TIES_BIT = 1 << 1;

    /** Exceeds the distance between a date record and the writes that follow it without storing another. */
    private static final long MAX_DATE_DISTANCE_MICROS = 1_000_000;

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
     * @param dateMillis the event time up to which the report does not take effect
     * @param sharesTimestamp whether the record is a report with a valid event time, against which versions decide
     * @param undated whether the record may be earlier or later than any report
     * @param dateRecordMicros the timestamp of the date record, which a later date must reach to replace it
     */
    record Order(long dateMillis, boolean sharesTimestamp, boolean undated, long dateRecordMicros) {}

    /** Returns whether a write at {@code timestampMicros} must state its date, since some coordinator may find it far in the future. */
    boolean needsDate(long timestampMicros, TimeBounds now) {
        return timeAdmission.isFarInFuture((timestampMicros + ClusterClock.MAX_WRITER_SKEW_MICROS) / 1000, now)
                && rounds.isActive(FeatureLevel.LEVEL_4);
    }

    /** Returns whether neither {@code version} nor a write just above it needs a date. */
    boolean isOrderedByTimestamp(Version version, TimeBounds now) {
        return !needsDate(version.timestampMicros() + MAX_DATE_DISTANCE_MICROS, now);
    }

    /**
     * Returns the event time up to which the timestamp of {@code version} rejects reports, or 0 if its date does that. A restored report states
     * an earlier time than its timestamp, so a write that moves its key far into the future must keep this one.
     */
    long getTimestampDateMillis(Version version, TimeBounds now) {
        return isOrderedByTimestamp(version, now) && !Versions.isDatedWrite(version)
                ? Math.max(0, version.timestampMicros() / 1000)
                : 0;
    }

    /**
     * Reads the date of a key whose record was seen to have the version {@code found}. By an outdated time, a valid version would be far in
     * the future. So the time of this read decides, which follows that version and has been checked against another rack's.
     *
     * <p>A job raises the date before it reserves a version. So a caller that goes above the reservations must have read them before.
     */
    void readOrder(Key key, Version found, long deadlineNanos, Callback<Order> callback) {
        BiConsumer<StoredRecord, StoredRecord> onRead = (stored, minDate) -> {
            TimeBounds now = stored.time();
            long minDateMillis = minDate.value() == null || !now.isKnown()
                    ? NO_DATE
                    : selectTrueDate(minDate.getTimestampMicros() / 1000, now);
            if (!now.isKnown()) {
                rounds.getLoop()
                        .schedule(
                                ClusterClock.UNKNOWN_TIME_RETRY_DELAY,
                                () -> readOrder(key, found, deadlineNanos, callback));
            } else if (!timeAdmission.isFarInFuture(found.timestampMicros() / 1000, now)) {
                callback.onSuccess(new Order(Long.MAX_VALUE, false, false, 0));
            } else if (timeAdmission.hasValidEventTime(found, now)) {
                long dateMillis = selectTrueDate(decodeDate(stored), now);
                // A hash decides between reports of one event time, although the first has raised the date.
                boolean admitsTie = dateMillis == Versions.getOrderTimeMillis(found) && !rejectsTies(stored);
                callback.onSuccess(new Order(
                        Math.max(dateMillis - (admitsTie ? 1 : 0), minDateMillis),
                        true,
                        false,
                        getRecordMicros(stored)));
            } else {
                OptionalLong dateMillis = findDate(stored, found, now);
                callback.onSuccess(new Order(
                        Math.max(dateMillis.orElse(Long.MAX_VALUE), minDateMillis),
                        false,
                        dateMillis.isEmpty(),
                        getRecordMicros(stored)));
            }
        };
        coordinator.readRecordPair(
                ReservationKeys.createDateKey(key),
                ReservationKeys.createMinDateKey(key),
                deadlineNanos,
                onRead,
                callback::onFailure);
    }

    /** Makes the key ignore the reports up to {@code dateMillis} whenever its timestamp is far in the future. */
    void raiseMinDate(Key key, long dateMillis, long deadlineNanos, Completion outcome) {
        storeTimeRecord(ReservationKeys.createMinDateKey(key), dateMillis * 1000, 0, true, deadlineNanos, outcome);
    }

    /**
     * Prepares a write that must ignore the same reports as the record that it replaces, and those up to {@code minDateMillis}.
     *
     * @param replaced the version of that record, or for a key without one, any version with the timestamp that the write exceeds
     * @param sharesTimestamp whether the write is a report with a valid event time at the timestamp of {@code replaced}. If it is, or if
     *     {@code replaced} is such a report, the date is stored 1 microsecond lower. Later reports at that timestamp store theirs there, and
     *     must be able to replace it, also if the write fails.
     */
    void raiseDate(
            Key key,
            Version replaced,
            boolean sharesTimestamp,
            long minDateMillis,
            boolean hasReportHistory,
            TimeBounds now,
            long deadlineNanos,
            Completion outcome) {
        Consumer<StoredRecord> onRead = stored -> {
            // An undated record was written before now, and rejects at least the reports that an earlier one did.
            long dateMillis = findDate(stored, replaced, now)
                    .orElse(Math.max(now.getLatestMillis(), selectTrueDate(decodeDate(stored), now)));
            boolean sharedByReports = sharesTimestamp || timeAdmission.hasValidEventTime(replaced, now);
            storeDate(
                    key,
                    Math.max(replaced.timestampMicros() - (sharedByReports ? 1 : 0), getRecordMicros(stored)),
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
        storeTimeRecord(
                ReservationKeys.createDateKey(key),
                replacedMicros,
                encodeTime(dateMillis) | REJECTS_TIES_BIT,
                hasReportHistory,
                deadlineNanos,
                outcome);
    }

    /**
     * Raises the date to the event time of {@code report}, which was stored after {@code order} was read. The date of a concurrent SET has
     * the timestamp of the write below the reports, and must win if it is later.
     */
    void storeReportDate(Key key, Version report, Order order, long deadlineNanos, Completion outcome) {
        storeTimeRecord(
                ReservationKeys.createDateKey(key),
                Math.max(report.timestampMicros() - 1, order.dateRecordMicros()),
                encodeTime(Versions.getOrderTimeMillis(report)),
                true,
                deadlineNanos,
                outcome);
    }

    /**
     * Returns whether {@link #readWrongTimestamp} can be true. The writer of {@code version} has then found it {@linkplain #isAhead ahead}
     * too, unless its own time was wrong.
     */
    static boolean mayHaveWrongTimestamp(Version version, TimeBounds now) {
        return (!version.isReport() || Versions.isRestored(version))
                && now.isKnown()
                && isAhead(version, TimeBounds.ofExact(now.latestMicros() + ClusterClock.MAX_WRITER_SKEW_MICROS));
    }

    /** Reads whether the timestamp of {@code found} is ahead because of wrong clocks, and not because it follows a valid report. */
    void readWrongTimestamp(Key key, Version found, long deadlineNanos, Callback<Boolean> callback) {
        Consumer<StoredRecord> onDate = date -> {
            if (!mayHaveWrongTimestamp(found, date.time())) {
                callback.onSuccess(false);
            } else if (usesDate(found)
                    || Versions.isDatedWrite(found)
                    || getRecordMicros(date) >= found.timestampMicros() - MAX_DATE_DISTANCE_MICROS) {
                callback.onSuccess(true);
            } else if (found.isReport()
                    || JobRead.isJobValueWithHistory(found)
                    || Versions.isJustAboveEventTime(found.timestampMicros())
                    || !rounds.isActive(FeatureLevel.LEVEL_4)) {
                callback.onSuccess(false);
            } else {
                // A SET or DEL that has stored no write time took its timestamp for the present.
                Consumer<StoredRecord> onWriteTime =
                        writeTime -> callback.onSuccess(getRecordMicros(writeTime) < found.timestampMicros());
                coordinator.readRecord(
                        ReservationKeys.createWriteTimeKey(key),
                        new JobCall<>(rounds, deadlineNanos, null, Callback.of(onWriteTime, callback::onFailure)));
            }
        };
        readDateRecord(key, deadlineNanos, Callback.of(onDate, callback::onFailure));
    }

    /** Returns whether a write above {@code replaced} needs {@link #keepWrongTimestampMark}, if it has a report history and no date. */
    boolean mayNeedWrongTimestampMark(Version replaced, TimeBounds now) {
        return mayHaveWrongTimestamp(replaced, now) && rounds.isActive(FeatureLevel.LEVEL_4);
    }

    /** Prepares such a write, which would look as if it followed a valid report. A date record marks the timestamp as wrong. */
    void keepWrongTimestampMark(Key key, Version replaced, TimeBounds now, long deadlineNanos, Completion outcome) {
        Consumer<Boolean> onRead = wrong -> {
            if (wrong) {
                raiseDate(key, replaced, false, now.getEarliestMillis(), false, now, deadlineNanos, outcome);
            } else {
                outcome.onComplete(null);
            }
        };
        readWrongTimestamp(key, replaced, deadlineNanos, Callback.of(onRead, outcome::onComplete));
    }

    /** Returns whether {@code version} would misstate the time of a write that is made {@code now}. */
    boolean needsWriteTime(Version version, TimeBounds now) {
        return now.isKnown()
                && isAhead(version, now)
                && mayHaveWriteTime(version)
                && rounds.isActive(FeatureLevel.LEVEL_4);
    }

    /** The record is permanent, since a restore may follow at any time. The time is rounded up, so no later write counts as earlier. */
    void storeWriteTime(Key key, Version version, TimeBounds now, long deadlineNanos, Completion outcome) {
        storeTimeRecord(
                ReservationKeys.createWriteTimeKey(key),
                version.timestampMicros(),
                encodeTime(Math.ceilDiv(now.latestMicros(), 1000)),
                true,
                deadlineNanos,
                outcome);
    }

    /** Returns whether the timestamp of {@code version} cannot be the time of a write that was made by {@code now}. */
    static boolean isAhead(Version version, TimeBounds now) {
        return version.timestampMicros() / 1000 > now.getLatestMillis() + ClusterClock.TOLERANCE.toMillis();
    }

    /**
     * Reads when the write of {@code version} was made, which has no event time and was seen at {@code now}. That is unknown if its
     * timestamp is ahead and it has stored no time, or if a later write has replaced the stored time, and has then failed or not finished.
     */
    void readWriteTimes(Key key, Version version, TimeBounds now, long deadlineNanos, Callback<WriteTimes> callback) {
        // Such a date is at most one step below the timestamp of its write.
        boolean usesDate = usesDate(version);
        long timestampMicros = version.timestampMicros();
        long minRecordMicros = timestampMicros - (usesDate ? Versions.WRITE_STEP_MICROS : 0);
        long maxRecordMicros = timestampMicros - (usesDate ? 1 : 0);
        Consumer<StoredRecord> onRead = stored -> {
            if (stored.value() == null || stored.getTimestampMicros() < minRecordMicros) {
                callback.onSuccess(
                        isAhead(version, now)
                                ? WriteTimes.ofUpperBound(now.latestMicros())
                                : WriteTimes.of(timestampMicros));
                return;
            }
            long timeMicros = Math.min((decodeDate(stored) + (usesDate ? 1 : 0)) * 1000, timestampMicros);
            callback.onSuccess(
                    stored.getTimestampMicros() <= maxRecordMicros
                            ? WriteTimes.of(timeMicros)
                            : WriteTimes.ofUpperBound(timeMicros));
        };
        coordinator.readRecord(
                usesDate ? ReservationKeys.createDateKey(key) : ReservationKeys.createWriteTimeKey(key),
                new JobCall<>(rounds, deadlineNanos, null, Callback.of(onRead, callback::onFailure)));
    }

    /** Returns whether the write found no report history, so that it stores any time as the date. */
    private static boolean usesDate(Version version) {
        return !version.hasReportHistory() || version.getKind() == WriteKind.MERGED_WITH_REPORT;
    }

    private static boolean mayHaveWriteTime(Version version) {
        return version.hasReportHistory()
                && Versions.getEventTimeMillis(version).isEmpty();
    }

    private void storeTimeRecord(
            Key hiddenKey,
            long timestampMicros,
            long encodedTime,
            boolean permanent,
            long deadlineNanos,
            Completion outcome) {
        WriteKind kind = permanent ? WriteKind.MERGED_WITH_REPORT : WriteKind.PLAIN;
        long writeId = kind.createWriteId(encodedTime);
        Callback<Empty> onStored = Callback.of(_ -> outcome.onComplete(null), outcome::onComplete);
        coordinator.storeRecord(
                hiddenKey,
                VersionedValue.createTombstone(new Version(timestampMicros, writeId)),
                Long.MAX_VALUE,
                new JobCall<>(rounds, deadlineNanos, null, onStored));
    }

    /** Returns the date of a key with the version {@code found}. A stored date says nothing about a write after the one that it precedes. */
    private OptionalLong findDate(StoredRecord stored, Version found, TimeBounds now) {
        long storedMillis = selectTrueDate(decodeDate(stored), now);
        long statedMillis = selectTrueDate(Versions.getOrderTimeMillis(found), now);
        boolean covered = storedMillis != NO_DATE
                && found.timestampMicros() <= stored.getTimestampMicros() + Versions.WRITE_STEP_MICROS;
        return covered || statedMillis != NO_DATE
                ? OptionalLong.of(Math.max(storedMillis, statedMillis))
                : OptionalLong.empty();
    }

    private void readDateRecord(Key key, long deadlineNanos, Callback<StoredRecord> callback) {
        coordinator.readRecord(
                ReservationKeys.createDateKey(key), new JobCall<>(rounds, deadlineNanos, null, callback));
    }

    private static long encodeTime(long timeMillis) {
        return Math.clamp(timeMillis, 0, EventTimeWrite.MAX_EVENT_TIME_MILLIS) << TIME_SHIFT;
    }

    private static boolean rejectsTies(StoredRecord stored) {
        return stored.value() != null && (stored.value().version().writeId() & REJECTS_TIES_BIT) != 0;
    }

    private static long getRecordMicros(StoredRecord stored) {
        return stored.value() == null ? 0 : stored.getTimestampMicros();
    }

    private static long decodeDate(StoredRecord stored) {
        VersionedValue record = stored.value();
        return record == null
                ? NO_DATE
                : (record.version().writeId() >> TIME_SHIFT) & EventTimeWrite.MAX_EVENT_TIME_MILLIS;
    }

    private long selectTrueDate(long dateMillis, TimeBounds now) {
        return timeAdmission.isFarInFuture(dateMillis, now) ? NO_DATE : dateMillis;
    }
}
