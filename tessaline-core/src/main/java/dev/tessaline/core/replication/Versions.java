package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.TimeBounds;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Creates the versions of writes. An instance is confined to one data loop.
 *
 * <pre>
 * Write            Timestamp                                     Write id, besides its {@link WriteKind}
 * SET or DEL       cluster time, or above the queried record     a counter that starts at a random value, then a 0
 * Job's value      see {@link JobWriter}                         a hash
 * Report           the event time, a whole millisecond           a hash of the arguments
 * Restored report  just above a tombstone, no whole millisecond  the event time, then 20 bits of that hash
 * Dated write      above a timestamp far in the future           as a restored report: cluster time, then twenty 1s
 * </pre>
 */
public final class Versions {
    /** A client's write is at least this far above the record that it found. A job's write is closer, so it loses. */
    public static final long WRITE_STEP_MICROS = 3;

    static final int EVENT_TIME_BITS = 43;

    private static final int RESTORED_HASH_BITS = Long.SIZE - 1 - EVENT_TIME_BITS;
    private static final long DATED_WRITE_BITS = (1L << RESTORED_HASH_BITS) - 1;

    /** Dated writes of one millisecond share their write id, so they spread their timestamps over this many microseconds. */
    private static final long DATED_WRITE_SPREAD_MICROS = 512;

    /** Up to ten writes above a report stay within this many microseconds of its event time. */
    private static final long MAX_REPORT_OFFSET_MICROS = 10 * WRITE_STEP_MICROS;

    private static final long MICROS_PER_MILLI = 1000;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private long nextWriteId;

    Versions(Environment environment) {

        this.nextWriteId = environment.random().nextLong();
    }

    /** Returns a version that depends only on the client's arguments, so that a repeated report has the same one. */
    static Version createReportVersion(long eventTimeMillis, byte[] value, int valueLength, Expiry expiry) {
        long statedExpiry = expiry.relative() ? -expiry.millis() : expiry.millis();
        long hash = hashContents(value, valueLength, statedExpiry);
        return new Version(eventTimeMillis * MICROS_PER_MILLI, WriteKind.REPORT.createWriteId(hash));
    }

    /** Gives the record of {@code report} its version, and its expiry as of {@code now}. */
    static void setReportVersion(KeyRequest report, TimeBounds now) {
        RecordBuffer record = report.getRecord();
        Version version = createReportVersion(
                report.getEventTimeMillis(), record.getValueBytes(), record.getValueLength(), report.getExpiry());
        record.setVersion(version.timestampMicros(), version.writeId(), report.computeExpiresAtMillis(now));
    }

    /** Returns a version that keeps the event time of {@code report}, but is ordered at {@code minTimestampMicros}. */
    static Version createRestoredVersion(Version report, long minTimestampMicros) {
        long hash = Math.min(report.writeId() & DATED_WRITE_BITS, DATED_WRITE_BITS - 1);
        return createRestoredVersion(report.timestampMicros() / MICROS_PER_MILLI, hash, minTimestampMicros);
    }

    private static Version createRestoredVersion(long eventTimeMillis, long hash, long minTimestampMicros) {
        return new Version(
                minTimestampMicros + (minTimestampMicros % MICROS_PER_MILLI == 0 ? 1 : 0),
                WriteKind.REPORT.createWriteId((eventTimeMillis << RESTORED_HASH_BITS) | hash));
    }

    /**
     * Returns the version of {@code report} for a key that holds the restored report {@code found}. They share a timestamp, within
     * which event times decide. A later report moves above {@code reservedMicros}, under which a job may store the key.
     */
    static Version createVersionBeside(Version report, Version found, long reservedMicros) {
        Version version = createRestoredVersion(report, found.timestampMicros());
        return version.compareTo(found) > 0 && reservedMicros >= found.timestampMicros()
                ? createRestoredVersion(report, reservedMicros + 1)
                : version;
    }

    /** Returns the version of {@code report} just above {@code found} and {@code reservedMicros}, but below a concurrent SET or DEL. */
    static Version createVersionAbove(Version report, Version found, long reservedMicros) {
        return createRestoredVersion(report, Math.max(found.timestampMicros(), reservedMicros) + 1);
    }

    /** Returns {@code report} with a hash that beats the restored report {@code other}, if their event times are equal and one exists. */
    static Version breakTie(Version report, Version other) {
        long ownHash = report.writeId() & DATED_WRITE_BITS;
        long otherHash = other.writeId() & DATED_WRITE_BITS;
        if (getOrderTimeMillis(other) != getOrderTimeMillis(report) || ownHash > otherHash) {
            return report;
        }
        // The low bits keep different values apart.
        long hash = Math.min(otherHash + 1 + (ownHash & 0xFF), DATED_WRITE_BITS);
        return new Version(report.timestampMicros(), WriteKind.REPORT.createWriteId(hash));
    }

