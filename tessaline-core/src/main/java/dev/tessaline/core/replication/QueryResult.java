package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.quorum.ReplicaReply;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** What two votes hold for one key. One instance serves a coordinator, so it is valid only during the call that gets it. */
final class QueryResult {
    private RecordBuffer latest = new RecordBuffer();
    private Version promise = Version.NONE;
    private long sourceReplicatedRound;
    private long highestReplicatedRound;
    private long purgedRound;
    private boolean storedByQuorum;
    private boolean partial;
    private boolean valueIncluded;
    private long fenceMicros;
    private RangeDescriptor descriptor = RangeDescriptor.UNKNOWN;

    /** Sets the result from the records that the two votes of {@code quorum} had. A placeholder becomes absent. */
    @SuppressWarnings("ReferenceEquality") // The test avoids the collector's store barrier.
    void combine(
            ReplySet.QueryQuorum quorum,
            RecordBuffer firstRecord,
            RecordBuffer secondRecord,
            boolean includesValue,
            long highestFenceMicros) {
        Version highestPromise = Version.max(firstRecord.getPromise(), secondRecord.getPromise());
        if (promise != highestPromise) {
            promise = highestPromise;
        }
        dropPlaceholder(firstRecord);
        dropPlaceholder(secondRecord);
        ReplicaReply first = quorum.pair().first();
        ReplicaReply second = quorum.pair().second();
        boolean secondLater = isLater(secondRecord, firstRecord);
        boolean equal = !secondLater && !isLater(firstRecord, secondRecord);
        latest = secondLater ? secondRecord : firstRecord;
        valueIncluded = includesValue;
        fenceMicros = highestFenceMicros;
        partial = !equal;
        if (descriptor != quorum.descriptor()) {
            descriptor = quorum.descriptor();
        }
        highestReplicatedRound = Math.max(first.replicatedRound(), second.replicatedRound());
        purgedRound = Math.max(first.purgedRound(), second.purgedRound());
        if (latest.isAbsent()) {
            sourceReplicatedRound = Math.min(first.replicatedRound(), second.replicatedRound());
            storedByQuorum = true;
        } else {
            sourceReplicatedRound = equal ? highestReplicatedRound : (secondLater ? second : first).replicatedRound();
            storedByQuorum = equal && !quorum.hasPendingNode();
        }
    }

    /** Returns a result that stays valid until the next query of its operation. */
    QueryResult createCopy() {
        var copy = new QueryResult();
        copy.latest = latest;
        copy.promise = promise;
        copy.sourceReplicatedRound = sourceReplicatedRound;
        copy.highestReplicatedRound = highestReplicatedRound;
        copy.purgedRound = purgedRound;
        copy.storedByQuorum = storedByQuorum;
        copy.partial = partial;
        copy.valueIncluded = valueIncluded;
        copy.fenceMicros = fenceMicros;
        copy.descriptor = descriptor;
        return copy;
    }

    void replaceLatest(RecordBuffer copy) {
        latest = copy;
    }

    /** Returns the highest record, without its key. It is absent if no replica of the quorum has one. */
    RecordBuffer getLatest() {
        return latest;
    }

    /** Returns whether the value of the latest record was requested. Otherwise its bytes and length mean nothing. */
    boolean includesValue() {
        return valueIncluded;
    }

    /** Returns whether {@code record} is the latest record, whatever its promise and report history. */
    boolean hasRecord(@Nullable VersionedValue record) {
        VersionedValue found = latest.toRecord();
        return found != null && record != null && !found.supersedes(record) && !record.supersedes(found);
    }

    /** Returns the higher promise of the votes, which need not be that of the one with the latest record. */
    Version getPromise() {
        return promise;
    }

    boolean hasOpenPromise() {
        return !promise.isNone() && promise.outbids(latest.getVersion());
    }

    /** Returns the replicated round of a reply that held the latest record; without a record, the lowest replicated round. */
    long getSourceReplicatedRound() {
        return sourceReplicatedRound;
    }

    /** Returns the highest version timestamp or replicated round in the quorum. */
    long getHighestTimestampMicros() {
        return Math.max(
                highestReplicatedRound,
                latest.getVersion().withoutPendingErasure().timestampMicros());
    }

    /** Returns whether the replies prove that every later query returns the latest record or a later one. */
    boolean isStoredByQuorum() {
        return storedByQuorum;
    }

    /**
     * Returns whether the latest record has the version of a report, and only one vote had it. A report is stored
     * without a query, so a replica that lacks an acknowledged write can hold an older report that was sent after it.
     * The key never has that value, and the other reply may be too early to show it.
     */
    boolean isUnconfirmedReport() {
        return partial && latest.getVersion().isReport();
    }

    /** Returns whether the replies prove that every later proposal sees the latest record or a later one. */
    boolean isSettled() {
        return storedByQuorum && !hasOpenPromise();
    }

    /** Returns whether the latest record is that of a proposal, and only one vote had it. */
    boolean hasPartialProposal() {
        return partial && latest.getExtension().history() != null;
    }

    /** Notes that a store of the latest record has had its votes. */
    void markStoredByQuorum() {
        storedByQuorum = true;
        partial = false;
    }

    /** Returns the highest {@link ReservationFence} of the replies. */
    long getFenceMicros() {
        return fenceMicros;
    }

    /** Returns the merged descriptor of the quorum, which routes the store phase. */
    RangeDescriptor getDescriptor() {
        return descriptor;
    }

    boolean namesPendingNode() {
        return descriptor.entries().stream().anyMatch(entry -> entry.pending() != null);
    }

    /** {@code base} is the immutable form of the latest record. */
    KeyState toKeyState(@Nullable VersionedValue base) {
        return KeyState.of(base, sourceReplicatedRound, purgedRound, highestReplicatedRound, promise);
    }

    private static void dropPlaceholder(RecordBuffer record) {
        if (record.isPlaceholder()) {
            record.setAbsent();
        }
    }

    private static boolean isLater(RecordBuffer candidate, RecordBuffer other) {
        return !candidate.isAbsent() && candidate.supersedes(other);
    }
}
