package dev.tessaline.core.backup;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.StoredRecord;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The two versions under which a key gets its record from a backup. {@link KeyReplacer} explains why they are safe.
 *
 * @param sourceReplicatedRound of the read from which the versions follow
 */
record Replacement(Version provisionalVersion, Version finalVersion, long sourceReplicatedRound) {

    /** The lowest bit of a write id that {@link WriteKind} leaves free. */
    private static final long PROVISIONAL_FLAG = 2;

    /** Returns whether {@code stored} reads like {@code expected} at {@code now}. */
    static boolean hasSameState(@Nullable VersionedValue stored, VersionedValue expected, TimeBounds now) {
        if (stored == null || isAbsent(stored, now)) {
            return isAbsent(expected, now);
        }
        return Versions.hasSameContents(stored, expected);
    }

    /** Returns null if {@code stored} needs no write to become and stay {@code expected}. {@code now} must be known. */
    static @Nullable Replacement planReplacement(StoredRecord stored, VersionedValue expected, TimeBounds now) {
        VersionedValue current = stored.value();
        if (hasSameState(current, expected, now) && isSettled(current, expected, now)) {
            return null;
        }
        // A provisional report announces the timestamp of its final version.
        long currentMicros = Math.max(
                stored.getTimestampMicros(), current == null ? 0 : getEventTimestampMicros(current.version(), now));
        Version provisional = createVersion(current, expected, currentMicros + 1, PROVISIONAL_FLAG);
        long finalMicros = Math.max(provisional.timestampMicros() + 1, getEventTimestampMicros(provisional, now));
        return new Replacement(
                provisional, createVersion(current, expected, finalMicros, 0), stored.sourceReplicatedRound());
    }

    /**
     * Returns the timestamp with which {@code version} rejects the reports up to its event time. That matters if the backup is of
     * another cluster, and ahead of the key. A timestamp in the future would also supersede later writes, so it is limited.
     */
    private static long getEventTimestampMicros(Version version, TimeBounds now) {
        return Math.min(
                Versions.getEventTimeMillis(version).orElse(0) * 1000,
                now.earliestMicros() - ClusterClock.MAX_WRITER_SKEW_MICROS);
    }

    /** A tombstone is restored as a report that has expired. */
    private static OptionalLong getEventTimeMillis(VersionedValue record) {
        return record.isTombstone()
                ? OptionalLong.of(
                        Math.min(record.version().timestampMicros() / 1000, EventTimeWrite.MAX_EVENT_TIME_MILLIS))
                : Versions.getEventTimeMillis(record.version());
    }

    /** A record that reads as expected may still lack a report history, depend on the clock, or precede a paused job's store. */
    private static boolean isSettled(@Nullable VersionedValue current, VersionedValue expected, TimeBounds now) {
        if (current == null || current.version().isPendingErasure()) {
            return !expected.version().hasReportHistory();
        }
        Version version = current.version();
        if (version.equals(createVersion(current, expected, version.timestampMicros(), PROVISIONAL_FLAG))) {
            return false;
        }
        boolean rejectsLateReports = !expected.version().hasReportHistory()
                || (version.hasReportHistory()
                        && version.timestampMicros() / 1000
                                >= expected.version().timestampMicros() / 1000);
        return !isAbsent(current, now) || (current.isTombstone() && rejectsLateReports);
    }

    /** The write id is a hash of {@code expected}, so every node that repeats a replacement stores the same records. */
    private static Version createVersion(
            @Nullable VersionedValue current, VersionedValue expected, long timestampMicros, long flag) {
        byte[] value = expected.value();
        long hash = value == null ? 0 : Versions.hashContents(value, expected.expiresAtMillis());
        long uniqueBits = (hash << 2) | flag;
        OptionalLong eventTimeMillis = getEventTimeMillis(expected);
        if (eventTimeMillis.isPresent()) {
            return Versions.createRestoredVersion(
                    new Version(eventTimeMillis.getAsLong() * 1000, uniqueBits), timestampMicros);
        }
        boolean hasHistory = expected.version().hasReportHistory()
                || (current != null && current.version().hasReportHistory());
        return new Version(
                timestampMicros, (hasHistory ? WriteKind.AFTER_REPORT : WriteKind.PLAIN).createWriteId(uniqueBits));
    }

    private static boolean isAbsent(VersionedValue record, TimeBounds now) {
        return record.isTombstone() || Expiry.isExpired(record.expiresAtMillis(), now);
    }
}
