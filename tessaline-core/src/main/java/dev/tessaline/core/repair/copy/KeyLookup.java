package dev.tessaline.core.repair.copy;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/** Reads the records of a prefix of a list of keys, up to a budget of bytes. */
public final class KeyLookup {
    public static final int MAX_KEY_COUNT = 512;

    /** Sizes are unknown before the read, so each concurrent one may load a value as large as the rest of the budget. */
    private static final int MAX_CONCURRENT_READS = 8;

    private final RecordStore store;
    private final List<Key> keys;
    private final Callback<Result> callback;
    private final List<KeyedValue> records = new ArrayList<>();
    private int keyCount;
    private int remainingBytes;
    private int largestRecordBytes;

    /** The records that exist for the first {@code keyCount} keys. */
    public record Result(int keyCount, List<KeyedValue> records) {}

    private KeyLookup(RecordStore store, List<Key> keys, int maxBytes, Callback<Result> callback) {
        this.store = store;
        this.keys = keys.subList(0, Math.min(keys.size(), MAX_KEY_COUNT));
        this.remainingBytes = maxBytes;
        this.callback = callback;
    }

    public static void readRecords(RecordStore store, List<Key> keys, int maxBytes, Callback<Result> callback) {
        new KeyLookup(store, keys, maxBytes, callback).readNextKeys();
    }

    private void readNextKeys() {
        if (keyCount == keys.size() || remainingBytes <= 0) {
            callback.onSuccess(new Result(keyCount, records));
            return;
        }
        int fittingCount = records.isEmpty() ? 1 : remainingBytes / largestRecordBytes;
        int readCount = Math.clamp(fittingCount, 1, Math.min(MAX_CONCURRENT_READS, keys.size() - keyCount));
        int maxValueBytes = readCount == 1 ? VersionedValue.MAX_VALUE_BYTES : remainingBytes;
        List<RecordBuffer> buffers = keys.subList(keyCount, keyCount + readCount).stream()
                .map(key -> RecordBuffer.of(key, null))
                .toList();
        Completion onRead = Completions.joinAll(readCount, failure -> {
            if (failure == null) {
                addRecords(buffers, maxValueBytes);
            } else {
                callback.onFailure(failure);
            }
        });
        for (RecordBuffer buffer : buffers) {
            if (store.tryRead(buffer, maxValueBytes)) {
                onRead.onComplete(null);
            } else {
                store.read(buffer, maxValueBytes, RecordStore.NO_DEADLINE, onRead);
            }
        }
    }

    private void addRecords(List<RecordBuffer> buffers, int maxValueBytes) {
        for (int index = 0; index < buffers.size() && remainingBytes > 0; index++, keyCount++) {
            RecordBuffer buffer = buffers.get(index);
            if (buffer.getValueLength() > maxValueBytes) {
                // The next step reads it alone.
                largestRecordBytes = Math.max(largestRecordBytes, buffer.getValueLength());
                break;
            }
            VersionedValue value = buffer.toRecord();
            if (value != null) {
                KeyedValue record = new KeyedValue(keys.get(keyCount), value);
                records.add(record);
                remainingBytes -= record.getSizeBytes();
                largestRecordBytes = Math.max(largestRecordBytes, record.getSizeBytes());
            }
        }
        readNextKeys();
    }
}
