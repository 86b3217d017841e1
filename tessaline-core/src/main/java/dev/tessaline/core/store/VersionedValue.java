package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a replica holds for one key. Nobody modifies the array.
 *
 * @param value null for a tombstone
 * @param expiresAtMillis Unix time of the expiry, or {@link #NO_EXPIRY}. Since feature level 4, the tombstone of an expired value keeps
 *     it to delay its purge, unless it is permanent.
 */
@SuppressWarnings("ArrayRecordComponent") // A wrapper would cost an allocation per request; equals compares contents.
public record VersionedValue(Version version, byte @Nullable [] value, long expiresAtMillis, RecordExtension extension)
        implements Encodable {
    public static final int MAX_VALUE_BYTES = 8 << 20;
    public static final long NO_EXPIRY = 0;

    /** Stands for the length plus one of a tombstone that has an expiry. Since feature level 4. */
    public static final int EXPIRED_TOMBSTONE_CODE = MAX_VALUE_BYTES + 2;

    /** Precedes an extension, which the length plus one then follows. Since feature level 5. */
    public static final int EXTENSION_CODE = MAX_VALUE_BYTES + 3;

    /** Creates a record without an extension. */
    public VersionedValue(Version version, byte @Nullable [] value, long expiresAtMillis) {
        this(version, value, expiresAtMillis, RecordExtension.NONE);
    }

    public VersionedValue(Version version, byte @Nullable [] value, long expiresAtMillis, RecordExtension extension) {
        this.extension = extension;
        this.version = version;
        this.value = value;
        this.expiresAtMillis = value == null && version.hasReportHistory() ? NO_EXPIRY : expiresAtMillis;
    }

    public static VersionedValue createTombstone(Version version) {
        return new VersionedValue(version, null, NO_EXPIRY);
    }

    /** Returns the record that a prepare stores. */
    public static VersionedValue createPlaceholder(Version promise) {
        return new VersionedValue(Version.NONE, null, NO_EXPIRY, RecordExtension.ofPromise(promise));
    }

    public static VersionedValue decode(WireReader reader) {
        Version version = Version.decode(reader);
        RecordExtension extension = RecordExtension.NONE;
        int lengthPlusOne = reader.readVarInt(EXTENSION_CODE);
        if (lengthPlusOne == EXTENSION_CODE) {
            extension = RecordExtension.decode(reader);
            lengthPlusOne = reader.readVarInt(EXPIRED_TOMBSTONE_CODE);
        }
        if (lengthPlusOne == 0 || lengthPlusOne == EXPIRED_TOMBSTONE_CODE) {
            return new VersionedValue(version, null, lengthPlusOne == 0 ? NO_EXPIRY : reader.readVarLong(), extension);
        }
        return new VersionedValue(version, reader.readRaw(lengthPlusOne - 1), reader.readVarLong(), extension);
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
        return supersedes(present)
                ? inheritReportHistory(present.version).inheritPromise(present.extension)
                : present.inheritReportHistory(version).inheritPromise(extension);
    }

    /** Returns this record with the report history of {@code earlier}, the version of a record that it supersedes. */
    public VersionedValue inheritReportHistory(Version earlier) {
        return version.inheritsReportHistory(earlier)
                ? new VersionedValue(version.inheritReportHistory(earlier), value, expiresAtMillis, extension)
                : this;
    }

    /** Returns this record with the promise of {@code loser}, if that is higher. */
    public VersionedValue inheritPromise(RecordExtension loser) {
        return loser.raisesPromiseOf(extension) ? withExtension(extension.inheritPromise(loser)) : this;
    }

    public VersionedValue withExtension(RecordExtension newExtension) {
        return new VersionedValue(version, value, expiresAtMillis, newExtension);
    }

    /** Returns whether this stands for a key that has only a promise. Clients see it as no record. */
    public boolean isPlaceholder() {
        return version.isNone();
    }

    public boolean hasOpenPromise() {
        return extension.hasOpenPromise(version);
    }

    public WriteInfo getWriteInfo() {
        return extension.getWriteInfo(version);
    }

    public OptionalLong getEventTimeMillis() {
        return extension.getEventTimeMillis(version);
    }

    public boolean isTombstone() {
        return value == null;
    }

    public boolean isHash() {
        return value != null && extension.valueType() == ValueType.HASH;
    }

    public int getValueLength() {
        return value == null ? 0 : value.length;
    }

    @Override
    public void encode(WireWriter writer) {
        version.encode(writer);
        encodeExtension(writer, extension);
        if (value == null) {
            encodeTombstone(writer, expiresAtMillis);
        } else {
            writer.writeVarInt(value.length + 1);
            writer.writeRaw(value, 0, value.length);
            writer.writeVarLong(expiresAtMillis);
        }
    }

    /** Writes what follows the version of a record with {@code extension}, which for none is nothing. */
    public static void encodeExtension(WireWriter writer, RecordExtension extension) {
        if (!extension.isNone()) {
            writer.writeVarInt(EXTENSION_CODE);
            extension.encode(writer);
        }
    }

    /** Writes what follows the version and the extension of a tombstone. */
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
                && extension.equals(that.extension)
                && Arrays.equals(value, that.value);
    }

    @Override
    public int hashCode() {
        return version.hashCode();
    }

    @Override
    public String toString() {
        return version
                + (value == null ? " tombstone" : " " + value.length + " bytes")
                + (extension.isNone() ? "" : " " + extension);
    }
}
