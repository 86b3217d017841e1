package dev.tessaline.core.replication.routing;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.runtime.YoungArrays;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The queries or the stores that one data loop has for one replica. Confined to that loop.
 *
 * <p>At most {@link #WINDOW_BATCH_COUNT} batches are unacknowledged. Meanwhile requests accumulate, so a slow link or host gets
 * fewer and larger batches. An entry only refers to the request of its round, and is cancelled when that ends, so nothing is sent
 * that nobody awaits. The exception is a store that has reached its quorum: a bounded backlog keeps a copy, and leaves the
 * rest to repair.
 *
 * <p>Each entry has a position. A replica answers batches in order, so a request without a reply below an acknowledged position
 * was lost. A silent replica gets empty batches as probes, and no request is sent twice only because it is slow.
 */
public final class RequestQueue {
    static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final long MAX_PROBE_INTERVAL_NANOS = 4 * PROBE_INTERVAL_NANOS;
    private static final int WINDOW_BATCH_COUNT = 4;
    private static final int MAX_BATCH_BYTES = 192 << 10;
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** Bounds the time for which a store that needs this replica waits behind those that do not. */
    private static final long MAX_BACKLOG_NANOS = Duration.ofMillis(250).toNanos();

    private static final int MAX_DELAYED_COUNT = 128;
    private static final int INITIAL_CAPACITY = 16;

    private final Outbox outbox;
    private final Peer peer;
    private final RequestKind kind;
    private final RoundTripEstimate roundTrip = new RoundTripEstimate();

    /** The end positions of the last batches, indexed by their count. */
    private final long[] batchEndPositions = new long[WINDOW_BATCH_COUNT];

    /** A circular array of the entries from {@code headPosition} to {@code tailPosition}; cancelled ones are null. */
    private @Nullable ReplicaRequest[] entries = new ReplicaRequest[INITIAL_CAPACITY];

    /** For each entry of the backlog, when it is dropped; otherwise 0. */
    private long[] dropTimesNanos = new long[INITIAL_CAPACITY];

    private long headPosition;
    private long tailPosition;

    /** The entries from this position on may wait for a larger batch. */
    private long duePosition;

    private long sentPosition;
    private long acknowledgedPosition;
    private int oldestBatchIndex;
    private long backlogBytes;
    private long deadlineNanos;
    private long lastSendNanos;
    private long lastProgressNanos;
    private long lastAcknowledgementNanos;

    /** Whether the outbox has this queue in its list to flush, and in its list to check on its timer. */
    boolean flushScheduled;

    boolean monitored;

    RequestQueue(Outbox outbox, Peer peer, RequestKind kind) {
        this.outbox = outbox;
        this.peer = peer;
        this.kind = kind;
        this.lastAcknowledgementNanos = outbox.getTimeNanos();
    }

    /**
     * Adds {@code request}, and returns its position. The caller must {@link #cancel} it before it changes the request's round.
     *
     * @param delayed whether the request may wait for a larger batch
     */
    public long add(ReplicaRequest request, long requestDeadlineNanos, boolean delayed) {
        if (tailPosition - headPosition == entries.length) {
            growEntries();
        }
        if (isIdle()) {
            lastProgressNanos = outbox.getTimeNanos();
            lastSendNanos = lastProgressNanos;
            deadlineNanos = requestDeadlineNanos;
            outbox.monitorQueue(this);
        } else if (requestDeadlineNanos - deadlineNanos > 0) {
            deadlineNanos = requestDeadlineNanos;
        }
        entries = YoungArrays.renewPeriodically(entries, tailPosition);
        entries[getIndex(tailPosition++)] = request;
        if (!delayed || tailPosition - duePosition >= MAX_DELAYED_COUNT || backlogBytes >= MAX_BATCH_BYTES) {
            endDelay();
        }
        return tailPosition - 1;
    }

    /** Makes the delayed requests due. */
    public void endDelay() {
        duePosition = tailPosition;
        outbox.scheduleFlush(this);
    }

    /** Removes the entry at {@code position} unless it has been sent. With {@code keepCopy}, it joins the backlog if that has room. */
    public void cancel(long position, boolean keepCopy) {
        if (position < headPosition) {
            return;
        }
        int index = getIndex(position);
        ReplicaRequest request = Objects.requireNonNull(entries[index]);
        // Copies for a dead replica would only burden the nodes that carry its load.
        ReplicaRequest copy = keepCopy && !peer.isDown() ? outbox.getBacklog().tryCopy(request, backlogBytes) : null;
        entries[index] = copy;
        if (copy != null) {
            dropTimesNanos[index] = (outbox.getTimeNanos() + MAX_BACKLOG_NANOS) | 1;
            backlogBytes += request.estimateTransferBytes();
        } else {
            skipCancelledEntries();
            if (keepCopy) {
                outbox.countDroppedStore();
            }
        }
    }

    /** Returns whether the replica has sent all that it will send at once for the request at {@code position}. */
    public boolean isAcknowledged(long position) {
        return position < acknowledgedPosition;
    }

    /** Returns when the replica last acknowledged a batch, or when the wait for it began. */
    public long getLastProgressNanos() {
        return lastProgressNanos;
    }

    /** Returns whether a batch has been sent and is unacknowledged, and none was acknowledged after {@code sinceNanos}. */
    public boolean isSilentSince(long sinceNanos) {
        return acknowledgedPosition < sentPosition && lastAcknowledgementNanos - sinceNanos <= 0;
    }

    public void acknowledge(long position) {
        lastAcknowledgementNanos = outbox.getTimeNanos();
        if (position > acknowledgedPosition && position <= sentPosition) {
            acknowledgedPosition = position;
            lastProgressNanos = outbox.getTimeNanos();
            roundTrip.recordAcknowledgement(position, lastProgressNanos);
            if (headPosition < duePosition) {
                outbox.scheduleFlush(this);
            }
        }
    }

    /** Sends the due requests, as far as the window allows. */
    void flush() {
        while (headPosition < duePosition && batchEndPositions[oldestBatchIndex] <= acknowledgedPosition) {
            var batch =
                    new RequestBatch(kind, (int) Math.min(tailPosition - headPosition, RequestBatch.MAX_REQUEST_COUNT));
            int sizeBytes = 0;
            while (headPosition < tailPosition
                    && sizeBytes < MAX_BATCH_BYTES
                    && batch.getRequestCount() < RequestBatch.MAX_REQUEST_COUNT) {
                ReplicaRequest request = removeHead(true);
                batch.addRequest(request);
                sizeBytes += kind == RequestKind.QUERY && peer.isLocal() ? 0 : request.estimateTransferBytes();
            }
            sentPosition = headPosition;
            batchEndPositions[oldestBatchIndex] = sentPosition;
            oldestBatchIndex = (oldestBatchIndex + 1) % WINDOW_BATCH_COUNT;
            roundTrip.recordBatch(sentPosition, outbox.getTimeNanos());
            sendBatch(batch);
        }
    }

    /** Ends delays, probes and expires as is due. Returns false once the queue is idle. */
    boolean handleTimer(long nowNanos) {
        peer.checkLag(nowNanos);
        while (dropTimesNanos[getIndex(headPosition)] != 0 && nowNanos - dropTimesNanos[getIndex(headPosition)] >= 0) {
            removeHead(false);
            outbox.countDroppedStore();
        }
        if (nowNanos - deadlineNanos >= 0) {
            while (headPosition < tailPosition) {
                removeHead(false);
            }
            sentPosition = tailPosition;
            acknowledgedPosition = tailPosition;
        } else if (acknowledgedPosition < sentPosition && nowNanos - lastSendNanos >= getProbeIntervalNanos()) {
            sendBatch(new RequestBatch(kind));
        } else if (duePosition < tailPosition && nowNanos - lastSendNanos >= MAX_DELAY_NANOS) {
            endDelay();
        }
        return !isIdle();
    }

    RoundTripEstimate getRoundTrip() {
        return roundTrip;
    }

    boolean isLocal() {
        return peer.isLocal();
    }

    /** Doubles while the replica is silent. The probes of a thousand coordinators would otherwise keep an overloaded one so. */
    private long getProbeIntervalNanos() {
        return Math.clamp(lastSendNanos - lastProgressNanos, PROBE_INTERVAL_NANOS, MAX_PROBE_INTERVAL_NANOS);
    }

    private boolean isIdle() {
        return headPosition == tailPosition && acknowledgedPosition == sentPosition;
    }

    private void sendBatch(RequestBatch batch) {
        lastSendNanos = outbox.getTimeNanos();
        batch.setHeader(sentPosition, deadlineNanos - lastSendNanos);
        outbox.sendBatch(peer, batch);
    }

    /** The result is valid only with {@code batched}, and until that batch has been sent. */
    private ReplicaRequest removeHead(boolean batched) {
        int index = getIndex(headPosition);
        ReplicaRequest request = Objects.requireNonNull(entries[index]);
        entries[index] = null;
        if (dropTimesNanos[index] != 0) {
            dropTimesNanos[index] = 0;
            backlogBytes -= request.estimateTransferBytes();
            if (batched) {
                outbox.releaseAfterBatch(request);
            } else {
                outbox.getBacklog().releaseCopy(request);
            }
        }
        skipCancelledEntries();
        return request;
    }

    /** Restores the invariant that the head is not cancelled. */
    private void skipCancelledEntries() {
        while (headPosition < tailPosition && entries[getIndex(headPosition)] == null) {
            headPosition++;
        }
    }

    private void growEntries() {
        @Nullable ReplicaRequest[] oldEntries = entries;
        long[] oldDropTimes = dropTimesNanos;
        entries = new ReplicaRequest[2 * oldEntries.length];
        dropTimesNanos = new long[entries.length];
        for (long position = headPosition; position < tailPosition; position++) {
            int oldIndex = (int) position & (oldEntries.length - 1);
            entries[getIndex(position)] = oldEntries[oldIndex];
            dropTimesNanos[getIndex(position)] = oldDropTimes[oldIndex];
        }
    }

    private int getIndex(long position) {
        return (int) position & (entries.length - 1);
    }
}
