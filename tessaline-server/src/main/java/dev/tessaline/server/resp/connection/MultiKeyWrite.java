package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/**
 * Stores or deletes the keys of one command. A write that may have changed any key fails with UNCERTAIN, because the other error codes
 * promise that nothing was applied.
 */
final class MultiKeyWrite extends MultiKeyCommand {
    private static final Reply PARTIAL_WRITE =
            Reply.ofError("UNCERTAIN the write failed for at least one key; each key may or may not be changed");

    private boolean deletes;
    private int existedCount;
    private boolean possiblyApplied;

    MultiKeyWrite(Request request) {
        super(request);
    }

    /** Deletes each key if {@code deletesKeys}, and otherwise stores the argument that follows it. */
    void writeKeys(boolean deletesKeys) {
        deletes = deletesKeys;
        existedCount = 0;
        possiblyApplied = false;
        submit(Redirector.Effect.MULTI_KEY_WRITE);
    }

    @Override
    public boolean canUndoLaterWrite() {
        return true;
    }

    /** The reply to a write is smaller than its arguments. */
    @Override
    Progress reserveMemory() {
        return Progress.STARTED;
    }

    @Override
    int estimateValueBytes(int argumentIndex) {
        return deletes ? 0 : request.getRawArguments().getLength(argumentIndex + 1);
    }

    @Override
    void prepareOperation(KeyOperation operation, int argumentIndex) {
        if (deletes) {
            operation.prepareDelete();
        } else {
            operation.prepareSet(VersionedValue.NO_EXPIRY, false);
            request.getRawArguments().copyValue(argumentIndex + 1, operation.getRecord());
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
        getAdmission().getAccount().release(operation.getReservedBytes());
        operation.recycle(getAdmission().getLoop());
        finishOperation();
    }

    /** A write needs the key's present value only to copy it to another replica. */
    @Override
    boolean tryGrowOperation(KeyOperation operation, int valueBytes) {
        int missingBytes = HeapPages.getGrowthBytes(operation.readBytes, valueBytes);
        boolean reserved = getAdmission().getAccount().tryReserve(missingBytes, BufferBudget.Priority.RUNNING);
        operation.readBytes = Math.max(operation.readBytes, reserved ? valueBytes : 0);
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
            request.completeWithReserved(deletes ? Reply.ofInteger(existedCount) : Reply.OK);
        }
    }
}
