package dev.tessaline.server.resp;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Stores or deletes the keys of one command. A write that may have changed any key fails with UNCERTAIN, because the other error codes
 * promise that nothing was applied.
 */
final class KeyWrite extends KeyCommand {
    private static final Reply PARTIAL_WRITE =
            Reply.ofError("UNCERTAIN the write failed for at least one key; each key may or may not be changed");

    private final WriteOptions options = new WriteOptions();
    /** The distance from the argument index of a key to that of its value, or 0 for a deletion. */
    private int valueDistance;

    private int existedCount;
    private boolean possiblyApplied;

    KeyWrite(Request request) {
        super(request);
    }

    /** Returns the options, which the caller parses before {@link #storeValues}. */
    WriteOptions getOptions() {
        return options;
    }

    void storeValues(int newValueDistance) {
        submitWrite(newValueDistance, options.hasEventTime() ? Redirector.Effect.REPORT : getPlainEffect());
    }

    void deleteKeys() {
        submitWrite(0, getPlainEffect());
    }

    private Redirector.Effect getPlainEffect() {
        return request.getCommand().keys().countKeys(request.getArgumentCount()) > 1
                ? Redirector.Effect.MULTI_KEY_WRITE
                : Redirector.Effect.WRITE;
    }

    private void submitWrite(int newValueDistance, Redirector.Effect effect) {
        valueDistance = newValueDistance;
        existedCount = 0;
        possiblyApplied = false;
        submit(effect);
    }

    /** The reply to a write is smaller than its arguments. */
    @Override
    Progress reserveMemory() {
        return Progress.STARTED;
    }

    @Override
    int estimateValueBytes(int argumentIndex) {
        return valueDistance == 0 ? 0 : request.getRawArguments().getLength(argumentIndex + valueDistance);
    }

    @Override
    void prepareOperation(KeyOperation operation, int argumentIndex) {
        if (valueDistance == 0) {
            operation.prepareDelete();
        } else {
            options.prepareRequest(operation);
            request.getRawArguments().copyValue(argumentIndex + valueDistance, operation.getRecord());
        }
    }

    @Override
    void handleResult(KeyOperation operation, boolean keyExisted) {
        possiblyApplied = true;
        existedCount += keyExisted ? 1 : 0;
        releaseOperation(operation);
    }

    @Override
    void handleFailure(KeyOperation operation, RequestException cause) {
        possiblyApplied |= cause.getKind() == RequestException.Kind.UNCERTAIN;
        recordFailure(Reply.ofFailure(cause));
        releaseOperation(operation);
    }

    private void releaseOperation(KeyOperation operation) {
        getAdmission().getAccount().release(operation.readBytes);
        operation.recycle(getAdmission().getLoop());
        finishOperation();
    }

    /** A write needs the key's present value only to copy it to another replica. */
    @Override
    boolean tryGrowOperation(KeyOperation operation, int valueBytes) {
        int missingBytes = Math.max(0, valueBytes - operation.readBytes);
        boolean reserved = getAdmission().getAccount().tryReserve(missingBytes, BufferBudget.Priority.RUNNING);
        operation.readBytes += reserved ? missingBytes : 0;
        return reserved;
    }

    @Override
    boolean tryAbortAttempt() {
        return false;
    }

    @Override
    void completeRequest(@Nullable Reply firstFailure) {
        if (firstFailure != null) {
            request.complete(possiblyApplied && getKeyCount() > 1 ? PARTIAL_WRITE : firstFailure);
        } else {
            request.completeWithReserved(valueDistance == 0 ? Reply.ofInteger(existedCount) : Reply.OK);
        }
    }
}
