package dev.tessaline.core.replication.round;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.TimeoutHistory;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.replication.protocol.TimedQuery;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.quorum.ReplySetCache;
import dev.tessaline.core.replication.replica.LocalReplica;
import dev.tessaline.core.replication.routing.HedgePolicy;
import dev.tessaline.core.replication.routing.Outbox;
import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.replication.routing.Router;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.time.ClusterClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished rounds of one coordinator. It routes replies to them and drives their hedges, retries and deadlines
 * from a single timer, which runs only while a round is unfinished. Confined to one data loop.
 *
 * <p>Round ids count up from a random value, so a reply counts only for the process and the loop that asked.
 */
public final class RoundTable {
    private static final long MIN_TIMER_DELAY_NANOS = Duration.ofMillis(1).toNanos();

    private final EventLoop loop;
    private final ReplicationContext context;
    private final TimeoutHistory timeouts;
    private final LocalReplica localReplica;
    private final Outbox outbox;
    private final Router router;
    private final HedgePolicy hedges;
    private final RoundStatistics statistics;
    private final KnownOutages outages = new KnownOutages();
    private final ReplySetCache replySets = new ReplySetCache();
    private final SequenceTable<Round> rounds;
    private final Reply decodedReply = new Reply();
    private final long[] decodedRoundIds = new long[RequestBatch.MAX_REQUEST_COUNT];
    private boolean timerScheduled;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long prefetchSink;

    /** Identifies the group of replies that is being handled, or is null. */
    private @Nullable Object replyGroup;

    private long roundTripSumNanos;
    private int roundTripCount;

    public RoundTable(
            ReplicationContext context,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            LocalReplica localReplica) {
        this.loop = environment.loop();
        this.context = context;
        this.timeouts = context.health().getTimeouts();
        this.localReplica = localReplica;
        StateCache states = localReplica.getStateCache();
        statistics = new RoundStatistics(environment.metrics(), context.health());
        hedges = new HedgePolicy(
                context.settings().minHedgeDelay(), context.settings().requestTimeout());
        outbox = new Outbox(
                environment,
                transport,
                hedges,
                batch -> localReplica.serveBatch(batch, createLocalReceiver()),
                this::addTime);
        router = new Router(outbox, context.localProcess(), context.cluster(), context.ranges(), states);

        rounds = new SequenceTable<>(environment.random().nextLong());
        dispatcher.register(ReplyBatch.TYPE, (sender, payload) -> {
            try {
                ReplyBatch.decode(payload, states, decodedReply, decodedRoundIds, createReceiver(sender));
            } finally {
                replyGroup = null;
            }
        });
        dispatcher.register(Reply.TYPE, (sender, payload) -> {
            decodedReply.decode(payload, states);
            Receiver receiver = createReceiver(sender);
            try {
                receiver.addReply(decodedReply);
            } finally {
                receiver.finishReplies(RequestKind.QUERY, ReplyReceiver.NO_POSITION);
            }
        });
    }

    public EventLoop getLoop() {
        return loop;
    }

    public ClusterView getCluster() {
        return context.cluster();
    }

    public boolean isActive(FeatureLevel level) {
        return context.localProcess().isActive(level);
    }

    public boolean isProxy() {
        return context.localProcess().isProxy();
    }

    Router getRouter() {
        return router;
    }

    public long getHedgeDelayNanos() {
        return hedges.getDelayNanos();
    }

    public long getMaxHedgeDelayNanos() {
        return hedges.getMaxDelayNanos();
    }

    HedgePolicy getHedges() {
        return hedges;
    }

    ReplySetCache getReplySets() {
        return replySets;
    }

    /** Returns the time of this loop turn. */
    public long getTimeNanos() {
        return outbox.getTimeNanos();
    }

    /** Returns an object that is the same for replies that arrived together, or null if no reply is being handled. */
    public @Nullable Object getReplyGroup() {
        return replyGroup;
    }

    /** Adds {@code round} and returns its id. */
    long addRound(Round round, long deadlineNanos) {
        long roundId = rounds.add(round);
        long remainingNanos = deadlineNanos - getTimeNanos();
        if (remainingNanos < hedges.getMaxDelayNanos()) {
            // The shared timer first visits a round after the hedge delay, which may grow beyond this deadline.
            loop.schedule(Duration.ofNanos(Math.max(0, remainingNanos)), () -> runTimer(roundId, outbox.updateTime()));
        }
        scheduleTimer(hedges.getDelayNanos());
        return roundId;
    }

