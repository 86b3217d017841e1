package dev.tessaline.core.replication.replica;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** The replica's side of queries. It reads only a record's header unless the coordinator needs the value. Confined to one data loop. */
final class QueryServer {
    private final PublishedRanges ranges;
    private final PurgeFence purgeFence;
    private final LoadFence loadFence;
    private final ReservationFence reservationFence;
    private final RequestHealth health;
    private final Clock clock;
    private final RecordStore store;
    private final ReplyBuilder replies;
    private final long[] tokens = new long[ReplyReceiver.PREFETCH_COUNT];
    private final long[] valueTokens = new long[ReplyReceiver.PREFETCH_COUNT];
    private final long[] roundIds = new long[ReplyReceiver.PREFETCH_COUNT];

    QueryServer(ReplicationContext context, Clock clock, RecordStore store, ReplyBuilder replies) {
        this.health = context.health();
        this.clock = clock;
        this.ranges = context.ranges();
        this.purgeFence = context.purgeFence();
        this.loadFence = context.loadFence();
        this.reservationFence = context.reservationFence();
        this.store = store;
        this.replies = replies;
    }

    void serveBatch(RequestBatch batch, long deadlineNanos, ReplyReceiver receiver) {
        int count = batch.getRequestCount();
        var attempt = new ReplyBuilder.Attempt();
        for (int index = 0; index < count; index++) {
            if (index % ReplyReceiver.PREFETCH_COUNT == 0) {
                prefetchQueries(batch, index, Math.min(count - index, ReplyReceiver.PREFETCH_COUNT), receiver);
            }
            ReplicaRequest query = batch.getRequest(index);
            attempt.begin(query, ranges);
            replies.addReply(attempt, readRecord(query, attempt, deadlineNanos, receiver), receiver);
        }
        receiver.finishReplies(RequestKind.QUERY, batch.getEndPosition());
        health.addEvents(RequestHealth.Stage.LOCAL_QUERY, count, 0);
    }

    /**
     * Reads the record that a query or a prepare asks for into the next reply, and returns the status of that. After
     * DEFERRED, another reply follows under the state of {@code attempt}. The caller has called {@link RecordStore#prefetch} since
     * {@code query} arrived.
     */
    ReplyStatus readRecord(
            ReplicaRequest query, ReplyBuilder.Attempt attempt, long deadlineNanos, ReplyReceiver receiver) {
        ReplyStatus status = findRefusal(attempt);
        if (status == null) {
            status = readFromMemory(query);
        }
        if (status == ReplyStatus.DEFERRED) {
            ReplicaRequest copy = query.copy();
            store.read(
                    copy.getRecord(),
                    getFirstReadBytes(copy),
                    deadlineNanos,
                    new DiskRead(copy, attempt, deadlineNanos, receiver));
        }
        return status;
    }

    private void prefetchQueries(RequestBatch batch, int firstIndex, int count, ReplyReceiver receiver) {
        int valueCount = 0;
        for (int offset = 0; offset < count; offset++) {
            ReplicaRequest query = batch.getRequest(firstIndex + offset);
            roundIds[offset] = query.getRoundId();
            tokens[offset] = query.getToken();
            valueTokens[valueCount] = query.getToken();
            valueCount += getFirstReadBytes(query) > 0 ? 1 : 0;
        }
        store.prefetch(tokens, count);
        store.prefetchValues(valueTokens, valueCount);
        receiver.expectReplies(roundIds, 0, count);
    }

    private @Nullable ReplyStatus findRefusal(ReplyBuilder.Attempt attempt) {
        if (!attempt.state.acceptsQueries()) {
            return ReplyStatus.NOT_OWNER;
        }
        // A write needs the loaded record too, or its version could be the lower one.
        return loadFence.refusesRead(attempt.token) ? ReplyStatus.NOT_RESTORED : null;
    }

    private ReplyStatus readFromMemory(ReplicaRequest query) {
        long replicatedRound = purgeFence.getReplicatedRound(query.getToken());
        RecordBuffer found = replies.getReply().getRecord();
        found.copyKey(query.getRecord());
        if (query.getOmissionBoundMicros() != ReplicaRequest.NO_OMISSION
                && store.hasOnlyOlderRecords(query.getToken(), query.getOmissionBoundMicros())) {
            found.setAbsent();
            return selectStatus(query, found, replicatedRound);
        }
        boolean complete = store.tryReadPrefetched(found, getFirstReadBytes(query))
                && (!needsSecondRead(query, found) || store.tryReadPrefetched(found, query.getMaxValueBytes()));
        return complete ? selectStatus(query, found, replicatedRound) : ReplyStatus.DEFERRED;
    }

    private static int getFirstReadBytes(ReplicaRequest query) {
        return query.isVersionKnown() ? 0 : query.getMaxValueBytes();
    }

    private static boolean needsSecondRead(ReplicaRequest query, RecordBuffer header) {
        return query.isVersionKnown() && header.hasValue() && !query.matchesKnownVersion(header);
    }

    /** Like the range state, the replicated round in a reply is the one that held while the record was read. */
    private ReplyStatus selectStatus(ReplicaRequest query, RecordBuffer found, long replicatedRound) {
        replies.getReply().setPurgeBounds(replicatedRound, purgeFence.getPurgedRound(query.getToken()));
        replies.getReply().setFenceMicros(reservationFence.getMicros());
        if (replicatedRound != purgeFence.getReplicatedRound(query.getToken())) {
            return ReplyStatus.STATE_CHANGED;
        }
        return query.selectResultStatus(found);
    }

    private final class DiskRead extends ReplyBuilder.Attempt implements Completion {
        private final ReplicaRequest query;
        private final long deadlineNanos;
        private final ReplyReceiver receiver;
        private final long replicatedRound;
        private final long startNanos = clock.getTimeNanos();
        private boolean valueRequested;

        DiskRead(ReplicaRequest query, ReplyBuilder.Attempt attempt, long deadlineNanos, ReplyReceiver receiver) {
            this.query = query;
            this.deadlineNanos = deadlineNanos;
            this.receiver = receiver;
            continueAttempt(attempt);
            replicatedRound = purgeFence.getReplicatedRound(token);
        }

        @Override
        public void onComplete(@Nullable Exception failure) {
            RecordBuffer found = query.getRecord();
            if (failure == null && !valueRequested && needsSecondRead(query, found)) {
                valueRequested = true;
                store.read(found, query.getMaxValueBytes(), deadlineNanos, this);
                return;
            }
            health.addEvents(RequestHealth.Stage.LOCAL_QUERY, 0, clock.getTimeNanos() - startNanos);
            if (failure == null) {
                replies.getReply().getRecord().copyRecord(found);
            }
            replies.addReply(
                    this,
                    failure == null ? selectStatus(query, found, replicatedRound) : replies.countStorageFailure(),
                    receiver);
            receiver.finishReplies(RequestKind.QUERY, ReplyReceiver.NO_POSITION);
        }
    }
}
