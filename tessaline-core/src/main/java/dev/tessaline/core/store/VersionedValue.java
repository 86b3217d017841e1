package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a replica holds for one key. Nobody modifies the array.
 *
 * @param value null for a tombstone
 * @param expiresAtMillis Unix time of the expiry, or {@link #NO_EXPIRY}. Since feature level 4, the tombstone of an expired value keeps
 *     it to delay its purge, unless it is permanent.
 */
@SuppressWarnings("ArrayRecordComponent") // A wrapper would cost an allocation per request; equals compares contents.
public record VersionedValue(Version version, byte @Nullable [] value, long expiresAtMillis) implements Encodable {
    public static final int MAX_VALUE_BYTES = 8 << 20;
    public static final long NO_EXPIRY = 0;

    /** Stands for the length plus one of a tombstone that has an expiry. Since feature level 4. */
    public static final int EXPIRED_TOMBSTONE_CODE = MAX_VALUE_BYTES + 2;

    public VersionedValue(Version version, byte @Nullable [] value, long expiresAtMillis) {
        this.version = version;
        this.value = value;
        this.expiresAtMillis = value == null && version.hasReportHistory() ? NO_EXPIRY : expiresAtMillis;
    }

    public static VersionedValue createTombstone(Version version) {
        return new VersionedValue(version, null, NO_EXPIRY);
    }

    public static VersionedValue decode(WireReader reader) {
        Version version = Version.decode(reader);
        int lengthPlusOne = reader.readVarInt(EXPIRED_TOMBSTONE_CODE);
        if (lengthPlusOne == EXPIRED_TOMBSTONE_CODE) {
            return new VersionedValue(version, null, reader.readVarLong());
        }
        return lengthPlusOne == 0
                ? createTombstone(version)
                : new VersionedValue(version, reader.readRaw(lengthPlusOne - 1), reader.readVarLong());
    }

    /** Returns whether this record replaces {@code other} under the {@link MergeRule}. */
    public boolean supersedes(@Nullable VersionedValue other) {
        var record = new RecordBuffer();
        var otherRecord = new RecordBuffer();
        record.setRecord(this);
        otherRecord.setRecord(other);
        return record.supersedes(otherRecord);
    }

    /** Returns what a replica that holds {@code present} keeps after it has received this record. */
    public VersionedValue mergeInto(@Nullable VersionedValue present) {
        if (present == null) {
            return this;
        }
        return supersedes(present) ? inheritReportHistory(present.version) : present.inheritReportHistory(version);
    }

    /** Returns this record with the report history of {@code earlier}, the version of a record that it supersedes. */
    public VersionedValue inheritReportHistory(Version earlier) {
        return version.inheritsReportHistory(earlier)
                ? new VersionedValue(version.inheritReportHistory(earlier), value, expiresAtMillis)
                : this;
    }

    public boolean isTombstone() {
        return value == null;
    }

    public int getValueLength() {
        return value == null ? 0 : value.length;
    }

    @Override
    public void encode(WireWriter writer) {
        version.encode(writer);
        if (value == null) {
            encodeTombstone(writer, expiresAtMillis);
        } else {
            writer.writeVarInt(value.length + 1);
            writer.writeRaw(value, 0, value.length);
            writer.writeVarLong(expiresAtMillis);
        }
    }

    /** Writes what follows the version of a tombstone. */
    public static void encodeTombstone(WireWriter writer, long expiresAtMillis) {
        if (expiresAtMillis == NO_EXPIRY) {
            writer.writeVarInt(0);
        } else {
            writer.writeVarInt(EXPIRED_TOMBSTONE_CODE);
            writer.writeVarLong(expiresAtMillis);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VersionedValue that
                && version.equals(that.version)
                && expiresAtMillis == that.expiresAtMillis
                && Arrays.equals(value, that.value);
    }

    @Override
    public int hashCode() {
        return version.hashCode();
    }

    @Override
    public String toString() {
        return version + (value == null ? " tombstone" : " " + value.length + " bytes");
    }
}
