package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.store.VersionedValue;

/**
 * The arguments of SETNEWER.
 *
 * @param expiresAtMillis the Unix time of the expiry, or {@link VersionedValue#NO_EXPIRY}
 * @param timeToLiveMillis the relative expiry from which {@code expiresAtMillis} was computed, or 0 if there is none
 */
@SuppressWarnings("ArrayRecordComponent") // Reports are never compared, and nobody modifies the array.
public record Report(long eventTimeMillis, byte[] value, long expiresAtMillis, long timeToLiveMillis) {
    /** A time in the year 2248. */
    private static final long MAX_EVENT_TIME_MILLIS = (1L << Versions.EVENT_TIME_BITS) - 1;

    public Report {
        Arguments.checkRange("eventTimeMillis", eventTimeMillis, 0L, MAX_EVENT_TIME_MILLIS);
    }

    /** Creates a report without an expiry. */
    public Report(long eventTimeMillis, byte[] value) {
        this(eventTimeMillis, value, VersionedValue.NO_EXPIRY, 0);
    }

    public VersionedValue toRecord() {
        return new VersionedValue(Versions.createReportVersion(this), value, expiresAtMillis);
    }
}
