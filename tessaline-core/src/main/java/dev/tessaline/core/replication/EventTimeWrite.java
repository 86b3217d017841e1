package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;

/** The arguments of SETNEWER and RESTOREREPORT. The record that they store is called a report. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record EventTimeWrite(long eventTimeMillis, byte[] value, Expiry expiry) {
    /** The latest event time that a version can hold, in the year 2248. */
    public static final long MAX_EVENT_TIME_MILLIS = (1L << Version.EVENT_TIME_BITS) - 1;

    /** Creates a write without an expiry. */
    public EventTimeWrite(long eventTimeMillis, byte[] value) {
        this(eventTimeMillis, value, Expiry.NONE);
    }

    /** Returns the record that this write stores at {@code nowMillis}, on which only a relative expiry depends. */
    public VersionedValue toRecord(long nowMillis) {
        Arguments.checkRange("eventTimeMillis", eventTimeMillis, 0L, MAX_EVENT_TIME_MILLIS);
        return new VersionedValue(
                Versions.createReportVersion(eventTimeMillis, value, value.length, expiry),
                value,
                expiry.toUnixTime(nowMillis));
    }
}
