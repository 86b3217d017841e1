package dev.tessaline.server.storage.format;

import static dev.tessaline.server.storage.log.FrameHeader.INT;
import static dev.tessaline.server.storage.log.FrameHeader.LONG;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.log.LogFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry in the payload of a frame. Integers are little-endian.
 *
 * <pre>
 * valueLength (4) | keyLength (2) | flags (2) | token (8) | timestampMicros (8) | writeId (8) | expiresAtMillis (8)
 * key | value | padding to a multiple of 8 bytes, and to at least 128
 * </pre>
 *
 * A range erasure has its first token in {@code token} and its last in {@code timestampMicros}. The view holds a copy of
 * the lengths, so if they were valid, its methods stay in bounds even when the entry is overwritten.
 */
public record LogEntry(MemorySegment memory, long offset, int valueLength, int keyLength, int flags) {
    /** Bounds the number of entries in the log, and so the size of the index on the heap. */
    private static final int MIN_BYTES = 128;

    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int TOKEN_OFFSET = 8;
    private static final int TIMESTAMP_OFFSET = 16;
    private static final int WRITE_ID_OFFSET = 24;
    private static final int EXPIRY_OFFSET = 32;
    private static final int KEY_OFFSET = 40;
    private static final int TOMBSTONE = 1;
    private static final int ERASURE = 2;
    private static final int RANGE_ERASURE = 4;
    private static final int REPLACES_SIDE_ROWS = 8;

    public static LogEntry read(MemorySegment memory, long offset) {
        int keyLengthAndFlags = memory.get(INT, offset + KEY_LENGTH_OFFSET);
        return new LogEntry(
                memory, offset, memory.get(INT, offset), keyLengthAndFlags & 0xFFFF, keyLengthAndFlags >>> 16);
    }

    /** Reads from the cache lines that hold the header and a short key. */
    public static long peek(MemorySegment memory, long offset) {
        return memory.get(LONG, offset) + memory.get(LONG, offset + KEY_OFFSET + 2 * Long.BYTES);
    }

    public static int computeSizeBytes(LogChange change) {
        return change instanceof LogChange.OfKey(Key key, VersionedValue value, var _)
                ? computeSizeBytes(key.getBytes().length, value == null ? 0 : value.getValueLength())
                : MIN_BYTES;
    }

    private static int computeSizeBytes(int keyLength, int valueLength) {
        return Math.max(MIN_BYTES, (int) LogFile.alignUp((long) KEY_OFFSET + keyLength + valueLength, Long.BYTES));
    }

    public static void write(MemorySegment memory, long offset, LogChange change) {
        switch (change) {
            case LogChange.OfKey keyChange -> writeKeyChange(memory, offset, keyChange);
            case LogChange.OfRange(TokenRange range) -> {
                new LogEntry(memory, offset, 0, 0, RANGE_ERASURE).writePrefix(range.first());
                memory.set(LONG, offset + TIMESTAMP_OFFSET, range.last());
            }
        }
    }

    public int getSizeBytes() {
        return computeSizeBytes(keyLength, valueLength);
    }

    public long getToken() {
        return memory.get(LONG, offset + TOKEN_OFFSET);
    }

    /** Returns whether the entry holds a value or a tombstone. */
    public boolean isRecord() {
        return !hasFlag(ERASURE | RANGE_ERASURE);
    }

    public boolean hasValue() {
        return !hasFlag(TOMBSTONE | ERASURE | RANGE_ERASURE);
    }

    /** Returns whether the entry ends a deletion: as an erasure, or as a tombstone that no erasure will follow. */
    public boolean isFinalDeletion() {
        return hasFlag(ERASURE) || (hasFlag(TOMBSTONE) && decodeVersion().hasReportHistory());
    }

    public boolean isRangeErasure() {
        return hasFlag(RANGE_ERASURE);
    }

    public boolean isPurgeCandidate() {
        return isRecord() && RowCodec.isPurgeCandidate(hasFlag(TOMBSTONE), getExpiresAtMillis());
    }

