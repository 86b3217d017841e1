package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The expiry that a client states for a write.
 *
 * @param millis a time to live if {@code relative}, otherwise a Unix time or {@link VersionedValue#NO_EXPIRY}
 */
public record Expiry(long millis, boolean relative) implements Encodable {
    public static final Expiry NONE = ofUnixTime(VersionedValue.NO_EXPIRY);

    public static Expiry ofUnixTime(long expiresAtMillis) {
        return new Expiry(expiresAtMillis, false);
    }

    public static Expiry ofTimeToLive(long timeToLiveMillis) {
        return new Expiry(timeToLiveMillis, true);
    }

    public static Expiry decode(WireReader reader) {
        return new Expiry(reader.readVarLong(), reader.readBoolean());
    }

    /** Returns whether a record with {@code expiresAtMillis} has expired at every time in {@code now}. */
    public static boolean isExpired(long expiresAtMillis, TimeBounds now) {
        return expiresAtMillis != VersionedValue.NO_EXPIRY && expiresAtMillis <= now.getEarliestMillis();
    }

    /** Returns whether a record with {@code expiresAtMillis} has expired at some time in {@code now}. */
    static boolean mayBeExpired(long expiresAtMillis, TimeBounds now) {
        return expiresAtMillis != VersionedValue.NO_EXPIRY && expiresAtMillis <= now.getLatestMillis();
    }

    /** Returns the {@code expiresAtMillis} of a record that is written at {@code nowMillis}. */
    public long toUnixTime(long nowMillis) {
        return relative ? nowMillis + Math.min(millis, Long.MAX_VALUE - Math.max(0, nowMillis)) : millis;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(millis);
        writer.writeBoolean(relative);
    }
}
