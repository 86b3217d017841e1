package dev.tessaline.core.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends encoded values to a growable array. Not thread-safe. */
public final class WireWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;
    /** Room for the fields that follow a large value, which would otherwise double the array again. */
    private static final int GROWTH_MARGIN_BYTES = 64;

    private static final int MAX_DOUBLED_BYTES = 1 << 20;

    private final int minExternalBytes;
    private byte[] buffer;
    private int size;
    private @Nullable ExternalArray external;

    /** Output that is not in the backing array. It precedes the byte at {@code offset} of that. */
    @SuppressWarnings("ArrayRecordComponent") // Avoiding a copy is the purpose.
    public record ExternalArray(int offset, byte[] bytes) {}

    public WireWriter() {
        this(128);
    }

    public WireWriter(int initialCapacityBytes) {
        this(initialCapacityBytes, Integer.MAX_VALUE);
    }

    /** Creates a writer that keeps one immutable array of at least {@code minExternalBytes} as its {@link #findExternalArray external array}. */
    public WireWriter(int initialCapacityBytes, int minExternalBytes) {
        this.buffer = new byte[initialCapacityBytes];
        this.minExternalBytes = minExternalBytes;
    }

    public void writeByte(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    /** Writes the ordinal, so the order of an encoded enum's constants is part of the format. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
    public void writeEnum(Enum<?> value) {
        writeByte(value.ordinal());
    }

    public void writeInt(int value) {
        reserve(Integer.BYTES);
        INT.set(buffer, size, value);
        size += Integer.BYTES;
    }

    /** Overwrites four bytes that were written earlier, such as a length prefix. */
    public void setInt(int offset, int value) {
        INT.set(buffer, offset, value);
    }

    public void writeLong(long value) {
        reserve(Long.BYTES);
        LONG.set(buffer, size, value);
        size += Long.BYTES;
    }

    /** Writes {@code values} without a length prefix. */
    public void writeLongs(long[] values) {
        int byteCount = Long.BYTES * values.length;
        reserve(byteCount);
        ByteBuffer.wrap(buffer, size, byteCount).asLongBuffer().put(values);
        size += byteCount;
    }

    /** Writes unsigned LEB128: one byte below 128, ten for a negative value. */
    public void writeVarLong(long value) {
        reserve(MAX_VARINT_BYTES);
        byte[] bytes = buffer;
        int offset = size;
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            bytes[offset++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        bytes[offset] = (byte) remainder;
        size = offset + 1;
    }

    /** Writes a non-negative int. */
    public void writeVarInt(int value) {
        writeVarLong(value);
    }

    /** Writes a length prefix and the bytes. */
    public void writeBytes(byte[] value) {
        writeVarInt(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
    }

    /** Writes all of {@code source}, which nobody modifies, without a length prefix. */
    public void writeImmutable(byte[] source) {
        if (source.length >= minExternalBytes && external == null) {
            external = new ExternalArray(size, source);
        } else {
            writeRaw(source, 0, source.length);
        }
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void writeNullable(@Nullable Encodable value) {
        writeBoolean(value != null);
        if (value != null) {
            value.encode(this);
        }
    }

    public void writeList(Collection<? extends Encodable> values) {
        writeVarInt(values.size());
        for (Encodable value : values) {
            value.encode(this);
        }
    }

    public int size() {
        return size;
    }

    /** Returns the size including the external array, which all other methods omit. */
    public int getTotalSize() {
        return external == null ? size : size + external.bytes().length;
    }

    public @Nullable ExternalArray findExternalArray() {
        return external;
    }

    /** Discards everything after the first {@code newSize} bytes. */
    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
        if (external != null && external.offset() >= newSize) {
            external = null;
        }
    }

    /** Returns the backing array, which is valid up to {@link #size} until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void reserve(int byteCount) {
        if (buffer.length - size < byteCount) {
            // A few bytes after a value of the maximum size must not double the array.
            int stepBytes = Math.min(buffer.length, Math.max(MAX_DOUBLED_BYTES, buffer.length / 4));
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length + stepBytes, size + byteCount + GROWTH_MARGIN_BYTES));
        }
    }
}
