package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests of one {@link ForwardedBatch} at its home. Any loop may decode them; the loop of their context runs them. */
final class ForwardedRequests {
    /** What the forwarded requests of one data loop may hold at once. */
    private static final int MAX_RESERVED_BYTES = 16 << 20;

    private static final int REQUEST_OVERHEAD_BYTES = 512;

    /**
     * The values in the results of one batch exceed this only if the key's value has grown since the sender's query. The
     * request that would exceed it and all later ones go back to the sender, which runs them with its own memory.
     */
    private static final int MAX_RESULT_BYTES = 2 * Forwarder.MAX_EXPECTED_RESULT_BYTES;

    /** What the forwarded requests of one data loop share. */
    static final class Context {
        private final KeyValueService service;
        private final EventLoop loop;
        private final ClusterClock clock;
        private final ForwardCodec codec;
        private final Predicate<Key> isRefused;
        private long reservedBytes;

        Context(
                KeyValueService service,
                EventLoop loop,
                ClusterClock clock,
                ForwardCodec codec,
                Predicate<Key> isRefused) {
            this.isRefused = isRefused;
            this.codec = codec;
            this.service = service;
            this.loop = loop;
            this.clock = clock;
        }
    }

    private final Context context;
    private final List<Request> requests = new ArrayList<>();
    private ForwardTicket leaseEnd;
    private final Key key;
    private final int sizeBytes;
    private Consumer<byte[]> onFinished = _ -> {};
    private int unfinishedCount;
    private boolean answered;
    private long reservedBytes;
    private int resultBytes;
    private int firstReturnedIndex = Integer.MAX_VALUE;

    /** @throws WireFormatException if the requests of {@code batch} are malformed */
    ForwardedRequests(Context context, ForwardedBatch batch) {
        this.context = context;
        leaseEnd = batch.deadline().addNanos(-batch.leaseMarginNanos());
        key = batch.key();
        var reader = new WireReader(batch.encodedRequests());
        do {
            if (requests.size() == Forwarder.MAX_REQUEST_COUNT) {
                throw new WireFormatException(
                        "a forwarded batch must have at most %d requests".formatted(Forwarder.MAX_REQUEST_COUNT));
            }
            var request = new Request(requests.size());
            request.getRecord().setKey(batch.key());
            request.setDeadlineNanos(batch.deadline().monotonicNanos());
            context.codec.readRequest(reader, request);
            requests.add(request);
        } while (reader.getRemainingBytes() > 0);
        sizeBytes = batch.encodedRequests().length
                + requests.size() * (REQUEST_OVERHEAD_BYTES + batch.key().getBytes().length)
                + requests.stream()
                        .mapToInt(KeyRequest::getPaddedValueBytes)
                        .max()
                        .orElse(0);
    }

    /** {@code receiver} gets the encoded outcomes, possibly before this method returns. */
    void submitAll(Consumer<byte[]> receiver) {
        onFinished = receiver;
        unfinishedCount = requests.size();
        if (!context.isRefused.test(key) && tryReserve(sizeBytes)) {
            requests.forEach(context.service::submit);
        } else {
            requests.forEach(request -> request.onFailure(new RequestException(RequestException.Kind.OVERLOADED)));
        }
    }

    /** Takes the lease of {@code copy}, which has the same batch, if that is longer. */
    void extendLease(ForwardedRequests copy) {
        if (copy.leaseEnd.monotonicNanos() - leaseEnd.monotonicNanos() > 0) {
            leaseEnd = copy.leaseEnd;
        }
    }

    /** Returns whether an accept has been sent for any request, which shows that this node has reached a quorum. */
    boolean hasAccept() {
        return requests.stream().anyMatch(request -> request.accepted);
    }

