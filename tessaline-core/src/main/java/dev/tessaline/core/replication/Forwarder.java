package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch on a contended key to the {@link ForwardServer} of the key's home, where the batches of all coordinators
 * share their proposals. The key's later requests wait, as behind any batch. Confined to one data loop.
 *
 * <p>Once a write has been sent, only its home may run it. The home gives it a version only during a
 * <i>lease</i>, which the sender extends while the key's other requests can still wait for it. Only conditional writes wait
 * longer, for a home that is storing the batch. As the lease ends, the home returns the writes that it has not stored.
 * Otherwise they are UNCERTAIN. Either way the key's other requests still have time to run.
 *
 * <p>No read is sent together with a later write of its client, so every read can run again. A batch of reads returns to its
 * coordinator as soon as the home is late.
 */
final class Forwarder {
    /** A larger value or request is not forwarded, since only its coordinator has reserved the memory for it. */
    static final int MAX_VALUE_BYTES = 64 << 10;

    static final int MAX_REQUEST_COUNT = 256;

    /** Each result has its own copy of a value. With this limit their message is normally no large frame, which may be dropped. */
    static final int MAX_EXPECTED_RESULT_BYTES = 240 << 10;

    /** The part of the request timeout that is left for the results to arrive. */
    private static final int REPLY_TIME_DIVISOR = 32;

    /** The part of the request timeout after which a write is sent again, and a read returns to its coordinator. */
    static final int RESEND_DELAY_DIVISOR = 32;

    /** The part of the request timeout for which a lease outlasts the last answer of the home at least. */
    private static final int MIN_LEASE_DIVISOR = 4;

    /** The part of its timeout that a request keeps if it waits for a silent home. */
    private static final int RESERVED_TIME_DIVISOR = 2;

    /** The part of its timeout that such a request keeps for its store, in place of the usual one. */
    private static final int MIN_STORE_TIME_DIVISOR = 12;

    /** Exceeds the part of the request timeout that a home reserves for its store and the results. */
    private static final double MIN_REMAINING_TIME_FRACTION = 0.42;

    /** Each change from reads to writes in a pipeline takes another message. A batch with more of them is not forwarded. */
    private static final int MAX_SEPARATION_COUNT = 4;

    private final RoundTable rounds;
    private final LocalProcess localProcess;
    private final ForwardCodec codec;
    private final HomeSelector homes;
    private final Metrics.Counter forwardedRequests;
    private final long timeoutNanos;
    private final long senderId;
    private final SequencedMap<Long, Call> calls = new LinkedHashMap<>();
    private final Set<Key> forwardedKeys = new HashSet<>();
    private LongPredicate isHomeLoop = _ -> false;
    private long nextBatchId;

    Forwarder(
            ReplicationContext context,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            RoundTable rounds,
            ForwardCodec codec) {
        this.codec = codec;
        this.rounds = rounds;
        localProcess = context.localProcess();
        homes = new HomeSelector(environment, transport, dispatcher, rounds);
        forwardedRequests = environment
                .metrics()
                .registerCounter("coordinator_forwarded", "Requests on contended keys that were sent to their home.");
        timeoutNanos = context.settings().requestTimeout().toNanos();
        senderId = environment.random().nextLong();
        dispatcher.register(
                ForwardedBatch.Results.TYPE, ForwardedBatch.Results::decode, (_, results) -> handleResults(results));
    }

    /**
     * Returns whether this loop awaits a batch on {@code key}. No batch of another coordinator may wait behind that, since
     * two nodes can each take the other for the home.
     */
    boolean isForwarding(Key key) {
        return forwardedKeys.contains(key);
    }

    /** Sets the tokens whose batches this loop runs if this node is their home. */
    void setHomeTokens(LongPredicate predicate) {
        isHomeLoop = predicate;
    }

