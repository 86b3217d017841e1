package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/**
 * A command that runs an independent operation on each of its keys, in order. The first failure stops further
 * operations and becomes the reply. A write that may have changed any key fails with UNCERTAIN instead, because the
 * other error codes promise that nothing was applied. It is reused with its {@link Request}, and confined to its loop.
 */
final class MultiKeyCommand implements PendingCommand {
    private static final int MAX_WAITING_OPERATION_BYTES = 1024;

    private static final Reply PARTIAL_WRITE =
            Reply.ofError("UNCERTAIN the write failed for at least one key; each key may or may not be changed");

    private final Request request;
    private final KeyResults results = new KeyResults();
    /** Empty for a write, whose reply is smaller than its arguments. */
    private final ReplyReservation reservation;

    @SuppressWarnings("NullAway.Init") // submit() sets it before each use.
    private KeyCommand definition;

    /** Whether the request is this command. */
    private boolean active;

    private int keyCount;
    private int startedCount;
    private int runningCount;
    private int attemptId;
    /** The next operation, if it is already loaded. */
    private @Nullable MultiKeyOperation nextOperation;

    private @Nullable Reply failure;
    private boolean possiblyApplied;
    /** The largest value of a read that has exceeded its estimate. */
    private int knownValueBytes;

    private int nextReadBytes;

    MultiKeyCommand(Request request) {
        this.request = request;
        this.reservation = new ReplyReservation(request);
    }

    /** Queues the command for admission, and takes ownership of its loaded {@code firstOperation}. */
    void submit(KeyCommand newDefinition, int newKeyCount, MultiKeyOperation firstOperation) {
        definition = newDefinition;
        keyCount = newKeyCount;
        active = true;
        possiblyApplied = false;
        knownValueBytes = 0;
        reservation.beginCommand();
        beginAttempt();
        results.prepare(definition.aggregation(), keyCount);
        nextOperation = firstOperation;
        request.getConnection().queueCommand(this, firstOperation);
    }

    /** Discards the results of a read, which then starts from its first key. Returns false for any other command. */
    boolean tryRestartRead() {
        if (!active || isWrite()) {
            return false;
        }
        releaseResults();
        beginAttempt();
        results.prepare(definition.aggregation(), keyCount);
        return true;
    }

    /** Releases the results and abandons the running operations, if the request is this command. */
    void release() {
        if (active) {
            active = false;
            releaseResults();
            beginAttempt();
        }
    }

    void writeValues(ReplyWriter writer) {
        results.writeValues(writer);
    }

    @Override
    public Progress startNextPart(long nowNanos) {
        Progress progress = startNextOperation(nowNanos);
        dropLargeNextOperation();
        return progress;
    }

    /** Its copies of the key and the value are not reserved, so it is loaded again after a wait. */
    private void dropLargeNextOperation() {
        if (nextOperation != null && nextOperation.getRecord().getCapacityBytes() > MAX_WAITING_OPERATION_BYTES) {
            nextOperation.releaseValues();
            nextOperation = null;
        }
    }

    private Progress startNextOperation(long nowNanos) {
        CommandAdmission admission = getAdmission();
        KeyValueService service = admission.findService();
        if (service == null) {
            return Progress.AWAITING_CLUSTER;
        }
        Progress progress = isWrite() ? Progress.STARTED : reserveNextRead();
        if (progress != Progress.STARTED) {
            return progress;
        }
        MultiKeyOperation operation = loadNextOperation();
        if (admission.mustAwaitBacklog(service, operation.getRecord())) {
            return Progress.AWAITING_OPERATION;
        }
        progress = operation.tryBegin(service, estimateValueBytes(), getArrivalNanos(), nowNanos);
        if (progress != Progress.STARTED) {
            return progress;
        }
        nextOperation = null;
        operation.attach(this, startedCount);
        if (!isWrite()) {
            reservation.setReadBytes(operation, nextReadBytes);
        }
        runningCount++;
        if (++startedCount == keyCount) {
            admission.removeCommand(this);
        }
        operation.submitTo(service, true);
        return Progress.STARTED;
    }

