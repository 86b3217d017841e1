package dev.tessaline.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records in one reusable array, which another thread reads sequentially. A key may occur more than once. Not thread-safe.
 *
 * <pre>valueLength:4 keyLength:4 token:8 timestampMicros:8 writeId:8 expiresAtMillis:8 key value</pre>
 */
public final class PackedRecords {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int TOKEN_OFFSET = 8;
    private static final int TIMESTAMP_OFFSET = 16;
    private static final int WRITE_ID_OFFSET = 24;
    private static final int EXPIRY_OFFSET = 32;
    private static final int KEY_OFFSET = 40;

    private byte[] bytes = new byte[256];
    private int sizeBytes;
    private int count;

    /** Appends a copy of {@code record}, which is a tombstone or has its value loaded. */
    public void add(RecordBuffer record) {
        add(record, record.getValueBytes(), 0);
    }

    /** Appends the key and header of {@code record}, with the value that starts at {@code valueOffset} of {@code valueSource}. */
    public void add(RecordBuffer record, byte[] valueSource, int valueOffset) {
        int keyLength = record.getKeyLength();
        int valueLength = Math.max(0, record.getValueLength());
        int offset = sizeBytes;
        sizeBytes += KEY_OFFSET + keyLength + valueLength;
        if (sizeBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, 2 * bytes.length));
        }
        INT.set(bytes, offset, record.getValueLength());
        INT.set(bytes, offset + KEY_LENGTH_OFFSET, keyLength);
        LONG.set(bytes, offset + TOKEN_OFFSET, record.getToken());
        LONG.set(bytes, offset + TIMESTAMP_OFFSET, record.getTimestampMicros());
        LONG.set(bytes, offset + WRITE_ID_OFFSET, record.getWriteId());
        LONG.set(bytes, offset + EXPIRY_OFFSET, record.getExpiresAtMillis());
        System.arraycopy(record.getKeyBytes(), 0, bytes, offset + KEY_OFFSET, keyLength);
        System.arraycopy(valueSource, valueOffset, bytes, offset + KEY_OFFSET + keyLength, valueLength);
        count++;
    }

    public int getCount() {
        return count;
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
    }

    /** Returns immutable copies of the records. */
    public List<KeyedValue> toList() {
        List<KeyedValue> records = new ArrayList<>(count);
        int offset = 0;
        while (offset < sizeBytes) {
            int valueLength = (int) INT.get(bytes, offset);
            int valueOffset = offset + KEY_OFFSET + (int) INT.get(bytes, offset + KEY_LENGTH_OFFSET);
            var key = new Key(
                    getLong(offset + TOKEN_OFFSET), Arrays.copyOfRange(bytes, offset + KEY_OFFSET, valueOffset));
            var version = new Version(getLong(offset + TIMESTAMP_OFFSET), getLong(offset + WRITE_ID_OFFSET));
            byte[] value = valueLength < 0 ? null : Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueLength);
            records.add(new KeyedValue(key, new VersionedValue(version, value, getLong(offset + EXPIRY_OFFSET))));
            offset = valueOffset + Math.max(0, valueLength);
        }
        return records;
    }

    private long getLong(int offset) {
        return (long) LONG.get(bytes, offset);
    }
}