    public boolean hasKey(Key key) {
        byte[] bytes = key.getBytes();
        if (bytes.length != keyLength) {
            return false;
        }
        // MemorySegment.mismatch would allocate a view of the array for each lookup.
        int difference = 0;
        for (int index = 0; index < bytes.length; index++) {
            difference |= bytes[index] ^ memory.get(ValueLayout.JAVA_BYTE, offset + KEY_OFFSET + index);
        }
        return difference == 0;
    }

    public boolean hasSameKey(LogEntry other) {
        long start = offset + KEY_OFFSET;
        long otherStart = other.offset + KEY_OFFSET;
        return MemorySegment.mismatch(
                        memory, start, start + keyLength, other.memory, otherStart, otherStart + other.keyLength)
                < 0;
    }

    public Key decodeKey() {
        return new Key(getToken(), copyBytes(KEY_OFFSET, keyLength));
    }

    /** Returns null for an erasure. */
    public @Nullable RecordHeader decodeHeader(Key key) {
        return isRecord() ? new RecordHeader(key, decodeVersion(), hasFlag(TOMBSTONE), getExpiresAtMillis()) : null;
    }

    /** Returns null for an erasure. */
    public @Nullable VersionedValue decodeValue() {
        if (!isRecord()) {
            return null;
        }
        byte[] value = hasFlag(TOMBSTONE) ? null : copyBytes(KEY_OFFSET + keyLength, valueLength);
        return new VersionedValue(decodeVersion(), value, getExpiresAtMillis());
    }

    /** A checkpoint may be copying this entry, so the cold store may have the side rows of it or of its predecessors. */
    public KeyState decodeState(Key key) {
        return new KeyState(
                decodeHeader(key), hasFlag(REPLACES_SIDE_ROWS) || isPurgeCandidate() || RowCodec.isLarge(valueLength));
    }

    public TokenRange decodeRange() {
        return new TokenRange(getToken(), memory.get(LONG, offset + TIMESTAMP_OFFSET));
    }

    public LogChange decodeChange() {
        return isRangeErasure()
                ? new LogChange.OfRange(decodeRange())
                : new LogChange.OfKey(decodeKey(), decodeValue(), hasFlag(REPLACES_SIDE_ROWS));
    }

    private static void writeKeyChange(MemorySegment memory, long offset, LogChange.OfKey change) {
        byte[] keyBytes = change.key().getBytes();
        VersionedValue value = change.value();
        int flags = change.replacesSideRows() ? REPLACES_SIDE_ROWS : 0;
        if (value == null) {
            flags |= ERASURE;
        } else if (value.isTombstone()) {
            flags |= TOMBSTONE;
        }
        var entry = new LogEntry(memory, offset, value == null ? 0 : value.getValueLength(), keyBytes.length, flags);
        entry.writePrefix(change.key().getToken());
        entry.writeBytes(KEY_OFFSET, keyBytes);
        if (value != null) {
            entry.writeValue(value);
        }
    }

    private void writePrefix(long token) {
        memory.set(INT, offset, valueLength);
        memory.set(INT, offset + KEY_LENGTH_OFFSET, keyLength | (flags << 16));
        memory.set(LONG, offset + TOKEN_OFFSET, token);
    }

    private void writeValue(VersionedValue value) {
        memory.set(LONG, offset + TIMESTAMP_OFFSET, value.version().timestampMicros());
        memory.set(LONG, offset + WRITE_ID_OFFSET, value.version().writeId());
        memory.set(LONG, offset + EXPIRY_OFFSET, value.expiresAtMillis());
        byte[] valueBytes = value.value();
        if (valueBytes != null) {
            writeBytes(KEY_OFFSET + keyLength, valueBytes);
        }
    }

    private void writeBytes(int fieldOffset, byte[] bytes) {
        MemorySegment.copy(bytes, 0, memory, ValueLayout.JAVA_BYTE, offset + fieldOffset, bytes.length);
    }

    private byte[] copyBytes(int fieldOffset, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset + fieldOffset, bytes, 0, length);
        return bytes;
    }

    private boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    private long getExpiresAtMillis() {
        return memory.get(LONG, offset + EXPIRY_OFFSET);
    }

    private Version decodeVersion() {
        return new Version(memory.get(LONG, offset + TIMESTAMP_OFFSET), memory.get(LONG, offset + WRITE_ID_OFFSET));
    }
}
