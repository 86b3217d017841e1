package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import org.jspecify.annotations.Nullable;

/** The operation on one key of a {@link MultiKeyCommand}. That of a read takes its memory from the command's. */
@SuppressWarnings("NullAway.Init") // attach() sets the reference.
final class MultiKeyOperation extends KeyOperation {
    /** How many keys of the command precede this one. */
    int precedingKeyCount;

    private MultiKeyCommand command;
    private int attemptId;

    void attach(MultiKeyCommand newCommand, int newPrecedingKeyCount) {
        command = newCommand;
        attemptId = newCommand.getAttemptId();
        precedingKeyCount = newPrecedingKeyCount;
    }

    @Override
    boolean isOldest() {
        return !isAbandoned() && command.isOldest();
    }

    @Override
    boolean isOutcomeDiscarded() {
        return isAbandoned() || command.hasFailed();
    }

    @Override
    void recordLargeValue(int valueBytes) {
        if (!isWrite() && !isAbandoned()) {
            command.recordLargeValue(valueBytes);
        }
    }

    @Override
    boolean tryReserveValue(int valueBytes, Priority priorityIfOldest) {
        return isWrite() ? super.tryReserveValue(valueBytes, priorityIfOldest) : command.tryGrowRead(this, valueBytes);
    }

    @Override
    boolean tryAbortWait() {
        return !isWrite() && (isAbandoned() || command.tryAbortRead());
    }

    @Override
    void handleOutcome(boolean keyExisted, @Nullable RequestException failure) {
        if (isAbandoned()) {
            releaseValues();
        } else {
            command.handleOutcome(this, keyExisted, failure);
        }
    }

    private boolean isAbandoned() {
        return attemptId != command.getAttemptId();
    }
}
