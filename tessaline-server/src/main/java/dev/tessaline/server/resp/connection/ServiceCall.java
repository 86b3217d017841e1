package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/** A data command that is one call of the coordinator other than {@link KeyValueService#submit}. Confined to its connection's loop. */
public abstract class ServiceCall<T> implements PendingCommand, ClientCall<T> {
    protected final Request request;
    private final CommandAdmission admission;
    private boolean memoryReserved;
    private boolean finished;
    /** The length of a large value that the call has to copy to another replica, and for which it has reserved memory. */
    private int readBytes;

    private int costBytes;
    private long startNanos;
    private long deadlineNanos;

    protected ServiceCall(Request request) {
        this.request = request;
        this.admission = request.getConnection().getAdmission();
    }

    /** Returns the bytes that the call is likely to exchange with one replica. */
    protected abstract int estimateTransferBytes();

    /** Returns the memory to reserve for the result before the call starts. */
    protected abstract int estimateResultBytes();

    /** Returns whether the call starts only once the earlier operations of its connection have finished. */
    protected abstract boolean isAfterEarlierOperations(KeyValueService service);

    /** Returns the token of the first key that the call reads or writes. */
    protected abstract long getFirstToken();

    protected abstract void startCall(KeyValueService service);

    protected abstract Reply formatResult(T result);

    @Override
    public final Progress startNextPart(long nowNanos) {
        KeyValueService service = admission.findService();
        if (service == null) {
            return Progress.AWAITING_CLUSTER;
        }
        if (admission.getRunningCount() > 0 && isAfterEarlierOperations(service)) {
            return Progress.AWAITING_OPERATION;
        }
        memoryReserved = memoryReserved || request.tryReserve(estimateResultBytes());
        costBytes = memoryReserved ? admission.getShare().tryAcquire(estimateTransferBytes()) : 0;
        if (costBytes == 0) {
            return Progress.AWAITING_ROOM;
        }
        admission.removeCommand(this);
        startNanos = nowNanos;
        deadlineNanos = admission.beginOperation(this, service, nowNanos);
        startCall(service);
        return Progress.STARTED;
    }

    @Override
    public final long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return admission.getCountedWaitNanos(
                service, getFirstToken(), canUndoLaterWrite(), getArrivalNanos(), nowNanos);
    }

    @Override
    public final boolean canUndoLaterWrite() {
        return request.getCommand().category() == Command.Category.WRITE;
    }

    @Override
    public final boolean hasClientGivenUp(long nowNanos) {
        return admission.hasClientGivenUp(getEarliestSendNanos(), nowNanos);
    }

    @Override
    public final boolean isProbingClient(long nowNanos) {
        return admission.isProbingClient(getEarliestSendNanos(), nowNanos);
    }

    @Override
    public final void refuse(RequestException cause) {
        request.complete(Reply.ofFailure(cause));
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

    @Override
    public final long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public final int getMaxReadBytes() {
        return Math.max(readBytes, RecordBuffer.MAX_REUSED_VALUE_BYTES);
    }

    /** The call may finish meanwhile, because a scan can fail while some of its reads still run. */
    @Override
    public final void reserveReadBytes(int valueBytes, Completion completion) {
        admission.awaitRoom(() -> !finished && tryGrow(valueBytes), () -> finished, deadlineNanos, completion);
    }

    private boolean tryGrow(int valueBytes) {
        int missingBytes = HeapPages.getGrowthBytes(readBytes, valueBytes);
        boolean reserved = admission.getAccount().tryReserve(missingBytes, Priority.RUNNING);
        readBytes = Math.max(readBytes, reserved ? valueBytes : 0);
        return reserved;
    }

    @Override
    public final void onSuccess(T result) {
        finishCall(null, formatResult(result));
    }

    @Override
    public final void onFailure(Exception cause) {
        finishCall((RequestException) cause, Reply.ofFailure((RequestException) cause));
    }

    private void finishCall(@Nullable RequestException failure, Reply reply) {
        finished = true;
        admission.finishOperation(
                request.getCommand().category() == Command.Category.WRITE, costBytes, startNanos, failure);
        admission.getAccount().release(HeapPages.getPaddedBytes(readBytes));
        request.complete(reply);
    }
}