    /**
     * Returns whether it has taken over the batch of {@code operation}, of which nothing may have been stored. The
     * operation queries again if the batch returns.
     */
    boolean tryForward(ProposalOperation operation) {
        for (KeyRequest request = operation.batch.getFirst(); request != null; request = request.next) {
            if (!request.isForwardable() || !codec.canWrite(request)) {
                return false;
            }
        }
        HomeSelector.Home home = selectOtherHome(operation);
        if (home == null || operation.batch.hasForwardedSuccessor()) {
            return false;
        }
        if (operation.findLastWrite() != null
                && computeMaxLeaseNanos(operation.batch.findFirstUnconditionalRequest())
                        < timeoutNanos / MIN_LEASE_DIVISOR) {
            return false;
        }
        KeyRequest first = operation.batch.getFirst();
        ForwardTicket deadline = home.convertDeadline(first.getDeadlineNanos() - timeoutNanos / REPLY_TIME_DIVISOR);
        if (deadline == null) {
            home.startProbe(() -> {
                if (!tryForward(operation)) {
                    operation.continueLocally();
                }
            });
            return true;
        }
        if (first.next != null && !trySeparateReads(operation.batch)) {
            return false;
        }
        byte[] requests = encodeRequests(operation.batch);
        if (requests.length == 0) {
            return false;
        }
        if (operation.findLastWrite() == null || operation.admitNewVersion()) {
            new Call(operation, home, deadline, requests).start();
        }
        return true;
    }

    /** A lease cannot be shortened, so it must also leave the reserved time to a request that arrives next. */
    private long computeMaxLeaseNanos(@Nullable KeyRequest waiting) {
        long remainingNanos = waiting == null ? timeoutNanos : waiting.getDeadlineNanos() - rounds.getTimeNanos();
        return Math.min(remainingNanos, timeoutNanos) - timeoutNanos / RESERVED_TIME_DIVISOR;
    }

