package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.OptionalLong;

/**
 * Orders the writes of one key: by {@code timestampMicros}, then by the unique {@code writeId}. The write id also encodes the
 * {@link WriteKind}, and the sign bit of the timestamp encodes {@link #isPendingErasure}.
 */
public record Version(long timestampMicros, long writeId) implements Comparable<Version>, Encodable {

    /** Stands for no version: that of a {@linkplain VersionedValue#isPlaceholder placeholder}, or no promise. */
    public static final Version NONE = new Version(0, 0);

    /** The bits of an event time in milliseconds. */
    public static final int EVENT_TIME_BITS = 43;

    /** Up to ten writes above a report stay within this many microseconds of its event time. */
    public static final long MAX_REPORT_OFFSET_MICROS = 30;

    private static final long PENDING_ERASURE_FLAG = Long.MIN_VALUE;

    /** The write id of a restored report is its event time, and then this many bits of a hash. */
    private static final int RESTORED_HASH_BITS = Long.SIZE - 1 - EVENT_TIME_BITS;

    /** The hash with which release 0.6.0 marked a SET or DEL that it stored in the form of a restored report. */
    private static final long DATED_WRITE_HASH = (1L << RESTORED_HASH_BITS) - 1;

    /** Returns the floor of a write at {@code timeMicros}: above every report up to then, and below every ballot from then on. */
    public static Version createFloor(long timeMicros) {
        return new Version(timeMicros, WriteKind.PLAIN.createWriteId(0));
    }

    public static Version decode(WireReader reader) {
        return new Version(reader.readLong(), reader.readLong());
    }

    public static Version max(Version first, Version second) {
        return first.compareTo(second) >= 0 ? first : second;
    }

    public boolean isNone() {
        return timestampMicros == 0 && writeId == 0;
    }

    /** Returns this version without the bits for a pending erasure and an inherited report history. */
    public Version withoutFlags() {
        return withoutPendingErasure().withoutInheritedHistory();
    }

    /** Returns whether this promise denies its vote to a store of {@code version}. */
    public boolean outbids(Version version) {
        return !isNone() && compareTo(version.withoutFlags()) > 0;
    }

    /** Returns the event time that this version states. A {@link RecordExtension} overrides it. */
    public OptionalLong getEventTimeMillis() {
        Version version = withoutPendingErasure();
        if (!version.isRestoredReport()) {
            return isReport() ? OptionalLong.of(version.timestampMicros / 1000) : OptionalLong.empty();
        }
        return (writeId & DATED_WRITE_HASH) == DATED_WRITE_HASH
                ? OptionalLong.empty()
                : OptionalLong.of((writeId & Long.MAX_VALUE) >> RESTORED_HASH_BITS);
    }

    /** Returns whether a blind write may have taken this timestamp from a report. One at cluster time avoids it. */
    public boolean isJustAboveEventTime() {
        return timestampMicros % 1000 <= MAX_REPORT_OFFSET_MICROS;
    }

    public WriteKind getKind() {
        return WriteKind.fromWriteId(writeId);
    }

    public boolean isReport() {
        return getKind() == WriteKind.REPORT;
    }

    /**
     * Returns whether this is a report that a release before 0.7.0 ordered at another time than its event time. Its
     * write id has few bits of a hash, so different values can share this version.
     */
    public boolean isRestoredReport() {
        return isRestoredReport(timestampMicros, writeId);
    }

    static boolean isRestoredReport(long timestampMicros, long writeId) {
        return WriteKind.fromWriteId(writeId) == WriteKind.REPORT && timestampMicros % 1000 != 0;
    }

    /** Returns whether the key has held a report. Its tombstone is then never purged, because a report can be late by any time. */
    public boolean hasReportHistory() {
        return switch (getKind()) {
            case REPORT, AFTER_REPORT, MERGED_WITH_REPORT -> true;
            case PLAIN, LEGACY -> false;
        };
    }

    /** Returns whether this write has no report history yet, but would take it from an earlier record. */
    public boolean canInheritReportHistory() {
        return getKind() == WriteKind.PLAIN && !isPendingErasure();
    }

    /** Returns whether this write takes a report history from {@code earlier}, which it supersedes. */
    boolean inheritsReportHistory(Version earlier) {
        return canInheritReportHistory() && earlier.hasReportHistory();
    }

    /** Returns this version with the report history of {@code earlier}, which it supersedes. */
    public Version inheritReportHistory(Version earlier) {
        return inheritsReportHistory(earlier) ? withInheritedHistory() : this;
    }

    /** Returns true only if a record of this version supersedes any of {@code earlier} and inherits nothing, as is usual. */
    public boolean replacesUnchanged(Version earlier) {
        return !earlier.isPendingErasure()
                && timestampMicros > earlier.timestampMicros
                && !inheritsReportHistory(earlier);
    }

    public Version withInheritedHistory() {
        return new Version(timestampMicros, WriteKind.MERGED_WITH_REPORT.createWriteId(writeId));
    }

    public Version withoutInheritedHistory() {
        return getKind() == WriteKind.MERGED_WITH_REPORT
                ? new Version(timestampMicros, WriteKind.PLAIN.createWriteId(writeId))
                : this;
    }

    /** Returns whether this is the version of a tombstone that a purge round is about to erase. */
    public boolean isPendingErasure() {
        return (timestampMicros & PENDING_ERASURE_FLAG) != 0;
    }

    public Version withPendingErasure() {
        return new Version(timestampMicros | PENDING_ERASURE_FLAG, writeId);
    }

    public Version withoutPendingErasure() {
        return isPendingErasure() ? new Version(timestampMicros & ~PENDING_ERASURE_FLAG, writeId) : this;
    }

    /**
     * Returns a version, for equality tests only, that identifies the record of this version with {@code expiresAtMillis}.
     * The repetitions of a report with a relative expiry share their version, and differ in their expiry.
     */
    public Version combineWithExpiry(long expiresAtMillis) {
        return expiresAtMillis == 0 ? this : new Version(timestampMicros, combineWithExpiry(writeId, expiresAtMillis));
    }

    static long combineWithExpiry(long writeId, long expiresAtMillis) {
        return WriteKind.fromWriteId(writeId) == WriteKind.REPORT ? writeId ^ expiresAtMillis : writeId;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(timestampMicros);
        writer.writeLong(writeId);
    }

    @Override
    public int compareTo(Version other) {
        return timestampMicros != other.timestampMicros
                ? Long.compare(timestampMicros, other.timestampMicros)
                : Long.compare(writeId, other.writeId);
    }
}
