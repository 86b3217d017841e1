package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.replication.protocol.ReplyMessage;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the queries, stores and scans of coordinators from the local store. Confined to one data loop.
 *
 * <p>A reply must carry the range state that held while its storage operation ran, but the control loop publishes new
 * states concurrently. So the state is read before and after the operation, and the operation is repeated if the two
 * differ. All three operations are idempotent.
 */
public final class Replica {
    private static final byte[] OMITTED_VALUE = {};

    private final RecordStore store;
    private final PublishedRanges ranges;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final ClusterClock clusterClock;
    private final PurgeFence purgeFence;
    private final LoadFence loadFence;
    private final Metrics.Counter storageFailures;
    private final StateCache stateCache = new StateCache();
    private volatile boolean active;

    public Replica(
            Environment environment,
            MessageDispatcher dispatcher,
            RecordStore store,
            LocalProcess localProcess,
            ClusterView cluster,
            ClusterClock clusterClock,
            PublishedRanges ranges,
            PurgeFence purgeFence,
            LoadFence loadFence) {
        this.store = store;
        this.ranges = ranges;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.clusterClock = clusterClock;
        this.purgeFence = purgeFence;
        this.loadFence = loadFence;
        this.storageFailures = environment
                .metrics()
                .registerCounter(
                        "replica_storage_failures", "Replica requests that the storage engine failed or refused.");
        dispatcher.register(ReplicaRequest.Query.TYPE, ReplicaRequest.Query::decode, this::serveRemoteRead);
        dispatcher.register(ReplicaRequest.Store.TYPE, ReplicaRequest.Store::decode, this::serveRemoteStore);
        dispatcher.register(ReplicaRequest.Scan.TYPE, ReplicaRequest.Scan::decode, this::serveRemoteRead);
    }

    /** Returns whether this replica has answered a client's request since the last call. Any thread may call this. */
    public boolean pollActivity() {
        boolean wasActive = active;
        active = false;
        return wasActive;
    }

    StateCache getStateCache() {
        return stateCache;
    }

    /** A coordinator that was paused with all its clocks learns from the time in the reply that its own is behind. */
    private void serveRemoteRead(Sender sender, ReplicaRequest request) {
        serveRequest(
                request,
                reply -> sender.reply(
                        localProcess.isActive(FeatureLevel.LEVEL_2)
                                ? reply.withTime(clusterClock.getAdvertisedTimeMillis())
                                : reply));
    }

    private void serveRemoteStore(Sender sender, ReplicaRequest.Store request) {
        serveRequest(request, sender::reply);
    }

    /** Runs {@code request} and passes its reply to {@code destination}, possibly before returning. */
    void serveRequest(ReplicaRequest request, Consumer<ReplyMessage> destination) {
        switch (request) {
            case ReplicaRequest.Query query -> new QueryAttempt(query, destination).start();
            case ReplicaRequest.Store write ->
                serveStore(write, new Attempt(write, write.key().getToken(), destination));
            case ReplicaRequest.Scan scan -> serveScan(scan, new Attempt(scan, scan.firstToken(), destination));
        }
    }

    private static @Nullable VersionedValue convertHeader(@Nullable RecordHeader header) {
        return header == null
                ? null
                : new VersionedValue(
                        header.version(), header.tombstone() ? null : OMITTED_VALUE, header.expiresAtMillis());
    }

    private void serveStore(ReplicaRequest.Store request, Attempt attempt) {
        if (!attempt.state.acceptsStores()) {
            attempt.replyNotOwner();
            return;
        }
        if (loadFence.refusesWrite(request.key(), request.value())) {
            attempt.reply(ReplyBody.Status.STORAGE_FAILED);
            return;
        }
        if (request.deadlineMillis() != ReplicaRequest.Store.NO_DEADLINE
                && request.deadlineMillis() < clusterClock.getAdvertisedTimeMillis()) {
            attempt.reply(ReplyBody.Status.DEADLINE_PASSED);
            return;
        }
        long purgedRound = purgeFence.getPurgedRound(attempt.token);
        if (request.value().version().timestampMicros() > purgedRound
                || request.sourceReplicatedRound() >= purgedRound) {
            store.write(request.key(), request.value(), attempt);
            return;
        }
        store.readHeader(
                request.key(),
                Callback.<@Nullable RecordHeader>of(
                        header -> attempt.reply(
                                needsWrite(request, header)
                                        ? ReplyBody.Status.BELOW_PURGED_ROUND
                                        : request.createAcknowledgement(header)),
                        attempt::replyFailure));
    }

    /**
     * Returns false if {@code present} satisfies {@code request}. It must have the report history of a record that a client may
     * get, whereas a new report that it supersedes is just ignored.
     */
    private static boolean needsWrite(ReplicaRequest.Store request, @Nullable RecordHeader present) {
        RecordHeader received = new KeyedValue(request.key(), request.value()).getHeader();
        return request.newReport() ? received.supersedes(present) : received.changes(present);
    }

    private void serveScan(ReplicaRequest.Scan scan, Attempt attempt) {
        if (attempt.state.acceptsQueries()) {
            long lastToken =
                    ranges.getSnapshot().getInterval(attempt.token).range().last();
            var range = new TokenRange(attempt.token, lastToken);
            if (loadFence.refusesReads(RangeSet.of(range))) {
                attempt.reply(ReplyBody.Status.NOT_RESTORED);
            } else {
                scanKeys(range, scan.recordCount() + 1, attempt);
            }
        } else {
            attempt.replyNotOwner();
        }
    }

