package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.round.Round;
import dev.tessaline.core.replication.routing.Route;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Raises the promise of a key on a store quorum, and reads the record that each owner holds afterwards. An owner that
 * still has the queried value does not send it again.
 */
final class PrepareRound extends Round {
    private final ProposalOperation operation;
    private final Version ballot;
    private final @Nullable VersionedValue queried;
    private final boolean includesValue;
    private final Route route;

    /** The record of each query result, by its index in the {@link ReplySet}. */
    private final Map<Integer, RecordBuffer> records = new HashMap<>();

    private Version highestPromise;
    private int largeValueBytes;

    PrepareRound(ProposalOperation operation, Version ballot, QueryResult query) {
        super(operation.rounds, new ReplicaRequest(RequestKind.STORE, new RecordBuffer()));
        this.operation = operation;
        this.ballot = ballot;
        this.highestPromise = ballot;
        this.queried = query.getLatest().toRecord();
        this.includesValue = query.includesValue();
        this.route = router.getRoute(query.getDescriptor());
    }

    void start() {
        KeyRequest first = operation.batch.getFirst();
        request.preparePromise(first.getRecord(), ballot, includesValue ? first.getMaxReadBytes() : 0);
        RecordBuffer expected = createExpectedRecord();
        if (includesValue && expected.hasValue() && !expected.isRestoredValue()) {
            request.setKnownVersion(expected);
        }
        begin(first.getDeadlineNanos());
        askNodes(route.nodes());
    }

    @Override
    protected boolean acceptReply(Reply reply, int index) {
        switch (reply.getStatus()) {
            case FOUND -> {
                var record = new RecordBuffer();
                record.copyRecord(reply.getRecord());
                records.put(index, record);
                highestPromise = Version.max(highestPromise, record.getPromise());
            }
            case MATCHED -> {
                records.put(index, createExpectedRecord());
                return request.isVersionKnown();
            }
            case OUTBID -> highestPromise = Version.max(highestPromise, reply.getPromise());
            case TOO_LARGE -> largeValueBytes = Math.max(1, reply.getRecord().getValueLength());
            // The reply of a pending node.
            case STORED -> {
                return !reply.getState().state().acceptsQueries();
            }
            default -> {
                return !reply.getStatus().isSuccess();
            }
        }
        return true;
    }

    @Override
    protected boolean evaluateReplies(ReplySet replySet) {
        ReplySet.QueryQuorum quorum = replySet.getStoreQuorum();
        // The accept would probably be outbid too, so one higher promise ends the round.
        if (highestPromise.outbids(ballot)
                || (quorum == null && hasLostQuorum(replySet.countRefusals(ReplyStatus.BELOW_PURGED_ROUND)))) {
            finish();
            operation.handleFailedPrepare(highestPromise);
        } else if (quorum != null) {
            finishWithQuorum();
            QueryResult result = operation.context.queryResult();
            result.combine(
                    quorum,
                    Objects.requireNonNull(records.get(quorum.firstIndex())),
                    Objects.requireNonNull(records.get(quorum.secondIndex())),
                    includesValue,
                    ReservationFence.NONE);
            operation.handlePrepared(result, queried);
        } else if (largeValueBytes > 0) {
            finish();
            operation.handleLargePreparedValue(largeValueBytes);
        } else {
            return false;
        }
        return true;
    }

    @Override
    protected void askDeferredNodes(@Nullable Reply reply) {
        if (reply != null) {
            askNodes(router.getRoute(reply.getState().state().descriptor()).nodes());
        }
    }

    @Override
    protected void handleTimeout() {
        operation.handleTimeout();
    }

    @Override
    protected void handleOutage() {
        operation.handleQueryRefusal(new RequestException(RequestException.Kind.NOQUORUM));
    }

    private RecordBuffer createExpectedRecord() {
        var record = new RecordBuffer();
        record.setRecord(queried);
        record.setExtension(record.getExtension().withPromise(ballot));
        return record;
    }
}
