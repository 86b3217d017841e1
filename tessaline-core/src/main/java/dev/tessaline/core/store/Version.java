package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Orders the writes of one key: by {@code timestampMicros}, then by the unique {@code writeId}. The high bits of the two
 * fields also say how the record is purged:
 *
 * <pre>
 * writeId          1...                 a report, that is, a record of SETNEWER
 *                  0111111111111111...  a SET or DEL whose query found a report history
 *                  0111111111111110...m any other SET or DEL; a replica sets m if a merge finds a report history
 *                  anything else        a SET or DEL by a release before 0.3.0, without a report history
 * timestampMicros  1...                 a sealed tombstone; the other bits are its original timestamp
 * </pre>
 */
public record Version(long timestampMicros, long writeId) implements Comparable<Version>, Encodable {
    public static final long REPORT_FLAG = Long.MIN_VALUE;
    public static final long AFTER_REPORT_PREFIX = 0x7FFFL << 48;
    public static final long MARKABLE_PREFIX = 0x7FFEL << 48;
    public static final long PREFIX_MASK = -1L << 48;

    /** The lowest bit, so that no other version lies between the two forms of a write. */
    private static final long HISTORY_MARK = 1;

    private static final long SEALED_FLAG = Long.MIN_VALUE;

    public static Version decode(WireReader reader) {
        return new Version(reader.readLong(), reader.readLong());
    }

    public boolean isReport() {
        return (writeId & REPORT_FLAG) != 0;
    }

    /** Returns whether the key has held a report. Its tombstone is then never purged, because a report can be late by any time. */
    public boolean hasReportHistory() {
        return isReport() || writeId >= AFTER_REPORT_PREFIX || isMarked();
    }

    /** Returns whether this write has no report history yet, but would take it from an earlier record. */
    public boolean canInheritReportHistory() {
        return (writeId & (PREFIX_MASK | HISTORY_MARK)) == MARKABLE_PREFIX && !isSealed();
    }

    /** Returns whether this write takes a report history from {@code earlier}, which it supersedes. */
    boolean inheritsReportHistory(Version earlier) {
        return canInheritReportHistory() && earlier.hasReportHistory();
    }

    Version toMarked() {
        return new Version(timestampMicros, writeId | HISTORY_MARK);
    }

    Version toUnmarked() {
        return isMarked() ? new Version(timestampMicros, writeId & ~HISTORY_MARK) : this;
    }

    private boolean isMarked() {
        return (writeId & (PREFIX_MASK | HISTORY_MARK)) == (MARKABLE_PREFIX | HISTORY_MARK);
    }

    /** Returns whether this is the version of a tombstone that a purge round is about to erase. */
    public boolean isSealed() {
        return (timestampMicros & SEALED_FLAG) != 0;
    }

    public Version toSealed() {
        return new Version(timestampMicros | SEALED_FLAG, writeId);
    }

    public Version toUnsealed() {
        return isSealed() ? new Version(timestampMicros & ~SEALED_FLAG, writeId) : this;
    }

    /**
     * Returns a version, for equality tests only, that identifies the record of this version with {@code expiresAtMillis}.
     * The repetitions of a report with a relative expiry share their version, and differ in their expiry.
     */
    public Version combineWithExpiry(long expiresAtMillis) {
        return isReport() && expiresAtMillis != 0 ? new Version(timestampMicros, writeId ^ expiresAtMillis) : this;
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
