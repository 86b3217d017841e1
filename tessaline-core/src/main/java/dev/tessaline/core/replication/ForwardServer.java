package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the batches that a {@link Forwarder} sends to this node. Each data loop has an instance, which passes a batch on
 * to the one of its token. So all batches of a key meet in one {@link KeyQueue}, and so do the copies of one batch.
 *
 * <p>A batch runs at most once. Its ticket names one process, which remembers it until its sender has finished it or
 * its deadline has passed, and ignores it from then on. A late copy is not refused, since an earlier one may have run.
 */
final class ForwardServer {
    /** Larger results are not kept for a batch that is sent again, which then ends UNCERTAIN. */
    private static final int MAX_RETAINED_RESULT_BYTES = 4096;

    /** Limits how long a batch is remembered. */
    private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

    private final ReplicationContext context;
    private final Environment environment;
    private final MessageDispatcher dispatcher;
    private final ForwardedRequests.Context requestContext;
    private final Map<Long, SenderState> senders = new HashMap<>();
    private List<ForwardServer> servers = List.of(this);
    private volatile boolean stopping;

    private final AtomicInteger runningBatchCount = new AtomicInteger();

    /** A batch that has started. It has requests while it runs, and then results if those are kept. */
    private record Entry(@Nullable ForwardedRequests requests, ForwardedBatch.@Nullable Results results) {}

    /** The batches of one sender that this loop has started. */
    private static final class SenderState {
        final NavigableMap<Long, Entry> batches = new TreeMap<>();
        long firstUnfinishedId;
        long latestDeadlineNanos;

        SenderState(long deadlineNanos) {
            latestDeadlineNanos = deadlineNanos;
        }
    }

    ForwardServer(
            ReplicationContext context,
            Environment environment,
            MessageDispatcher dispatcher,
            KeyValueService service,
            ForwardCodec codec,
            Forwarder forwarder) {
        this.context = context;
        this.environment = environment;
        this.dispatcher = dispatcher;
        requestContext = new ForwardedRequests.Context(
                service,
                environment.loop(),
                context.clusterClock(),
                codec,
                key -> stopping || forwarder.isForwarding(key));
    }

    /** {@code allServers} are those of all data loops, in the same order for each. */
    void start(List<ForwardServer> allServers) {
        servers = allServers;
        dispatcher.register(ForwardTicket.Probe.TYPE, ForwardTicket.Probe::decode, this::handleProbe);
        dispatcher.register(ForwardedBatch.TYPE, ForwardedBatch::decode, this::handleBatch);
    }

    /** Issues no further ticket, and returns new batches to their senders. Any thread may call this method. */
    void stopAccepting() {
        stopping = true;
    }

    /** Any thread may call this method. */
    boolean hasRunningBatches() {
        return runningBatchCount.get() > 0;
    }

    boolean isServerOf(long token) {
        return equals(getServer(token));
    }

    private ForwardServer getServer(long token) {
        // The remainder of the token itself has selected the node.
        return servers.get(Math.floorMod(token >>> Byte.SIZE, servers.size()));
    }

    /** A node that accepts no slots is starting or overloaded. */
    private void handleProbe(Sender sender, ForwardTicket.Probe probe) {
        TimeBounds now = context.clusterClock().getTime();
        SlotReport report =
                context.cluster().findSlotReport(context.localProcess().getNodeId());
        if (!stopping && now.isExact() && (report == null || report.share() > 0)) {
            sender.reply(new ForwardTicket(
                    probe.probeId(),
                    context.localProcess().getProcessId(),
                    environment.clock().getTimeNanos(),
                    now.latestMicros()));
        }
    }

    private void handleBatch(Sender sender, ForwardedBatch batch) {
        if (batch.deadline().processId() == context.localProcess().getProcessId()) {
            ForwardServer server = getServer(batch.key().getToken());
            var requests = new ForwardedRequests(server.requestContext, batch);
            server.environment
                    .loop()
                    .execute(() -> server.runBatch(
                            batch, requests, results -> environment.loop().execute(() -> sender.reply(results))));
        }
    }

    private void runBatch(ForwardedBatch batch, ForwardedRequests requests, Consumer<ForwardedBatch.Results> reply) {
        long deadlineNanos = batch.deadline().monotonicNanos();
        long remainingNanos = deadlineNanos - environment.clock().getTimeNanos();
        if (remainingNanos <= 0 || remainingNanos > MAX_TIMEOUT.toNanos()) {
            return;
        }
        if (senders.isEmpty()) {
            scheduleCleanup();
        }
        SenderState state = senders.computeIfAbsent(batch.senderId(), _ -> new SenderState(deadlineNanos));
        state.latestDeadlineNanos += Math.max(0, deadlineNanos - state.latestDeadlineNanos);
        state.firstUnfinishedId = Math.max(state.firstUnfinishedId, batch.firstUnfinishedId());
        state.batches.headMap(state.firstUnfinishedId).clear();
        if (batch.batchId() < state.firstUnfinishedId) {
            return;
        }
        Entry earlier = state.batches.putIfAbsent(batch.batchId(), new Entry(requests, null));
        if (earlier != null) {
            if (earlier.requests != null) {
                earlier.requests.extendLease(requests);
                // This answer extends the lease, which a node without a quorum must not do.
                if (earlier.requests.hasAccept()) {
                    reply.accept(batch.createResults(new byte[0]));
                }
                // The next copy could come too late for the results to arrive.
                earlier.requests.returnIfLeaseEnds(environment.clock().getTimeNanos()
                        + context.settings().requestTimeout().toNanos() / Forwarder.RESEND_DELAY_DIVISOR);
            } else if (earlier.results != null) {
                reply.accept(earlier.results);
            }
            return;
        }
        runningBatchCount.incrementAndGet();
        requests.submitAll(encodedResults -> {
            ForwardedBatch.Results results = batch.createResults(encodedResults);
            state.batches.replace(
                    batch.batchId(),
                    new Entry(null, encodedResults.length <= MAX_RETAINED_RESULT_BYTES ? results : null));
            reply.accept(results);
            runningBatchCount.decrementAndGet();
        });
    }

    private void scheduleCleanup() {
        environment.loop().schedule(context.settings().requestTimeout(), () -> {
            long nowNanos = environment.clock().getTimeNanos();
            senders.values().removeIf(state -> nowNanos - state.latestDeadlineNanos >= 0);
            if (!senders.isEmpty()) {
                scheduleCleanup();
            }
        });
    }
}
