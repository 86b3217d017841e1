package dev.tessaline.server.storage.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The encoding of records in RocksDB. All integers are big-endian.
 *
 * <pre>
 * key:   token with its sign bit inverted (8) | key bytes
 * value: flags (1) | timestampMicros (8) | writeId (8) | expiresAtMillis (8) | extension | value bytes
 * </pre>
 *
 * If the value is separate, the row may have its length (4) instead, which earlier releases ignore. Since data format
 * 6, a flag announces the {@link RecordExtension}, which starts with its length (2). Another one marks a
 * separate value as compressed: it is then stored as its length (4) and a Zstandard frame.
 */
public final class RowCodec {
    public static final int FIXED_HEADER_BYTES = 25;

    private static final byte TOMBSTONE_FLAG = 1;
    private static final byte LARGE_FLAG = 2;
    private static final byte EXTENSION_FLAG = 4;
    private static final byte COMPRESSED_FLAG = 8;
    private static final int EXTENSION_OFFSET = FIXED_HEADER_BYTES + Short.BYTES;
    private static final byte[] NO_BYTES = {};
    private static final int MIN_LARGE_VALUE_BYTES = 4096;

    /** No row key is longer, and no row outside {@link ColdFamily#LARGE_VALUES}. */
    public static final int MAX_INLINE_BYTES =
            Math.max(Long.BYTES + Key.MAX_BYTES, EXTENSION_OFFSET + RecordExtension.MAX_BYTES + MIN_LARGE_VALUE_BYTES);

    private RowCodec() {}

    /** Receives the rows of one record. */
    @FunctionalInterface
    public interface RowConsumer {
        void acceptRow(ColdFamily family, byte[] row) throws RocksDBException;
    }

    public static void encodeRows(VersionedValue value, RowConsumer consumer) throws RocksDBException {
        if (isLarge(value.getValueLength())) {
            consumer.acceptRow(
                    ColdFamily.RECORDS,
                    encodeHeader(value, Integer.BYTES)
                            .putInt(value.getValueLength())
                            .array());
            consumer.acceptRow(ColdFamily.LARGE_VALUES, encodeValue(value));
        } else {
            consumer.acceptRow(ColdFamily.RECORDS, encodeValue(value));
        }
        if (hasPurgeRow(value.version(), value.isTombstone(), value.expiresAtMillis(), value.hasOpenPromise())) {
            consumer.acceptRow(ColdFamily.PURGE_CANDIDATES, encodeHeader(value));
        }
        if (!value.extension().promise().isNone()) {
            consumer.acceptRow(ColdFamily.CHECKPOINT, NO_BYTES);
        }
    }

    /** Returns whether the rows of {@code family} are a function of those of {@link ColdFamily#RECORDS}. */
    public static boolean isIndexFamily(ColdFamily family) {
        return family == ColdFamily.PURGE_CANDIDATES || family == ColdFamily.CHECKPOINT;
    }

    /** Returns the row that the record in {@code recordRow} has in {@code indexFamily}, or null. */
    public static byte @Nullable [] deriveIndexRow(ColdFamily indexFamily, Key key, byte[] recordRow) {
        RecordHeader header = decodeHeader(key, recordRow);
        if (indexFamily == ColdFamily.CHECKPOINT) {
            return header.extension().promise().isNone() ? null : NO_BYTES;
        }
        return hasPurgeRow(header.version(), header.tombstone(), header.expiresAtMillis(), header.hasOpenPromise())
                ? Arrays.copyOf(recordRow, getHeaderBytes(recordRow))
                : null;
    }

    /** Earlier releases also wrote this row for permanent tombstones, so those still count as having side rows. */
    private static boolean hasPurgeRow(Version version, boolean tombstone, long expiresAtMillis, boolean openPromise) {
        boolean permanent = tombstone && version.hasReportHistory();
        return (isPurgeCandidate(tombstone, expiresAtMillis) && !permanent) || openPromise;
    }

    public static boolean isLarge(int valueLength) {
        return valueLength >= MIN_LARGE_VALUE_BYTES;
    }

    static boolean isPurgeCandidate(boolean tombstone, long expiresAtMillis) {
        return tombstone || expiresAtMillis != VersionedValue.NO_EXPIRY;
    }

    public static boolean isPurgeCandidate(RecordBuffer record) {
        return !record.isAbsent()
                && RecordHeader.computePurgeDueMillis(
                                record.getVersion(),
                                record.isTombstone(),
                                record.getExpiresAtMillis(),
                                record.getPromise())
                        != Long.MAX_VALUE;
    }

    public static boolean needsSideRows(RecordBuffer record) {
        return isLarge(record.getValueLength())
                || isPurgeCandidate(record.isTombstone(), record.getExpiresAtMillis())
                || record.hasOpenPromise();
    }

