package dev.tessaline.core.repair.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.wire.Encodable;

/** The 64-bit hashes that replicas compare. They are part of the wire format. */
public final class Fingerprints {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Fingerprints() {}

    /** Identifies one write: its key, its version, and whether it is a tombstone. */
    public static long hashHeader(RecordHeader header) {
        long keyHash = HASHER.hashBytesToLong(header.key().getBytes());
        Version version = header.version().combineWithExpiry(header.expiresAtMillis());
        return HASHER.hashLongLongLongToLong(
                header.tombstone() ? ~keyHash : keyHash, version.timestampMicros(), version.writeId());
    }

    public static long hashEncoding(Encodable value) {
        return HASHER.hashBytesToLong(value.toBytes());
    }
}