    @Override
    public long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        long waitNanos = loadNextOperation().getCountedWaitNanos(service, getArrivalNanos(), nowNanos);
        dropLargeNextOperation();
        return waitNanos;
    }

    @Override
    public boolean canUndoLaterWrite() {
        return definition.effect() == KeyCommand.Effect.WRITE;
    }

    @Override
    public void refuse(RequestException cause) {
        recordFailure(Reply.ofFailure(cause));
        completeIfFinished();
    }

    @Override
    public long getSequenceNumber() {
        return request.getSequenceNumber();
    }

    @Override
    public long getArrivalNanos() {
        return request.getArrivalNanos();
    }

    @Override
    public long getEarliestSendNanos() {
        return request.getEarliestSendNanos();
    }

    @Override
    public boolean isOldest() {
        return request.isOldest();
    }

    int getAttemptId() {
        return attemptId;
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** Notes that a read has found a value of {@code valueBytes}, which exceeds the estimate. */
    void recordLargeValue(int valueBytes) {
        if (valueBytes > knownValueBytes) {
            knownValueBytes = valueBytes;
            request.getSession().valueSizes.recordValue(valueBytes);
        }
        checkReplySize(valueBytes);
    }

    /** Lets a running {@code operation} read a value of {@code valueBytes}, if the buffers have room now. */
    boolean tryGrowRead(MultiKeyOperation operation, int valueBytes) {
        boolean reserved =
                tryReserve(HeapPages.getGrowthBytes(operation.readBytes, valueBytes), valueBytes, Priority.RUNNING);
        if (reserved) {
            reservation.setReadBytes(operation, Math.max(operation.readBytes, valueBytes));
        }
        return reserved;
    }

    /** Returns true if the running reads are no longer needed, or false if they have to wait for room. */
    boolean tryAbortRead() {
        return hasFailed() || request.getConnection().tryRestartReads(request);
    }

    /** Takes ownership of {@code operation}, which has failed unless {@code cause} is null. */
    void handleOutcome(MultiKeyOperation operation, boolean keyExisted, @Nullable RequestException cause) {
        if (isWrite()) {
            possiblyApplied |= cause == null || cause.getKind() == RequestException.Kind.UNCERTAIN;
        } else {
            reservation.setReadBytes(operation, 0);
        }
        if (cause != null) {
            operation.releaseValues();
            recordFailure(Reply.ofFailure(cause));
        } else if (isWrite()) {
            results.addResult(operation, keyExisted);
        } else if (!tryAddReadResult(operation, keyExisted)) {
            return;
        }
        runningCount--;
        completeIfFinished();
    }

    /** Returns false if the command has restarted instead. */
    private boolean tryAddReadResult(MultiKeyOperation operation, boolean keyExisted) {
        int valueBytes = operation.getValueLength();
        request.getSession().valueSizes.recordValue(valueBytes);
        int paddingBytes = results.getPaddingBytes(valueBytes);
        long sizeBytes = results.addResult(operation, keyExisted);
        checkReplySize(sizeBytes);
        sizeBytes += paddingBytes;
        // A read that shared the query of another one has had no chance to reserve memory for the value.
        if (!reservation.hasRoomForResult(sizeBytes)) {
            knownValueBytes = Math.max(knownValueBytes, valueBytes);
            if (!hasFailed() && !tryReserve(sizeBytes, valueBytes, Priority.RUNNING) && tryAbortRead()) {
                return false;
            }
        }
        reservation.addResult(sizeBytes, paddingBytes);
        return true;
    }

    /** Makes sure that the result of the next read has room. Returns STARTED if it has. */
    private Progress reserveNextRead() {
        ValueSizeEstimator sizes = request.getSession().valueSizes;
        if (getAdmission().getRunningCount() >= sizes.getMaxReadCount()) {
            return Progress.AWAITING_OPERATION;
        }
        nextReadBytes = Math.max(sizes.getHighBytes(), knownValueBytes);
        long remainingBytes = reservation.getRemainingReplyBytes() - reservation.getRunningBytes();
        if (nextReadBytes > remainingBytes) {
            if (runningCount > 0) {
                return Progress.AWAITING_OPERATION;
            }
            nextReadBytes = (int) Math.max(1, remainingBytes);
        }
        int paddedBytes = HeapPages.getPaddedBytes(nextReadBytes);
        if (reservation.isEmpty()) {
            return tryReserve(paddedBytes, nextReadBytes, Priority.OLDEST) ? Progress.STARTED : Progress.AWAITING_ROOM;
        }
        if (tryReserve(paddedBytes, nextReadBytes, Priority.RUNNING)) {
            return Progress.STARTED;
        }
        return runningCount > 0 || tryAbortRead() ? Progress.AWAITING_OPERATION : Progress.AWAITING_ROOM;
    }

    private boolean tryReserve(long byteCount, int valueBytes, Priority priorityIfOldest) {
        return reservation.tryReserve(byteCount, valueBytes, keyCount - startedCount + runningCount, priorityIfOldest);
    }

    /** Returns the bytes that the next operation is likely to exchange with one replica, beyond its key. */
    private int estimateValueBytes() {
        if (!isWrite()) {
            return Math.max(request.getSession().valueSizes.getMeanBytes(), keyCount == 1 ? knownValueBytes : 0);
        }
        int keyIndex = definition.keys().getArgumentIndex(startedCount);
        int valueBytes = 0;
        for (int index = keyIndex + 1; index < keyIndex + definition.keys().step(); index++) {
            valueBytes += request.getRawArguments().getLength(index);
        }
        return valueBytes;
    }

    private void checkReplySize(long additionalBytes) {
        if (additionalBytes > reservation.getRemainingReplyBytes()) {
            recordFailure(request.createReplySizeError());
        }
    }

    private void recordFailure(Reply error) {
        if (failure == null) {
            failure = error;
            getAdmission().removeCommand(this);
        }
    }

    private void completeIfFinished() {
        if (runningCount > 0) {
            return;
        }
        if (failure != null) {
            releaseResults();
            request.complete(possiblyApplied ? PARTIAL_WRITE : failure);
        } else if (startedCount == keyCount) {
            reservation.releaseSurplus();
            request.completeWithReserved(results.aggregateResults());
        }
    }

    private void releaseResults() {
        results.clear();
        reservation.release();
    }

    /** Starts from the first key, and abandons the running operations. */
    private void beginAttempt() {
        attemptId++;
        startedCount = 0;
        runningCount = 0;
        failure = null;
        if (nextOperation != null) {
            nextOperation.releaseValues();
            nextOperation = null;
        }
    }

    private MultiKeyOperation loadNextOperation() {
        MultiKeyOperation operation = nextOperation;
        if (operation == null) {
            int keyIndex = definition.keys().getArgumentIndex(startedCount);
            operation = new MultiKeyOperation();
            operation.parseArguments(request, definition, keyIndex);
            request.getRawArguments().copyKey(keyIndex, operation.getRecord());
            nextOperation = operation;
        }
        return operation;
    }

    private boolean isWrite() {
        return definition.effect() != KeyCommand.Effect.READ;
    }

    private CommandAdmission getAdmission() {
        return request.getConnection().getAdmission();
    }
}
