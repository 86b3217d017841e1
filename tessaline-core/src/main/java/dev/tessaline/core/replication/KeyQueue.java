package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.YoungArrays;
import dev.tessaline.core.store.RecordBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of each key in order, one batch at a time. Confined to one data loop.
 *
 * <p>Requests that arrive while their key is busy form the next batch, which costs the rounds of a single request
 * however many it holds. So a hot key is not limited to one request per round trip. A request never joins a
 * batch that has started, because that batch's query may predate a write that the client has seen acknowledged.
 *
 * <p>The wait behind a batch that succeeds, or through a pause of this process, does not count towards the deadlines of a read or a report.
 *
 * <p>The hash table and the lists are linked through their elements. A batch is allocated for each use, since a reused one
 * has left the processor's cache; see journal/allocation.md.
 */
final class KeyQueue {
    private static final int INDEX_BITS = 13;

    /** Another client's request waits behind at most this many batches of a pipeline, and one for each further client. */
    private static final int BACKLOG_BATCH_COUNT = 32;

    /** A write keeps its deadline while it waits, so a backlog also begins once its batches take this part of the request timeout. */
    private static final int BACKLOG_TIME_DIVISOR = 6;

    private static final int DURATION_SMOOTHING_DIVISOR = 8;

    /** A request whose deadline is out of order fails at most about this late. */
    private static final Duration DEADLINE_TOLERANCE = Duration.ofMillis(50);

    /** An overloaded loop is less late, so its reads still time out. */
    private static final long MIN_PAUSE_LATENESS_NANOS = Duration.ofSeconds(1).toNanos();

    private final RequestException noQuorum = new RequestException(RequestException.Kind.NOQUORUM);
    private final RequestException uncertain = new RequestException(RequestException.Kind.UNCERTAIN);
    private final Operation.Context context;
    private final long hashMultiplier;
    private @Nullable Batch[] buckets = new Batch[1 << INDEX_BITS];

    private final long maxBacklogNanos;
    private long insertionCount;
    private int backloggedKeyCount;

    /** The moving average of the duration of successful batches that begin with a write. */
    private long meanWriteNanos;

    KeyQueue(Operation.Context context, long hashSeed, long requestTimeoutNanos) {
        this.maxBacklogNanos = requestTimeoutNanos / BACKLOG_TIME_DIVISOR;
        this.context = context;
        this.hashMultiplier = hashSeed | 1;
    }

    void submitRequest(KeyRequest request) {
        if (isExpired(request)) {
            request.onFailure(noQuorum);
            return;
        }
        request.next = null;
        request.keyExisted = false;
        request.queuedNanos = context.rounds().getTimeNanos();
        int bucket = getBucket(request.getRecord());
        Batch batch = findBatch(bucket, request.getRecord());
        if (batch != null) {
            if (!batch.tryJoinWaitingReads(request)) {
                batch.observeArrival(request);
                batch.addSuccessor(request);
            }
            return;
        }
        batch = new Batch(request);
        batch.freeWaitEndNanos = request.queuedNanos;
        batch.latestDeadlineNanos = request.getDeadlineNanos();
        batch.bucket = bucket;
        buckets = YoungArrays.renewPeriodically(buckets, insertionCount++);
        batch.nextInBucket = buckets[bucket];
        buckets[bucket] = batch;
        batch.start(request);
    }

    boolean hasBacklog(RecordBuffer key) {
        Batch batch = backloggedKeyCount == 0 && !exceedsBacklogTime(BACKLOG_BATCH_COUNT)
                ? null
                : findBatch(getBucket(key), key);
        return batch != null && batch.hasBacklog();
    }

    private boolean exceedsBacklogTime(int batchCount) {
        return batchCount * meanWriteNanos >= maxBacklogNanos;
    }

    private int getBucket(RecordBuffer key) {
        return (int) ((key.getToken() * hashMultiplier) >>> (Long.SIZE - INDEX_BITS));
    }

