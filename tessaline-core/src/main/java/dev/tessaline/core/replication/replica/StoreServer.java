package dev.tessaline.core.replication.replica;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.context.RecentReports;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.time.ClusterClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of stores. A batch is one request to storage, which is made in the task that checks the range states and
 * fences, so {@link dev.tessaline.core.store.DataPlaneBarrier} waits for every store that passed them. Confined to one data loop.
 */
final class StoreServer {
    private static final int MAX_SPARE_BYTES = 4 << 20;

    /**
     * How far a proxy's timestamps may be ahead. The limit advances with the clock, so a later write can always exceed
     * them. It must allow the write-back of a record that wrong clocks have left in the future.
     */
    private static final long MAX_PROXY_LEAD_MILLIS = Duration.ofDays(100 * 365).toMillis();

    private static final int NOT_WRITTEN = -1;

    private final StorageException queueFullError = StorageException.createQueueFullError();
    private final ReplicationContext context;
    private final Clock clock;

    private final RecordStore store;
    private final ReplyBuilder replies;
    private final QueryServer queries;

    private final ArrayDeque<Commit> spareCommits = new ArrayDeque<>();
    private final long[] tokens = new long[RequestBatch.MAX_REQUEST_COUNT];
    private final long[] roundIds = new long[RequestBatch.MAX_REQUEST_COUNT];
    private int spareBytes;

    /** One store of a batch. */
    private static final class StoreAttempt extends ReplyBuilder.Attempt {
        /** The key and header. */
        private final RecordBuffer received = new RecordBuffer();

        /** STORED if the record is written; otherwise the refusal. */
        private ReplyStatus status = ReplyStatus.STORED;

        /** The index in the records of the batch, or {@link #NOT_WRITTEN}. */
        private int recordIndex;

        private boolean newReport;
        private boolean confirmation;
        private long sourceReplicatedRound;

        /** The request of a prepare that is answered like a query. */
        private @Nullable ReplicaRequest prepare;

        /** Every vote depends on the key's promise. A store below the purged round needs no write if the replica has it. */
        boolean needsPresentRecord() {
            return status == ReplyStatus.STORED
                    || (status == ReplyStatus.BELOW_PURGED_ROUND && !received.isPlaceholder());
        }

        /** {@code present} is the record after the store's merge, so either a prepare has seen the store, or it shows here. */
        ReplyStatus selectStatus(RecordBuffer present, RecentReports recentReports) {
            if (status == ReplyStatus.BELOW_PURGED_ROUND && !isRedundant(present)) {
                return status;
            }
            Version promise = present.getPromise();
            if (!promise.isNone()
                    && promise.outbids(received.isPlaceholder() ? received.getPromise() : received.getVersion())) {
                return ReplyStatus.OUTBID;
            }
            if (!newReport || present.isAbsent()) {
                return ReplyStatus.STORED;
            }
            if (present.getVersion().compareTo(received.getVersion()) <= 0) {
                recentReports.addReport(received, state);
                return ReplyStatus.STORED;
            }
            return confirmation && recentReports.containsReport(received, state)
                    ? ReplyStatus.STORED
                    : ReplyStatus.SUPERSEDED;
        }

        /**
         * Returns whether {@code present} answers for a store that was not admitted. A later record may follow a purge that
         * erased a promise, unless the key has a report history, and so was never purged since it held a report.
         */
        private boolean isRedundant(RecordBuffer present) {
            if (received.supersedes(present) || received.needsValueComparison(present)) {
                return false;
            }
            return present.supersedes(received)
                    ? newReport && present.getVersion().hasReportHistory()
                    : present.getVersion().hasReportHistory()
                            || !received.getVersion().hasReportHistory();
        }
    }

    StoreServer(
            ReplicationContext context,
            Environment environment,
            RecordStore store,
            ReplyBuilder replies,
            QueryServer queries) {
        this.context = context;
        this.clock = environment.clock();

        this.store = store;
        this.replies = replies;
        this.queries = queries;
    }

