package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.server.resp.connection.KeyCommand.Effect;
import dev.tessaline.server.resp.connection.PendingCommand.Progress;
import dev.tessaline.server.resp.limits.UpdateLimiter;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator runs for one key of a command. Whatever its kind, this class holds its part of the window, its
 * deadline and the memory for the key's present value, and tells the coordinator whether its client has given up.
 * Confined to one data loop.
 */
@SuppressWarnings("NullAway.Init") // parseArguments() sets the references.
public abstract sealed class KeyOperation extends KeyRequest permits SingleKeyCommand, MultiKeyOperation {
    /** The writes of a connection that leaves this part of the buffers get memory like its oldest command. New commands leave more. */
    private static final int WRITE_PRIORITY_DIVISOR = 4;

    ClientConnection connection;
    /** The length of the largest value for which memory is reserved. */
    int readBytes;

    /** How many arrays of that length the operation holds at once while it runs. */
    private int valueCopyCount = 1;

    private Effect effect;
    private ReplyFormat replyFormat;
    private @Nullable ServiceCall<?> serviceCall;
    private long earliestSendNanos;
    private long startNanos;
    /** What the operation holds of the window. It is positive while the coordinator has the operation. */
    private int costBytes;

    /** The part of {@code costBytes} that was added after the start. */
    private int grownBytes;

    /** The memory that the running operation awaits; see {@link BufferBudget.Account#changeClaim}. */
    private int claimedBytes;

    private UpdateLimiter.@Nullable Permit updatePermit;

    /** Makes the operation run {@code call} instead of being submitted, and returns the format of its reply. */
    public final ReplyFormat prepareCall(ServiceCall<?> call) {
        serviceCall = call;
        return call;
    }

    /** Returns whether the connection has written the replies of all earlier commands. */
    abstract boolean isOldest();

    /** Returns whether the command no longer needs the outcome of this run. */
    abstract boolean isOutcomeDiscarded();

    /** Notes that the key's value has {@code valueBytes}, which exceeds the estimate. */
    abstract void recordLargeValue(int valueBytes);

    /** Returns true if the operation, which has found no memory for its value, should fail instead of waiting. */
    abstract boolean tryAbortWait();

    /** Receives the outcome once the window is released. {@code failure} is null after a success. */
    abstract void handleOutcome(boolean keyExisted, @Nullable RequestException failure);

    /** Sets everything but the key, which is the argument at {@code keyIndex}. */
    final void parseArguments(Request request, KeyCommand definition, int keyIndex) {
        connection = request.getConnection();
        earliestSendNanos = request.getEarliestSendNanos();
        prepareGet();
        replyFormat = definition.parser().parseOperation(request, keyIndex, this);
        if (definition.effect() == Effect.READ && getKind() != Kind.GET) {
            throw new IllegalStateException(
                    "the read '%s' has prepared an operation of kind %s".formatted(definition.name(), getKind()));
        }
        effect = getKind() == Kind.SET_NEWER ? Effect.IDEMPOTENT_WRITE : definition.effect();
        if (getKind() == Kind.UPDATE) {
            // The present value, the new one, and the encoded results of a block.
            valueCopyCount = getUpdate() instanceof Transaction ? 3 : 2;
        }
    }

    final Effect getEffect() {
        return effect;
    }

    public final boolean isWrite() {
        return effect != Effect.READ;
    }

    /** Returns whether the operation is a read of its key, which can be discarded and repeated at any time. */
    final boolean isRepeatableRead() {
        return effect == Effect.READ && serviceCall == null;
    }

    /** Returns whether the operation normally needs the present value. Any other may need it on a retry. */
    final boolean readsValue() {
        return switch (getKind()) {
            case GET -> serviceCall == null;
            case UPDATE -> true;
            case SET, SET_NEWER, DELETE -> false;
        };
    }

    final @Nullable ServiceCall<?> findServiceCall() {
        return serviceCall;
    }

    final boolean isRunning() {
        return costBytes > 0;
    }