    private @Nullable Batch findBatch(int bucket, RecordBuffer key) {
        Batch batch = buckets[bucket];
        while (batch != null
                && !(batch.token == key.getToken() && batch.getKey().hasSameKey(key))) {
            batch = batch.nextInBucket;
        }
        return batch;
    }

    private static boolean isDueBefore(KeyRequest request, long deadlineNanos) {
        return deadlineNanos - request.getDeadlineNanos() > DEADLINE_TOLERANCE.toNanos();
    }

    private boolean isExpired(KeyRequest request) {
        return context.rounds().getTimeNanos() - request.queryDeadlineNanos >= 0;
    }

    private void removeBatch(Batch batch) {
        Batch previous = Objects.requireNonNull(buckets[batch.bucket]);
        if (previous.equals(batch)) {
            buckets[batch.bucket] = batch.nextInBucket;
        } else {
            while (!batch.equals(previous.nextInBucket)) {
                previous = Objects.requireNonNull(previous.nextInBucket);
            }
            previous.nextInBucket = batch.nextInBucket;
        }
        // A batch that was promoted must not keep younger ones alive.
        batch.nextInBucket = null;
    }

    private static boolean canShareBatch(KeyRequest previous, KeyRequest next) {
        if (previous.needsOwnBatch() || next.needsOwnBatch()) {
            return false;
        }
        if (previous.getKind() == KeyRequest.Kind.SET && next.isRead()) {
            // A read that finds the value expired has to store a tombstone, which needs a batch of its own.
            return previous.getExpiry().equals(Expiry.NONE);
        }
        return previous.isReport() == next.isReport();
    }

    /** The running requests of one key, of which all or none are SETNEWER, and the requests that wait behind them. */
    final class Batch {
        private final long token;
        private KeyRequest first;
        private @Nullable KeyRequest firstSuccessor;
        private @Nullable KeyRequest lastSuccessor;
        private @Nullable Batch nextInBucket;
        private int bucket;
        private long startNanos;
        /** The wait until then does not count. */
        private long freeWaitEndNanos;

        private long latestDeadlineNanos;
        private boolean expiryScheduled;
        /** An estimate of the batches that the successors will form. */
        private int waitingBatchCount;

        Batch(KeyRequest first) {
            this.token = first.getRecord().getToken();
            this.first = first;
        }

        RecordBuffer getKey() {
            return getFirst().getRecord();
        }

        /** Returns the first running request, which has the earliest deadline and links to the others. */
        KeyRequest getFirst() {
            return first;
        }

        boolean hasForwardedSuccessor() {
            for (KeyRequest request = firstSuccessor; request != null; request = request.next) {
                if (request.isForwarded()) {
                    return true;
                }
            }
            return false;
        }

        /** Returns the earliest request that may still succeed after {@link #failAfterStore}, or null. */
        @Nullable
        KeyRequest findFirstReadOrSuccessor() {
            KeyRequest request = first;
            while (request != null && !request.isRead()) {
                request = request.next;
            }
            return request != null || firstSuccessor == null ? request : postponeDeadlines(firstSuccessor);
        }

        /** Returns the earliest read, SET or report that is running or waiting, or null. */
        @Nullable
        KeyRequest findFirstUnconditionalRequest() {
            for (KeyRequest head : new @Nullable KeyRequest[] {first, firstSuccessor}) {
                for (KeyRequest request = head; request != null; request = request.next) {
                    if (request.getKind() != KeyRequest.Kind.UPDATE && request.getKind() != KeyRequest.Kind.DELETE) {
                        return postponeDeadlines(request);
                    }
                }
            }
            return null;
        }

        /** Gives the queries of all requests up to {@code waitNanos} more, but leaves {@code storeNanos} before each deadline. */
        void postponeQueryDeadlines(long waitNanos, long storeNanos) {
            for (KeyRequest head : new @Nullable KeyRequest[] {first, firstSuccessor}) {
                for (KeyRequest request = head; request != null; request = request.next) {
                    long waitedNanos = Math.min(waitNanos, context.rounds().getTimeNanos() - request.queuedNanos);
                    long spareNanos = request.getDeadlineNanos() - storeNanos - request.queryDeadlineNanos;
                    request.queryDeadlineNanos += Math.max(0, Math.min(waitedNanos, spareNanos));
                }
            }
        }

