package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Entries of a change log, either all with their headers or all without. Nobody modifies the array.
 *
 * <p>Layout: {@code sizeBytes:varint (fingerprint:8 headerBytes:4 header)* fingerprint:8*}, which ends its message. A list
 * with headers uses only the first part, and a list without headers only the last.
 */
public final class ChangeList implements Encodable {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int TYPICAL_BYTES_WITHOUT_KEY = 40;

    private final long[] fingerprints;
    private final List<RecordHeader> headers;

    private ChangeList(long[] fingerprints, List<RecordHeader> headers) {
        this.fingerprints = fingerprints;
        this.headers = headers;
    }

    public static ChangeList of(List<RecordHeader> headers) {
        return new ChangeList(
                headers.stream().mapToLong(RecordHeader::computeFingerprint).toArray(), headers);
    }

    public static ChangeList ofFingerprints(long[] fingerprints) {
        return new ChangeList(fingerprints, List.of());
    }

    /** Returns about the encoded size of a list of {@code headers}. */
    public static long estimateBytes(List<RecordHeader> headers) {
        return headers.stream()
                .mapToLong(header -> TYPICAL_BYTES_WITHOUT_KEY
                        + header.key().getBytes().length
                        + header.extension().estimateSizeBytes())
                .sum();
    }

    static ChangeList decode(WireReader reader) {
        WireReader entries = reader.readSlice(reader.readVarInt());
        if (entries.getRemainingBytes() == 0) {
            long[] fingerprints = new long[reader.getRemainingBytes() / Long.BYTES];
            int sizeBytes = Long.BYTES * fingerprints.length;
            ByteBuffer.wrap(reader.getBuffer(), reader.skip(sizeBytes), sizeBytes)
                    .asLongBuffer()
                    .get(fingerprints);
            return ofFingerprints(fingerprints);
        }
        long[] fingerprints = new long[entries.getRemainingBytes() / PREFIX_BYTES];
        List<RecordHeader> headers = new ArrayList<>();
        while (entries.getRemainingBytes() > 0) {
            long fingerprint = entries.readLong();
            RecordHeader header = entries.readSlice(entries.readInt()).read(RecordHeader::decode);
            fingerprints[headers.size()] = fingerprint;
            headers.add(header);
        }
        return new ChangeList(Arrays.copyOf(fingerprints, headers.size()), headers);
    }

    public long[] getFingerprints() {
        return fingerprints;
    }

    public List<RecordHeader> getHeaders() {
        return headers;
    }

    public boolean omitsHeaders() {
        return headers.size() < fingerprints.length;
    }

    @Override
    public void encode(WireWriter writer) {
        if (headers.isEmpty()) {
            writer.writeVarInt(0);
            writer.writeLongs(fingerprints);
            return;
        }
        WireWriter entries = new WireWriter(64 * (fingerprints.length + 1));
        for (int index = 0; index < fingerprints.length; index++) {
            entries.writeLong(fingerprints[index]);
            entries.writeInt(0);
            int startOffset = entries.size();
            headers.get(index).encode(entries);
            entries.setInt(startOffset - Integer.BYTES, entries.size() - startOffset);
        }
        writer.writeVarInt(entries.size());
        writer.writeRaw(entries.getBuffer(), 0, entries.size());
    }
}