    final boolean repliesWithValue() {
        return replyFormat.equals(ReplyFormat.VALUE) && !getRecord().isHash();
    }

    final Reply formatReply(boolean keyExisted) {
        return replyFormat.formatReply(this, keyExisted);
    }

    final int getValueLength() {
        return Math.max(0, getRecord().getValueLength());
    }

    public final long getEarliestSendNanos() {
        return earliestSendNanos;
    }

    /** Implements {@link PendingCommand#getCountedWaitNanos} for a command whose next operation this is. */
    final long getCountedWaitNanos(KeyValueService service, long arrivalNanos, long nowNanos) {
        return connection
                .getAdmission()
                .getCountedWaitNanos(service, getRecord().getToken(), isWrite(), arrivalNanos, nowNanos);
    }

    /**
     * Acquires a part of the window and sets the deadline. After STARTED the caller must call {@link #submitTo}.
     *
     * @param valueBytes what the operation is likely to exchange with one replica, beyond its key
     */
    final Progress tryBegin(KeyValueService service, int valueBytes, long arrivalNanos, long nowNanos) {
        CommandAdmission admission = connection.getAdmission();
        costBytes = admission.getShare().tryAcquire(getRecord().getKeyLength() + valueBytes);
        if (costBytes == 0) {
            return admission.getWindowWait();
        }
        startNanos = nowNanos;
        setDeadlineNanos(admission.beginOperation(getCountedWaitNanos(service, arrivalNanos, nowNanos), nowNanos));
        return Progress.STARTED;
    }

    /** Counts an update that has begun towards the limit of its key. */
    final void acquireUpdatePermit(int argumentBytes) {
        updatePermit = connection
                .getAdmission()
                .getKeyWaiter()
                .acquirePermit(getRecord().getToken(), getUpdate().isExclusive(), argumentBytes);
    }

    final void submitTo(KeyValueService service, boolean hasKey) {
        if (hasKey) {
            connection.getAdmission().getLoop().hotKeys().countOperation(getRecord(), isWrite());
        }
        if (serviceCall == null) {
            service.submit(this);
        } else {
            serviceCall.start(service, this);
        }
    }

    @Override
    public final void onSuccess(boolean keyExisted) {
        finish(keyExisted, null);
    }

    @Override
    public final void onFailure(RequestException cause) {
        finish(false, cause);
    }

    private void finish(boolean keyExisted, @Nullable RequestException failure) {
        CommandAdmission admission = connection.getAdmission();
        long keyWaitNanos = getBatchStartNanos() == 0 ? 0 : Math.max(0, getBatchStartNanos() - startNanos);
        setClaimedBytes(0);
        if (grownBytes > 0) {
            admission.getShare().releaseGrowth(grownBytes);
            grownBytes = 0;
        }
        admission.finishOperation(isWrite(), costBytes, startNanos + keyWaitNanos, failure);
        if (updatePermit != null) {
            if (failure == null) {
                long endNanos = admission.getLoop().scheduler().getRecentNanos();
                updatePermit.recordSuccess(getUpdatedValueBytes(), keyWaitNanos, endNanos - startNanos - keyWaitNanos);
            }
            updatePermit.release();
            updatePermit = null;
        }
        costBytes = 0;
        handleOutcome(keyExisted, failure);
    }

    @Override
    public final boolean isCancelled(long nowNanos) {
        return connection.getAdmission().isCancelled(earliestSendNanos, nowNanos);
    }

    @Override
    public final boolean isProbingClient(long nowNanos) {
        return connection.getAdmission().isProbingClient(earliestSendNanos, nowNanos);
    }

    @Override
    public final Object getClient() {
        return connection;
    }

    @Override
    public final boolean isOnlyRequestOfClient() {
        return connection.getAdmission().getRunningCount() == 1;
    }

    /** A write holds the present value only while it runs, so the window bounds the small ones. */
    @Override
    public final int getMaxReadBytes() {
        return Math.max(readBytes, isWrite() ? RecordBuffer.MAX_REUSED_VALUE_BYTES : 1);
    }