        /** Call it at a timeout. If that is so late that this process was paused, the replicas have had no time to answer. */
        void discountPause() {
            long nowNanos = context.rounds().getTimeNanos();
            if (nowNanos - first.getDeadlineNanos() >= MIN_PAUSE_LATENESS_NANOS) {
                freeWaitEndNanos = nowNanos;
            }
        }

        int countRequests() {
            int count = 0;
            for (KeyRequest request = first; request != null; request = request.next) {
                count++;
            }
            return count;
        }

        /** Reports the success of the running requests, which hold their results. */
        void complete() {
            KeyRequest request = first;
            if (!getFirst().isRead()) {
                meanWriteNanos +=
                        (context.rounds().getTimeNanos() - startNanos - meanWriteNanos) / DURATION_SMOOTHING_DIVISOR;
            }
            long batchStartNanos = startNanos;
            if (firstSuccessor == null) {
                removeBatch(this);
            } else {
                freeWaitEndNanos = context.rounds().getTimeNanos();
                startSuccessors(List.of());
            }
            while (request != null) {
                KeyRequest next = request.next;
                request.next = null;
                reportResult(request, batchStartNanos);
                request = next;
            }
        }

        /** Like {@link #complete}, but the wait behind this batch counts, and the {@code repeated} requests join the next one. */
        void completePartly(Set<KeyRequest> repeated) {
            long batchStartNanos = startNanos;
            finishRequests(request -> repeated.contains(request) ? null : () -> reportResult(request, batchStartNanos));
        }

        private static void reportResult(KeyRequest request, long batchStartNanos) {
            request.batchStartNanos = batchStartNanos;
            RequestException refusal = request.refusal;
            if (refusal == null) {
                request.onSuccess(request.keyExisted);
            } else {
                request.refusal = null;
                request.onFailure(refusal);
            }
        }

        /** Fails the writes after a store was sent, and the reads that a write of their client follows. The others join the next batch. */
        void failAfterStore() {
            Set<KeyRequest> repeatableReads = findRepeatableReads();
            refuseRequests(
                    request -> repeatableReads.contains(request) ? null : request.isRead() ? noQuorum : uncertain);
        }

        /** Like {@link #complete}, if reads may be without a result. Those that no write of their client follows run again. */
        void completeAndRepeatReads() {
            Set<KeyRequest> repeatableReads = findRepeatableReads();
            if (repeatableReads.stream().allMatch(read -> read.refusal == null)) {
                complete();
            } else {
                repeatableReads.forEach(read -> read.refusal = null);
                completePartly(repeatableReads);
            }
        }

        private Set<KeyRequest> findRepeatableReads() {
            Set<KeyRequest> repeatableReads = new HashSet<>();
            for (KeyRequest request = first; request != null; request = request.next) {
                if (request.isRead()) {
                    repeatableReads.add(request);
                } else {
                    Object client = request.getClient();
                    repeatableReads.removeIf(
                            read -> client == null || read.getClient() == null || client.equals(read.getClient()));
                }
            }
            return repeatableReads;
        }

        /** Fails the requests whose time is up. Nothing was stored, so the others join the next batch. */
        void failBeforeStore() {
            refuseRequests(_ -> null);
        }

        /** Returns whether the client of a running write has given up, or a probe is about to show that. */
        boolean mayHaveAbandonedWrite(long nowNanos) {
            for (KeyRequest request = first; request != null; request = request.next) {
                if (request.isAbandonedWrite(nowNanos)
                        || (request.needsFixedDeadline() && request.isProbingClient(nowNanos))) {
                    return true;
                }
            }
            return false;
        }