    private void scanKeys(TokenRange range, int maxWeight, Attempt attempt) {
        store.scanKeys(range, maxWeight, Callback.of(page -> finishScan(range, page, attempt), attempt::replyFailure));
    }

    /** A cursor is a token, so a reply never ends between two keys that share one. */
    private void finishScan(TokenRange range, Page<RecordHeader> page, Attempt attempt) {
        List<RecordHeader> headers = page.items();
        int weight = headers.stream()
                .mapToInt(header -> header.key().getScanWeight())
                .sum();
        if (ranges.getSnapshot().getInterval(range.first()).range().last() < range.last()) {
            attempt.repeatRequest();
        } else if (page.complete()) {
            attempt.reply(new ReplyBody.Scanned(range.last(), headers));
        } else if (headers.getLast().key().getToken() > range.first()) {
            long lastToken = headers.getLast().key().getToken() - 1;
            attempt.reply(new ReplyBody.Scanned(
                    lastToken,
                    headers.stream()
                            .filter(header -> header.key().getToken() <= lastToken)
                            .toList()));
        } else if (weight < ReplicaRequest.Scan.MAX_RECORD_COUNT) {
            scanKeys(range, Math.min(2 * weight, ReplicaRequest.Scan.MAX_RECORD_COUNT), attempt);
        } else {
            attempt.reply(ReplyBody.Status.STORAGE_FAILED);
        }
    }

    /** One execution of a request under one range state. */
    private class Attempt implements Completion {
        private final ReplicaRequest request;
        final long token;
        private final Consumer<ReplyMessage> destination;
        private final IntervalSnapshot<ReplicaState> snapshot = ranges.getSnapshot();
        final ReplicaState state;

        Attempt(ReplicaRequest request, long token, Consumer<ReplyMessage> destination) {
            this.request = request;
            this.token = token;
            this.destination = destination;
            this.state = snapshot.get(token);
        }

        @Override
        public void onComplete(@Nullable Exception failure) {
            if (failure != null) {
                replyFailure(failure);
            } else if (request instanceof ReplicaRequest.Store write && write.isOutcomeRequested()) {
                store.readHeader(
                        write.key(),
                        Callback.<@Nullable RecordHeader>of(
                                header -> reply(write.createAcknowledgement(header)), this::replyFailure));
            } else {
                reply(ReplyBody.Status.STORED);
            }
        }

        void reply(ReplyBody body) {
            if (!active && body.isSuccess()) {
                active = true;
            }
            if (snapshot.equals(ranges.getSnapshot()) || state.equals(ranges.getState(token))) {
                destination.accept(new ReplyMessage(
                        request.roundId(), stateCache.encodeState(state), body, ClusterClock.NO_PEER_TIME));
            } else {
                repeatRequest();
            }
        }

        void repeatRequest() {
            serveRequest(request, destination);
        }

        void replyNotOwner() {
            reply(new ReplyBody.NotOwner(Router.getTargets(cluster.getTokenMap(), token)));
        }

        /** The storage engine logs the cause. */
        void replyFailure(Exception unusedCause) {
            storageFailures.increment();
            reply(ReplyBody.Status.STORAGE_FAILED);
        }
    }

    /** Reads only the record's header unless the coordinator needs the value. */
    private final class QueryAttempt extends Attempt implements Callback<@Nullable RecordHeader> {
        private final ReplicaRequest.Query query;
        private final long replicatedRound;

        QueryAttempt(ReplicaRequest.Query query, Consumer<ReplyMessage> destination) {
            super(query, query.key().getToken(), destination);
            this.query = query;
            this.replicatedRound = purgeFence.getReplicatedRound(token);
        }

        void start() {
            if (!state.acceptsQueries()) {
                replyNotOwner();
            } else if (loadFence.refusesRead(token)) {
                // A write needs the loaded record too, or its version could be the lower one.
                reply(ReplyBody.Status.NOT_RESTORED);
            } else if (query.isValueRequested() && query.knownVersion() == null) {
                readValue();
            } else {
                store.readHeader(query.key(), this);
            }
        }

        @Override
        public void onSuccess(@Nullable RecordHeader header) {
            if (!query.isValueRequested() || header == null || header.tombstone()) {
                replyRecord(convertHeader(header));
            } else if (header.version()
                    .combineWithExpiry(header.expiresAtMillis())
                    .equals(query.knownVersion())) {
                replyUnderReplicatedRound(new ReplyBody.Matched(replicatedRound, purgeFence.getPurgedRound(token)));
            } else {
                readValue();
            }
        }

        @Override
        public void onFailure(Exception cause) {
            replyFailure(cause);
        }

        private void readValue() {
            store.read(query.key(), Callback.<@Nullable VersionedValue>of(this::replyRecord, this::replyFailure));
        }

        private void replyRecord(@Nullable VersionedValue value) {
            if (value != null && value.getValueLength() > query.maxValueBytes()) {
                reply(new ReplyBody.TooLarge(value.getValueLength()));
            } else {
                replyUnderReplicatedRound(
                        new ReplyBody.Found(replicatedRound, purgeFence.getPurgedRound(token), value));
            }
        }

        /** Like the range state, the replicated round in a reply is the one that held while the record was read. */
        private void replyUnderReplicatedRound(ReplyBody body) {
            if (replicatedRound == purgeFence.getReplicatedRound(token)) {
                reply(body);
            } else {
                repeatRequest();
            }
        }
    }
}
