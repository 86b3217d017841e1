package dev.tessaline.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. Truncated or invalid input raises {@link WireFormatException}, and no length
 * prefix can cause an allocation out of proportion to the input. Not thread-safe.
 */
public final class WireReader {
    private final byte[] buffer;
    private final int limit;
    private int position;

    public WireReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public WireReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
        this.limit = offset + length;
    }

    /** Runs {@code decoder}, and reports a value that its constructor rejects as a format error. */
    public <T> T read(Function<WireReader, T> decoder) {
        try {
            return decoder.apply(this);
        } catch (IllegalArgumentException e) {
            throw new WireFormatException(e);
        }
    }

    /** Returns an unsigned byte. */
    public int readByte() {
        return buffer[skip(1)] & 0xFF;
    }

    /** Reads the version byte that starts the stored value {@code name}, and rejects any but {@code expectedVersion}. */
    public void readFormatVersion(String name, int expectedVersion) {
        int version = readByte();
        if (version != expectedVersion) {
            throw new WireFormatException(
                    "%s has format version %d, but this release reads %d".formatted(name, version, expectedVersion));
        }
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int index = readByte();
        if (index >= constants.length) {
            throw new WireFormatException("enum index must be below %d, got %d".formatted(constants.length, index));
        }
        return constants[index];
    }

    public int readInt() {
        return (int) WireWriter.INT.get(buffer, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) WireWriter.LONG.get(buffer, skip(Long.BYTES));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new WireFormatException("varint is longer than 10 bytes");
    }

    /** Returns a non-negative int. */
    public int readVarInt() {
        return readVarInt(Integer.MAX_VALUE);
    }

    public int readVarInt(int maxValue) {
        long value = readVarLong();
        if (value < 0 || value > maxValue) {
            throw new WireFormatException("varint must be in [0, %d], got %d".formatted(maxValue, value));
        }
        return (int) value;
    }

    public byte[] readBytes() {
        return readRaw(readVarInt());
    }

    public byte[] readBytes(int maxLength) {
        return readRaw(readVarInt(maxLength));
    }

    public byte[] readRaw(int length) {
        int offset = skip(length);
        return Arrays.copyOfRange(buffer, offset, offset + length);
    }

    public String readString() {
        int length = readVarInt();
        return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    public <T> @Nullable T readNullable(Function<WireReader, T> decoder) {
        return readBoolean() ? decoder.apply(this) : null;
    }

    /** Reads a list whose elements each take at least one byte. */
    public <T> List<T> readList(Function<WireReader, T> decoder) {
        int count = readVarInt(getRemainingBytes());
        List<T> values = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            values.add(decoder.apply(this));
        }
        return values;
    }

    /** Returns a reader over the next {@code length} bytes, without copying them. */
    public WireReader readSlice(int length) {
        return new WireReader(buffer, skip(length), length);
    }

    /** Consumes {@code length} bytes and returns their offset in {@link #getBuffer}. */
    public int skip(int length) {
        if (length < 0 || length > limit - position) {
            throw new WireFormatException("expected %d more bytes, got %d".formatted(length, limit - position));
        }
        position += length;
        return position - length;
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getRemainingBytes() {
        return limit - position;
    }
}
