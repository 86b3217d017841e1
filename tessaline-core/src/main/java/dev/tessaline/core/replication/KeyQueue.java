package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs the requests of each key in order, one batch at a time. Confined to one data loop.
 *
 * <p>Requests that arrive while their key is busy form the next batch, which costs one query and at most one store
 * however many requests it holds. So a hot key is not limited to one request per round trip. A request never joins a
 * batch that has started, because that batch's query may predate a write that the client has seen acknowledged.
 */
final class KeyQueue {
    private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(50);

    private final RequestException overloaded = new RequestException(RequestException.Kind.OVERLOADED);
    private final RequestException noQuorum = new RequestException(RequestException.Kind.NOQUORUM);
    private final RequestException uncertain = new RequestException(RequestException.Kind.UNCERTAIN);
    private final EventLoop loop;
    private final Clock clock;
    private final FlowControl flowControl;
    private final Consumer<Batch> executor;
    private final long timeoutNanos;
    private final long queryTimeoutNanos;
    private final Map<Key, Batch> batchesByKey = new HashMap<>();
    private final Queue<Batch> waitingSmallBatches = new ArrayDeque<>();
    private final Queue<Batch> waitingLargeBatches = new ArrayDeque<>();
    private boolean startingBatches;
    private boolean expiryScheduled;

