package dev.tessaline.core.replication.replica;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.replication.protocol.TimedQuery;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.time.ClusterClock;

/**
 * Serves the queries, stores and scans of coordinators from the local store. Confined to one data loop.
 *
 * <p>Each reply carries the range state that held while its storage operation ran; see {@link ReplyBuilder}. A request that needs
 * the disk for a read is answered by itself, so it does not delay the others of its batch.
 */
public final class Replica implements LocalReplica {
    private final ReplicationContext context;
    private final Clock clock;
    private final ReplyBuilder replies;
    private final QueryServer queries;
    private final StoreServer stores;
    private final ScanServer scans;
    private final LeaseGuard leaseGuard;
    private final ReplyBatch replyBatch = new ReplyBatch();

    public Replica(
            ReplicationContext context, Environment environment, MessageDispatcher dispatcher, RecordStore store) {
        this.context = context;
        this.clock = environment.clock();
        replies = new ReplyBuilder(context, environment.metrics());
        queries = new QueryServer(context, environment.clock(), store, replies);
        stores = new StoreServer(context, environment, store, replies, queries);
        scans = new ScanServer(context, clock, store, replies);
        leaseGuard = new LeaseGuard(context.clusterClock(), clock, store::expireLease);
        registerHandlers(dispatcher, new RequestBatch(RequestKind.QUERY));
        registerHandlers(dispatcher, new RequestBatch(RequestKind.STORE));
        dispatcher.register(RequestKind.SCAN.getMessageType(), (sender, payload) -> {
            var scan = new ReplicaRequest(RequestKind.SCAN, new RecordBuffer());
            scan.decode(payload);
            leaseGuard.checkQueryTime(sender, TimedQuery.readTimeMillis(payload));
            scans.serveScan(sender.getStamp().processId(), scan, new SingleReplySender(sender, context.clusterClock()));
        });
    }

    @Override
    public LeaseGuard getLeaseGuard() {
        return leaseGuard;
    }

    @Override
    public StateCache getStateCache() {
        return replies.getStateCache();
    }

    @Override
    public void serveBatch(RequestBatch batch, ReplyReceiver receiver) {
        long nowNanos = clock.getTimeNanos();
        if (batch.getKind() == RequestKind.QUERY) {
            queries.serveBatch(batch, nowNanos + batch.getTimeoutNanos(), receiver);
        } else {
            stores.serveBatch(batch, nowNanos, receiver, null);
        }
    }

    @Override
    public void serveScan(ReplicaRequest scan, ReplyReceiver receiver) {
        scans.serveScan(context.localProcess().getProcessId(), scan, receiver);
    }

    private void registerHandlers(MessageDispatcher dispatcher, RequestBatch batch) {
        dispatcher.register(batch.getType(), (sender, payload) -> {
            int sizeBytes = payload.getRemainingBytes();
            batch.decode(payload);
            if (batch.getKind() == RequestKind.QUERY) {
                leaseGuard.checkQueryTime(sender, TimedQuery.readTimeMillis(payload));
            }
            var receiver = new BatchReplySender(sender, context.clusterClock(), replyBatch);
            if (batch.getKind() == RequestKind.STORE && sender.isProxy()) {
                stores.serveBatch(batch, clock.getTimeNanos(), receiver, sender.reserveBytes(sizeBytes));
            } else {
                serveBatch(batch, receiver);
            }
            batch.releaseMessage();
        });
    }

    private record BatchReplySender(Sender coordinator, ClusterClock clock, ReplyBatch batch) implements ReplyReceiver {
        /** Only the values that queries and prepares find can make a batch this large. */
        private static final int MAX_BATCH_BYTES = 192 << 10;

        @Override
        public void addReply(Reply reply) {
            if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
                finishReplies(RequestKind.QUERY, NO_POSITION);
            }
            batch.addReply(reply);
        }

        @Override
        public void finishReplies(RequestKind kind, long acknowledgedPosition) {
            long timeMillis = kind == RequestKind.STORE ? ClusterClock.NO_PEER_TIME : clock.getAdvertisedTimeMillis();
            batch.sendTo(coordinator, kind, acknowledgedPosition, timeMillis);
        }
    }

    /** Answers a scan. */
    private record SingleReplySender(Sender coordinator, ClusterClock clock) implements ReplyReceiver {
        @Override
        public void addReply(Reply reply) {
            reply.setTimeMillis(clock.getAdvertisedTimeMillis());
            coordinator.reply(reply);
            reply.setTimeMillis(ClusterClock.NO_PEER_TIME);
        }

        @Override
        public void finishReplies(RequestKind kind, long acknowledgedPosition) {}
    }
}
