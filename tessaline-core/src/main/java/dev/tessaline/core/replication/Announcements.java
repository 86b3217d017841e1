package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import org.jspecify.annotations.Nullable;

/**
 * Creates the record by which a job makes a key {@linkplain Versions#announcesReservations announce reservations}. It has the
 * contents and the timestamp of the key's record, and a higher write id. So it changes no answer, and however late it arrives, it
 * loses to every write that follows that record.
 */
final class Announcements {
    private static final long MILLIS_PER_SECOND = 1000;

    private Announcements() {}

    /**
     * Returns null if the record of {@code read} announces reservations already.
     *
     * @param permanent whether it must be a report history, which even a concurrent SET inherits
     */
    static @Nullable VersionedValue createAnnouncement(JobRead read, boolean permanent) {
        VersionedValue current = read.getStoredRecord().value();
        if (current == null || current.version().isPendingErasure()) {
            // The lowest version, since a first report may have any event time.
            return permanent
                    ? VersionedValue.createTombstone(new Version(0, WriteKind.REPORT.createWriteId(0)))
                    : createTombstone(read, 0);
        }
        Version version = current.version();
        if (version.getKind() == WriteKind.REPORT || version.getKind() == WriteKind.AFTER_REPORT) {
            return null;
        }
        // A read does not store an inherited history again, so only one replica may have it.
        if (permanent || version.hasReportHistory()) {
            return createCopy(read, current, WriteKind.AFTER_REPORT.createWriteId(version.writeId() & ~1L));
        }
        if (read.isAbsent(current)) {
            return createTombstone(read, version.timestampMicros());
        }
        return Versions.announcesReservations(version)
                ? null
                : createCopy(read, current, Versions.createJobWriteId(version.writeId()));
    }

    private static VersionedValue createCopy(JobRead read, VersionedValue current, long writeId) {
        return new VersionedValue(
                new Version(current.version().timestampMicros(), writeId),
                read.isAbsent(current) ? null : current.value(),
                current.expiresAtMillis());
    }

    /** It counts as having expired now. The round that purges it reaches that time, and so does every later SET or DEL. */
    private static VersionedValue createTombstone(JobRead read, long timestampMicros) {
        long seconds = read.getStoredRecord().time().getEarliestMillis() / MILLIS_PER_SECOND;
        return new VersionedValue(
                new Version(timestampMicros, Versions.createJobWriteId(seconds << 1)),
                null,
                seconds * MILLIS_PER_SECOND);
    }
}
