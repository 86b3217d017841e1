package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import org.jspecify.annotations.Nullable;

/**
 * The two reservation records of one key. A value is an open reservation, and a tombstone a closed one.
 *
 * <p>The reservation of a restored report keeps the order of its write id. It has the kind {@link WriteKind#LEGACY}, which has room
 * for that, and is below the other reservations as the report is below the other writes.
 *
 * @param plain for versions without a report history
 */
record Reservations(StoredRecord plain, StoredRecord withHistory) {
    static final long NONE = -1;

    /** Returns the version of the record that reserves {@code version}. */
    static Version createReservationVersion(Version version) {
        var ordered = new Version(version.timestampMicros(), version.writeId() & Long.MAX_VALUE);
        return Versions.isRestored(version) && ordered.getKind() == WriteKind.LEGACY
                ? ordered
                : new Version(version.timestampMicros(), WriteKind.PLAIN.createWriteId(version.writeId()));
    }

    /** Returns the highest timestamp under which a job may still store the key, or {@link #NONE}. */
    long getOpenMicros() {
        return Math.max(getMicros(plain, false), getMicros(withHistory, false));
    }

    /** Like {@link #getOpenMicros}, but it does not fall when the job closes its reservation. */
    long getLatestMicros() {
        return Math.max(getMicros(plain, true), getMicros(withHistory, true));
    }

    /**
     * Returns the timestamp that {@code report} must exceed as a restored report, or {@link #NONE}. It shares that of a job's restored report
     * that is not later, so that event times decide. It ignores a write that it loses to, since a higher timestamp would hide other reports.
     *
     * @param exceedsValues whether it is later than a job's other writes, as it is if their timestamps are far in the future
     */
    long getReportFloorMicros(Version report, boolean exceedsValues) {
        Version reserved = findReservedReport();
        if (reserved == null) {
            return exceedsValues ? getLatestMicros() : NONE;
        }
        return Math.max(
                exceedsValues ? getMicros(plain, true) : NONE,
                Versions.getOrderTimeMillis(report) >= Versions.getOrderTimeMillis(reserved)
                        ? reserved.timestampMicros() - 1
                        : NONE);
    }

    /** Returns the version of the restored report that was reserved last, or null if that was another kind of write. */
    @Nullable
    Version findReservedReport() {
        VersionedValue record = withHistory.value();
        return record == null || record.version().getKind() != WriteKind.LEGACY
                ? null
                : new Version(
                        withHistory.getTimestampMicros(),
                        WriteKind.REPORT.createWriteId(record.version().writeId()));
    }

    /** Returns whether no store under an open reservation can replace a record of {@code version}. */
    boolean areCoveredBy(Version version) {
        Version report = findReservedReport();
        return version.timestampMicros() > getMicros(plain, false)
                && (version.timestampMicros() > getMicros(withHistory, false)
                        || (report != null && version.compareTo(report) >= 0));
    }

    StoredRecord selectRecord(Version version) {
        return version.hasReportHistory() ? withHistory : plain;
    }

    private static long getMicros(StoredRecord record, boolean includeClosed) {
        VersionedValue value = record.value();
        return value == null || (value.isTombstone() && !includeClosed) ? NONE : record.getTimestampMicros();
    }
}