    @Override
    public final void reserveReadBytes(int valueBytes, Completion completion) {
        recordLargeValue(valueBytes);
        connection
                .getAdmission()
                .awaitRoom(() -> tryGrow(valueBytes), this::tryAbortWait, getDeadlineNanos(), completion);
    }

    @Override
    public final boolean tryReserveResultBytes(int valueBytes) {
        return valueBytes <= getMaxReadBytes()
                || ((isWrite() || !isOutcomeDiscarded()) && tryReserveValue(valueBytes, Priority.RUNNING));
    }

    /** Lets the running operation read a value of {@code valueBytes}, if the buffers and the window have room now. */
    final boolean tryGrow(int valueBytes) {
        // The failure of a write that may be applied would fail the other requests of its batch too.
        if (!isWrite() && isOutcomeDiscarded()) {
            return false;
        }
        CommandAdmission admission = connection.getAdmission();
        boolean reserved = tryReserveValue(valueBytes, Priority.RUNNING);
        // Any other read waits for the earlier commands of its connection.
        setClaimedBytes(!reserved && (isWrite() || isOldest()) ? getGrowthBytes(valueBytes) : 0);
        if (!reserved) {
            admission.getShare().recordMemoryShortage();
            return false;
        }
        int newCostBytes = admission.getShare().tryGrow(costBytes, valueBytes);
        grownBytes += Math.max(0, newCostBytes - costBytes);
        costBytes = Math.max(costBytes, newCostBytes);
        return newCostBytes > 0;
    }

    private void setClaimedBytes(int byteCount) {
        if (byteCount != claimedBytes) {
            connection.getAccount().changeClaim(claimedBytes, byteCount);
            claimedBytes = byteCount;
        }
    }

    /** The oldest command of a connection gets room for a small value even from a full budget. */
    boolean tryReserveValue(int valueBytes, Priority priorityIfOldest) {
        if (valueBytes <= readBytes) {
            return true;
        }
        boolean oldest = isOldest();
        BufferBudget.Account account = connection.getAccount();
        // A running write often cannot start again, and must not time out behind an earlier command that has.
        boolean urgent = oldest
                || (isWrite()
                        && isRunning()
                        && account.getMaxBytes() - account.getUsedBytes()
                                > account.getMaxBytes() / WRITE_PRIORITY_DIVISOR);
        if (oldest && valueBytes <= RecordBuffer.MAX_REUSED_VALUE_BYTES) {
            setReadBytes(valueBytes);
        } else if (account.tryReserve(getGrowthBytes(valueBytes), urgent ? priorityIfOldest : Priority.PIPELINED)) {
            readBytes = valueBytes;
        }
        return readBytes == valueBytes;
    }

    /** Keeps the memory of one value, once the operation has finished for good. */
    final void releaseValueCopies() {
        if (valueCopyCount > 1) {
            int oldBytes = getHeapBytes(readBytes);
            valueCopyCount = 1;
            connection.getAccount().resize(oldBytes, getHeapBytes(readBytes));
        }
    }

    private int getGrowthBytes(int valueBytes) {
        return Math.max(0, getHeapBytes(valueBytes) - getHeapBytes(readBytes));
    }

    /** The window bounds the copies of small values. */
    private int getHeapBytes(int valueBytes) {
        return valueBytes <= RecordBuffer.MAX_REUSED_VALUE_BYTES
                ? valueBytes
                : valueCopyCount * HeapPages.getPaddedBytes(valueBytes);
    }

    /** Changes the reservation, even beyond the budget. */
    final void setReadBytes(int byteCount) {
        if (byteCount != readBytes) {
            connection.getAccount().resize(getHeapBytes(readBytes), getHeapBytes(byteCount));
            readBytes = byteCount;
        }
    }

    /** Drops the values in the arguments and the result, and releases the memory for the present value. */
    final void releaseValues() {
        getRecord().setAbsent();
        releaseUpdate();
        setReadBytes(0);
    }
}
