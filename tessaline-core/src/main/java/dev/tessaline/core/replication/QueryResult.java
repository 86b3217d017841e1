package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.quorum.ReplicaReply;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.time.TimeBounds;

/** What a query quorum holds for one key. One instance serves a coordinator, so it is valid only during the call that gets it. */
final class QueryResult {
    private RecordBuffer latest = new RecordBuffer();
    private long sourceReplicatedRound;
    private long writeReplicatedRound;
    private long purgedRound;
    private long highestTimestampMicros;
    private boolean storedByQuorum;
    private boolean unconfirmedReport;
    private boolean reportHistory;
    private long fenceMicros;
    private RangeDescriptor descriptor = RangeDescriptor.UNKNOWN;

    /** Sets the result from the records that the two votes of {@code quorum} had. */
    void combine(
            ReplySet.QueryQuorum quorum, RecordBuffer firstRecord, RecordBuffer secondRecord, long highestFenceMicros) {
        ReplicaReply first = quorum.pair().first();
        ReplicaReply second = quorum.pair().second();
        boolean secondLater = isLater(secondRecord, firstRecord);
        boolean equal = !secondLater && !isLater(firstRecord, secondRecord);
        long highestReplicatedRound = Math.max(first.replicatedRound(), second.replicatedRound());
        latest = secondLater ? secondRecord : firstRecord;
        fenceMicros = highestFenceMicros;
        writeReplicatedRound = 0;
        unconfirmedReport = !equal && latest.getVersion().isReport();
        reportHistory = hasReportHistory(firstRecord) || hasReportHistory(secondRecord);
        descriptor = quorum.descriptor();
        purgedRound = Math.max(first.purgedRound(), second.purgedRound());
        if (latest.isAbsent()) {
            sourceReplicatedRound = Math.min(first.replicatedRound(), second.replicatedRound());
            highestTimestampMicros = highestReplicatedRound;
            storedByQuorum = true;
        } else {
            sourceReplicatedRound = equal ? highestReplicatedRound : (secondLater ? second : first).replicatedRound();
            highestTimestampMicros = Math.max(highestReplicatedRound, latest.getTimestampMicros());
            storedByQuorum = equal && !quorum.hasPendingNode();
        }
    }

    /** Returns a result that stays valid until the next query of its operation. */
    QueryResult createCopy() {
        var copy = new QueryResult();
        copy.latest = latest;
        copy.sourceReplicatedRound = sourceReplicatedRound;
        copy.writeReplicatedRound = writeReplicatedRound;
        copy.purgedRound = purgedRound;
        copy.highestTimestampMicros = highestTimestampMicros;
        copy.storedByQuorum = storedByQuorum;
        copy.reportHistory = reportHistory;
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

    /** Returns the replicated round of a reply that held the latest record; without a record, the lowest replicated round. */
    long getSourceReplicatedRound() {
        return sourceReplicatedRound;
    }

    /** Returns the highest version timestamp or replicated round in the quorum. */
    long getHighestTimestampMicros() {
        return highestTimestampMicros;
    }

    /**
     * Lets a SET or DEL stay below the replicated rounds. The latest record must have a report history, so that no round erases it or that
     * write. Replicas admit the write up to the same purged round as one above the replicated rounds.
     */
    void excludeReplicatedRounds() {
        writeReplicatedRound = highestTimestampMicros + Versions.WRITE_STEP_MICROS - 1;
        highestTimestampMicros = latest.getTimestampMicros();
    }

    /** Returns the round under which replicas admit a SET or DEL, or 0 if its timestamp decides. */
    long getWriteReplicatedRound() {
        return writeReplicatedRound;
    }

    /** Returns whether the replies prove that every later query returns the latest record or a later one. */
    boolean isStoredByQuorum() {
        return storedByQuorum;
    }

    /** Returns whether the latest record has the version of a report, and only one vote had it. */
    boolean isUnconfirmedReport() {
        return unconfirmedReport;
    }

    /** Returns whether a reply had a report history, which the latest record may not have inherited yet. */
    boolean hasReportHistory() {
        return reportHistory;
    }

    void markStoredByQuorum() {
        storedByQuorum = true;
    }

    /** Returns the highest {@link ReservationFence} of the replies. */
    long getFenceMicros() {
        return fenceMicros;
    }

    /** Returns the merged descriptor of the quorum, which routes the store phase. */
    RangeDescriptor getDescriptor() {
        return descriptor;
    }

    /** The result is durable only once a quorum stores the latest record. */
    StoredRecord toStoredRecord(TimeBounds time) {
        return new StoredRecord(latest.toRecord(), sourceReplicatedRound, purgedRound, time);
    }

    private static boolean hasReportHistory(RecordBuffer record) {
        return !record.isAbsent() && record.getVersion().hasReportHistory();
    }

    private static boolean isLater(RecordBuffer candidate, RecordBuffer other) {
        return !candidate.isAbsent() && candidate.supersedes(other);
    }
}
