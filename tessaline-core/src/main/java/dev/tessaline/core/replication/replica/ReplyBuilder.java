package dev.tessaline.core.replication.replica;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.replication.routing.Router;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Completes the replies of one replica. Confined to one data loop.
 *
 * <p>A reply must carry the range state that held while its storage operation ran, but the control loop publishes new
 * states concurrently. So the state is read before and after the operation, and the coordinator repeats its request if the two
 * differ. All requests are idempotent.
 */
final class ReplyBuilder {
    private final ReplicationContext context;
    private final PublishedRanges ranges;
    private final Metrics.Counter storageFailures;
    private final StateCache stateCache = new StateCache();
    private final Reply reply = new Reply();

    /** One execution of a request under one range state. Reusable. */
    static class Attempt {
        long roundId;
        long token;
        ReplicaState state = ReplicaState.NONE;
        private @Nullable IntervalSnapshot<ReplicaState> snapshot;

        /** Reads the range state, before any storage operation of {@code request}. */
        final void begin(ReplicaRequest request, PublishedRanges ranges) {
            roundId = request.getRoundId();
            token = request.getToken();
            snapshot = ranges.getSnapshot();
            state = snapshot.get(token);
        }

        /** Continues the execution of {@code other}, which may then be reused. */
        final void continueAttempt(Attempt other) {
            roundId = other.roundId;
            token = other.token;
            snapshot = other.snapshot;
            state = other.state;
        }
    }

    ReplyBuilder(ReplicationContext context, Metrics metrics) {
        this.context = context;
        this.ranges = context.ranges();
        this.storageFailures = metrics.registerCounter(
                "replica_storage_failures", "Replica requests that the storage engine failed or refused.");
    }

    StateCache getStateCache() {
        return stateCache;
    }

    /** Returns the next reply, in which the caller sets the fields of its status. */
    Reply getReply() {
        return reply;
    }

    /** Passes the next reply to {@code receiver}, after the storage operations of {@code attempt}. */
    @SuppressWarnings("ReferenceEquality") // A snapshot is one instance until a state changes.
    void addReply(Attempt attempt, ReplyStatus status, ReplyReceiver receiver) {
        if (attempt.snapshot != ranges.getSnapshot() && !attempt.state.equals(ranges.getState(attempt.token))) {
            reply.prepare(
                    attempt.roundId, stateCache.encodeState(ranges.getState(attempt.token)), ReplyStatus.STATE_CHANGED);
        } else {
            if (status == ReplyStatus.NOT_OWNER) {
                reply.setTargets(Router.getTargets(context.cluster().getTokenMap(), attempt.token));
            }
            reply.prepare(attempt.roundId, stateCache.encodeState(attempt.state), status);
        }
        receiver.addReply(reply);
    }

    /** Counts a failure of the storage engine, which logs the cause, and returns the status for it. */
    ReplyStatus countStorageFailure() {
        storageFailures.increment();
        return ReplyStatus.STORAGE_FAILED;
    }
}
