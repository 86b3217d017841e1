package dev.tessaline.core.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A stored record without the bytes of its value. */
public record RecordHeader(Key key, Version version, boolean tombstone, long expiresAtMillis, RecordExtension extension)
        implements Encodable {
    /** The hash function of fingerprints, which are part of the wire and backup formats. */
    public static final Hasher64 HASHER = Hashing.xxh3_64();

    private static final int TOMBSTONE_FLAG = 1;

    /** Since feature level 5. */
    private static final int EXTENSION_FLAG = 2;

    /** Creates a header without an extension. */
    public RecordHeader(Key key, Version version, boolean tombstone, long expiresAtMillis) {
        this(key, version, tombstone, expiresAtMillis, RecordExtension.NONE);
    }

    public static RecordHeader decode(WireReader reader) {
        Key key = Key.decode(reader);
        Version version = Version.decode(reader);
        int flags = reader.readVarInt(TOMBSTONE_FLAG | EXTENSION_FLAG);
        return new RecordHeader(
                key,
                version,
                (flags & TOMBSTONE_FLAG) != 0,
                reader.readVarLong(),
                (flags & EXTENSION_FLAG) != 0 ? RecordExtension.decode(reader) : RecordExtension.NONE);
    }

    public boolean supersedes(@Nullable RecordHeader other) {
        return other == null
                || MergeRule.supersedes(
                        version,
                        MergeRule.getEndMillis(tombstone, expiresAtMillis),
                        other.version,
                        MergeRule.getEndMillis(other.tombstone, other.expiresAtMillis));
    }

    /** Returns whether merging this record changes {@code present}: it replaces it, or gives it a report history or a higher promise. */
    public boolean changes(@Nullable RecordHeader present) {
        return present == null
                || supersedes(present)
                || present.version.inheritsReportHistory(version)
                || extension.raisesPromiseOf(present.extension);
    }

    /** Returns whether a purge of {@code purged} erases this record. A prepare may have arrived since that was read. */
    public boolean isErasedBy(RecordHeader purged) {
        return !hasOpenPromise() && !supersedes(purged);
    }

    /** Like {@link #changes}, but also true if only the values can tell. */
    public boolean mayChange(@Nullable RecordHeader present) {
        return changes(present)
                || (isRestoredValue()
                        && present != null
                        && !present.tombstone
                        && version.equals(present.version)
                        && expiresAtMillis == present.expiresAtMillis);
    }

    /** See {@link RecordBuffer#isRestoredValue}. */
    public boolean isRestoredValue() {
        return !tombstone && version.isRestoredReport();
    }

    /** See {@link VersionedValue#isPlaceholder}. */
    public boolean isPlaceholder() {
        return version.isNone();
    }

    public boolean hasOpenPromise() {
        return extension.hasOpenPromise(version);
    }

    public OptionalLong getEventTimeMillis() {
        return extension.getEventTimeMillis(version);
    }

    public boolean isHash() {
        return !tombstone && extension.valueType() == ValueType.HASH;
    }

    /** Returns whether this is a tombstone that is never purged. */
    public boolean isPermanentTombstone() {
        return tombstone && version.hasReportHistory();
    }

    /** Returns the Unix time from which the age of this record counts toward its purge, or {@link Long#MAX_VALUE} for never. */
    public long getPurgeDueMillis() {
        return computePurgeDueMillis(version, tombstone, expiresAtMillis, extension.promise());
    }

    /** An open {@code promise} prevents the purge, and is due at once: the sweeper measures its age itself. */
    public static long computePurgeDueMillis(
            Version version, boolean tombstone, long expiresAtMillis, Version promise) {
        return promise.outbids(version) ? 0 : computePurgeDueMillis(version, tombstone, expiresAtMillis);
    }

    /** For a record without an open promise. */
    public static long computePurgeDueMillis(Version version, boolean tombstone, long expiresAtMillis) {
        if (!tombstone) {
            return expiresAtMillis == VersionedValue.NO_EXPIRY
                    ? Long.MAX_VALUE
                    : Math.max(expiresAtMillis, version.timestampMicros() / 1000);
        }
        if (version.hasReportHistory()) {
            return Long.MAX_VALUE;
        }
        return version.isPendingErasure() ? 0 : Math.max(expiresAtMillis, version.timestampMicros() / 1000);
    }

    /** Returns a hash that identifies the key's state: its key, its version, whether it is a tombstone, and its promise. */
    public long computeFingerprint() {
        long keyHash = HASHER.hashBytesToLong(key.getBytes());
        return addPromise(
                computeFingerprint(keyHash, version.timestampMicros(), version.writeId(), tombstone, expiresAtMillis),
                extension.promise());
    }

    /** Returns the fingerprint of a record that has {@code promise}, from that of the record without one. */
    public static long addPromise(long fingerprint, Version promise) {
        return promise.isNone()
                ? fingerprint
                : HASHER.hashLongLongLongToLong(fingerprint, promise.timestampMicros(), promise.writeId());
    }

    /** Like {@link #computeFingerprint()} without a promise, and without objects. {@code keyHash} is the {@link #HASHER}'s hash of the key's bytes. */
    public static long computeFingerprint(
            long keyHash, long timestampMicros, long writeId, boolean tombstone, long expiresAtMillis) {
        return HASHER.hashLongLongLongToLong(
                tombstone ? ~keyHash : keyHash, timestampMicros, Version.combineWithExpiry(writeId, expiresAtMillis));
    }

    /**
     * Returns the fingerprint of a {@linkplain #isRestoredValue restored value} in a change log. It differs from that of its header, in
     * which a change of the write id can cancel one of the expiry.
     */
    public static long addValueChecksum(long fingerprint, long expiresAtMillis, int valueCrc32c) {
        return HASHER.hashLongLongLongToLong(fingerprint, expiresAtMillis, valueCrc32c);
    }

    @Override
    public void encode(WireWriter writer) {
        key.encode(writer);
        version.encode(writer);
        writer.writeVarInt((tombstone ? TOMBSTONE_FLAG : 0) | (extension.isNone() ? 0 : EXTENSION_FLAG));
        writer.writeVarLong(expiresAtMillis);
        if (!extension.isNone()) {
            extension.encode(writer);
        }
    }
}
