package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.store.VersionedValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key's record from the owners of two racks. Once one replica has returned a value, usually the local one, the others
 * are told its version and return theirs only if it differs.
 */
final class QueryRound extends Round {
    private final Operation operation;
    private final boolean includeValue;
    private @Nullable VersionedValue knownValue;

    private QueryRound(Operation operation, boolean includeValue) {
        super(operation.rounds, operation.batch.getKey().getToken(), operation.batch.getQueryDeadlineNanos());
        this.operation = operation;
        this.includeValue = includeValue;
    }

    static void start(Operation operation, boolean includeValue) {
        long token = operation.batch.getKey().getToken();
        new QueryRound(operation, includeValue)
                .start(operation.rounds.getRouter().chooseQueryNodes(token));
    }

    @Override
    ReplicaRequest createRequest(long roundId) {
        return new ReplicaRequest.Query(
                roundId,
                operation.batch.getKey(),
                includeValue ? operation.batch.getMaxReadBytes() : 0,
                knownValue == null ? null : knownValue.version().combineWithExpiry(knownValue.expiresAtMillis()));
    }

    @Override
    @Nullable
    ReplyBody acceptBody(ReplyBody body) {
        if (body instanceof ReplyBody.Found found) {
            if (includeValue
                    && knownValue == null
                    && found.value() != null
                    && !found.value().isTombstone()) {
                knownValue = found.value();
            }
            return found;
        }
        return body instanceof ReplyBody.Matched matched && knownValue != null
                ? new ReplyBody.Found(matched.replicatedRound(), matched.purgedRound(), knownValue)
                : null;
    }

    @Override
    void evaluateReplies(List<ReplicaReply> replies) {
        QuorumRule.OwnerPair pair = QuorumRule.findQueryQuorum(replies);
        if (pair != null) {
            finishWithQuorum();
            operation.peerTimeMillis = getPeerTimeMillis();
            operation.handleQueryResult(QueryResult.of(pair));
            return;
        }
        if (QuorumRule.isAwaitingRestore(replies)) {
            finish();
            operation.handleQueryRefusal(RequestException.createNotRestoredError());
            return;
        }
        for (ReplicaReply reply : replies) {
            if (reply.body() instanceof ReplyBody.TooLarge(int valueBytes)) {
                finish();
                operation.handleLargeValue(valueBytes);
                return;
            }
        }
    }

    @Override
    void handleTimeout() {
        operation.handleQueryTimeout();
    }

    /** Without the local version, a second replica would read the value from its disk as well. */
    @Override
    boolean isLocalReplyAwaited() {
        return includeValue;
    }

    @Override
    int getValueBytes() {
        return includeValue ? operation.batch.getMaxReadBytes() : 0;
    }

    @Override
    boolean isLatencySample() {
        return true;
    }
}
