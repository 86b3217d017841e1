package dev.tessaline.core.replication;

import java.util.List;

/** Reads a key's record from the owners of two racks. */
final class QueryRound extends Round {
    private final Operation operation;
    private final boolean includeValue;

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
        return new ReplicaRequest.Query(roundId, operation.batch.getKey(), includeValue);
    }

    @Override
    void evaluateReplies(List<ReplicaReply> replies) {
        QuorumRule.OwnerPair pair = QuorumRule.findQueryQuorum(replies);
        if (pair != null) {
            finish();
            operation.handleQueryResult(QueryResult.of(pair));
        }
    }

    @Override
    boolean isExpectedBody(ReplyBody body) {
        return body instanceof ReplyBody.Found;
    }

    @Override
    void handleTimeout() {
        operation.handleQueryTimeout();
    }

    @Override
    boolean isLatencySample() {
        return true;
    }
}
