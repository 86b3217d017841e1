package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/** The part of a {@link MultiKeyCommand} that the coordinator runs for one key. Pooled, and confined to one data loop. */
@SuppressWarnings("NullAway.Init") // attach() sets the references before each use.
final class KeyOperation extends KeyRequest {
    /** How many keys of the command precede this one. */
    int keyIndex;
    /** What the operation holds of the window. */
    int costBytes;
    /** The length of the largest value for which a read has reserved memory. */
    int readBytes;

    private MultiKeyCommand command;
    private CommandAdmission admission;
    private int attemptId;
    private long startNanos;

    void attach(MultiKeyCommand newCommand, CommandAdmission newAdmission, long nowNanos, long newDeadlineNanos) {
        command = newCommand;
        admission = newAdmission;
        attemptId = newCommand.getAttemptId();
        startNanos = nowNanos;
        setDeadlineNanos(newDeadlineNanos);
    }

    /** Returns the memory that is reserved for a value of {@code readBytes}. */
    int getReservedBytes() {
        return HeapPages.getPaddedBytes(readBytes);
    }

    /** Returns the operation to the pool of {@code loop}. */
    @SuppressWarnings("NullAway") // An idle operation must not keep a request or a connection from being collected.
    void recycle(DataLoop loop) {
        command = null;
        admission = null;
        getRecord().setAbsent();
        readBytes = 0;
        loop.operationPool().release(this);
    }

    @Override
    public boolean hasClientGivenUp(long nowNanos) {
        return admission.hasClientGivenUp(command.getEarliestSendNanos(), nowNanos);
    }

    @Override
    public boolean isOnlyRequestOfClient() {
        return admission.getRunningCount() == 1;
    }

    @Override
    public boolean isProbingClient(long nowNanos) {
        return admission.isProbingClient(command.getEarliestSendNanos(), nowNanos);
    }

    @Override
    public int getMaxReadBytes() {
        return Math.max(1, readBytes);
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        admission.awaitRoom(
                () -> !isAbandoned() && command.tryGrowOperation(this, valueBytes),
                () -> isAbandoned() || command.tryAbortAttempt(),
                getDeadlineNanos(),
                completion);
    }

    @Override
    public void onSuccess(boolean keyExisted) {
        if (finish(null)) {
            command.handleResult(this, keyExisted);
        }
    }

    @Override
    public void onFailure(RequestException cause) {
        if (finish(cause)) {
            command.handleFailure(this, cause);
        }
    }

    /** Returns whether the command still needs the outcome. */
    private boolean finish(@Nullable RequestException failure) {
        admission.finishOperation(getKind() != Kind.GET, costBytes, startNanos, failure);
        if (isAbandoned()) {
            admission.getAccount().release(getReservedBytes());
            recycle(admission.getLoop());
            return false;
        }
        return true;
    }

    private boolean isAbandoned() {
        return attemptId != command.getAttemptId();
    }
}
