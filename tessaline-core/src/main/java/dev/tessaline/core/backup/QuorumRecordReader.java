package dev.tessaline.core.backup;

import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes a backup's reads from the control loop to {@code coordinator}, which runs in {@code dataEnvironment}. */
public record QuorumRecordReader(
        EventLoop controlLoop, Environment dataEnvironment, KeyValueService coordinator, Duration timeout) {
    static final int MAX_KEY_COUNT = 64;

    /** The limit of each value but the first. */
    private static final int MAX_FURTHER_VALUE_BYTES = 32 << 10;

    /**
     * Reads {@code keys} concurrently. The result ends before the first key whose read has failed or whose value is too
     * large, and {@code callback} fails if that is the first one. It has a record for each key; that of an absent key is a
     * placeholder.
     */
    void readRecords(List<Key> keys, Callback<KeyLookup.Result> callback) {
        dataEnvironment.loop().execute(() -> {
            List<ReadCall> calls = new ArrayList<>();
            Completion onRead =
                    Completions.joinAll(keys.size(), _ -> controlLoop.execute(() -> reportResult(calls, callback)));
            for (Key key : keys) {
                int maxBytes = calls.isEmpty() ? VersionedValue.MAX_VALUE_BYTES : MAX_FURTHER_VALUE_BYTES;
                calls.add(new ReadCall(this, key, maxBytes, onRead));
            }
            calls.forEach(call -> coordinator.readRecord(call.key, call));
        });
    }

    private static void reportResult(List<ReadCall> calls, Callback<KeyLookup.Result> callback) {
        Exception failure = calls.getFirst().failure;
        if (failure != null) {
            callback.onFailure(failure);
            return;
        }
        List<KeyedValue> records = calls.stream()
                .takeWhile(call -> call.failure == null)
                .map(call -> new KeyedValue(call.key, call.record))
                .toList();
        callback.onSuccess(new KeyLookup.Result(records.size(), records));
    }

    private static final class ReadCall implements ClientCall<@Nullable VersionedValue> {
        private final EventLoop loop;
        private final Key key;
        private final int maxBytes;
        private final Completion completion;
        private final long deadlineNanos;
        private VersionedValue record = VersionedValue.createPlaceholder(Version.NONE);
        private @Nullable Exception failure;

        ReadCall(QuorumRecordReader reader, Key key, int maxBytes, Completion completion) {
            this.loop = reader.dataEnvironment.loop();
            this.key = key;
            this.maxBytes = maxBytes;
            this.completion = completion;
            this.deadlineNanos = reader.dataEnvironment.clock().getTimeNanos() + reader.timeout.toNanos();
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public int getMaxReadBytes() {
            return maxBytes;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion onReserved) {
            boolean granted = maxBytes == VersionedValue.MAX_VALUE_BYTES;
            loop.execute(() ->
                    onReserved.onComplete(granted ? null : new RequestException(RequestException.Kind.OVERLOADED)));
        }

        @Override
        public void onSuccess(@Nullable VersionedValue result) {
            record = result == null ? record : result;
            completion.onComplete(null);
        }

        @Override
        public void onFailure(Exception cause) {
            failure = cause;
            completion.onComplete(null);
        }
    }
}
