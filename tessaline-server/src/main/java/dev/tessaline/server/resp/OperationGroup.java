package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator operations of one data command, which {@link OperationRunner} starts in order. Confined to the connection's loop.
 *
 * <p>The first failure stops further operations and becomes the reply. A write that may have changed any key fails with
 * UNCERTAIN, because the other error codes promise that nothing was applied.
 */
abstract class OperationGroup<T extends @Nullable Object> {

    private static final Reply PARTIAL_WRITE =
            Reply.ofError("UNCERTAIN the write failed for at least one key; each key may or may not be changed");

    final Request request;
    private final boolean write;
    private final Reply[] results;
    private int startedCount;
    private int finishedCount;
    private boolean possiblyApplied;
    private boolean timedOut;
    private @Nullable Reply failure;

    OperationGroup(Request request, int operationCount) {
        this.request = request;
        this.write = request.getCommand().category() == Command.Category.WRITE;
        this.results = new Reply[operationCount];
    }

    static Reply formatFailure(RequestException cause) {
        return Reply.ofError(cause.getKind() + " " + cause.getMessage());
    }

    /** Returns the bytes that the operation at {@code index} is likely to exchange with one replica. */
    abstract int estimateTransferBytes(int index);

    /** Returns the memory to reserve for a result before its operation starts. */
    abstract int estimateResultBytes();

    abstract void startOperation(int index, KeyValueService service, ClientCall<T> call);

    abstract Reply formatResult(T result);

    abstract Reply combineResults(List<Reply> replies);

    /** Returns whether the group starts only once the earlier operations of its connection have finished. */
    boolean isAfterEarlierOperations() {
        return false;
    }

    final boolean isWrite() {
        return write;
    }

    final boolean hasUnstartedOperation() {
        return failure == null && startedCount < results.length;
    }

    final int getNextIndex() {
        return startedCount;
    }

    /** Counts the next operation as started and returns its index. The caller reports its outcome. */
    final int takeNextIndex() {
        return startedCount++;
    }

    /** {@code expectedBytes} were reserved for the result while its operation ran. */
    final void handleResult(int index, T result, int expectedBytes) {
        Reply reply = formatResult(result);
        // The reply to a write is smaller than its arguments, and an applied write must not be refused.
        results[index] = write ? reply : request.reserveReply(reply, expectedBytes);
        if (results[index] instanceof Reply.Failure) {
            failure = results[index];
        }
        possiblyApplied = true;
        finishOperation();
    }

    final void handleFailure(RequestException cause) {
        failure = formatFailure(cause);
        timedOut |= cause.getKind().isTimeout();
        possiblyApplied |= cause.getKind() == RequestException.Kind.UNCERTAIN;
        finishOperation();
    }

    private void finishOperation() {
        if (++finishedCount == startedCount && !hasUnstartedOperation()) {
            request.completeWithReserved(createReply());
        }
    }

    private Reply createReply() {
        if (failure == null) {
            return combineResults(Arrays.asList(results));
        }
        if (write) {
            return possiblyApplied && results.length > 1 ? PARTIAL_WRITE : failure;
        }
        // A read that ran out of memory by itself must not get an error that invites a retry.
        return timedOut ? failure : Objects.requireNonNullElse(request.checkReplySize(estimateResultBytes()), failure);
    }
}
