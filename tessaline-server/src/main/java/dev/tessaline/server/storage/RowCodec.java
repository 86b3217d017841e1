package dev.tessaline.server.storage;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of records in RocksDB. All integers are big-endian.
 *
 * <pre>
 * key:   token with its sign bit inverted (8) | key bytes
 * value: flags (1) | timestampMicros (8) | writeId (8) | expiresAtMillis (8) | value bytes
 * </pre>
 */
final class RowCodec {
    private static final int HEADER_BYTES = 25;
    private static final byte TOMBSTONE_FLAG = 1;

    private RowCodec() {}

    static byte[] encodeKey(Key key) {
        return ByteBuffer.allocate(Long.BYTES + key.getBytes().length)
                .putLong(key.getToken() ^ Long.MIN_VALUE)
                .put(key.getBytes())
                .array();
    }

    static Key decodeKey(byte[] rowKey) {
        return new Key(
                ByteBuffer.wrap(rowKey).getLong() ^ Long.MIN_VALUE,
                Arrays.copyOfRange(rowKey, Long.BYTES, rowKey.length));
    }

    /** Returns the lowest row key that is in {@code range} and follows {@code afterKey}. */
    static byte[] encodeLowerBound(TokenRange range, @Nullable Key afterKey) {
        if (afterKey == null || afterKey.getToken() < range.first()) {
            return encodeKey(new Key(range.first(), new byte[0]));
        }
        byte[] rowKey = encodeKey(afterKey);
        return Arrays.copyOf(rowKey, rowKey.length + 1);
    }

    /** Returns the exclusive upper bound of the row keys in {@code range}. */
    static byte[] encodeUpperBound(TokenRange range) {
        if (range.last() < Long.MAX_VALUE) {
            return encodeKey(new Key(range.last() + 1, new byte[0]));
        }
        byte[] bound = new byte[Long.BYTES + Key.MAX_BYTES + 1];
        Arrays.fill(bound, (byte) 0xFF);
        return bound;
    }

    static byte[] encodeValue(VersionedValue value) {
        byte[] bytes = value.value();
        ByteBuffer row = encodeHeader(value, value.getValueLength());
        return (bytes == null ? row : row.put(bytes)).array();
    }

    static byte[] encodeHeader(VersionedValue value) {
        return encodeHeader(value, 0).array();
    }

    private static ByteBuffer encodeHeader(VersionedValue value, int extraBytes) {
        return ByteBuffer.allocate(HEADER_BYTES + extraBytes)
                .put(value.isTombstone() ? TOMBSTONE_FLAG : 0)
                .putLong(value.version().timestampMicros())
                .putLong(value.version().writeId())
                .putLong(value.expiresAtMillis());
    }

    static RecordHeader decodeHeader(Key key, byte[] row) {
        ByteBuffer buffer = ByteBuffer.wrap(row);
        boolean tombstone = (buffer.get() & TOMBSTONE_FLAG) != 0;
        return new RecordHeader(key, new Version(buffer.getLong(), buffer.getLong()), tombstone, buffer.getLong());
    }

    static VersionedValue decodeValue(Key key, byte[] row) {
        RecordHeader header = decodeHeader(key, row);
        byte[] value = header.tombstone() ? null : Arrays.copyOfRange(row, HEADER_BYTES, row.length);
        return new VersionedValue(header.version(), value, header.expiresAtMillis());
    }
}
