package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Admits requests and runs those of one key in order, one batch at a time. Confined to one data loop.
 *
 * <p>Requests that arrive while their key is busy form the next batch, which costs one query and at most one store
 * however many requests it holds. So a hot key is not limited to one request per round trip. A request never joins a
 * batch that has started, because that batch's query may predate a write that the client has seen acknowledged.
 */
final class KeyQueue {
    private final RequestException overloaded = new RequestException(RequestException.Kind.TRYAGAIN);
    private final RequestException noQuorum = new RequestException(RequestException.Kind.NOQUORUM);
    private final RequestException uncertain = new RequestException(RequestException.Kind.UNCERTAIN);
    private final ReplicationSettings settings;
    private final Clock clock;
    private final Consumer<Batch> executor;
    private final long timeoutNanos;
    private final long queryTimeoutNanos;
    private final Map<Key, Batch> runningBatches = new HashMap<>();
    private int pendingCount;
    private long pendingBytes;

    /** {@code executor} starts an operation, which ends by calling one of the batch's three final methods. */
    KeyQueue(ReplicationSettings settings, Clock clock, Consumer<Batch> executor) {
        this.settings = settings;
        this.clock = clock;
        this.executor = executor;
        this.timeoutNanos = settings.requestTimeout().toNanos();
        this.queryTimeoutNanos = timeoutNanos / 3 * 2;
    }

    void submitRequest(Key key, ClientRequest request) {
        if (pendingCount >= settings.maxPendingRequests() || pendingBytes >= settings.maxPendingBytes()) {
            request.callback().onFailure(overloaded);
            return;
        }
        pendingCount++;
        pendingBytes += key.getBytes().length + request.getValueLength();
        Batch running = runningBatches.get(key);
        if (running == null) {
            startBatch(new Batch(key, List.of(request), new ArrayDeque<>(0)));
        } else {
            running.successors.add(request);
        }
    }

    private void startBatch(Batch batch) {
        runningBatches.put(batch.key, batch);
        executor.accept(batch);
    }

    private static boolean canShareBatch(ClientRequest previous, ClientRequest next) {
        if (previous instanceof ClientRequest.Write write && next instanceof ClientRequest.Get) {
            // A read that finds the value expired has to store a tombstone, which needs a batch of its own.
            return write.expiresAtMillis() == VersionedValue.NO_EXPIRY;
        }
        return (previous instanceof ClientRequest.SetNewer) == (next instanceof ClientRequest.SetNewer);
    }

    /** Consecutive requests on one key: either all of them are SETNEWER, or none is. */
    final class Batch {
        private final Key key;
        private final List<ClientRequest> requests;
        private final ArrayDeque<ClientRequest> successors;

        private Batch(Key key, List<ClientRequest> requests, ArrayDeque<ClientRequest> successors) {
            this.key = key;
            this.requests = requests;
            this.successors = successors;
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

        /** Passes each request to {@code responder}, which runs its callback, and starts the next batch. */
        void complete(Consumer<ClientRequest> responder) {
            for (ClientRequest request : requests) {
                releaseRequest(request);
                responder.accept(request);
            }
            startSuccessors();
        }

        /** Fails every request after a store was sent. */
        void failAfterStore() {
            complete(request ->
                    request.callback().onFailure(request instanceof ClientRequest.Get ? noQuorum : uncertain));
        }

        /** Fails the requests whose time is up. Nothing was stored, so the others join the next batch. */
        void failBeforeStore() {
            requests.reversed().forEach(successors::addFirst);
            startSuccessors();
        }

        private void releaseRequest(ClientRequest request) {
            pendingCount--;
            pendingBytes -= key.getBytes().length + request.getValueLength();
        }

        private void failOverdueSuccessors() {
            while (!successors.isEmpty()
                    && clock.getTimeNanos() - successors.getFirst().startNanos() >= queryTimeoutNanos) {
                ClientRequest request = successors.removeFirst();
                releaseRequest(request);
                request.callback().onFailure(noQuorum);
            }
        }

        private void startSuccessors() {
            failOverdueSuccessors();
            if (successors.isEmpty()) {
                runningBatches.remove(key);
                return;
            }
            List<ClientRequest> next = new ArrayList<>();
            do {
                next.add(successors.removeFirst());
            } while (!successors.isEmpty() && canShareBatch(next.getLast(), successors.getFirst()));
            startBatch(new Batch(key, next, successors));
        }
    }
}
