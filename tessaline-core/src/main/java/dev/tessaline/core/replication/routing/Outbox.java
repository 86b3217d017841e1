package dev.tessaline.core.replication.routing;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Sends the requests of one data loop at the end of each turn, as one batch per {@link RequestQueue}, and reads the clock once per
 * turn for all of them. Its timer runs only while a queue is busy. Confined to the loop.
 */
public final class Outbox {
    private static final Duration TIMER_INTERVAL = Duration.ofNanos(RequestQueue.PROBE_INTERVAL_NANOS / 4);

    private final EventLoop loop;
    private final Clock clock;
    private final Transport transport;
    private final HedgePolicy hedges;
    private final Consumer<RequestBatch> localReplica;
    private final UnaryOperator<Message> addTime;
    private final Runnable turnEnd = this::finishTurn;
    private final Metrics.Counter sentBatches;
    private final Metrics.Counter sentRequests;
    private final Metrics.Counter droppedStores;
    private final ArrayDeque<RequestQueue> unflushedQueues = new ArrayDeque<>();
    private final ArrayDeque<RequestQueue> monitoredQueues = new ArrayDeque<>();
    private final StoreBacklog backlog = new StoreBacklog();

    /** The copies from the backlog in the batch that is being built. */
    private final List<ReplicaRequest> batchedCopies = new ArrayList<>();

    private long nowNanos;
    private boolean turnOpen;
    private boolean timerScheduled;

    /** {@code localReplica} serves the batches for this node, and {@code addTime} completes the queries and scans for the others. */
    public Outbox(
            Environment environment,
            Transport transport,
            HedgePolicy hedges,
            Consumer<RequestBatch> localReplica,
            UnaryOperator<Message> addTime) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.transport = transport;
        this.hedges = hedges;
        this.localReplica = localReplica;
        this.addTime = addTime;
        Metrics metrics = environment.metrics();
        sentBatches = metrics.registerCounter("coordinator_batches", "Batches of queries or stores sent to peers.");
        sentRequests = metrics.registerCounter("coordinator_batched_requests", "Queries and stores in those batches.");
        droppedStores = metrics.registerCounter(
                "coordinator_dropped_stores", "Acknowledged stores that a slow or dead replica was left to repair.");
    }

    /** Returns the monotonic time at its first use in this turn, or at the last {@link #updateTime}. */
    public long getTimeNanos() {
        return turnOpen ? nowNanos : updateTime();
    }

    public long updateTime() {
        if (!turnOpen) {
            turnOpen = true;
            loop.execute(turnEnd);
        }
        nowNanos = clock.getTimeNanos();
        return nowNanos;
    }

    /** Sends {@code request} as a message by itself, outside any window. */
    public void sendRequest(Peer remotePeer, ReplicaRequest request) {
        transport.send(Lane.DATA, remotePeer.getMember().address(), addTime.apply(request));
        transport.reportLoad(1, hedges.getMeanRoundTripNanos());
    }

    void scheduleFlush(RequestQueue queue) {
        if (!queue.flushScheduled) {
            queue.flushScheduled = true;
            var _ = getTimeNanos();
            // The replies of the local replica add queries for the others, which should join their batches.
            if (queue.isLocal()) {
                unflushedQueues.addFirst(queue);
            } else {
                unflushedQueues.addLast(queue);
            }
        }
    }

    void sendBatch(Peer peer, RequestBatch batch) {
        if (peer.isLocal()) {
            localReplica.accept(batch);
        } else {
            transport.send(
                    Lane.DATA,
                    peer.getMember().address(),
                    batch.getKind() == RequestKind.QUERY ? addTime.apply(batch) : batch);
            transport.reportLoad(batch.getRequestCount(), hedges.getMeanRoundTripNanos());
            sentBatches.increment();
            sentRequests.add(batch.getRequestCount());
        }
        while (!batchedCopies.isEmpty()) {
            backlog.releaseCopy(batchedCopies.removeLast());
        }
    }

    StoreBacklog getBacklog() {
        return backlog;
    }

    /** Returns {@code copy} to the backlog once the present batch has been sent. */
    void releaseAfterBatch(ReplicaRequest copy) {
        batchedCopies.add(copy);
    }

    void countDroppedStore() {
        droppedStores.increment();
    }

    void monitorQueue(RequestQueue queue) {
        if (!queue.monitored) {
            queue.monitored = true;
            monitoredQueues.add(queue);
        }
        if (!timerScheduled) {
            timerScheduled = true;
            loop.schedule(TIMER_INTERVAL, this::checkQueues);
        }
    }

    private void checkQueues() {
        timerScheduled = false;
        long timeNanos = updateTime();
        for (int remainingCount = monitoredQueues.size(); remainingCount > 0; remainingCount--) {
            RequestQueue queue = monitoredQueues.remove();
            queue.monitored = false;
            if (queue.handleTimer(timeNanos)) {
                monitorQueue(queue);
            }
        }
    }

    private void finishTurn() {
        for (RequestQueue queue = unflushedQueues.poll(); queue != null; queue = unflushedQueues.poll()) {
            queue.flushScheduled = false;
            queue.flush();
        }
        turnOpen = false;
    }
}
