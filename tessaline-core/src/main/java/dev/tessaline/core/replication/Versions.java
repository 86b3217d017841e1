package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.OptionalLong;

/**
 * Creates the versions of writes. The sign of the write id tells the two kinds apart: SET and DEL use non-negative ids
 * that count up from a random value, and SETNEWER uses a negative hash of its contents, so that a repeated report has
 * the same version. An instance is confined to one data loop.
 */
public final class Versions {
    private static final long MICROS_PER_MILLI = 1000;

    private final Clock clock;
    private long nextWriteId;

    Versions(Environment environment) {
        this.clock = environment.clock();
        this.nextWriteId = environment.random().nextLong();
    }

    /** Returns the version under which SETNEWER stores these arguments. */
    public static Version createEventVersion(long eventTimeMillis, byte[] value, long expiresAtMillis) {
        if (eventTimeMillis < 0 || eventTimeMillis > KeyValueService.MAX_EVENT_TIME_MILLIS) {
            throw new IllegalArgumentException("eventTimeMillis must be in [0, %d], got %d"
                    .formatted(KeyValueService.MAX_EVENT_TIME_MILLIS, eventTimeMillis));
        }
        long hash = Hashing.xxh3_64().hashLongLongToLong(Hashing.xxh3_64().hashBytesToLong(value), expiresAtMillis);
        return new Version(eventTimeMillis * MICROS_PER_MILLI, hash | Long.MIN_VALUE);
    }

    /** Returns the event time of a version that SETNEWER created. */
    public static OptionalLong getEventTimeMillis(Version version) {
        return version.writeId() < 0
                ? OptionalLong.of(version.timestampMicros() / MICROS_PER_MILLI)
                : OptionalLong.empty();
    }

    /** Returns a unique version whose timestamp is above {@code highestTimestampMicros}. */
    Version createVersionAbove(long highestTimestampMicros) {
        return new Version(
                Math.max(clock.getWallTimeMicros(), highestTimestampMicros + 1), nextWriteId++ & Long.MAX_VALUE);
    }

    /** Returns whether this node's clock has reached {@code expiresAtMillis}. */
    boolean isExpired(long expiresAtMillis) {
        return expiresAtMillis != VersionedValue.NO_EXPIRY
                && expiresAtMillis <= clock.getWallTimeMicros() / MICROS_PER_MILLI;
    }
}