        /** Returns whether the lease of a running forwarded write has ended. */
        boolean hasAbandonedForwardedWrite(long nowNanos) {
            for (KeyRequest request = first; request != null; request = request.next) {
                if (request.isForwarded() && request.isAbandonedWrite(nowNanos)) {
                    return true;
                }
            }
            return false;
        }

        /** Fails the writes whose clients have given up. Nothing was stored, so the others join the next batch. */
        void refuseAbandonedWrites(long nowNanos) {
            refuseRequests(request -> request.isAbandonedWrite(nowNanos) ? noQuorum : null);
        }

        /** Moves the running requests that follow {@code last} to the next batch. No store may contain a write of them. */
        void postponeRequestsAfter(KeyRequest last) {
            KeyRequest postponed = last.next;
            if (postponed == null) {
                return;
            }
            last.next = null;
            KeyRequest lastPostponed = postponed;
            while (lastPostponed.next != null) {
                lastPostponed = lastPostponed.next;
            }
            lastPostponed.next = firstSuccessor;
            lastSuccessor = firstSuccessor == null ? lastPostponed : lastSuccessor;
            firstSuccessor = postponed;
        }

        /** Like {@link #postponeRequestsAfter}, for {@code postponed}, which has running requests but not the first. */
        void postponeRequests(SequencedSet<KeyRequest> postponed) {
            KeyRequest lastKept = first;
            for (KeyRequest request = first.next; request != null; request = request.next) {
                if (!postponed.contains(request)) {
                    lastKept.next = request;
                    lastKept = request;
                }
            }
            KeyRequest last = lastKept;
            for (KeyRequest request : postponed) {
                last.next = request;
                last = request;
            }
            last.next = null;
            postponeRequestsAfter(lastKept);
        }

        /** Fails the first of several running requests, between two rounds. */
        void refuseFirst(RequestException refusal) {
            KeyRequest refused = getFirst();
            first = Objects.requireNonNull(refused.next);
            refused.next = null;
            refused.onFailure(refusal);
        }

        /** Fails each request for which {@code refusals} has a failure. The others join the next batch. */
        void refuseRequests(Function<KeyRequest, @Nullable RequestException> refusals) {
            finishRequests(request -> {
                RequestException refusal = refusals.apply(request);
                return refusal == null ? null : () -> request.onFailure(refusal);
            });
        }

        /** Ends each request for which {@code callbacks} has a callback. The others join the next batch. */
        private void finishRequests(Function<KeyRequest, @Nullable Runnable> callbacks) {
            KeyRequest successors = firstSuccessor;
            KeyRequest last = lastSuccessor;
            firstSuccessor = null;
            List<Runnable> dueCallbacks = new ArrayList<>();
            KeyRequest next = first;
            while (next != null) {
                KeyRequest request = next;
                next = request.next;
                request.next = null;
                Runnable callback = callbacks.apply(request);
                if (callback == null) {
                    addSuccessor(request);
                } else {
                    dueCallbacks.add(callback);
                }
            }
            if (successors != null) {
                addSuccessor(successors);
                lastSuccessor = last;
            }
            startSuccessors(dueCallbacks);
        }

        /**
         * Keeps the reads of many clients from splitting a backlog of reports into a batch each. All waiting requests are concurrent, so
         * only a client's own order binds. A write overtakes nothing, since its client may have given up an earlier one.
         */
        private boolean tryJoinWaitingReads(KeyRequest request) {
            if (!hasBacklog() || !request.isRead() || !request.isOnlyRequestOfClient()) {
                return false;
            }
            for (KeyRequest waiting = firstSuccessor; waiting != null && waiting.next != null; waiting = waiting.next) {
                if (waiting.isRead() && canShareBatch(waiting, request)) {
                    request.next = waiting.next;
                    waiting.next = request;
                    // The deadlines are no longer in order.
                    scheduleExpiry();
                    return true;
                }
            }
            return false;
        }

