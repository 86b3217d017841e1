package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.proxy.ProxyMessages.ClusterDescription;
import dev.tessaline.core.proxy.ProxyMessages.Liveness;
import dev.tessaline.core.proxy.ProxyMessages.ViewReply;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.FollowerClock;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Answers the synthetic requests of a proxy's warm-up from memory, as the only node of its rack. Real nodes would need a disk, and
 * more memory than the proxy has. It offers no durability, scans or forwarding. Its records are confined to its data loop.
 */
public final class ScratchReplica {
    private static final int TOKEN_COUNT = 16;

    /** Queries avoid a replica that catches up, so a healthy one gives that replica's replies, once each per this many requests. */
    private static final int RARE_REPLY_INTERVAL = 500;

    private static final Duration POLL_DURATION = Duration.ofMillis(20);
    private static final Duration SYNC_DURATION = Duration.ofNanos(200_000);
    private static final Duration SLOW_SYNC_DURATION = Duration.ofMillis(20);

    private final long clusterId;
    private final NodeId id;
    private final int rack;
    private final NodeAddress address;
    private final Supplier<List<ScratchReplica>> cluster;
    private final StateCache.EncodedState votingState = encodeOwnerState(true);
    private final StateCache.EncodedState catchUpState = encodeOwnerState(false);
    private final Map<Key, VersionedValue> records = new HashMap<>();
    private final Reply reply = new Reply();
    private volatile Condition condition = Condition.HEALTHY;
    private final AtomicLong requestCount = new AtomicLong();
    private long generation;

    /** How a replica answers, and what the others report of it. */
    public enum Condition {
        HEALTHY,
        SLOW_DISK,
        DOWN,
        CATCHING_UP
    }

    /** @param cluster supplies the replica of each rack, on the control loop */
    public ScratchReplica(long clusterId, int rack, NodeAddress address, Supplier<List<ScratchReplica>> cluster) {
        this.clusterId = clusterId;
        this.id = getNodeId(rack);
        this.rack = rack;
        this.address = address;
        this.cluster = cluster;
    }

    public NodeAddress getAddress() {
        return address;
    }

    /** Any thread may call this method. */
    public void setCondition(Condition newCondition) {
        condition = newCondition;
    }

    /** Returns how many queries and stores this replica has received. Any thread may call this method. */
    public long getRequestCount() {
        return requestCount.get();
    }

    /** Serves as {@code process}, whose loops have received no message yet. The loops of an earlier call must have ended. */
    public void start(LocalProcess process, Proxy.Loop control, Proxy.Loop data) {
        process.setIdentity(clusterId, id, ++generation);
        Environment environment = control.environment();
        Rpc rpc = new Rpc(environment, control.transport(), control.dispatcher());
        rpc.register(
                FollowerClock.GET_TIME,
                (_, _, onReply) ->
                        onReply.accept(TimeBounds.ofExact(environment.clock().getWallTimeMicros())));
        rpc.register(
                ProxyMessages.GET_VIEW,
                (_, _, onReply) ->
                        environment.loop().schedule(POLL_DURATION, () -> onReply.accept(createView(process))));
        for (RequestKind kind : List.of(RequestKind.QUERY, RequestKind.STORE)) {
            var batch = new RequestBatch(kind);
            data.dispatcher().register(batch.getType(), (sender, payload) -> {
                batch.decode(payload);
                serveBatch(batch, sender, data.environment());
            });
        }
    }

    private static NodeId getNodeId(int rack) {
        return new NodeId(rack + 1L);
    }

    private static StateCache.EncodedState encodeOwnerState(boolean voting) {
        List<Entry> entries = IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(rack -> Entry.createGenesis(getNodeId(rack)))
                .toList();
        return new StateCache()
                .encodeState(new ReplicaState(Role.OWNER, voting, new RangeDescriptor(entries, List.of())));
    }

    private Member createMember() {
        TokenChoices tokens = TokenChoices.of(new int[TOKEN_COUNT]);
        return new Member(id, "scratch-" + rack, rack, address, NodeState.NORMAL, tokens, 1, Member.FIRST_VERSION, 0);
    }

    private ViewReply createView(LocalProcess process) {
        List<Member> members = new ArrayList<>();
        Set<NodeId> downIds = new HashSet<>();
        Map<NodeId, SlotReport> slotReports = new HashMap<>();
        for (ScratchReplica replica : cluster.get()) {
            members.add(replica.createMember());
            switch (replica.condition) {
                case DOWN -> downIds.add(replica.id);
                case SLOW_DISK -> slotReports.put(replica.id, new SlotReport(SlotReport.FULL_SHARE / 2, List.of()));
                case HEALTHY, CATCHING_UP -> {}
            }
        }
        var description = new ClusterDescription(
                new ClusterIdentity(
                        clusterId, members.stream().map(Member::name).toList()),
                process.getFeatureLevel().getNumber(),
                ReplicationSettings.DEFAULT.maxEventTimeLead(),
                0,
                "");
        return new ViewReply(description, 1, members, 1, new Liveness(false, downIds, slotReports), List.of());
    }

    private void serveBatch(RequestBatch batch, Sender sender, Environment environment) {
        boolean store = batch.getKind() == RequestKind.STORE;
        var replies = new ReplyBatch();
        for (int index = 0; index < batch.getRequestCount(); index++) {
            ReplicaRequest request = batch.getRequest(index);
            long number = requestCount.incrementAndGet() % RARE_REPLY_INTERVAL;
            if (number == 0 && !store) {
                reply.prepare(request.getRoundId(), votingState, ReplyStatus.STATE_CHANGED);
            } else if (condition == Condition.CATCHING_UP || (number == RARE_REPLY_INTERVAL / 2 && !store)) {
                reply.setTargets(List.of(id));
                reply.prepare(request.getRoundId(), catchUpState, ReplyStatus.NOT_OWNER);
            } else {
                reply.prepare(request.getRoundId(), votingState, store ? serveStore(request) : serveQuery(request));
            }
            replies.addReply(reply);
        }
        long position = batch.getEndPosition();
        if (store) {
            Duration delay = condition == Condition.SLOW_DISK ? SLOW_SYNC_DURATION : SYNC_DURATION;
            environment
                    .loop()
                    .schedule(
                            delay,
                            () -> replies.sendTo(sender, RequestKind.STORE, position, ClusterClock.NO_PEER_TIME));
        } else {
            replies.sendTo(
                    sender, RequestKind.QUERY, position, environment.clock().getWallTimeMicros() / 1000);
        }
    }

    private ReplyStatus serveQuery(ReplicaRequest query) {
        RecordBuffer found = reply.getRecord();
        found.setRecord(records.get(query.getRecord().toKey()), query.getMaxValueBytes());
        return query.selectResultStatus(found);
    }

    private ReplyStatus serveStore(ReplicaRequest store) {
        var packed = new PackedRecords();
        store.addRecordTo(packed);
        KeyedValue received = packed.toList().getFirst();
        VersionedValue merged =
                records.compute(received.key(), (_, present) -> received.value().mergeInto(present));
        if (store.isPrepare()) {
            return serveQuery(store);
        }
        reply.getRecord().setRecord(merged);
        return store.isNewReport() && merged.supersedes(received.value()) ? ReplyStatus.SUPERSEDED : ReplyStatus.STORED;
    }
}