    /** @param proxyReservation the outstanding bytes of a proxy's batch, which its commit releases; null for a member's */
    void serveBatch(RequestBatch batch, long nowNanos, ReplyReceiver receiver, @Nullable Cancellable proxyReservation) {
        Commit commit = spareCommits.poll();
        if (commit == null) {
            commit = new Commit();
        } else {
            spareBytes -= commit.records.getCapacityBytes();
        }
        commit.proxyReservation = proxyReservation;
        commit.start(batch, nowNanos, receiver);
    }

    /** One batch on its way through storage. Reusable. */
    private final class Commit implements Completion {
        private final PackedRecords records = new PackedRecords();
        private List<StoreAttempt> attempts = List.of();
        private @Nullable ReplyReceiver receiver;
        private @Nullable Cancellable proxyReservation;
        private int count;
        private long endPosition;
        private long startNanos;
        private long deadlineNanos;
        private long advertisedTimeMillis;

        void start(RequestBatch batch, long nowNanos, ReplyReceiver newReceiver) {
            receiver = newReceiver;
            count = batch.getRequestCount();
            endPosition = batch.getEndPosition();
            startNanos = nowNanos;
            deadlineNanos = nowNanos + batch.getTimeoutNanos();
            advertisedTimeMillis = ClusterClock.NO_PEER_TIME;
            attempts = new ArrayList<>(count);
            boolean queueFull = store.isWriteQueueFull();
            for (int index = 0; index < count; index++) {
                attempts.add(new StoreAttempt());
                addStore(batch.getRequest(index), attempts.get(index), !queueFull);
            }
            if (queueFull) {
                // Nothing may wait for a disk that is this far behind, not even a probe. The refusal overtakes earlier
                // batches,
                // so it acknowledges no position; a batch or probe that storage accepts later does.
                endPosition = ReplyReceiver.NO_POSITION;
                onComplete(queueFullError);
                return;
            }
            // Also without records, so that batches are acknowledged in order.
            store.write(records, deadlineNanos, this);
        }

        private void addStore(ReplicaRequest request, StoreAttempt attempt, boolean copiesRecord) {
            RecordBuffer record = request.getRecord();
            attempt.begin(request, context.ranges());
            attempt.newReport = request.isNewReport();
            attempt.confirmation = request.isConfirmation();
            attempt.sourceReplicatedRound = request.getSourceReplicatedRound();

            attempt.status = attempt.state.acceptsStores() ? admitStore(request) : ReplyStatus.NOT_OWNER;
            attempt.recordIndex = NOT_WRITTEN;
            if (copiesRecord && (attempt.status == ReplyStatus.STORED || keepsDuringCatchUp(request, attempt.state))) {
                attempt.recordIndex = records.getCount();
                request.addRecordTo(records);
            }
            attempt.received.copyKey(record);
            attempt.received.copyHeader(record);
            if (request.isPrepare() && attempt.state.acceptsQueries()) {
                attempt.prepare = request.copy();
            }
        }

        /** An owner that does not vote yet refuses a store but writes it, or it would fall behind as fast as it catches up. */
        private boolean keepsDuringCatchUp(ReplicaRequest request, ReplicaState state) {
            return !state.voting()
                    && state.role() == Role.OWNER
                    && request.getRecord().getTimestampMicros()
                            > context.purgeFence().getCatchUpRound(request.getToken())
                    && admitStore(request) == ReplyStatus.STORED;
        }

        private ReplyStatus admitStore(ReplicaRequest request) {
            RecordBuffer record = request.getRecord();
            if (request.getStoreKind() == ReplicaRequest.StoreKind.FENCE_UPDATE
                    || context.loadFence().refusesWrite(request.getToken(), record.getTimestampMicros())) {
                return ReplyStatus.STORAGE_FAILED;
            }
            if (proxyReservation != null && exceedsProxyLimit(record)) {
                return ReplyStatus.STORAGE_FAILED;
            }
            if (request.getDeadlineMillis() != ReplicaRequest.NO_DEADLINE
                    && request.hasWrongExpiry(getAdvertisedTimeMillis())) {
                return ReplyStatus.DEADLINE_PASSED;
            }
            return exceedsPurgedRound(record, request.getSourceReplicatedRound())
                    ? ReplyStatus.STORED
                    : ReplyStatus.BELOW_PURGED_ROUND;
        }

