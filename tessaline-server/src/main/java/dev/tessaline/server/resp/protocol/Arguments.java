package dev.tessaline.server.resp.protocol;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.system.HeapPages;
import io.netty.buffer.ByteBuf;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one request, reused for later ones. Short arguments lie side by side in one array. Each other one has an array
 * of its own, which is never reused. Not thread-safe.
 */
public final class Arguments {
    /** The heap that an argument takes beyond its bytes. */
    public static final int OVERHEAD_BYTES = 32;

    private static final int INITIAL_BYTES = 64;
    private static final int INITIAL_COUNT = 8;

    /** The array grows by doubling, but the parser reserves only the lengths of the arguments. So it must stay small. */
    private static final int MAX_PACKED_BYTES = RecordBuffer.MAX_REUSED_VALUE_BYTES;

    private static final int MAX_RETAINED_COUNT = 512;
    private static final int LOWER_CASE_BIT = 0x20;

    private byte[] packedBytes = new byte[INITIAL_BYTES];
    /** Element {@code index} is the start of that argument in {@code packedBytes}, and the next element is its end. */
    private int[] offsets = new int[INITIAL_COUNT];

    private byte @Nullable [][] separateArrays;
    private int count;
    private long separateBytes;

    public int getCount() {
        return count;
    }

    /** Returns the heap that the arguments occupy. */
    public long getSizeBytes() {
        return packedBytes.length + separateBytes + (long) count * OVERHEAD_BYTES;
    }

    /** Returns the array that has the argument at {@link #getOffset}. */
    public byte[] getArray(int index) {
        byte[] separate = findSeparateArray(index);
        return separate == null ? packedBytes : separate;
    }

    public int getOffset(int index) {
        return findSeparateArray(index) == null ? offsets[index] : 0;
    }

    public int getLength(int index) {
        byte[] separate = findSeparateArray(index);
        return separate == null ? offsets[index + 1] - offsets[index] : separate.length;
    }

    /** Returns an argument as an array that the caller may retain, but not modify. */
    public byte[] getBytes(int index) {
        byte[] separate = findSeparateArray(Objects.checkIndex(index, count));
        return separate == null ? Arrays.copyOfRange(packedBytes, offsets[index], offsets[index + 1]) : separate;
    }

    /** Returns a view of {@link #getBytes} that is valid until {@link #clear}. */
    public List<byte[]> asList() {
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return getBytes(index);
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    public void copyKey(int index, RecordBuffer record) {
        int length = getLength(index);
        System.arraycopy(getArray(index), getOffset(index), record.prepareKey(length), 0, length);
        record.computeToken();
    }

    public void copyValue(int index, RecordBuffer record) {
        byte[] separate = findSeparateArray(index);
        if (separate == null) {
            record.copyValue(packedBytes, offsets[index], getLength(index));
        } else {
            record.shareValue(separate);
        }
    }

    /** Returns whether the argument is {@code keyword}, which has only lower-case ASCII letters, in any case. */
    public boolean isKeyword(int index, String keyword) {
        if (getLength(index) != keyword.length()) {
            return false;
        }
        byte[] array = getArray(index);
        int offset = getOffset(index);
        for (int position = 0; position < keyword.length(); position++) {
            if ((array[offset + position] | LOWER_CASE_BIT) != keyword.charAt(position)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the {@link String#hashCode} of the keyword, if any, for which {@link #isKeyword} is true. */
    public int hashKeyword(int index) {
        byte[] array = getArray(index);
        int hash = 0;
        for (int offset = getOffset(index), end = offset + getLength(index); offset < end; offset++) {
            hash = 31 * hash + (array[offset] | LOWER_CASE_BIT);
        }
        return hash;
    }

    public void clear() {
        count = 0;
        if (separateArrays != null) {
            separateArrays = null;
            separateBytes = 0;
        }
        if (offsets.length > MAX_RETAINED_COUNT) {
            packedBytes = new byte[INITIAL_BYTES];
            offsets = new int[INITIAL_COUNT];
        }
    }

    /** Appends an argument of {@code length} bytes, which the caller then fills. */
    void addArgument(int length) {
        addArgument(length, null);
    }

    /** Appends an argument, and may retain {@code bytes}. */
    void addArgument(byte[] bytes) {
        addArgument(bytes.length, bytes);
    }

    private void addArgument(int length, byte @Nullable [] bytes) {
        if (count + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        int end = offsets[count] + length;
        if (end > MAX_PACKED_BYTES) {
            addSeparateArray(bytes == null ? new byte[length] : bytes);
            end = offsets[count];
        } else {
            if (end > packedBytes.length) {
                packedBytes = Arrays.copyOf(packedBytes, 2 * Integer.highestOneBit(end - 1));
            }
            if (bytes != null) {
                System.arraycopy(bytes, 0, packedBytes, offsets[count], length);
            }
        }
        offsets[++count] = end;
    }

    /** Reads {@code byteCount} of the {@code missingBytes} at the end of the last argument. */
    void fillLastArgument(ByteBuf input, int missingBytes, int byteCount) {
        byte[] separate = findSeparateArray(count - 1);
        int end = separate == null ? offsets[count] : separate.length;
        input.readBytes(separate == null ? packedBytes : separate, end - missingBytes, byteCount);
    }

    private void addSeparateArray(byte[] array) {
        if (separateArrays == null) {
            separateArrays = new byte[offsets.length][];
        } else if (count >= separateArrays.length) {
            separateArrays = Arrays.copyOf(separateArrays, offsets.length);
        }
        separateArrays[count] = array;
        separateBytes += HeapPages.getPaddedBytes(array.length);
    }

    private byte @Nullable [] findSeparateArray(int index) {
        return separateArrays == null || index >= separateArrays.length ? null : separateArrays[index];
    }
}
