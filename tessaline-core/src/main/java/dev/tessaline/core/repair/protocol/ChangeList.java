package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Entries of a change log in encoded form, so that buffering, forwarding and checking them allocates nothing per entry.
 * Immutable.
 *
 * <p>An entry is {@code fingerprint:8 length:4 header}, and a header begins with its token. A list for a peer may omit its headers.
 */
public final class ChangeList implements Encodable {
    private static final int HEADER_OFFSET = Long.BYTES + Integer.BYTES;

    private final ByteBuffer entries;

    private ChangeList(byte[] buffer, int sizeBytes) {
        this.entries = ByteBuffer.wrap(buffer, 0, sizeBytes);
    }

    public static ChangeList of(List<RecordHeader> headers) {
        WireWriter writer = new WireWriter(64 * (headers.size() + 1));
        for (RecordHeader header : headers) {
            writer.writeLong(Fingerprints.hashHeader(header));
            writer.writeInt(0);
            int startOffset = writer.size();
            header.encode(writer);
            writer.setInt(startOffset - Integer.BYTES, writer.size() - startOffset);
        }
        return new ChangeList(writer.toByteArray(), writer.size());
    }

    /** Concatenates the entries of {@code lists} whose token is in {@code ranges}. */
    public static ChangeList select(List<ChangeList> lists, RangeSet ranges, boolean fingerprintsOnly) {
        double expectedBytes = lists.stream().mapToInt(ChangeList::getSizeBytes).sum() * ranges.getRingFraction();
        WireWriter writer = new WireWriter((int) (expectedBytes * (fingerprintsOnly ? 0.3 : 1.1)) + 256);
        for (ChangeList list : lists) {
            for (int offset = 0; offset < list.getSizeBytes(); offset = list.getNextOffset(offset)) {
                if (ranges.contains(list.entries.getLong(offset + HEADER_OFFSET))) {
                    list.copyEntry(offset, writer, fingerprintsOnly);
                }
            }
        }
        return new ChangeList(writer.getBuffer(), writer.size());
    }

    static ChangeList decode(WireReader reader) {
        byte[] bytes = reader.readBytes();
        WireReader validator = new WireReader(bytes);
        while (validator.getRemainingBytes() > 0) {
            validator.skip(Long.BYTES);
            int headerBytes = validator.readInt();
            validator.skip(headerBytes);
            if ((headerBytes == 0) != (ByteBuffer.wrap(bytes).getInt(Long.BYTES) == 0)) {
                throw new WireFormatException("a change list must omit all of its headers or none");
            }
        }
        return new ChangeList(bytes, bytes.length);
    }

    public int getSizeBytes() {
        return entries.limit();
    }

    public long[] getFingerprints() {
        long[] fingerprints = new long[countEntries()];
        for (int index = 0, offset = 0; index < fingerprints.length; index++, offset = getNextOffset(offset)) {
            fingerprints[index] = entries.getLong(offset);
        }
        return fingerprints;
    }

    public int countEntries() {
        if (omitsHeaders()) {
            return getSizeBytes() / HEADER_OFFSET;
        }
        int count = 0;
        for (int offset = 0; offset < getSizeBytes(); offset = getNextOffset(offset)) {
            count++;
        }
        return count;
    }

    public boolean omitsHeaders() {
        return getSizeBytes() > 0 && getNextOffset(0) == HEADER_OFFSET;
    }

    /** Decodes the entries that {@code localWrites} does not contain. */
    public List<RecordHeader> decodeUnknownHeaders(FingerprintCache localWrites) {
        List<RecordHeader> headers = new ArrayList<>();
        for (int offset = 0; offset < getSizeBytes(); offset = getNextOffset(offset)) {
            if (!localWrites.contains(entries.getLong(offset))) {
                int length = entries.getInt(offset + Long.BYTES);
                headers.add(new WireReader(entries.array(), offset + HEADER_OFFSET, length).read(RecordHeader::decode));
            }
        }
        return headers;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(getSizeBytes());
        writer.writeRaw(entries.array(), 0, getSizeBytes());
    }

    private void copyEntry(int offset, WireWriter writer, boolean fingerprintOnly) {
        if (fingerprintOnly) {
            writer.writeLong(entries.getLong(offset));
            writer.writeInt(0);
        } else {
            writer.writeRaw(entries.array(), offset, getNextOffset(offset) - offset);
        }
    }

    private int getNextOffset(int offset) {
        return offset + HEADER_OFFSET + entries.getInt(offset + Long.BYTES);
    }
}