    /** Returns the unique bits of a write id that every repetition of a write shares. */
    public static long hashContents(byte[] value, long expiryMillis) {
        return hashContents(value, value.length, expiryMillis);
    }

    private static long hashContents(byte[] value, int valueLength, long expiryMillis) {
        return HASHER.hashLongLongToLong(HASHER.hashBytesToLong(value, 0, valueLength), expiryMillis);
    }

    /** Returns whether two records have the same value, expiry and event time. */
    public static boolean hasSameContents(VersionedValue first, VersionedValue second) {
        return getEventTimeMillis(first.version()).equals(getEventTimeMillis(second.version()))
                && first.expiresAtMillis() == second.expiresAtMillis()
                && Arrays.equals(first.value(), second.value());
    }

    /** Returns whether a job may have reserved a timestamp that a SET or DEL after {@code query} would not exceed. */
    static boolean needsReservations(QueryResult query, TimeBounds now) {
        return getMinTimestampMicros(query, now) <= query.getFenceMicros();
    }

    private static long getMinTimestampMicros(QueryResult query, TimeBounds now) {
        return Math.max(
                roundDownForRestore(now.earliestMicros()), query.getHighestTimestampMicros() + WRITE_STEP_MICROS);
    }

    static boolean isRestored(Version version) {
        return version.isRestoredReport();
    }

    static boolean isDatedWrite(Version version) {
        return isRestored(version) && (version.writeId() & DATED_WRITE_BITS) == DATED_WRITE_BITS;
    }

    /** Returns the event time of a report's version. */
    public static OptionalLong getEventTimeMillis(Version version) {
        return version.isReport() && !isDatedWrite(version)
                ? OptionalLong.of(getOrderTimeMillis(version))
                : OptionalLong.empty();
    }

    /** Returns the time against which a report is compared: the event time of a report, or the time of any other write. */
    static long getOrderTimeMillis(Version version) {
        return isRestored(version)
                ? (version.writeId() >> RESTORED_HASH_BITS) & EventTimeWrite.MAX_EVENT_TIME_MILLIS
                : version.timestampMicros() / MICROS_PER_MILLI;
    }

    /** Gives a SET or DEL, whose timestamp is far in the future, a version in which reports are compared with {@code timeMillis}. */
    void setDatedVersion(RecordBuffer write, long timeMillis) {
        long minTimestampMicros = write.getTimestampMicros() + Math.floorMod(nextWriteId, DATED_WRITE_SPREAD_MICROS);
        Version version = createRestoredVersion(timeMillis, DATED_WRITE_BITS, minTimestampMicros);
        write.setVersion(version.timestampMicros(), version.writeId(), write.getExpiresAtMillis());
    }

    /**
     * Returns whether a SET or DEL with a report history may have inherited {@code timestampMicros} from a report. One in a later
     * millisecond than the record that it replaces avoids such timestamps, except in releases before 0.6.0.
     */
    static boolean isJustAboveEventTime(long timestampMicros) {
        return timestampMicros % MICROS_PER_MILLI <= MAX_REPORT_OFFSET_MICROS;
    }

    /** A restore above a write must stay in the same millisecond, or it would replace a concurrent report of the next one. */
    private static long roundDownForRestore(long timeMicros) {
        return timeMicros - Math.max(0, timeMicros % MICROS_PER_MILLI + WRITE_STEP_MICROS + 1 - MICROS_PER_MILLI);
    }

    /** Gives the record of a SET or DEL a unique version that replaces everything that {@code query} found and a job's store at {@code reservedMicros}, and its expiry. */
    void setVersionAfter(KeyRequest write, QueryResult query, long reservedMicros, TimeBounds now) {
        RecordBuffer latest = query.getLatest();
        WriteKind kind =
                !latest.isAbsent() && latest.getVersion().hasReportHistory() ? WriteKind.AFTER_REPORT : WriteKind.PLAIN;
        long timestampMicros = Math.max(getMinTimestampMicros(query, now), reservedMicros + WRITE_STEP_MICROS);
        if (kind == WriteKind.AFTER_REPORT
                && timestampMicros / MICROS_PER_MILLI > latest.getTimestampMicros() / MICROS_PER_MILLI
                && isJustAboveEventTime(timestampMicros)) {
            timestampMicros += MAX_REPORT_OFFSET_MICROS + 1 - timestampMicros % MICROS_PER_MILLI;
        }
        write.getRecord()
                .setVersion(timestampMicros, kind.createWriteId(nextWriteId++ << 1), write.computeExpiresAtMillis(now));
    }
}
