package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;

/**
 * The two reservation records of one key. A value is an open reservation, and a tombstone a closed one.
 *
 * @param plain for versions without a report history
 */
record Reservations(StoredRecord plain, StoredRecord withHistory) {
    static final long NONE = -1;

    /** Returns the highest timestamp under which a job may still store the key, or {@link #NONE}. */
    long getOpenMicros() {
        return Math.max(getMicros(plain, false), getMicros(withHistory, false));
    }

    /** Like {@link #getOpenMicros}, but it does not fall when the job closes its reservation. */
    long getLatestMicros() {
        return Math.max(getMicros(plain, true), getMicros(withHistory, true));
    }

    StoredRecord selectRecord(Version version) {
        return version.hasReportHistory() ? withHistory : plain;
    }

    private static long getMicros(StoredRecord record, boolean includeClosed) {
        VersionedValue value = record.value();
        return value == null || (value.isTombstone() && !includeClosed) ? NONE : record.getTimestampMicros();
    }
}
