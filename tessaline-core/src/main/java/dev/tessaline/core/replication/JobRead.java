package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a {@link JobWriter} has read of one key, and the version that follows from it. The time of the read is known. */
public final class JobRead {
    /** The write id of a client's SET or DEL is even. */
    static final long JOB_WRITE_BIT = 1;

    private final StoredRecord stored;
    private final Reservations reservations;
    private final TimeAdmission timeAdmission;

    /** A report with a later event time is ordered at the present instead. */
    private final long maxReportMicros;

    JobRead(StoredRecord stored, Reservations reservations, TimeAdmission timeAdmission) {
        this.stored = stored;
        this.reservations = reservations;
        this.timeAdmission = timeAdmission;
        this.maxReportMicros = timeAdmission.getMaxEventTimeMillis(stored.time()) * 1000;
    }

    public StoredRecord getStoredRecord() {
        return stored;
    }

    Reservations getReservations() {
        return reservations;
    }

    /** Returns whether the key reads like {@code expected}. */
    public boolean hasSameState(VersionedValue expected) {
        VersionedValue current = stored.value();
        return (current == null || isAbsent(current))
                ? isAbsent(expected)
                : Versions.hasSameContents(current, expected);
    }

    /** Returns whether the store of a running or ended job may still replace the key's record. */
    public boolean hasOpenReservation() {
        return reservations.getOpenMicros() >= (stored.value() == null ? 0 : stored.getTimestampMicros());
    }

    /** A key that reads like {@code expected} may still precede an ended job's store, lack a report history, or depend on the clock. */
    public boolean needsWrite(VersionedValue expected) {
        VersionedValue current = stored.value();
        boolean needsHistory = expected.version().hasReportHistory();
        if (!hasSameState(expected) || hasOpenReservation()) {
            return true;
        }
        if (current == null || current.version().isPendingErasure()) {
            return needsHistory;
        }
        if (mayTieWithAnotherJob(current.version())) {
            return true;
        }
        boolean rejectsLateReports = current.version().hasReportHistory()
                && stored.getTimestampMicros() / 1000 >= expected.version().timestampMicros() / 1000;
        return isAbsent(current) && (!current.isTombstone() || (needsHistory && !rejectsLateReports));
    }

    /** Returns whether the key's record follows the write of {@code reservation}, and no job may still store the key above it. */
    public boolean hasPassed(JobWriter.Reservation reservation) {
        if (stored.value() == null) {
            return false;
        }
        Version current = stored.value().version().withoutPendingErasure();
        // An ended job may have stored a higher version at the timestamp of an inconclusive reservation.
        boolean later = reservation.conclusive()
                ? current.compareTo(reservation.version()) > 0
                : current.timestampMicros() > reservation.version().timestampMicros();
        return later && reservations.areCoveredBy(current);
    }

    /** Returns whether another job has reserved or stored an earlier report above the write of {@code reservation}. */
    public boolean isOvertakenByEarlierJob(JobWriter.Reservation reservation) {
        return isEarlierReportAbove(reservations.findReservedReport(), reservation.version())
                || isReplacedByEarlierJob(reservation);
    }

    /**
     * Returns whether another job has replaced the write of {@code reservation} by an earlier report. A client can do that only by a DEL and a
     * RESTOREREPORT, which are two steps higher, or if the write's timestamp is far in the future.
     */
    public boolean isReplacedByEarlierJob(JobWriter.Reservation reservation) {
        VersionedValue found = stored.value();
        Version own = reservation.version();
        return found != null
                && !isAbsent(found)
                && isEarlierReportAbove(found.version(), own)
                && (found.version().equals(reservations.findReservedReport())
                        || (found.version().timestampMicros() < own.timestampMicros() + 2 * Versions.WRITE_STEP_MICROS
                                && !timeAdmission.isFarInFuture(own.timestampMicros() / 1000, stored.time())));
    }

    private static boolean isEarlierReportAbove(@Nullable Version other, Version own) {
        return other != null
                && Versions.getEventTimeMillis(other).isPresent()
                && other.compareTo(own) > 0
                && Versions.getOrderTimeMillis(other) < Versions.getOrderTimeMillis(own);
    }

    /** Returns the version of the key's record if RESTOREREPORT replaces it by an event time before its timestamp, or else null. */
    public @Nullable Version findVersionBelowRestoredReports() {
        VersionedValue current = stored.value();
        return current != null && (isAbsent(current) || Versions.isRestored(current.version()))
                ? current.version()
                : null;
    }

    /** Returns whether the key reads as absent. */
    public boolean isAbsent() {
        return stored.value() == null || isAbsent(stored.value());
    }

    /** Returns whether the key has no value, and a purge will remove its record or has done so. */
    public boolean isForgettable() {
        VersionedValue current = stored.value();
        return current == null || (isAbsent(current) && !current.version().hasReportHistory());
    }

    /** Returns the event time of the key's record, or else its timestamp. A restored report has the timestamp of the record that it replaced. */
    public WriteTimes getVersionTimes() {
        OptionalLong eventTimeMillis = stored.value() == null
                ? OptionalLong.empty()
                : Versions.getEventTimeMillis(stored.value().version().withoutPendingErasure());
        return WriteTimes.of(
                eventTimeMillis.isPresent() ? eventTimeMillis.getAsLong() * 1000 : stored.getTimestampMicros());
    }

    /** Returns the time at which {@code expected} must count as written: its event time, or else the present. */
    public long getDueMicros(VersionedValue expected) {
        OptionalLong eventTimeMillis = getEventTimeMillis(expected);
        if (eventTimeMillis.isEmpty()) {
            return getPastMicros();
        }
        long eventMicros = eventTimeMillis.getAsLong() * 1000;
        return !expected.isTombstone() && eventMicros <= maxReportMicros ? eventMicros : getReportBoundMicros(expected);
    }

