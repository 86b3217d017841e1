package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of each key in order, one batch at a time. Confined to one data loop.
 *
 * <p>Requests that arrive while their key is busy form the next batch, which costs one query and at most one store
 * however many requests it holds. So a hot key is not limited to one request per round trip. A request never joins a
 * batch that has started, because that batch's query may predate a write that the client has seen acknowledged.
 */
final class KeyQueue {

    private final RequestException noQuorum = new RequestException(RequestException.Kind.NOQUORUM);
    private final RequestException uncertain = new RequestException(RequestException.Kind.UNCERTAIN);
    private final Clock clock;
    private final Consumer<Batch> executor;
    private final Map<Key, Batch> batchesByKey = new HashMap<>();

    /** {@code executor} starts an operation, which ends in a later task by completing or failing its batch. */
    KeyQueue(Clock clock, Consumer<Batch> executor) {
        this.clock = clock;
        this.executor = executor;
    }

    void submitRequest(Key key, ClientRequest request) {
        if (isExpired(request)) {
            request.call().onFailure(noQuorum);
            return;
        }
        Batch batch = new Batch(key);
        Batch existing = batchesByKey.putIfAbsent(key, batch);
        if (existing == null) {
            batch.start(List.of(request));
        } else {
            existing.successors.add(request);
        }
    }

    private boolean isExpired(ClientRequest request) {
        return clock.getTimeNanos() - request.queryDeadlineNanos() >= 0;
    }

    private static boolean canShareBatch(ClientRequest previous, ClientRequest next) {
        if (previous instanceof ClientRequest.Write write && next instanceof ClientRequest.Get) {
            // A read that finds the value expired has to store a tombstone, which needs a batch of its own.
            return write.expiry().equals(Expiry.NONE);
        }

        if (previous instanceof ClientRequest.Unbatched || next instanceof ClientRequest.Unbatched) {
            return false;
        }
        return (previous instanceof ClientRequest.SetNewer) == (next instanceof ClientRequest.SetNewer);
    }

    /** The running requests of one key, of which all or none are SETNEWER, and the requests that wait behind them. */
    final class Batch {
        private final Key key;
        private final ArrayDeque<ClientRequest> successors = new ArrayDeque<>(0);
        private List<ClientRequest> requests = List.of();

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
            return requests.getFirst().call().getDeadlineNanos();
        }

        long getQueryDeadlineNanos() {
            return requests.getFirst().queryDeadlineNanos();
        }

        int getMaxReadBytes() {
            return requests.getFirst().call().getMaxReadBytes();
        }

        void reserveReadBytes(int valueBytes, Completion completion) {
            requests.getFirst().call().reserveReadBytes(valueBytes, completion);
        }

        /** Passes each request to {@code responder}, which runs its callback. */
        void complete(Consumer<ClientRequest> responder) {
            requests.forEach(responder);
            finish();
        }

        /** Fails every request after a store was sent. */
        void failAfterStore() {
            complete(request -> request.call().onFailure(request instanceof ClientRequest.Get ? noQuorum : uncertain));
        }

        /** Fails the requests whose time is up. Nothing was stored, so the others join the next batch. */
        void failBeforeStore() {
            requests.reversed().forEach(successors::addFirst);
            finish();
        }

        /** Fails each request for which {@code refusals} has a failure. Nothing was stored, so the others join the next batch. */
        void refuseRequests(Function<ClientRequest, @Nullable RequestException> refusals) {
            List<ClientRequest> remaining = new ArrayList<>();
            for (ClientRequest request : requests) {
                RequestException refusal = refusals.apply(request);
                if (refusal == null) {
                    remaining.add(request);
                } else {
                    request.call().onFailure(refusal);
                }
            }
            requests = remaining;
            failBeforeStore();
        }

        private void start(List<ClientRequest> newRequests) {
            requests = newRequests;
            executor.accept(this);
        }

        private void finish() {
            while (!successors.isEmpty() && isExpired(successors.getFirst())) {
                successors.removeFirst().call().onFailure(noQuorum);
            }
            if (successors.isEmpty()) {
                batchesByKey.remove(key);
            } else {
                startSuccessors();
            }
        }

        private void startSuccessors() {
            List<ClientRequest> next = new ArrayList<>();
            do {
                next.add(successors.removeFirst());
            } while (!successors.isEmpty() && canShareBatch(next.getLast(), successors.getFirst()));
            start(next);
        }
    }
}
