package dev.tessaline.server.resp;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.RequestParser;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one command as an independent operation per key, a bounded number at a time. Later commands of the connection
 * wait until every key is submitted, which keeps commands on the same key in order. Confined to the connection's loop.
 *
 * <p>The first failure stops further keys and becomes the reply. A write that may have changed any key fails with
 * UNCERTAIN, because the other error codes promise that nothing was applied.
 */
final class MultiKeyRequest {
    private static final int MAX_CONCURRENT_KEYS = 256;
    private static final int MAX_CONCURRENT_BYTES = 8 << 20;
    private static final Reply PARTIAL_WRITE =
            Reply.ofError("UNCERTAIN the write failed for at least one key; each key may or may not be changed");

    /** Starts the operation on one key. */
    @FunctionalInterface
    interface KeyOperation {
        void start(int keyIndex, Consumer<Reply> destination);
    }

    private final Request request;
    private final Command.Category category;
    private final KeyOperation operation;
    private final Function<List<Reply>, Reply> combiner;
    private final Reply[] results;
    private final int maxConcurrentCount;
    private int submittedCount;
    private int completedCount;
    private boolean submitting;
    private boolean suspendedDispatch;
    private boolean possiblyApplied;
    private @Nullable Reply failure;

    MultiKeyRequest(
            Request request,
            Command.Category category,
            int keyCount,
            KeyOperation operation,
            Function<List<Reply>, Reply> combiner) {
        this.request = request;
        this.category = category;
        this.operation = operation;
        this.combiner = combiner;
        this.results = new Reply[keyCount];
        long bytesPerKey = RequestParser.getSizeBytes(request.getArguments()) / keyCount;
        this.maxConcurrentCount = Math.clamp(MAX_CONCURRENT_BYTES / bytesPerKey, 1, MAX_CONCURRENT_KEYS);
    }

    static Reply sumIntegers(List<Reply> replies) {
        return Reply.ofInteger(
                replies.stream().mapToLong(reply -> ((Reply.Int) reply).value()).sum());
    }

    void start() {
        request.setKeyCount(Math.min(results.length, maxConcurrentCount));
        submitKeys();
    }

    private void submitKeys() {
        submitting = true;
        while (hasKeysToSubmit() && canSubmitKey()) {
            int keyIndex = submittedCount++;
            operation.start(keyIndex, reply -> handleResult(keyIndex, reply));
        }
        submitting = false;
        if (suspendedDispatch != hasKeysToSubmit()) {
            suspendedDispatch = hasKeysToSubmit();
            request.getConnection().setDispatchSuspended(suspendedDispatch);
        }
        if (completedCount == submittedCount) {
            request.complete(createReply());
        }
    }

    private boolean hasKeysToSubmit() {
        return failure == null && submittedCount < results.length;
    }

    private boolean canSubmitKey() {
        int pendingCount = submittedCount - completedCount;
        return pendingCount == 0
                || (pendingCount < maxConcurrentCount
                        && !request.getConnection().getReadWindow().isFull());
    }

    private void handleResult(int keyIndex, Reply reply) {
        results[keyIndex] = reply;
        completedCount++;
        if (reply instanceof Reply.Failure error) {
            failure = error;
            request.recordIfTimeout(error);
            possiblyApplied |= error.code().equals(RequestException.Kind.UNCERTAIN.name());
        } else {
            possiblyApplied = true;
        }
        if (!submitting) {
            submitKeys();
        }
    }

    private Reply createReply() {
        if (failure == null) {
            return combiner.apply(Arrays.asList(results));
        }
        return category == Command.Category.WRITE && possiblyApplied && results.length > 1 ? PARTIAL_WRITE : failure;
    }
}
