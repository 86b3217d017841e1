package dev.tessaline.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Records in one reusable array, which another thread reads sequentially. A key may occur more than once. Not thread-safe.
 *
 * <pre>valueLength:4 keyLength:2 extensionLength:2 token:8 timestampMicros:8 writeId:8 expiresAtMillis:8
 * key extension value</pre>
 */
public final class PackedRecords {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LENGTHS_OFFSET = 4;
    private static final int TOKEN_OFFSET = 8;
    private static final int TIMESTAMP_OFFSET = 16;
    private static final int WRITE_ID_OFFSET = 24;
    private static final int EXPIRY_OFFSET = 32;
    private static final int KEY_OFFSET = 40;
    private static final int INITIAL_CAPACITY_BYTES = 256;
    private static final byte[] NO_BYTES = {};

    private final BitSet storedUnchanged = new BitSet();
    private byte[] bytes;
    private int sizeBytes;
    private int count;
    private boolean extended;

    public PackedRecords() {
        this(INITIAL_CAPACITY_BYTES);
    }

    private PackedRecords(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    public static PackedRecords of(List<KeyedValue> records) {
        int capacityBytes = 0;
        for (KeyedValue record : records) {
            capacityBytes +=
                    KEY_OFFSET + record.key().getBytes().length + record.value().getValueLength();
        }
        var packed = new PackedRecords(capacityBytes);
        var buffer = new RecordBuffer();
        for (KeyedValue record : records) {
            buffer.setKey(record.key());
            buffer.setRecord(record.value());
            packed.add(buffer);
        }
        return packed;
    }

    /** Appends a copy of {@code record}, which is a tombstone or has its value loaded. */
    public void add(RecordBuffer record) {
        add(record, record.getValueBytes(), 0);
    }

    /** Appends the key and header of {@code record}, with the value that starts at {@code valueOffset} of {@code valueSource}. */
    public void add(RecordBuffer record, byte[] valueSource, int valueOffset) {
        int keyLength = record.getKeyLength();
        int valueLength = Math.max(0, record.getValueLength());
        int offset = sizeBytes;
        byte[] extension = record.getExtension().isNone()
                ? NO_BYTES
                : record.getExtension().toBytes();
        int extensionOffset = offset + KEY_OFFSET + keyLength;
        sizeBytes = extensionOffset + extension.length + valueLength;
        if (sizeBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, 2 * bytes.length));
        }
        INT.set(bytes, offset, record.getValueLength());
        INT.set(bytes, offset + LENGTHS_OFFSET, keyLength | (extension.length << Short.SIZE));
        LONG.set(bytes, offset + TOKEN_OFFSET, record.getToken());
        LONG.set(bytes, offset + TIMESTAMP_OFFSET, record.getTimestampMicros());
        LONG.set(bytes, offset + WRITE_ID_OFFSET, record.getWriteId());
        LONG.set(bytes, offset + EXPIRY_OFFSET, record.getExpiresAtMillis());
        System.arraycopy(record.getKeyBytes(), 0, bytes, offset + KEY_OFFSET, keyLength);
        if (extension.length > 0) {
            System.arraycopy(extension, 0, bytes, extensionOffset, extension.length);
            extended = true;
        }
        System.arraycopy(valueSource, valueOffset, bytes, extensionOffset + extension.length, valueLength);
        count++;
    }

    public int getCount() {
        return count;
    }

    /** Returns whether any record has an extension. */
    public boolean hasExtension() {
        return extended;
    }

    /** Notes that the merge of record number {@code index} made it the record of its key, and that it inherited nothing. */
    public void markStoredUnchanged(int index) {
        storedUnchanged.set(index);
    }

    /** Returns true only if a read right after the merge of record number {@code index} would have returned exactly that record. */
    public boolean isStoredUnchanged(int index) {
        return storedUnchanged.get(index);
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the memory that this instance holds, also when it is empty. */
    public int getCapacityBytes() {
        return bytes.length;
    }

    public void clear() {
        sizeBytes = 0;
        count = 0;
        extended = false;
        storedUnchanged.clear();
    }

    /** Returns the array that holds the records, the first at offset 0. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the offset of the record after the one at {@code offset}, or else {@link #getSizeBytes}. */
    public int getNextOffset(int offset) {
        return offset + KEY_OFFSET + getKeyLength(offset) + getExtensionLength(offset) + Math.max(0, getInt(offset));
    }

    /** Reads the key and header of the record at {@code offset} into {@code target}, and returns the offset of its value. */
    public int readHeader(int offset, RecordBuffer target) {
        int keyLength = getKeyLength(offset);
        target.setKey(getLong(offset + TOKEN_OFFSET), bytes, offset + KEY_OFFSET, keyLength);
        target.setHeader(
                getLong(offset + TIMESTAMP_OFFSET),
                getLong(offset + WRITE_ID_OFFSET),
                getLong(offset + EXPIRY_OFFSET),
                getInt(offset));
        int extensionOffset = offset + KEY_OFFSET + keyLength;
        int extensionLength = getExtensionLength(offset);
        target.setExtension(RecordExtension.fromBytes(bytes, extensionOffset, extensionLength));
        return extensionOffset + extensionLength;
    }

    /** Copies the token of each record to the start of {@code tokens}. */
    public void copyTokens(long[] tokens) {
        for (int index = 0, offset = 0; index < count; index++, offset = getNextOffset(offset)) {
            tokens[index] = getLong(offset + TOKEN_OFFSET);
        }
    }

    /** Returns immutable copies of the records. */
    public List<KeyedValue> toList() {
        List<KeyedValue> records = new ArrayList<>(count);
        var record = new RecordBuffer();
        for (int offset = 0; offset < sizeBytes; offset = getNextOffset(offset)) {
            int valueOffset = readHeader(offset, record);
            if (record.hasValue()) {
                record.shareValue(Arrays.copyOfRange(bytes, valueOffset, valueOffset + record.getValueLength()));
            }
            records.add(new KeyedValue(record.toKey(), Objects.requireNonNull(record.toRecord())));
        }
        return records;
    }

    private int getKeyLength(int offset) {
        return getInt(offset + LENGTHS_OFFSET) & 0xFFFF;
    }

    private int getExtensionLength(int offset) {
        return getInt(offset + LENGTHS_OFFSET) >>> Short.SIZE;
    }

    private int getInt(int offset) {
        return (int) INT.get(bytes, offset);
    }

    private long getLong(int offset) {
        return (long) LONG.get(bytes, offset);
    }
}
