package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.replica.LocalReplica;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import java.time.Duration;
import java.util.List;

/**
 * Runs client requests against the replicas of their keys. Any node coordinates any key. Confined to one data loop.
 *
 * <p>{@link KeyQueue} orders a request with the others on its key. An {@link Operation} then runs the protocol as a
 * sequence of {@code Round}s, each of which ends when the quorum rule accepts its replies. The argument for correctness is per
 * key, but the costs are per batch: the rounds of a turn share their messages, clock reads, quorum verdicts and commit requests.
 */
public final class Coordinator implements KeyValueService {
    /** The part of the request timeout that is reserved for a store. */
    private static final int STORE_TIME_DIVISOR = 3;

    /** A read seldom stores, so one that has little time left reserves less. */
    private static final int MIN_WRITE_BACK_TIME_DIVISOR = 12;

    private final long storeNanos;
    private final long maxQueryNanos;
    private final long minWriteBackNanos;
    private final ClusterClock clusterClock;
    private final Operation.Context operations;
    private final KeyQueue queue;
    private final ForwardServer forwardServer;

    public Coordinator(
            ReplicationContext context,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            LocalReplica localReplica,
            UpdateCodec updateCodec) {
        long timeoutNanos = context.settings().requestTimeout().toNanos();
        storeNanos = timeoutNanos / STORE_TIME_DIVISOR;
        maxQueryNanos = timeoutNanos - storeNanos;
        minWriteBackNanos = timeoutNanos / MIN_WRITE_BACK_TIME_DIVISOR;
        clusterClock = context.clusterClock();
        var rounds = new RoundTable(context, environment, transport, dispatcher, localReplica);
        var timeAdmission = new TimeAdmission(clusterClock, environment, context.settings());

        var codec = new ForwardCodec(updateCodec);
        var forwarder = new Forwarder(context, environment, transport, dispatcher, rounds, codec);
        forwardServer = new ForwardServer(context, environment, dispatcher, this, codec, forwarder);
        operations = new Operation.Context(
                rounds,
                timeAdmission,
                new Versions(environment),
                environment
                        .metrics()
                        .registerCounter(
                                "reports_ignored",
                                "Acknowledged reports that were older than the record of their key."),
                new QueryResult(),
                new Contention.Statistics(environment, context.settings()),
                new ReservationReader(this),
                forwarder,
                environment.clock());
        queue = new KeyQueue(operations, environment.random().nextLong(), timeoutNanos);
    }

    /** Lets {@code coordinators}, which are those of all data loops of a member, run batches that others forward. */
    public static void acceptForwardedBatches(List<Coordinator> coordinators) {
        List<ForwardServer> servers = coordinators.stream()
                .map(coordinator -> coordinator.forwardServer)
                .toList();
        for (Coordinator coordinator : coordinators) {
            coordinator.forwardServer.start(servers);
            coordinator.operations.forwarder().setHomeTokens(coordinator.forwardServer::isServerOf);
        }
    }

    /** Makes the other coordinators choose another home before this process stops. Any thread may call this method. */
    public void stopAcceptingForwardedBatches() {
        forwardServer.stopAccepting();
    }

    /** Returns whether a stop would leave the writes of another coordinator UNCERTAIN. Any thread may call this method. */
    public boolean hasForwardedBatches() {
        return forwardServer.hasRunningBatches();
    }

    @Override
    public Duration getMaxEventTimeLead() {
        return operations.timeAdmission().getMaxEventTimeLead();
    }

    @Override
    public void submit(KeyRequest request) {
        if (request.isRead()) {
            long nowNanos = operations.rounds().getTimeNanos();
            request.queryDeadlineNanos =
                    nowNanos + Math.min(maxQueryNanos, request.getDeadlineNanos() - nowNanos - minWriteBackNanos);
        } else {
            checkValueLength(request.getRecord().getValueLength());
            request.queryDeadlineNanos = request.getDeadlineNanos() - storeNanos;
        }
        if (request.getKind() == KeyRequest.Kind.DELETE) {
            request.getRecord().setHeader(0, 0, VersionedValue.NO_EXPIRY, RecordBuffer.TOMBSTONE);
        }
        queue.submitRequest(request);
    }

    @Override
    public long getCountedWaitNanos(
            long token, boolean write, long sinceNanos, long readNanos, long nowNanos, long pipelineWaitNanos) {
        return operations
                .rounds()
                .getCountedWaitNanos(token, write, sinceNanos, readNanos, nowNanos, pipelineWaitNanos);
    }

    @Override
    public long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        return operations.rounds().getCountedWaitNanos(sinceNanos, nowNanos);
    }

    @Override
    public boolean hasBacklog(RecordBuffer key) {
        return queue.hasBacklog(key);
    }

    @Override
    public boolean isActive(FeatureLevel level) {
        return operations.rounds().isActive(level);
    }

    @Override
    public void scan(TokenRange range, int recordCount, ClientCall<ScanPage> call) {
        new ScanOperation(operations.rounds(), clusterClock, this, range, call).start(recordCount);
    }

    private static void checkValueLength(int length) {
        if (length > VersionedValue.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "value must be at most %d bytes, got %d".formatted(VersionedValue.MAX_VALUE_BYTES, length));
        }
    }
}
