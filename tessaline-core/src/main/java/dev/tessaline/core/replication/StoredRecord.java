package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/**
 * What a quorum durably holds for one key. Every later query finds at least this.
 *
 * @param value the record, also if it is a tombstone or has expired, or null if the key has none
 * @param sourceReplicatedRound the {@code PurgeFence} round under which it was read
 * @param purgedRound at least the timestamp of every tombstone of the key that the quorum has erased
 * @param time the cluster time after the read
 */
public record StoredRecord(
        @Nullable VersionedValue value, long sourceReplicatedRound, long purgedRound, TimeBounds time) {
    /** Returns a timestamp that every later SET or DEL of the key exceeds. */
    public long getTimestampMicros() {
        return value == null
                ? purgedRound
                : value.version().withoutPendingErasure().timestampMicros();
    }
}