        /** Must precede the addition of a new request. Nothing else would notice a deadline before those of the requests ahead. */
        private void observeArrival(KeyRequest request) {
            if (firstSuccessor != null && lastSuccessor != null && !canShareBatch(lastSuccessor, request)) {
                setWaitingBatchCount(waitingBatchCount + 1);
            }
            if (isDueBefore(request, latestDeadlineNanos)) {
                scheduleExpiry();
            } else {
                latestDeadlineNanos = request.getDeadlineNanos();
            }
        }

        private boolean hasBacklog() {
            return waitingBatchCount >= BACKLOG_BATCH_COUNT || exceedsBacklogTime(waitingBatchCount);
        }

        private void setWaitingBatchCount(int count) {
            backloggedKeyCount +=
                    (count >= BACKLOG_BATCH_COUNT ? 1 : 0) - (waitingBatchCount >= BACKLOG_BATCH_COUNT ? 1 : 0);
            waitingBatchCount = count;
        }

        private void scheduleExpiry() {
            if (!expiryScheduled) {
                expiryScheduled = true;
                context.rounds().getLoop().schedule(DEADLINE_TOLERANCE, this::failExpiredSuccessors);
            }
        }

        private void failExpiredSuccessors() {
            expiryScheduled = false;
            List<KeyRequest> expired = new ArrayList<>();
            KeyRequest next = firstSuccessor;
            firstSuccessor = null;
            while (next != null) {
                KeyRequest request = next;
                next = request.next;
                request.next = null;
                if (isExpired(postponeDeadlines(request))) {
                    expired.add(request);
                } else {
                    addSuccessor(request);
                }
            }
            if (firstSuccessor == null) {
                setWaitingBatchCount(0);
            } else {
                scheduleExpiry();
            }
            expired.forEach(request -> request.onFailure(noQuorum));
        }

        /** Returns {@code request}. A write that could undo a later one keeps its deadline, after which its client may repeat it. */
        private KeyRequest postponeDeadlines(KeyRequest request) {
            long freeNanos = freeWaitEndNanos - request.queuedNanos;
            if (freeNanos > 0 && request.canPostponeDeadline() && !request.needsFixedDeadline()) {
                request.queuedNanos = freeWaitEndNanos;
                request.queryDeadlineNanos += freeNanos;
                request.setDeadlineNanos(request.getDeadlineNanos() + freeNanos);
            }
            return request;
        }

        private void addSuccessor(KeyRequest request) {
            if (firstSuccessor == null || lastSuccessor == null) {
                firstSuccessor = request;
            } else {
                lastSuccessor.next = request;
            }
            lastSuccessor = request;
        }

        /** Callbacks may submit requests, so {@code failures} run only once the queue is consistent again. */
        private void startSuccessors(List<Runnable> failures) {
            KeyRequest expired = firstSuccessor;
            KeyRequest next = expired;
            while (next != null && isExpired(postponeDeadlines(next))) {
                next = next.next;
            }
            firstSuccessor = null;
            if (next == null) {
                setWaitingBatchCount(0);
                removeBatch(this);
            } else {
                KeyRequest last = next;
                while (last.next != null
                        && canShareBatch(last, last.next)
                        && !isDueBefore(postponeDeadlines(last.next), next.getDeadlineNanos())) {
                    last = last.next;
                }
                firstSuccessor = last.next;
                last.next = null;
                // A batch that ends only at an earlier deadline was not counted.
                setWaitingBatchCount(
                        firstSuccessor == null
                                ? 0
                                : Math.max(0, waitingBatchCount - (canShareBatch(last, firstSuccessor) ? 0 : 1)));
                start(next);
            }
            failures.forEach(Runnable::run);
            while (expired != null && !expired.equals(next)) {
                KeyRequest following = expired.next;
                expired.next = null;
                expired.onFailure(noQuorum);
                expired = following;
            }
        }

        private void start(KeyRequest request) {
            first = request;
            startNanos = context.rounds().getTimeNanos();
            if (request.exclusiveOperation != null) {
                request.exclusiveOperation.apply(context, this).start();
            } else if (request.isReport()) {
                new SetNewerOperation(context, this).start();
            } else {
                new RegisterOperation(context, this).start();
            }
        }
    }
}
