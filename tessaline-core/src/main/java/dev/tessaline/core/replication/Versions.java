package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Creates the versions of writes. An instance is confined to one data loop.
 *
 * <pre>
 * Write     Timestamp                                   Write id, besides its {@link WriteKind}
 * SET       cluster time, or above the queried record   a counter that starts at a random value, then a 0
 * Proposal  see {@link Contention}                      the same counter
 * Report    the event time, a whole millisecond         a hash of the arguments
 * </pre>
 */
public final class Versions {
    /** A write is at least this far above the record that it found, so a delayed store of a job of 0.6.0 loses. */
    public static final long WRITE_STEP_MICROS = 3;

    private static final long MICROS_PER_MILLI = 1000;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private static final int RECENT_BALLOT_COUNT = 4096;

    private final @Nullable Version[] recentBallots = new Version[RECENT_BALLOT_COUNT];

    private long nextWriteId;

    Versions(Environment environment) {
        nextWriteId = environment.random().nextLong();
    }

    /** Returns a version that depends only on the client's arguments, so that a repeated report has the same one. */
    static Version createReportVersion(long eventTimeMillis, byte[] value, int valueLength, Expiry expiry) {
        long statedExpiry = expiry.relative() ? -expiry.millis() : expiry.millis();
        long hash = HASHER.hashLongLongToLong(HASHER.hashBytesToLong(value, 0, valueLength), statedExpiry);
        return new Version(eventTimeMillis * MICROS_PER_MILLI, WriteKind.REPORT.createWriteId(hash));
    }

    /** Gives the record of {@code report} its version, and its expiry as of {@code now}. */
    static void setReportVersion(KeyRequest report, TimeBounds now) {
        RecordBuffer record = report.getRecord();
        Version version = createReportVersion(
                report.getEventTimeMillis(), record.getValueBytes(), record.getValueLength(), report.getExpiry());
        record.setVersion(version.timestampMicros(), version.writeId(), report.computeExpiresAtMillis(now));
    }

    /** Returns the lowest timestamp of a blind write that replaces everything that {@code query} found. */
    static long getMinWriteMicros(QueryResult query, TimeBounds now) {
        long highestMicros =
                Math.max(query.getHighestTimestampMicros(), query.getPromise().timestampMicros());
        return Math.max(now.earliestMicros(), highestMicros + WRITE_STEP_MICROS);
    }

    /** Returns a unique version in the millisecond of {@code minMicros}, for a blind write that replaces {@code latest}. */
    Version createBlindVersion(long minMicros, RecordBuffer latest) {
        if (latest.isAbsent() || !latest.getVersion().hasReportHistory()) {
            return new Version(minMicros, createWriteId(WriteKind.PLAIN));
        }
        // Only a write that takes its millisecond from a report is just above an event time.
        long startMicros = minMicros - minMicros % MICROS_PER_MILLI;
        return new Version(
                startMicros > latest.getTimestampMicros()
                        ? Math.max(minMicros, startMicros + Version.MAX_REPORT_OFFSET_MICROS + 1)
                        : minMicros,
                createWriteId(WriteKind.AFTER_REPORT));
    }

    /** A blind write that takes a future millisecond from {@code latest} states when it was made, and whence its floor stems. */
    static RecordExtension createBlindExtension(Version version, RecordBuffer latest, TimeBounds now) {
        if (version.timestampMicros() / MICROS_PER_MILLI <= now.getLatestMillis() + ClusterClock.TOLERANCE.toMillis()) {
            return RecordExtension.NONE;
        }
        boolean floorSetByReport =
                latest.getExtension().getWriteInfo(latest.getVersion()).floorSetByReport();
        return new RecordExtension(
                Version.NONE,
                new WriteInfo(
                        version, floorSetByReport, OptionalLong.empty(), now.latestMicros(), OptionalLong.empty()),
                null);
    }

    Version createBallot(long timestampMicros) {
        var ballot = new Version(timestampMicros, createWriteId(WriteKind.PLAIN));
        recentBallots[getRecentIndex(ballot)] = ballot;
        return ballot;
    }

    /** Returns true only if this instance has created {@code ballot}. It forgets old ones. */
    boolean isOwnBallot(Version ballot) {
        return ballot.equals(recentBallots[getRecentIndex(ballot)]);
    }

    private static int getRecentIndex(Version ballot) {
        return (int) (ballot.writeId() >> 1) & (RECENT_BALLOT_COUNT - 1);
    }

    private long createWriteId(WriteKind kind) {
        return kind.createWriteId(nextWriteId++ << 1);
    }
}