    /**
     * Postpones each write that follows a read of its client, with the rest of that client and all later writes. If such a
     * write ended UNCERTAIN, a repetition of the read could see it. Returns false if the batch would need too many messages.
     */
    private static boolean trySeparateReads(KeyQueue.Batch batch) {
        boolean hasUnknownClient = false;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            hasUnknownClient |= request.getClient() == null;
        }
        var separationCounts = new IdentityHashMap<Object, Integer>();
        Set<Object> readingClients = Collections.newSetFromMap(new IdentityHashMap<>());
        SequencedSet<KeyRequest> postponed = new LinkedHashSet<>();
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            Object client = hasUnknownClient ? batch : Objects.requireNonNull(request.getClient());
            if (request.isRead()) {
                readingClients.add(client);
            } else if (readingClients.remove(client)) {
                if (separationCounts.merge(client, 1, Integer::sum) > MAX_SEPARATION_COUNT) {
                    return false;
                }
            } else if (!postponed.isEmpty()) {
                separationCounts.putIfAbsent(client, 0);
            }
            if (separationCounts.containsKey(client)) {
                postponed.add(request);
            }
        }
        batch.postponeRequests(postponed);
        return true;
    }

    /** A probe must end before the time for queries does. A home does not know that this time has been postponed. */
    private HomeSelector.@Nullable Home selectOtherHome(ProposalOperation operation) {
        long nowNanos = rounds.getTimeNanos();
        if (operation.getQueryDeadlineNanos() - nowNanos < rounds.getMaxHedgeDelayNanos()
                || operation.batch.getFirst().getDeadlineNanos() - nowNanos
                        < MIN_REMAINING_TIME_FRACTION * timeoutNanos) {
            return null;
        }
        long token = operation.batch.getKey().getToken();
        HomeSelector.Home home = homes.selectHome(token);
        return home != null && home.getNode().equals(localProcess.getNodeId()) && isHomeLoop.test(token) ? null : home;
    }

    /** Postpones the requests that exceed the limits of a message, or have no room for their result. The result is empty if the first one does. */
    private byte[] encodeRequests(KeyQueue.Batch batch) {
        var writer = new WireWriter();
        KeyRequest last = null;
        int count = 0;
        long resultBytes = 0;
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            int previousSize = writer.size();
            codec.writeRequest(writer, request);
            resultBytes += request.expectedResultBytes;
            if (writer.size() > MAX_VALUE_BYTES
                    || ++count > MAX_REQUEST_COUNT
                    || resultBytes > MAX_EXPECTED_RESULT_BYTES
                    || request.getPaddedValueBytes() > MAX_VALUE_BYTES
                    || !request.tryReserveResultBytes(request.expectedResultBytes)) {
                writer.truncate(previousSize);
                break;
            }
            last = request;
        }
        if (last != null) {
            batch.postponeRequestsAfter(last);
        }
        return writer.toByteArray();
    }

    private void handleResults(ForwardedBatch.Results results) {
        Call call = results.senderId() == senderId ? calls.get(results.batchId()) : null;
        if (call != null) {
            call.handleOutcomes(codec.readOutcomes(results.encodedResults()));
        }
    }

    /** A batch that has been sent. */
    private final class Call {
        private final ProposalOperation operation;
        private final HomeSelector.Home home;
        private final ForwardedBatch message;
        private final boolean readOnly;
        private final long startNanos = rounds.getTimeNanos();
        private long leaseEndNanos = startNanos;
        private Cancellable timer = () -> {};

        Call(ProposalOperation operation, HomeSelector.Home home, ForwardTicket deadline, byte[] requests) {
            this.operation = operation;
            this.home = home;
            long batchId = nextBatchId++;
            long firstUnfinishedId =
                    calls.isEmpty() ? batchId : calls.firstEntry().getKey();
            message = new ForwardedBatch(
                    senderId,
                    batchId,
                    firstUnfinishedId,
                    deadline,
                    0,
                    operation.batch.getKey().toKey(),
                    requests);
            readOnly = operation.findLastWrite() == null;
        }

        void start() {
            calls.put(message.batchId(), this);
            forwardedKeys.add(message.key());
            forwardedRequests.add(operation.batch.countRequests());
            if (readOnly) {
                home.send(message);
                scheduleReadCheck();
            } else {
                extendLease(timeoutNanos / MIN_LEASE_DIVISOR);
                sendWrites();
            }
        }

        private void scheduleReadCheck() {
            long delayNanos = Math.min(homes.getProbeTimeout().toNanos(), timeoutNanos / RESEND_DELAY_DIVISOR);
            timer = rounds.getLoop().schedule(Duration.ofNanos(delayNanos), this::checkReads);
        }

        private void checkReads() {
            if (rounds.getTimeNanos() - startNanos >= timeoutNanos / RESEND_DELAY_DIVISOR) {
                returnBatch();
                return;
            }
            home.startProbe(() -> {
                if (!calls.containsKey(message.batchId())) {
                    return;
                }
                if (home.isAvoided()) {
                    returnBatch();
                } else {
                    scheduleReadCheck();
                }
            });
        }

        /** {@code minNanos} may take the reserved time of conditional writes, but not that of other requests. */
        private void extendLease(long minNanos) {
            long leaseNanos = Math.max(
                    computeMaxLeaseNanos(operation.batch.findFirstReadOrSuccessor()),
                    Math.min(minNanos, computeMaxLeaseNanos(operation.batch.findFirstUnconditionalRequest())));
            leaseEndNanos += Math.max(0, rounds.getTimeNanos() + leaseNanos - leaseEndNanos);
        }

        private void sendWrites() {
            if (rounds.getCluster().isUp(home.getNode())) {
                extendLease(0);
            }
            long deadlineNanos = operation.batch.getFirst().getDeadlineNanos();
            long leaseMarginNanos = Math.max(0, deadlineNanos - leaseEndNanos);
            long remainingNanos = deadlineNanos - leaseMarginNanos - rounds.getTimeNanos();
            if (remainingNanos <= 0) {
                finish();
                home.avoidFor(timeoutNanos);
                postponeQueryDeadlines();
                operation.batch.failAfterStore();
                return;
            }
            home.send(message.withLeaseMargin(leaseMarginNanos));
            timer = rounds.getLoop()
                    .schedule(
                            Duration.ofNanos(Math.min(timeoutNanos / RESEND_DELAY_DIVISOR, remainingNanos)),
                            this::sendWrites);
        }

        private void postponeQueryDeadlines() {
            operation.batch.postponeQueryDeadlines(
                    rounds.getTimeNanos() - startNanos, timeoutNanos / MIN_STORE_TIME_DIVISOR);
        }

        private boolean matchesRequests(List<ForwardCodec.Outcome> outcomes) {
            KeyRequest request = operation.batch.getFirst();
            for (ForwardCodec.Outcome outcome : outcomes) {
                if (request == null
                        || (outcome instanceof ForwardCodec.Success success && success.kind() != request.getKind())) {
                    return false;
                }
                request = request.next;
            }
            return request == null;
        }

        private void handleOutcomes(List<ForwardCodec.Outcome> outcomes) {
            if (outcomes.isEmpty()) {
                extendLease(timeoutNanos / MIN_LEASE_DIVISOR);
            } else if (matchesRequests(outcomes)) {
                finishBatch(outcomes);
            }
        }

        private void finishBatch(List<ForwardCodec.Outcome> outcomes) {
            // The refused requests at the end can run again without changing the order.
            int finishedCount = outcomes.size();
            while (finishedCount > 0 && isRefusedByHome(outcomes.get(finishedCount - 1))) {
                finishedCount--;
            }
            if (finishedCount < outcomes.size()) {
                home.avoidFor(timeoutNanos);
            }
            if (rounds.getTimeNanos() - startNanos > timeoutNanos / MIN_LEASE_DIVISOR) {
                postponeQueryDeadlines();
            }
            if (finishedCount == 0) {
                returnBatch();
                return;
            }
            finish();
            Set<KeyRequest> repeated = new HashSet<>();
            boolean repeatsReads = false;
            boolean timedOut = false;
            KeyRequest lastFinished = operation.batch.getFirst();
            int index = 0;
            for (KeyRequest request = lastFinished; request != null; request = request.next, index++) {
                ForwardCodec.Outcome outcome = outcomes.get(index);
                timedOut |= outcome instanceof ForwardCodec.Failure failure
                        && failure.cause().getKind().isTimeout();
                // The later reads run again too, or they could return an earlier value.
                repeatsReads |= index < finishedCount && request.isRead() && isRefusedByHome(outcome);
                if (index >= finishedCount || (repeatsReads && request.isRead())) {
                    repeated.add(request);
                    continue;
                }
                switch (outcome) {
                    case ForwardCodec.Success success -> success.setResult().accept(request);
                    case ForwardCodec.Failure failure -> request.refusal = failure.cause();
                }
                lastFinished = request;
            }
            if (timedOut || repeatsReads) {
                operation.batch.completePartly(repeated);
            } else {
                operation.batch.postponeRequestsAfter(lastFinished);
                operation.batch.complete();
            }
        }

        /** Returns whether the request was not applied, for a reason that need not hold at this coordinator. */
        private static boolean isRefusedByHome(ForwardCodec.Outcome outcome) {
            return outcome instanceof ForwardCodec.Failure failure
                    && switch (failure.cause().getKind()) {
                        case NOQUORUM, OVERLOADED, NOTREADY -> true;
                        default -> false;
                    };
        }

        private void returnBatch() {
            finish();
            operation.continueLocally();
        }

        private void finish() {
            timer.cancel();
            calls.remove(message.batchId());
            forwardedKeys.remove(message.key());
        }
    }
}
