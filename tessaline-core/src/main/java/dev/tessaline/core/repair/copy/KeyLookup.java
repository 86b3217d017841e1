package dev.tessaline.core.repair.copy;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the records of a prefix of a list of keys, up to a budget of bytes. */
public final class KeyLookup {
    public static final int MAX_KEY_COUNT = 512;

    /** Sizes are unknown before the read, so this also bounds how far memory use can exceed the budget. */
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
        @Nullable VersionedValue[] values = new VersionedValue[readCount];
        Completion onRead = Completions.joinAll(readCount, failure -> {
            if (failure == null) {
                addRecords(values);
            } else {
                callback.onFailure(failure);
            }
        });
        List<Key> nextKeys = keys.subList(keyCount, keyCount + readCount);
        IntStream.range(0, readCount).forEach(index -> {
            Consumer<@Nullable VersionedValue> onValue = value -> {
                values[index] = value;
                onRead.onComplete(null);
            };
            store.read(nextKeys.get(index), Callback.<@Nullable VersionedValue>of(onValue, onRead::onComplete));
        });
    }

    private void addRecords(@Nullable VersionedValue[] values) {
        for (int index = 0; index < values.length && remainingBytes > 0; index++, keyCount++) {
            VersionedValue value = values[index];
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