    void removeRound(long roundId) {
        rounds.remove(roundId);
    }

    void sendScan(Peer peer, ReplicaRequest request) {
        if (peer.isLocal()) {
            ReplicaRequest scan = request.copy();
            loop.execute(() -> localReplica.serveScan(scan, createLocalReceiver()));
        } else {
            outbox.sendRequest(peer, request);
        }
    }

    /** Returns whether a slow round may ask further replicas. A store has asked all that it knows. */
    boolean tryHedge(RequestKind kind) {
        if (kind == RequestKind.STORE || !hedges.tryHedge()) {
            return false;
        }
        statistics.countHedge();
        return true;
    }

    void countResend() {
        statistics.countResend();
    }

    /** See {@link TimeoutHistory}. */
    public long getCountedWaitNanos(
            long token, boolean write, long sinceNanos, long readNanos, long nowNanos, long pipelineWaitNanos) {
        if (!timeouts.isActive(nowNanos)) {
            return pipelineWaitNanos;
        }
        List<NodeId> owners = listOwners(token);
        return timeouts.getCountedWaitNanos(
                owners, lacksUpMajority(owners), write, sinceNanos, readNanos, nowNanos, pipelineWaitNanos);
    }

    /** See {@link TimeoutHistory}. */
    public long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        return timeouts.isActive(nowNanos) ? timeouts.getCountedWaitNanos(sinceNanos, nowNanos) : 0;
    }

    /** See {@link KnownOutages}. */
    KnownOutages.@Nullable Outage findOutage(ReplicaRequest request, ReplySet replies) {
        return outages.isActive(getTimeNanos()) ? outages.findOutage(getPhase(request, replies), getTimeNanos()) : null;
    }

    void recordOutage(ReplicaRequest request, ReplySet replies, long timeoutNanos) {
        outages.recordOutage(getPhase(request, replies), timeoutNanos, getTimeNanos());
    }

    private KnownOutages.Phase getPhase(ReplicaRequest request, ReplySet replies) {
        List<NodeId> downReceivers = replies.getMergedDescriptor().entries().stream()
                .<ProcessRef>flatMap(entry -> Stream.ofNullable(entry.pending()))
                .map(ProcessRef::node)
                .filter(receiver -> !context.cluster().isUp(receiver))
                .toList();
        return new KnownOutages.Phase(
                request.getKind() == RequestKind.STORE, listOwners(request.getToken()), downReceivers);
    }

    void recordAvailableOwners(ReplicaRequest request, ReplySet replies) {
        if (outages.isActive(getTimeNanos())) {
            outages.removeOutage(getPhase(request, replies));
        }
        if (timeouts.isActive(getTimeNanos())) {
            timeouts.recordQuorum(request.getKind() == RequestKind.STORE, listOwners(request.getToken()));
        }
    }

    void recordUnavailableOwners(ReplicaRequest request, long startNanos, ReplySet replies) {
        List<NodeId> owners = listOwners(request.getToken());
        timeouts.recordTimeout(
                new TimeoutHistory.Timeout(
                        request.getKind() == RequestKind.STORE,
                        owners,
                        startNanos,
                        owners.stream().anyMatch(replies::hasUnusableReply),
                        lacksUpMajority(owners)),
                getTimeNanos(),
                context.settings().requestTimeout().toNanos());
    }

    /** Returns the probable owners of {@code token}, in rack order. */
    public List<NodeId> listOwners(long token) {
        return Stream.of(router.guessRoute(token).owners()).map(Peer::getNode).toList();
    }

    private boolean lacksUpMajority(List<NodeId> owners) {
        return owners.stream().filter(context.cluster()::isUp).count() <= Member.RACK_COUNT / 2;
    }

    void recordQuorum(long durationNanos) {
        statistics.recordQuorum(durationNanos);
    }

    void recordTimeout(long durationNanos) {
        context.health().addEvents(RequestHealth.Stage.FAILED_ROUND, 1, durationNanos);
    }

    /** Records the round trip of a query that the replies being handled answer. */
    void recordRoundTrip(long roundTripNanos) {
        roundTripSumNanos += roundTripNanos;
        roundTripCount++;
    }

    int getLeaseExpiryCount() {
        return localReplica.getLeaseGuard().getExpiryCount();
    }

    private Message addTime(Message query) {
        return isActive(FeatureLevel.LEVEL_5)
                ? new TimedQuery(query, localReplica.getLeaseGuard().getQueryTimeMillis())
                : query;
    }

    private Receiver createReceiver(Sender sender) {
        return new Receiver(sender.getNodeId(), sender.getStamp().processId());
    }

    private Receiver createLocalReceiver() {
        return new Receiver(
                context.localProcess().getNodeId(), context.localProcess().getProcessId());
    }

    private void scheduleTimer(long delayNanos) {
        if (!timerScheduled) {
            timerScheduled = true;
            loop.schedule(Duration.ofNanos(Math.max(delayNanos, MIN_TIMER_DELAY_NANOS)), this::runDueRounds);
        }
    }

    private void runDueRounds() {
        long nowNanos = outbox.updateTime();
        long nextDelayNanos = hedges.getDelayNanos();
        List<Long> dueRoundIds = new ArrayList<>();
        // Rounds are in start order, so none after the first that awaits its first hedge is due.
        for (Round round : rounds) {
            long delayNanos = round.getDueNanos() - nowNanos;
            if (delayNanos <= 0) {
                dueRoundIds.add(round.request.getRoundId());
                continue;
            }
            nextDelayNanos = Math.min(nextDelayNanos, delayNanos);
            if (!round.wasRetried()) {
                break;
            }
        }
        for (long roundId : dueRoundIds) {
            nextDelayNanos = Math.min(nextDelayNanos, runTimer(roundId, nowNanos));
        }
        timerScheduled = false;
        if (!rounds.isEmpty()) {
            scheduleTimer(nextDelayNanos);
        }
    }

    /** Returns the time until the round is due again, which is the maximum if it has ended. */
    private long runTimer(long roundId, long nowNanos) {
        Round round = rounds.get(roundId);
        if (round == null) {
            return Long.MAX_VALUE;
        }
        round.handleTimer(nowNanos);
        return rounds.get(roundId) == null ? Long.MAX_VALUE : round.getDueNanos() - nowNanos;
    }

    /** Passes the replies of one process to their rounds. */
    private final class Receiver implements ReplyReceiver {
        private final NodeId node;
        private final long processId;
        private boolean refused;

        Receiver(NodeId node, long processId) {
            this.node = node;
            this.processId = processId;
        }

        @Override
        public void expectReplies(long[] roundIds, int fromIndex, int toIndex) {
            long sum = 0;
            // A loop as short as the first overlaps the most misses.
            for (int index = fromIndex; index < toIndex; index++) {
                Round round = rounds.get(roundIds[index]);
                sum += round == null ? 0 : round.request.getToken();
            }
            for (int index = fromIndex; index < toIndex; index++) {
                Round round = rounds.get(roundIds[index]);
                sum += round == null ? 0 : round.prefetch();
            }
            prefetchSink = sum;
        }

        @Override
        public void addReply(Reply reply) {
            if (replyGroup == null) {
                replyGroup = new Object();
                var _ = outbox.updateTime();
                if (reply.getTimeMillis() != ClusterClock.NO_PEER_TIME) {
                    localReplica.getLeaseGuard().checkReplyTime(node, reply.getTimeMillis());
                }
            }
            refused |= reply.getStatus() == ReplyStatus.STORAGE_FAILED
                    || (reply.getStatus() == ReplyStatus.NOT_OWNER
                            && reply.getState().state().role() == Role.OWNER);
            Round round = rounds.get(reply.getRoundId());
            if (round != null) {
                round.handleReply(node, processId, reply);
            }
        }

        @Override
        public void finishReplies(RequestKind kind, long acknowledgedPosition) {
            replyGroup = null;
            statistics.publish();
            Peer peer = router.findKnownPeer(node);
            if (peer != null) {
                peer.getQueue(kind).acknowledge(acknowledgedPosition);
                if (refused && kind == RequestKind.STORE) {
                    peer.recordLag(getTimeNanos());
                }
                if (roundTripCount > 0) {
                    recordRoundTrips(peer);
                }
            }
            roundTripSumNanos = 0;
            roundTripCount = 0;
        }

        private void recordRoundTrips(Peer peer) {
            long meanNanos = roundTripSumNanos / roundTripCount;
            if (meanNanos < hedges.getDelayNanos()) {
                peer.recordPromptReply(getTimeNanos());
            }
            hedges.recordRoundTrip(meanNanos, roundTripCount);
            context.health().addEvents(RequestHealth.Stage.PEER_QUERY, roundTripCount, roundTripSumNanos);
        }
    }
}
