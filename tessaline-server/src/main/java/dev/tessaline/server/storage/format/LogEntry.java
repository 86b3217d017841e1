package dev.tessaline.server.storage.format;

import static dev.tessaline.server.storage.log.FrameHeader.INT;
import static dev.tessaline.server.storage.log.FrameHeader.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.log.LogFile;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accesses the entry at an offset of some memory, without allocation. Integers are little-endian.
 *
 * <pre>
 * valueLength (4) | keyLength (2) | flags (2) | token (8) | timestampMicros (8) | writeId (8) | expiresAtMillis (8)
 * key | extension | value | padding to a multiple of 8 bytes, and to at least 128
 * </pre>
 *
 * A range erasure has its first token in {@code token} and its last in {@code timestampMicros}. The erasure of a key
 * corresponds to an absent record. If an entry is overwritten during a read, that reads at most {@link
 * #MAX_HEADER_BYTES}.
 *
 * <p>Data format 6 adds two things. The upper 11 bits of {@code flags} are the length of the {@link RecordExtension}. A
 * <b>header update</b> has a {@code valueLength} of 0, and keeps the value of its key's previous record, its
 * <b>base</b>.
 */
public final class LogEntry {
    public static final int KEY_OFFSET = 40;

    /** The largest size of an entry up to its value. */
    public static final int MAX_HEADER_BYTES = KEY_OFFSET + Key.MAX_BYTES + RecordExtension.MAX_BYTES;

    private static final int MIN_BYTES = 128;
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int TOKEN_OFFSET = 8;
    private static final int TIMESTAMP_OFFSET = 16;
    private static final int WRITE_ID_OFFSET = 24;
    private static final int EXPIRY_OFFSET = 32;
    private static final int TOMBSTONE = 1;
    private static final int ERASURE = 2;
    private static final int RANGE_ERASURE = 4;
    private static final int REPLACES_SIDE_ROWS = 8;
    private static final int HEADER_UPDATE = 16;
    private static final int EXTENSION_LENGTH_SHIFT = 5;
    private static final byte[] NO_BYTES = {};
    private static final VarHandle ARRAY_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LogEntry() {}

    /** A negative {@code valueLength} means no value. */
    public static int computeSizeBytes(int keyLength, int valueLength) {
        return Math.max(
                MIN_BYTES, (int) LogFile.alignUp((long) KEY_OFFSET + keyLength + Math.max(0, valueLength), Long.BYTES));
    }

    /** Returns the size of the entry of {@code record}, or an upper bound if that has an extension. */
    public static int estimateSizeBytes(RecordBuffer record) {
        return computeSizeBytes(
                record.getKeyLength() + record.getExtension().estimateSizeBytes(), record.getValueLength());
    }

    /** Like {@link #estimateSizeBytes(RecordBuffer)}. A null {@code value} stands for an erasure. */
    public static int estimateSizeBytes(Key key, @Nullable VersionedValue value) {
        return value == null
                ? computeSizeBytes(key.getBytes().length, 0)
                : computeSizeBytes(
                        key.getBytes().length + value.extension().estimateSizeBytes(), value.getValueLength());
    }

    /**
     * Writes the key and header of {@code record}, with the value at {@code valueOffset} of {@code valueSource}.
     *
     * @param replacesSideRows whether the cold store may hold side rows for an earlier record of the key
     */
    public static void write(
            MemorySegment memory,
            long offset,
            RecordBuffer record,
            byte[] valueSource,
            int valueOffset,
            boolean replacesSideRows) {
        int keyLength = record.getKeyLength();
        int valueLength = Math.max(0, record.getValueLength());
        byte[] extension = record.getExtension().isNone()
                ? NO_BYTES
                : record.getExtension().toBytes();
        int flags = (extension.length << EXTENSION_LENGTH_SHIFT)
                | (replacesSideRows ? REPLACES_SIDE_ROWS : 0)
                | (record.isAbsent() ? ERASURE : 0)
                | (record.isTombstone() ? TOMBSTONE : 0);
        clearPadding(memory, offset, keyLength + extension.length + valueLength);
        writePrefix(memory, offset, valueLength, keyLength, flags, record.getToken());
        memory.set(LONG, offset + TIMESTAMP_OFFSET, record.getTimestampMicros());
        memory.set(LONG, offset + WRITE_ID_OFFSET, record.getWriteId());
        memory.set(LONG, offset + EXPIRY_OFFSET, record.getExpiresAtMillis());
        MemorySegment.copy(record.getKeyBytes(), 0, memory, JAVA_BYTE, offset + KEY_OFFSET, keyLength);
        long extensionOffset = offset + KEY_OFFSET + keyLength;
        if (extension.length > 0) {
            MemorySegment.copy(extension, 0, memory, JAVA_BYTE, extensionOffset, extension.length);
        }
        MemorySegment.copy(
                valueSource, valueOffset, memory, JAVA_BYTE, extensionOffset + extension.length, valueLength);
    }

    /** Makes the entry at {@code offset}, which was written with an empty value, a header update. */
    public static void markHeaderUpdate(MemorySegment memory, long offset) {
        memory.set(
                INT,
                offset + KEY_LENGTH_OFFSET,
                memory.get(INT, offset + KEY_LENGTH_OFFSET) | (HEADER_UPDATE << Short.SIZE));
    }

    public static void writeRangeErasure(MemorySegment memory, long offset, TokenRange range) {
        memory.asSlice(offset, MIN_BYTES).fill((byte) 0);
        writePrefix(memory, offset, 0, 0, RANGE_ERASURE, range.first());
        memory.set(LONG, offset + TIMESTAMP_OFFSET, range.last());
    }

    /** Writes only the start of an entry that has no key. */
    public static void writePlaceholder(MemorySegment memory, long offset) {
        writePrefix(memory, offset, 0, 0, RANGE_ERASURE, 0);
    }

    public static int getSizeBytes(MemorySegment memory, long offset) {
        return computeSizeBytes(getHeaderBytes(memory, offset) - KEY_OFFSET, getValueLength(memory, offset));
    }

    /** Returns the size of the entry up to its value. */
    public static int getHeaderBytes(MemorySegment memory, long offset) {
        return KEY_OFFSET + getKeyLength(memory, offset) + getExtensionLength(memory, offset);
    }

    public static int getKeyLength(MemorySegment memory, long offset) {
        return Math.min(Key.MAX_BYTES, memory.get(INT, offset + KEY_LENGTH_OFFSET) & 0xFFFF);
    }

    public static int getValueLength(MemorySegment memory, long offset) {
        return memory.get(INT, offset);
    }

    public static long getToken(MemorySegment memory, long offset) {
        return memory.get(LONG, offset + TOKEN_OFFSET);
    }

    /** Returns whether the entry holds a value or a tombstone. */
    public static boolean isRecord(MemorySegment memory, long offset) {
        return !hasFlag(memory, offset, ERASURE | RANGE_ERASURE);
    }

    public static boolean isRangeErasure(MemorySegment memory, long offset) {
        return hasFlag(memory, offset, RANGE_ERASURE);
    }

    public static boolean isHeaderUpdate(MemorySegment memory, long offset) {
        return hasFlag(memory, offset, HEADER_UPDATE);
    }

    public static boolean hasExtension(MemorySegment memory, long offset) {
        return getExtensionLength(memory, offset) > 0;
    }

    public static boolean replacesSideRows(MemorySegment memory, long offset) {
        return hasFlag(memory, offset, REPLACES_SIDE_ROWS);
    }

    public static boolean hasKey(MemorySegment memory, long offset, byte[] key, int keyLength) {
        if (getKeyLength(memory, offset) != keyLength) {
            return false;
        }
        // MemorySegment.mismatch would allocate a view of the array for each lookup.
        long keyOffset = offset + KEY_OFFSET;
        long difference = 0;
        if (keyLength < Long.BYTES) {
            for (int index = 0; index < keyLength; index++) {
                difference |= key[index] ^ memory.get(JAVA_BYTE, keyOffset + index);
            }
            return difference == 0;
        }
        // Words may overlap, so a key of up to three needs no loop.
        int lastIndex = keyLength - Long.BYTES;
        for (int index = 2 * Long.BYTES; index < lastIndex; index += Long.BYTES) {
            difference |= compareWord(memory, keyOffset, key, index);
        }
        return (difference
                        | compareWord(memory, keyOffset, key, 0)
                        | compareWord(memory, keyOffset, key, Math.min(Long.BYTES, lastIndex))
                        | compareWord(memory, keyOffset, key, lastIndex))
                == 0;
    }

    public static void readKey(MemorySegment memory, long offset, RecordBuffer target) {
        int keyLength = getKeyLength(memory, offset);
        MemorySegment.copy(memory, JAVA_BYTE, offset + KEY_OFFSET, target.prepareKey(keyLength), 0, keyLength);
        target.setToken(getToken(memory, offset));
    }

    /** Sets the record of {@code target}, without loading its value. Nothing may overwrite the entry meanwhile. */
    public static void readHeader(MemorySegment memory, long offset, RecordBuffer target) {
        readFixedHeader(memory, offset, target);
        if (hasExtension(memory, offset)) {
            byte[] extension = copyExtension(memory, offset);
            target.setExtension(RecordExtension.fromBytes(extension, 0, extension.length));
        }
    }

    /** Sets the record of {@code target}, with its value. Nothing may overwrite the entry meanwhile. */
    public static void readRecord(MemorySegment memory, long offset, RecordBuffer target) {
        readHeader(memory, offset, target);
        if (target.hasValue()) {
            target.shareValue(memory.asSlice(offset + getHeaderBytes(memory, offset), target.getValueLength())
                    .toArray(JAVA_BYTE));
        }
    }

    /** Returns the encoded extension. */
    public static byte[] copyExtension(MemorySegment memory, long offset) {
        var extension = new byte[getExtensionLength(memory, offset)];
        MemorySegment.copy(
                memory, JAVA_BYTE, offset + KEY_OFFSET + getKeyLength(memory, offset), extension, 0, extension.length);
        return extension;
    }

    /** Like {@link #readHeader}, without the extension. */
    public static void readFixedHeader(MemorySegment memory, long offset, RecordBuffer target) {
        if (!isRecord(memory, offset)) {
            target.setAbsent();
            return;
        }
        target.setHeader(
                memory.get(LONG, offset + TIMESTAMP_OFFSET),
                memory.get(LONG, offset + WRITE_ID_OFFSET),
                memory.get(LONG, offset + EXPIRY_OFFSET),
                hasFlag(memory, offset, TOMBSTONE) ? RecordBuffer.TOMBSTONE : getValueLength(memory, offset));
    }

    /** Decodes the range erasures that fill {@code sizeBytes} from {@code startOffset}. */
    public static List<TokenRange> decodeRanges(MemorySegment memory, long startOffset, int sizeBytes) {
        List<TokenRange> ranges = new ArrayList<>();
        for (long offset = startOffset; offset < startOffset + sizeBytes; offset += MIN_BYTES) {
            ranges.add(new TokenRange(getToken(memory, offset), memory.get(LONG, offset + TIMESTAMP_OFFSET)));
        }
        return ranges;
    }

    private static int getExtensionLength(MemorySegment memory, long offset) {
        return Math.min(
                RecordExtension.MAX_BYTES,
                memory.get(INT, offset + KEY_LENGTH_OFFSET) >>> (Short.SIZE + EXTENSION_LENGTH_SHIFT));
    }

    private static long compareWord(MemorySegment memory, long keyOffset, byte[] key, int index) {
        return (long) ARRAY_LONG.get(key, index) ^ memory.get(LONG, keyOffset + index);
    }

    private static void writePrefix(
            MemorySegment memory, long offset, int valueLength, int keyLength, int flags, long token) {
        memory.set(INT, offset, valueLength);
        memory.set(INT, offset + KEY_LENGTH_OFFSET, keyLength | (flags << Short.SIZE));
        memory.set(LONG, offset + TOKEN_OFFSET, token);
    }

    /** Earlier contents of the memory could pass for a frame header at the next opening. */
    private static void clearPadding(MemorySegment memory, long offset, int contentBytes) {
        long start = offset + KEY_OFFSET + contentBytes;
        for (long end = offset + computeSizeBytes(0, contentBytes); end > start; end -= Long.BYTES) {
            memory.set(LONG, end - Long.BYTES, 0);
        }
    }

    private static boolean hasFlag(MemorySegment memory, long offset, int flag) {
        return ((memory.get(INT, offset + KEY_LENGTH_OFFSET) >>> Short.SIZE) & flag) != 0;
    }
}
