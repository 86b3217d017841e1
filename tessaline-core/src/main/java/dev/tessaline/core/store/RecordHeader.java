package dev.tessaline.core.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A stored record without the bytes of its value. */
public record RecordHeader(Key key, Version version, boolean tombstone, long expiresAtMillis) implements Encodable {
    /** The hash function of fingerprints, which are part of the wire and backup formats. */
    public static final Hasher64 HASHER = Hashing.xxh3_64();

    public static RecordHeader decode(WireReader reader) {
        return new RecordHeader(Key.decode(reader), Version.decode(reader), reader.readBoolean(), reader.readVarLong());
    }

    public boolean supersedes(@Nullable RecordHeader other) {
        return other == null
                || MergeRule.supersedes(
                        version,
                        MergeRule.getEndMillis(tombstone, expiresAtMillis),
                        other.version,
                        MergeRule.getEndMillis(other.tombstone, other.expiresAtMillis));
    }

    /** Returns whether merging this record changes {@code present}: it replaces it, or gives it a report history. */
    public boolean changes(@Nullable RecordHeader present) {
        return present == null || supersedes(present) || present.version.inheritsReportHistory(version);
    }

    /** Like {@link #changes}, but also true if only the values can tell. */
    public boolean mayChange(@Nullable RecordHeader present) {
        return changes(present) || (isRestoredValue() && equals(present));
    }

    /** See {@link RecordBuffer#isRestoredValue}. */
    public boolean isRestoredValue() {
        return !tombstone && version.isRestoredReport();
    }

    /** Returns whether this is a tombstone that is never purged. */
    public boolean isPermanentTombstone() {
        return tombstone && version.hasReportHistory();
    }

    /** Returns the Unix time from which the age of this record counts toward its purge, or {@link Long#MAX_VALUE} for never. */
    public long getPurgeDueMillis() {
        return computePurgeDueMillis(version, tombstone, expiresAtMillis);
    }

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

    /** Returns a hash that identifies the write: its key, its version, and whether it is a tombstone. */
    public long computeFingerprint() {
        return computeFingerprint(
                HASHER.hashBytesToLong(key.getBytes()),
                version.timestampMicros(),
                version.writeId(),
                tombstone,
                expiresAtMillis);
    }

    /** Like {@link #computeFingerprint()}, without objects. {@code keyHash} is the {@link #HASHER}'s hash of the key's bytes. */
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
        writer.writeBoolean(tombstone);
        writer.writeVarLong(expiresAtMillis);
    }
}
