package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** A request on one key that the coordinator has admitted. */
sealed interface ClientRequest {
    long startNanos();

    Callback<?> callback();

    default int getValueLength() {
        return 0;
    }

    record Get(long startNanos, Callback<@Nullable VersionedValue> callback) implements ClientRequest {}

    /** A SET, or a DEL if {@code value} is null. */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared, and nobody modifies the array.
    record Write(long startNanos, byte @Nullable [] value, long expiresAtMillis, Callback<WriteResult> callback)
            implements ClientRequest {
        @Override
        public int getValueLength() {
            return value == null ? 0 : value.length;
        }

        VersionedValue createRecord(Version version) {
            return new VersionedValue(version, value, expiresAtMillis);
        }
    }

    record Restore(long startNanos, VersionedValue value, Callback<Boolean> callback) implements ClientRequest {
        @Override
        public int getValueLength() {
            return value.getValueLength();
        }
    }

    record SetNewer(long startNanos, VersionedValue value, Callback<WriteResult> callback) implements ClientRequest {
        @Override
        public int getValueLength() {
            return value.getValueLength();
        }
    }
}
