package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import org.jspecify.annotations.Nullable;

/** A request on one key. */
sealed interface ClientRequest {
    /** Returns when the query phase must end, so that a store still fits before the deadline of the call. */
    long queryDeadlineNanos();

    ClientCall<?> call();

    record Get(long queryDeadlineNanos, ClientCall<@Nullable VersionedValue> call) implements ClientRequest {}

    /** A SET, or a DEL if {@code value} is null. */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared, and nobody modifies the array.
    record Write(long queryDeadlineNanos, byte @Nullable [] value, Expiry expiry, ClientCall<WriteResult> call)
            implements ClientRequest {

        VersionedValue createRecord(Version version, TimeBounds now) {
            return new VersionedValue(version, value, expiry.toUnixTime(now.getEarliestMillis()));
        }
    }

    /** A request that stores a report. */
    sealed interface WithEventTime extends ClientRequest {
        EventTimeWrite write();
    }

    /** A request that needs a batch of its own. */
    sealed interface Unbatched extends ClientRequest {}

    record ReadRecord(long queryDeadlineNanos, ClientCall<StoredRecord> call) implements Unbatched {}

    record StoreRecord(
            long queryDeadlineNanos, VersionedValue value, long sourceReplicatedRound, ClientCall<Empty> call)
            implements Unbatched {}

    record Restore(long queryDeadlineNanos, EventTimeWrite write, ClientCall<Boolean> call)
            implements WithEventTime, Unbatched {}

    record SetNewer(long queryDeadlineNanos, EventTimeWrite write, ClientCall<WriteResult> call)
            implements WithEventTime {}
}