    public static boolean needsSideRows(VersionedValue value) {
        return isLarge(value.getValueLength())
                || isPurgeCandidate(value.isTombstone(), value.expiresAtMillis())
                || value.hasOpenPromise();
    }

    /** Returns whether the value of a record's row is in {@link ColdFamily#LARGE_VALUES}. */
    public static boolean hasSeparateValue(byte[] row) {
        return (row[0] & LARGE_FLAG) != 0;
    }

    public static boolean isCompressed(byte[] row) {
        return (row[0] & COMPRESSED_FLAG) != 0;
    }

    public static void markCompressed(byte[] row) {
        row[0] |= COMPRESSED_FLAG;
    }

    public static boolean hasExtension(byte[] row) {
        return (row[0] & EXTENSION_FLAG) != 0;
    }

    /** Returns the size of {@code row} up to its value. All rows of one record agree on it. */
    public static int getHeaderBytes(byte[] row) {
        return hasExtension(row)
                ? EXTENSION_OFFSET + ByteBuffer.wrap(row).getShort(FIXED_HEADER_BYTES)
                : FIXED_HEADER_BYTES;
    }

    /** Returns the length of the separate value of {@code row}, unless a release before 0.5.0 wrote that row. */
    public static OptionalInt decodeSeparateLength(byte[] row) {
        return row.length > getHeaderBytes(row)
                ? OptionalInt.of(ByteBuffer.wrap(row).getInt(getHeaderBytes(row)))
                : OptionalInt.empty();
    }

    public static KeyState decodeState(Key key, byte @Nullable [] row) {
        if (row == null) {
            return KeyState.ABSENT;
        }
        RecordHeader header = decodeHeader(key, row);
        return new KeyState(
                header,
                hasSeparateValue(row)
                        || isPurgeCandidate(header.tombstone(), header.expiresAtMillis())
                        || header.hasOpenPromise());
    }

    public static byte[] encodeKey(Key key) {
        return ByteBuffer.allocate(Long.BYTES + key.getBytes().length)
                .putLong(key.getToken() ^ Long.MIN_VALUE)
                .put(key.getBytes())
                .array();
    }

    public static Key decodeKey(byte[] rowKey, int length) {
        return new Key(decodeToken(rowKey), Arrays.copyOfRange(rowKey, Long.BYTES, length));
    }

    public static long decodeToken(byte[] rowKey) {
        return ByteBuffer.wrap(rowKey).getLong() ^ Long.MIN_VALUE;
    }

    /** Returns the lowest row key that is in {@code range} and follows {@code afterKey}. */
    public static byte[] encodeLowerBound(TokenRange range, @Nullable Key afterKey) {
        if (afterKey == null || afterKey.getToken() < range.first()) {
            return encodeKey(new Key(range.first(), new byte[0]));
        }
        byte[] rowKey = encodeKey(afterKey);
        return Arrays.copyOf(rowKey, rowKey.length + 1);
    }

    /** Returns the exclusive upper bound of the row keys in {@code range}. */
    public static byte[] encodeUpperBound(TokenRange range) {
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
        byte[] extension =
                value.extension().isNone() ? NO_BYTES : value.extension().toBytes();
        int flags = (value.isTombstone() ? TOMBSTONE_FLAG : 0)
                | (isLarge(value.getValueLength()) ? LARGE_FLAG : 0)
                | (extension.length > 0 ? EXTENSION_FLAG : 0);
        int headerBytes = extension.length > 0 ? EXTENSION_OFFSET + extension.length : FIXED_HEADER_BYTES;
        ByteBuffer row = ByteBuffer.allocate(headerBytes + extraBytes)
                .put((byte) flags)
                .putLong(value.version().timestampMicros())
                .putLong(value.version().writeId())
                .putLong(value.expiresAtMillis());
        return extension.length > 0 ? row.putShort((short) extension.length).put(extension) : row;
    }

    public static RecordHeader decodeHeader(Key key, byte[] row) {
        ByteBuffer buffer = ByteBuffer.wrap(row);
        boolean tombstone = (buffer.get() & TOMBSTONE_FLAG) != 0;
        return new RecordHeader(
                key,
                new Version(buffer.getLong(), buffer.getLong()),
                tombstone,
                buffer.getLong(),
                hasExtension(row)
                        ? RecordExtension.fromBytes(row, EXTENSION_OFFSET, buffer.getShort())
                        : RecordExtension.NONE);
    }

    public static VersionedValue decodeValue(Key key, byte[] row) {
        return decodeValue(key, row, row.length);
    }

    public static VersionedValue decodeValue(Key key, byte[] row, int rowLength) {
        RecordHeader header = decodeHeader(key, row);
        byte[] value = header.tombstone() ? null : Arrays.copyOfRange(row, getHeaderBytes(row), rowLength);
        return new VersionedValue(header.version(), value, header.expiresAtMillis(), header.extension());
    }
}
