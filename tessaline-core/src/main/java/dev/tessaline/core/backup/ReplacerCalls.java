package dev.tessaline.core.backup;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Creates the calls of a {@link KeyReplacer}, and bounds the bytes of the large values that they read. Confined to a data loop. */
final class ReplacerCalls {
    private static final int UNRESERVED_READ_BYTES = 32 << 10;

    private final Environment environment;
    private final long timeoutNanos;
    private int availableBytes = VersionedValue.MAX_VALUE_BYTES;

    ReplacerCalls(Environment environment, Duration timeout) {
        this.environment = environment;
        this.timeoutNanos = timeout.toNanos();
    }

    /** Returns whether a call failed only because others held the bytes that it needed. It was not applied. */
    static boolean isOverloaded(Exception failure) {
        return failure instanceof RequestException refusal && refusal.getKind() == RequestException.Kind.OVERLOADED;
    }

    <T extends @Nullable Object> ClientCall<T> createCall(Callback<T> callback) {
        long deadlineNanos = environment.clock().getTimeNanos() + timeoutNanos;
        return new ClientCall<T>() {
            private int reservedBytes;

            @Override
            public long getDeadlineNanos() {
                return deadlineNanos;
            }

            @Override
            public int getMaxReadBytes() {
                return Math.max(UNRESERVED_READ_BYTES, reservedBytes);
            }

            @Override
            public void reserveReadBytes(int valueBytes, Completion completion) {
                int additionalBytes = Math.max(0, valueBytes - reservedBytes);
                boolean granted = additionalBytes <= availableBytes;
                if (granted) {
                    availableBytes -= additionalBytes;
                    reservedBytes += additionalBytes;
                }
                environment
                        .loop()
                        .execute(() -> completion.onComplete(
                                granted ? null : new RequestException(RequestException.Kind.OVERLOADED)));
            }

            @Override
            public void onSuccess(T result) {
                availableBytes += reservedBytes;
                callback.onSuccess(result);
            }

            @Override
            public void onFailure(Exception cause) {
                availableBytes += reservedBytes;
                callback.onFailure(cause);
            }
        };
    }
}
