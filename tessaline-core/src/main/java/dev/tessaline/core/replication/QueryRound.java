package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.round.Round;
import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.replication.routing.Route;
import dev.tessaline.core.store.RecordBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key's record from the owners of two racks. Once one replica has returned a value, usually the local one, the others
 * are told its version and return theirs only if it differs. The version of a restored report does not identify its value, so it is never told.
 */
final class QueryRound extends Round {
    /** From this expected size, a second copy of the value costs a proxy more than a second round trip. See journal/proxy.md. */
    private static final int MIN_SINGLE_TRANSFER_BYTES = 64 << 10;

    private final Operation operation;

    /** The record of each reply, by its index in the {@link ReplySet}: the known value, or else a copy. */
    private RecordBuffer[] records = new RecordBuffer[2];

    /** The index of the record that belongs to the reply being handled, or -1. */
    private int borrowedIndex;

    /** Receives the first value, or is null if the query needs none. */
    private @Nullable RecordBuffer knownValue;

    /** The second owner, while it waits for the version of the first. Without that, it would read and send the value as well. */
    private @Nullable Peer deferredOwner;

    private int largeValueBytes;
    private long fenceMicros;

    QueryRound(Operation operation) {
        super(operation.rounds, new ReplicaRequest(RequestKind.QUERY, operation.batch.getKey()));
        this.operation = operation;
    }

    /** {@code valueBuffer} is overwritten with a value that is found. If it is null, the result has only the header. */
    void start(@Nullable RecordBuffer valueBuffer, long omissionBoundMicros) {
        KeyQueue.Batch batch = operation.batch;
        knownValue = valueBuffer;
        deferredOwner = null;
        largeValueBytes = 0;
        fenceMicros = ReservationFence.NONE;
        request.prepareQuery(
                batch.getKey(), valueBuffer == null ? 0 : batch.getFirst().getMaxReadBytes());
        request.setOmissionBoundMicros(omissionBoundMicros);
        begin(operation.getQueryDeadlineNanos());
        Route route = router.guessRoute(request.getToken());
        Peer spare = router.chooseSpareOwner(route, request.getToken(), valueBuffer != null);
        Peer firstOwner = chooseFirstOwner(route, spare);
        if (firstOwner != null) {
            askPeer(firstOwner, false);
        }
        for (Peer owner : route.owners()) {
            if (!owner.equals(firstOwner) && !owner.equals(spare)) {
                if (firstOwner != null && valueBuffer != null) {
                    deferredOwner = owner;
                } else {
                    askPeer(owner, false);
                }
            }
        }
    }

    /** Returns the owner that alone should read the value, if any. In a proxy, the spare's successor is normally the preferred rack. */
    private @Nullable Peer chooseFirstOwner(Route route, @Nullable Peer spare) {
        Peer[] owners = route.owners();
        boolean expectsLargeValue = request.getMaxValueBytes() >= MIN_SINGLE_TRANSFER_BYTES && table.isProxy();
        for (int index = 0; index < owners.length; index++) {
            if (!owners[index].equals(spare)) {
                if (owners[index].isLocal()) {
                    return owners[index];
                }
            } else if (expectsLargeValue) {
                return owners[(index + 1) % owners.length];
            }
        }
        return null;
    }

    @Override
    protected long prefetch() {
        // The first reply never starts a store.
        return super.prefetch() + operation.prefetch() + (records[0] == null ? 0 : operation.prefetchStore());
    }

    @Override
    protected boolean acceptReply(Reply reply, int index) {
        borrowedIndex = -1;
        fenceMicros = Math.max(fenceMicros, reply.getFenceMicros());
        if (index >= records.length) {
            records = Arrays.copyOf(records, 2 * index);
        }
        switch (reply.getStatus()) {
            case FOUND -> {
                if (knownValue != null
                        && !request.isVersionKnown()
                        && reply.getRecord().hasValue()
                        && !reply.getRecord().isRestoredValue()) {
                    knownValue.copyRecord(reply.getRecord());
                    request.setKnownVersion(knownValue);
                    records[index] = knownValue;
                } else {
                    // The reply that decides the round, which is usually the second, needs no copy.
                    records[index] = reply.getRecord();
                    borrowedIndex = index;
                }
            }
            case MATCHED -> {
                if (knownValue == null || !request.isVersionKnown()) {
                    return false;
                }
                records[index] = knownValue;
            }
            case TOO_LARGE -> largeValueBytes = Math.max(1, reply.getRecord().getValueLength());
            default -> {
                return !reply.getStatus().isSuccess();
            }
        }
        return true;
    }

    @Override
    protected boolean evaluateReplies(ReplySet replySet) {
        ReplySet.QueryQuorum quorum = replySet.getQueryQuorum();
        if (quorum != null && hasLeaseExpired()) {
            finish();
            operation.repeatQuery();
        } else if (quorum != null) {
            finishWithQuorum();
            operation.peerTimeMillis = getPeerTimeMillis();
            QueryResult result = operation.context.queryResult();
            result.combine(
                    quorum,
                    records[quorum.firstIndex()],
                    records[quorum.secondIndex()],
                    knownValue != null,
                    fenceMicros);
            if (borrowedIndex >= 0 && result.getLatest().equals(records[borrowedIndex])) {
                result.replaceLatest(copyBorrowedRecord());
            }
            operation.handleQueryResult(result);
        } else if (replySet.isAwaitingRestore()) {
            finish();
            operation.handleQueryRefusal(RequestException.createNotRestoredError());
        } else if (largeValueBytes > 0) {
            finish();
            operation.handleLargeValue(largeValueBytes);
        } else {
            if (borrowedIndex >= 0) {
                records[borrowedIndex] = copyBorrowedRecord();
            }
            return false;
        }
        return true;
    }

    @Override
    protected void askDeferredNodes(@Nullable Reply reply) {
        if (deferredOwner != null) {
            askPeer(deferredOwner, false);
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

    private RecordBuffer copyBorrowedRecord() {
        var copy = new RecordBuffer();
        copy.copyRecord(records[borrowedIndex]);
        return copy;
    }
}
