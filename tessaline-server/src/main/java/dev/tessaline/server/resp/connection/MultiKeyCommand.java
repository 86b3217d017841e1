package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A command that runs an independent operation on each of its keys, in order. The first failure stops further operations and becomes
 * the reply. It is reused with its {@link Request}, and confined to that request's loop.
 */
abstract sealed class MultiKeyCommand implements PendingCommand permits MultiKeyRead, MultiKeyWrite {
    final Request request;
    private int keyCount;
    private int startedCount;
    private int runningCount;
    private int attemptId;
    /** The next operation, if its key is already loaded. */
    private @Nullable KeyOperation nextOperation;

    private @Nullable Reply failure;

    MultiKeyCommand(Request request) {
        this.request = request;
    }

    /** Makes sure that the result of the next operation has room. Returns STARTED if it has. */
    abstract Progress reserveMemory();

    /** Returns the bytes that the operation on the key at {@code argumentIndex} is likely to exchange with one replica. */
    abstract int estimateValueBytes(int argumentIndex);

    /** Sets everything but the key, which is at {@code argumentIndex}. */
    abstract void prepareOperation(KeyOperation operation, int argumentIndex);

    /** Takes ownership of {@code operation}, and calls {@link #finishOperation} unless the attempt is aborted. */
    abstract void handleResult(KeyOperation operation, boolean keyExisted);

    /** Takes ownership of {@code operation}, and calls {@link #finishOperation}. */
    abstract void handleFailure(KeyOperation operation, RequestException cause);

    /** Lets a running {@code operation} read a value of {@code valueBytes}, if there is room now. */
    abstract boolean tryGrowOperation(KeyOperation operation, int valueBytes);

    /** Returns true if the running operations are no longer needed, or false if they have to wait for room. */
    abstract boolean tryAbortAttempt();

    /** Completes the request once no operation runs any longer. */
    abstract void completeRequest(@Nullable Reply firstFailure);

    /** Validates every key, and then queues the command for admission. */
    final void submit(Redirector.Effect effect) {
        Command.KeyLayout layout = request.getCommand().keys();
        keyCount = layout.countKeys(request.getArgumentCount());
        for (int index = 0; index < keyCount; index++) {
            request.checkKeyLength(layout.getArgumentIndex(index));
        }
        beginAttempt();
        request.getConnection()
                .checkRedirect(request, loadNextOperation().getRecord().getToken(), effect);
        getAdmission().addCommand(this);
    }

    /** Starts from the first key, and abandons the running operations. */
    final void beginAttempt() {
        attemptId++;
        startedCount = 0;
        runningCount = 0;
        failure = null;
        if (nextOperation != null) {
            nextOperation.recycle(getAdmission().getLoop());
            nextOperation = null;
        }
    }

    @Override
    public final Progress startNextPart(long nowNanos) {
        CommandAdmission admission = getAdmission();
        KeyValueService service = admission.findService();
        Progress progress = service == null ? Progress.AWAITING_CLUSTER : reserveMemory();
        if (service == null || progress != Progress.STARTED || failure != null) {
            return progress;
        }
        int argumentIndex = request.getCommand().keys().getArgumentIndex(startedCount);
        KeyOperation operation = loadNextOperation();
        if (admission.mustAwaitBacklog(service, operation.getRecord())) {
            return Progress.AWAITING_OPERATION;
        }
        operation.costBytes = admission
                .getShare()
                .tryAcquire(operation.getRecord().getKeyLength() + estimateValueBytes(argumentIndex));
        if (operation.costBytes == 0) {
            return admission.getWindowWait();
        }
        operation.attach(this, admission, nowNanos, admission.beginOperation(this, service, nowNanos));
        nextOperation = null;
        operation.keyIndex = startedCount;
        prepareOperation(operation, argumentIndex);
        runningCount++;
        if (++startedCount == keyCount) {
            admission.removeCommand(this);
        }
        admission.getLoop().hotKeys().countOperation(operation.getRecord(), operation.getKind() != KeyRequest.Kind.GET);
        service.submit(operation);
        return Progress.STARTED;
    }

    @Override
    public final long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        long token = loadNextOperation().getRecord().getToken();
        return getAdmission().getCountedWaitNanos(service, token, canUndoLaterWrite(), getArrivalNanos(), nowNanos);
    }

    @Override
    public final void refuse(RequestException cause) {
        recordFailure(Reply.ofFailure(cause));
        completeIfFinished();
    }

    @Override
    public final long getArrivalNanos() {
        return request.getArrivalNanos();
    }

    @Override
    public final long getEarliestSendNanos() {
        return request.getEarliestSendNanos();
    }

    @Override
    public final boolean isOldest() {
        return request.isOldest();
    }

    final CommandAdmission getAdmission() {
        return request.getConnection().getAdmission();
    }

    final int getAttemptId() {
        return attemptId;
    }

    final int getKeyCount() {
        return keyCount;
    }

    final int getRunningCount() {
        return runningCount;
    }

    final int getUnfinishedCount() {
        return keyCount - startedCount + runningCount;
    }

    final boolean hasFailed() {
        return failure != null;
    }

    final void recordFailure(Reply error) {
        if (failure == null) {
            failure = error;
            getAdmission().removeCommand(this);
        }
    }

    final void finishOperation() {
        runningCount--;
        completeIfFinished();
    }

    final void completeIfFinished() {
        if (runningCount == 0 && (startedCount == keyCount || failure != null)) {
            completeRequest(failure);
        }
    }

    private KeyOperation loadNextOperation() {
        KeyOperation operation = nextOperation;
        if (operation == null) {
            operation = getAdmission().getLoop().operationPool().acquire();
            request.getRawArguments()
                    .copyKey(request.getCommand().keys().getArgumentIndex(startedCount), operation.getRecord());
            nextOperation = operation;
        }
        return operation;
    }
}