    /** {@code executor} starts an operation, which ends by completing or failing its batch. */
    KeyQueue(ReplicationSettings settings, Environment environment, FlowControl flowControl, Consumer<Batch> executor) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.flowControl = flowControl;
        this.executor = executor;
        this.timeoutNanos = settings.requestTimeout().toNanos();
        this.queryTimeoutNanos = timeoutNanos / 3 * 2;
    }

    /** Like {@link #submitRequest}, for a request whose time for a query may be up already. */
    void submitDelayedRequest(Key key, ClientRequest request) {
        if (clock.getTimeNanos() - request.startNanos() >= queryTimeoutNanos) {
            request.callback().onFailure(noQuorum);
        } else {
            submitRequest(key, request);
        }
    }

    void submitRequest(Key key, ClientRequest request) {
        if (!flowControl.tryAdmitRequest(key.getBytes().length + request.getValueLength())) {
            request.callback().onFailure(overloaded);
            return;
        }
        Batch batch = new Batch(key);
        Batch existing = batchesByKey.putIfAbsent(key, batch);
        if (existing != null) {
            existing.successors.add(request);
            return;
        }
        List<ClientRequest> requests = List.of(request);
        boolean large = FlowControl.isLarge(flowControl.estimateWindowShare(requests));
        if (getWaitingBatches(large).isEmpty() && flowControl.isWindowOpen(large)) {
            batch.start(requests);
        } else {
            batch.successors.add(request);
            getWaitingBatches(large).add(batch);
            startWaitingBatches();
        }
    }

    private Queue<Batch> getWaitingBatches(boolean large) {
        return large ? waitingLargeBatches : waitingSmallBatches;
    }

    private boolean canStartWaitingBatch(boolean large) {
        return !getWaitingBatches(large).isEmpty() && flowControl.isWindowOpen(large);
    }

    /** Not reentrant, because a batch can finish while it is being started. */
    private void startWaitingBatches() {
        if (startingBatches) {
            return;
        }
        startingBatches = true;
        while (canStartWaitingBatch(false) || canStartWaitingBatch(true)) {
            getWaitingBatches(canStartWaitingBatch(true)).remove().startSuccessors();
        }
        startingBatches = false;
        if (!(waitingSmallBatches.isEmpty() && waitingLargeBatches.isEmpty()) && !expiryScheduled) {
            expiryScheduled = true;
            loop.schedule(EXPIRY_INTERVAL, this::expireWaitingRequests);
        }
    }

    /** A request that has waited long for the window has too little time left for its query. */
    private void expireWaitingRequests() {
        startingBatches = true;
        for (Queue<Batch> batches : List.of(waitingSmallBatches, waitingLargeBatches)) {
            for (int remainingCount = batches.size(); remainingCount > 0; remainingCount--) {
                Batch batch = batches.remove();
                if (batch.retainSuccessors(queryTimeoutNanos / 2, overloaded)) {
                    batches.add(batch);
                }
            }
        }
        startingBatches = false;
        expiryScheduled = false;
        startWaitingBatches();
    }

    private static boolean canShareBatch(ClientRequest previous, ClientRequest next) {
        if (previous instanceof ClientRequest.Write write && next instanceof ClientRequest.Get) {
            // A read that finds the value expired has to store a tombstone, which needs a batch of its own.
            return write.expiresAtMillis() == VersionedValue.NO_EXPIRY;
        }
        if (FlowControl.isLarge(next.getValueLength()) && !FlowControl.isLarge(previous.getValueLength())) {
            // The first request of a batch selects its window.
            return false;
        }
        if (previous instanceof ClientRequest.Restore || next instanceof ClientRequest.Restore) {
            return false;
        }
        return (previous instanceof ClientRequest.SetNewer) == (next instanceof ClientRequest.SetNewer);
    }

    /** The running requests of one key, of which all or none are SETNEWER, and the requests that wait behind them. */
    final class Batch {
        private final Key key;
        private final ArrayDeque<ClientRequest> successors = new ArrayDeque<>(0);
        private List<ClientRequest> requests = List.of();
        private int windowBytes;
        private int knownReadBytes;

        private Batch(Key key) {
            this.key = key;
        }

        Key getKey() {
            return key;
        }

        List<ClientRequest> getRequests() {
            return requests;
        }

        long getDeadlineNanos() {
            return requests.getFirst().startNanos() + timeoutNanos;
        }

        long getQueryDeadlineNanos() {
            return requests.getFirst().startNanos() + queryTimeoutNanos;
        }

        int getMaxReadBytes() {
            return flowControl.getMaxReadBytes(windowBytes);
        }

        boolean tryExtendWindowShare(int additionalBytes) {
            flowControl.releaseWindow(windowBytes);
            boolean open = flowControl.isWindowOpen(FlowControl.isLarge(windowBytes + additionalBytes));
            windowBytes += open ? additionalBytes : 0;
            flowControl.acquireWindow(windowBytes);
            return open;
        }

        /** Runs the requests again once the window has room for a value of {@code valueBytes}. Nothing was stored. */
        void restartWithReadSize(int valueBytes) {
            knownReadBytes = valueBytes;
            failBeforeStore();
        }

        void recordReadSize(int valueBytes) {
            knownReadBytes = valueBytes;
            flowControl.recordReadSize(valueBytes);
        }

        /** Passes each request to {@code responder}, which runs its callback. */
        void complete(Consumer<ClientRequest> responder) {
            for (ClientRequest request : requests) {
                releaseRequest(request);
                responder.accept(request);
            }
            finish();
        }

        /** Fails every request after a store was sent. */
        void failAfterStore() {
            complete(request ->
                    request.callback().onFailure(request instanceof ClientRequest.Get ? noQuorum : uncertain));
        }

        /** Fails the requests whose time is up. Nothing was stored, so the others join the next batch. */
        void failBeforeStore() {
            requests.reversed().forEach(successors::addFirst);
            finish();
        }

        private void start(List<ClientRequest> newRequests) {
            requests = newRequests;
            windowBytes = estimateWindowShare(newRequests);
            flowControl.acquireWindow(windowBytes);
            executor.accept(this);
        }

        private int estimateWindowShare(List<ClientRequest> nextRequests) {
            return Math.max(knownReadBytes, flowControl.estimateWindowShare(nextRequests));
        }

        private void finish() {
            flowControl.releaseWindow(windowBytes);
            if (retainSuccessors(queryTimeoutNanos, noQuorum)) {
                getWaitingBatches(FlowControl.isLarge(estimateWindowShare(List.of(successors.getFirst()))))
                        .add(this);
            }
            startWaitingBatches();
        }

        /** Fails the successors that have waited for {@code maxWaitNanos}. Returns false and frees the key if none is left. */
        private boolean retainSuccessors(long maxWaitNanos, RequestException failure) {
            while (!successors.isEmpty()
                    && clock.getTimeNanos() - successors.getFirst().startNanos() >= maxWaitNanos) {
                ClientRequest request = successors.removeFirst();
                releaseRequest(request);
                request.callback().onFailure(failure);
            }
            if (successors.isEmpty()) {
                batchesByKey.remove(key);
            }
            return !successors.isEmpty();
        }

        private void startSuccessors() {
            List<ClientRequest> next = new ArrayList<>();
            do {
                next.add(successors.removeFirst());
            } while (!successors.isEmpty() && canShareBatch(next.getLast(), successors.getFirst()));
            start(next);
        }

        private void releaseRequest(ClientRequest request) {
            flowControl.releaseRequest(key.getBytes().length + request.getValueLength());
        }
    }
}
