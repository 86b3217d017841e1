package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** A request on one key. */
sealed interface ClientRequest {
    /** Returns when the query phase must end, so that a store still fits before the deadline of the call. */
    long queryDeadlineNanos();

    ClientCall<?> call();

    record Get(long queryDeadlineNanos, ClientCall<@Nullable VersionedValue> call) implements ClientRequest {}

    /** A SET, or a DEL if {@code value} is null. */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared, and nobody modifies the array.
    record Write(long queryDeadlineNanos, byte @Nullable [] value, long expiresAtMillis, ClientCall<WriteResult> call)
            implements ClientRequest {

        VersionedValue createRecord(Version version) {
            return new VersionedValue(version, value, expiresAtMillis);
        }
    }

    record Restore(long queryDeadlineNanos, VersionedValue value, ClientCall<Boolean> call) implements ClientRequest {}

    record SetNewer(long queryDeadlineNanos, VersionedValue value, ClientCall<WriteResult> call)
            implements ClientRequest {}
}