    boolean isAbsent(VersionedValue record) {
        return record.isTombstone() || Expiry.isExpired(record.expiresAtMillis(), stored.time());
    }

    /**
     * Returns the lowest version for {@code expected} that exceeds the key's record, reaches its open reservations, and rejects
     * the reports that {@code expected} rejected. It is at least {@code minMicros}. A report takes a {@linkplain #findSharedVersion shared
     * timestamp} if it can.
     */
    Version chooseVersion(VersionedValue expected, long minMicros) {
        VersionedValue current = stored.value();
        boolean hasHistory = expected.version().hasReportHistory()
                || (current != null && current.version().hasReportHistory());
        // A tombstone may remain on the third replica until its erasure, but it loses to every report history.
        long aboveRecordMicros = current == null && hasHistory ? 0 : stored.getTimestampMicros() + 1;
        long timestampMicros = Math.max(
                Math.max(aboveRecordMicros, reservations.getOpenMicros()),
                Math.max(getReportBoundMicros(expected), minMicros));
        byte[] value = expected.value();
        long hash = value == null ? 0 : Versions.hashContents(value, expected.expiresAtMillis());
        OptionalLong eventTimeMillis = getEventTimeMillis(expected);
        if (eventTimeMillis.isPresent()) {
            var report = new Version(eventTimeMillis.getAsLong() * 1000, WriteKind.REPORT.createWriteId(hash));
            Version shared = isAbsent(expected) ? null : findSharedVersion(report, hasSameState(expected));
            if (shared != null) {
                return shared;
            }
            return value != null && report.timestampMicros() == timestampMicros
                    ? report
                    : Versions.createRestoredVersion(report, timestampMicros);
        }
        // Whole milliseconds are left to reports, which event times and hashes order.
        return new Version(
                timestampMicros + (timestampMicros % 1000 == 0 ? 1 : 0),
                hasHistory
                        ? WriteKind.AFTER_REPORT.createWriteId(hash | JOB_WRITE_BIT)
                        : WriteKind.PLAIN.createWriteId(hash));
    }

    /**
     * Returns a version at the timestamp that a concurrent RESTOREREPORT takes, so that event times decide between the two. It is
     * null if that would not exceed the key's record or a reservation.
     */
    private @Nullable Version findSharedVersion(Version report, boolean unchanged) {
        VersionedValue current = stored.value();
        if (current == null || report.timestampMicros() > stored.getTimestampMicros()) {
            return null;
        }
        Version reserved = reservations.findReservedReport();
        Version winner = reserved == null ? report : Versions.breakTie(report, reserved);
        Version version;
        if (isAbsent(current)) {
            if (stored.getTimestampMicros() > maxReportMicros) {
                // Far in the future, reports take the next timestamp, as every job does.
                return null;
            }
            version = Versions.createRestoredVersion(winner, stored.getTimestampMicros() + Versions.WRITE_STEP_MICROS);
        } else if (!Versions.isRestored(current.version())) {
            return null;
        } else if (unchanged) {
            version = current.version();
        } else {
            version = RestoreOperation.createVersionBeside(
                    Versions.breakTie(winner, current.version()),
                    current.version(),
                    current.expiresAtMillis(),
                    reservations.getReportFloorMicros(report, false),
                    stored.time());
        }
        // Neither may a closed reservation hide the new one.
        VersionedValue reservation = reservations.withHistory().value();
        int minOrder = unchanged ? 0 : 1;
        return version.compareTo(current.version().withoutPendingErasure()) >= minOrder
                        && reservations.areCoveredBy(version)
                        && (reservation == null
                                || Reservations.createReservationVersion(version)
                                                .compareTo(reservation.version().withoutPendingErasure())
                                        >= minOrder)
                ? version
                : null;
    }

    /** Returns a time that every coordinator's cluster time has passed. */
    public long getPastMicros() {
        return stored.time().earliestMicros() - ClusterClock.MAX_WRITER_SKEW_MICROS;
    }

    /** Returns the time up to which {@code expected} rejects reports, but one that every later SET or DEL exceeds. */
    private long getReportBoundMicros(VersionedValue expected) {
        if (!expected.version().hasReportHistory()) {
            return 0;
        }
        OptionalLong eventTimeMillis = getEventTimeMillis(expected);
        return Math.min(
                eventTimeMillis.isPresent()
                        ? eventTimeMillis.getAsLong() * 1000
                        : expected.version().timestampMicros(),
                getPastMicros());
    }

    /**
     * Concurrent jobs can reserve one timestamp, and one then closes both reservations. The versions of plain values are ordered
     * like their reservations, so the other job's store loses. Those with a report history need not be.
     */
    private static boolean mayTieWithAnotherJob(Version version) {
        return Versions.isRestored(version) || isJobValueWithHistory(version);
    }

    static boolean isJobValueWithHistory(Version version) {
        return version.getKind() == WriteKind.AFTER_REPORT && (version.writeId() & JOB_WRITE_BIT) != 0;
    }

    /** The tombstone of a report is restored as a report that has expired. That of a DEL has no event time. */
    private static OptionalLong getEventTimeMillis(VersionedValue record) {
        OptionalLong eventTimeMillis = Versions.getEventTimeMillis(record.version());
        return record.isTombstone() && eventTimeMillis.isPresent()
                ? OptionalLong.of(
                        Math.min(record.version().timestampMicros() / 1000, EventTimeWrite.MAX_EVENT_TIME_MILLIS))
                : eventTimeMillis;
    }
}
