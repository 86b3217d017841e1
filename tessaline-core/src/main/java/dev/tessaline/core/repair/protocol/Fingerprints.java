package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Encodable;

/** The 64-bit hashes that replicas compare. They are part of the wire format. */
public final class Fingerprints {
    private Fingerprints() {}

    /** See {@link RecordHeader#computeFingerprint()}. */
    public static long hashHeader(RecordHeader header) {
        return header.computeFingerprint();
    }

    public static long hashEncoding(Encodable value) {
        return RecordHeader.HASHER.hashBytesToLong(value.toBytes());
    }
}