    /**
     * Answers at once if the lease ends by {@code timeNanos}, and no unfinished request may take effect. Those requests stay in
     * their queue, but no longer run, so the sender can run them.
     */
    void returnIfLeaseEnds(long timeNanos) {
        List<Request> remaining = requests.subList(requests.size() - unfinishedCount, requests.size());
        if (timeNanos - leaseEnd.monotonicNanos() >= 0
                && remaining.stream().noneMatch(request -> request.finished || request.accepted)) {
            remaining.getFirst().returnToSender();
            sendOutcomes();
        }
    }

    private boolean tryReserve(int bytes) {
        if (context.reservedBytes + bytes > MAX_RESERVED_BYTES) {
            return false;
        }
        context.reservedBytes += bytes;
        reservedBytes += bytes;
        return true;
    }

    private void finishRequest() {
        if (--unfinishedCount > 0) {
            return;
        }
        context.reservedBytes -= reservedBytes;
        if (!answered) {
            sendOutcomes();
        }
    }

    private void sendOutcomes() {
        answered = true;
        var writer = new WireWriter();
        requests.forEach(request -> request.writeOutcome(writer));
        onFinished.accept(writer.toByteArray());
    }

    private final class Request extends KeyRequest {
        private final int index;
        private int maxReadBytes = RecordBuffer.MAX_REUSED_VALUE_BYTES;
        private int reservedResultBytes;
        private boolean accepted;
        private boolean finished;
        private @Nullable RequestException failure;

        Request(int index) {
            this.index = index;
        }

        @Override
        public Object getClient() {
            return ForwardedRequests.this;
        }

        @Override
        void recordAccept() {
            accepted = true;
        }

        @Override
        boolean isReturnedToSender() {
            return index >= firstReturnedIndex;
        }

        @Override
        void returnToSender() {
            firstReturnedIndex = Math.min(firstReturnedIndex, index);
        }

        @Override
        public boolean tryReserveResultBytes(int valueBytes) {
            int missingBytes = valueBytes - reservedResultBytes;
            if (missingBytes <= 0) {
                return true;
            }
            if (missingBytes > MAX_RESULT_BYTES - resultBytes || !tryReserve(missingBytes)) {
                return false;
            }
            resultBytes += missingBytes;
            reservedResultBytes = valueBytes;
            return true;
        }

        @Override
        boolean isForwarded() {
            return true;
        }

        @Override
        boolean canPostponeDeadline() {
            return false;
        }

        /** The monotonic clock may stop while the machine is suspended. */
        @Override
        public boolean isCancelled(long nowNanos) {
            return nowNanos - leaseEnd.monotonicNanos() >= 0
                    || context.clock.getTime().earliestMicros() >= leaseEnd.clusterTimeMicros();
        }

        @Override
        public int getMaxReadBytes() {
            return maxReadBytes;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            boolean reserved = tryReserve(Math.max(0, valueBytes - maxReadBytes));
            maxReadBytes = reserved ? Math.max(maxReadBytes, valueBytes) : maxReadBytes;
            context.loop.execute(() ->
                    completion.onComplete(reserved ? null : new RequestException(RequestException.Kind.OVERLOADED)));
        }

        @Override
        public void onSuccess(boolean existed) {
            if (isRead()
                    && (isReturnedToSender()
                            || !tryReserveResultBytes(getRecord().getValueLength()))) {
                onFailure(new RequestException(RequestException.Kind.OVERLOADED));
                return;
            }
            keyExisted = existed;
            finished = true;
            finishRequest();
        }

        @Override
        public void onFailure(RequestException cause) {
            if (cause.getKind() == RequestException.Kind.OVERLOADED) {
                returnToSender();
            }
            getRecord().setAbsent();
            failure = cause;
            finished = true;
            finishRequest();
        }

        void writeOutcome(WireWriter writer) {
            if (!finished) {
                context.codec.writeFailure(writer, new RequestException(RequestException.Kind.NOQUORUM));
            } else if (failure != null) {
                context.codec.writeFailure(writer, failure);
            } else {
                context.codec.writeSuccess(writer, this, keyExisted);
            }
        }
    }
}
