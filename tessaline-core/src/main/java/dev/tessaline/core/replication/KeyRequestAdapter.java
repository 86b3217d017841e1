package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link KeyRequest} through the methods of {@link KeyValueService} that take a {@link ClientCall}. */
record KeyRequestAdapter<T extends @Nullable Object>(KeyRequest request) implements ClientCall<T> {
    static void submit(KeyValueService service, KeyRequest request) {
        RecordBuffer record = request.getRecord();
        Key key = record.toKey();
        switch (request.getKind()) {
            case GET -> service.get(key, new KeyRequestAdapter<@Nullable VersionedValue>(request));
            case SET -> service.set(key, copyValue(record), request.getExpiry(), new KeyRequestAdapter<>(request));
            case DELETE -> service.delete(key, new KeyRequestAdapter<>(request));
            case SET_NEWER ->
                service.setNewer(
                        key,
                        new EventTimeWrite(request.getEventTimeMillis(), copyValue(record), request.getExpiry()),
                        new KeyRequestAdapter<>(request));
        }
    }

    private static byte[] copyValue(RecordBuffer record) {
        return Objects.requireNonNull(Objects.requireNonNull(record.toRecord()).value());
    }

    @Override
    public long getDeadlineNanos() {
        return request.getDeadlineNanos();
    }

    @Override
    public int getMaxReadBytes() {
        return request.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        request.reserveReadBytes(valueBytes, completion);
    }

    @Override
    public void onSuccess(T result) {
        if (result instanceof WriteResult write) {
            request.onSuccess(write.keyExisted());
        } else {
            request.getRecord().setRecord((VersionedValue) result);
            request.onSuccess(false);
        }
    }

    @Override
    public void onFailure(Exception cause) {
        request.onFailure((RequestException) cause);
    }
}