        private boolean exceedsProxyLimit(RecordBuffer record) {
            long timestampMicros =
                    Math.max(record.getTimestampMicros(), record.getPromise().timestampMicros());
            return timestampMicros / 1000 > getAdvertisedTimeMillis() + MAX_PROXY_LEAD_MILLIS;
        }

        private boolean exceedsPurgedRound(RecordBuffer record, long sourceReplicatedRound) {
            long purgedRound = context.purgeFence().getPurgedRound(record.getToken());
            long timestampMicros =
                    record.isPlaceholder() ? record.getPromise().timestampMicros() : record.getTimestampMicros();
            return timestampMicros > purgedRound || sourceReplicatedRound >= purgedRound;
        }

        private long getAdvertisedTimeMillis() {
            if (advertisedTimeMillis == ClusterClock.NO_PEER_TIME) {
                advertisedTimeMillis = context.clusterClock().getAdvertisedTimeMillis();
            }
            return advertisedTimeMillis;
        }

        @Override
        public void onComplete(@Nullable Exception failure) {
            ReplyReceiver destination = Objects.requireNonNull(receiver);
            if (proxyReservation != null) {
                proxyReservation.cancel();
                proxyReservation = null;
            }
            context.health()
                    .addEvents(
                            RequestHealth.Stage.LOCAL_STORE,
                            records.getCount(),
                            records.getCount() * (clock.getTimeNanos() - startNanos));
            prefetchPresentRecords();
            for (int index = 0; index < count; index++) {
                roundIds[index] = attempts.get(index).roundId;
            }
            destination.expectReplies(roundIds, 0, count);
            for (int index = 0; index < count; index++) {
                StoreAttempt attempt = attempts.get(index);
                ReplyStatus status = attempt.status;
                ReplicaRequest prepare = attempt.prepare;
                if (failure != null && status == ReplyStatus.STORED) {
                    status = replies.countStorageFailure();
                } else if (prepare != null && status == ReplyStatus.STORED) {
                    status = queries.readRecord(prepare, attempt, deadlineNanos, destination);
                } else if (attempt.needsPresentRecord()) {
                    status = compareWithPresentRecord(index, destination);
                }
                replies.addReply(attempt, status, destination);
            }
            destination.finishReplies(RequestKind.STORE, endPosition);
            receiver = null;
            attempts = List.of();
            records.clear();
            if (spareBytes + records.getCapacityBytes() <= MAX_SPARE_BYTES) {
                spareBytes += records.getCapacityBytes();
                spareCommits.push(this);
            }
        }

        private void prefetchPresentRecords() {
            int tokenCount = 0;
            for (int index = 0; index < count; index++) {
                StoreAttempt attempt = attempts.get(index);
                if (attempt.needsPresentRecord() && !isStoredUnchanged(attempt)) {
                    tokens[tokenCount++] = attempt.token;
                }
            }
            store.prefetch(tokens, tokenCount);
        }

        private boolean isStoredUnchanged(StoreAttempt attempt) {
            return attempt.recordIndex != NOT_WRITTEN && records.isStoredUnchanged(attempt.recordIndex);
        }

        private ReplyStatus compareWithPresentRecord(int index, ReplyReceiver destination) {
            StoreAttempt attempt = attempts.get(index);
            RecordBuffer present = replies.getReply().getRecord();
            if (isStoredUnchanged(attempt)) {
                present.copyHeader(attempt.received);
                return attempt.selectStatus(present, context.recentReports());
            }
            present.copyKey(attempt.received);
            if (store.tryRead(present, 0)) {
                return attempt.selectStatus(present, context.recentReports());
            }
            var header = new RecordBuffer();
            header.copyKey(attempt.received);
            store.read(header, 0, deadlineNanos, failure -> {
                present.copyRecord(header);
                // No barrier waits for this read, so a purge may have erased the promise that denies the vote.
                if (!exceedsPurgedRound(attempt.received, attempt.sourceReplicatedRound)) {
                    attempt.status = ReplyStatus.BELOW_PURGED_ROUND;
                }
                replies.addReply(
                        attempt,
                        failure == null
                                ? attempt.selectStatus(present, context.recentReports())
                                : replies.countStorageFailure(),
                        destination);
                destination.finishReplies(RequestKind.STORE, ReplyReceiver.NO_POSITION);
            });
            return ReplyStatus.DEFERRED;
        }
    }
}
