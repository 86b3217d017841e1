package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.server.resp.limits.OperationWindow;
import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A command with one operation. It replaces its {@link Request} as soon as that is parsed, and is itself that
 * operation: thousands of commands are in progress, so each further object of a command costs a cache miss.
 */
@SuppressWarnings("NullAway.Init") // replaceRequest() sets the references.
public final class SingleKeyCommand extends KeyOperation implements UnansweredCommand, PendingCommand {
    /** An estimate of the heap that a command holds beyond its arguments. */
    private static final int OVERHEAD_BYTES = 512;

    private static final int FIRST_VALUE_INDEX = 2;

    /** The size of a reply counts an array each time that it repeats it, so it can far exceed the heap that it takes. */
    private static final int MAX_REPLY_HEAP_BYTES = 2 * VersionedValue.MAX_VALUE_BYTES;

    /** Whether a write that has found no memory for the present value starts again. */
    private enum WriteRestart {
        UNDECIDED,
        REQUESTED,
        IMPOSSIBLE
    }

    /**
     * A reply that is built from a value can be far larger than that, and slow to build. So it is formatted only when it is
     * the next to be written, in the time slice of its connection, and kept only if it has room.
     */
    private enum Formatting {
        NOT_PENDING,
        PENDING,
        AWAITING_ROOM
    }

    private Command command;
    private Metrics.Timer timer;
    private long sequenceNumber;
    private long arrivalNanos;
    private int argumentCount;
    /** The length of the arguments that follow the key. */
    private int argumentBytes;
    /** The memory that is reserved for the command and its arguments. */
    private int commandBytes;
    /** The size of a value that has exceeded its estimate. */
    private int knownValueBytes;

    /** What the command holds of the limit of open blocks. */
    private int openBlockBytes;

    /** What the results of a block may need beyond one copy of the value, until that is reserved. */
    private int unreservedResultBytes;

    /** The size of a reply that has found no room. */
    private int awaitedReplyBytes;

    /** Whether {@code readBytes} exceeds the budget, for an array that other commands share. A copy needs memory of its own. */
    private boolean valueOverdrawn;

    private Formatting formatting = Formatting.NOT_PENDING;
    private WriteRestart writeRestart = WriteRestart.UNDECIDED;
    private boolean hasKey;
    private boolean outcomeDiscarded;
    private boolean complete;
    /** Null in a complete command if the reply is the value in the record. */
    private @Nullable Reply reply;

    /** Queues this command, whose operation is loaded, in place of {@code request}. {@code blockBytes} is the size of the block that it runs. */
    void replaceRequest(Request request, int blockBytes) {
        command = request.getCommand();
        timer = request.getTimer();
        sequenceNumber = request.getSequenceNumber();
        arrivalNanos = request.getArrivalNanos();
        argumentCount = request.getArgumentCount();
        hasKey = command.keys().hasKeys();
        knownValueBytes = getKind() == Kind.UPDATE ? getUpdate().getPaddedValueBytes() : 0;
        unreservedResultBytes = getKind() == Kind.UPDATE
                        && getUpdate() instanceof Transaction block
                        && block.updates().size() > 1
                ? Transaction.MAX_FURTHER_RESULT_BYTES
                : 0;
        complete = false;
        argumentBytes = blockBytes;
        commandBytes = OVERHEAD_BYTES + getRecord().getKeyLength();
        Arguments arguments = request.getRawArguments();
        for (int index = FIRST_VALUE_INDEX; index < argumentCount; index++) {
            argumentBytes += arguments.getLength(index);
            commandBytes += Arguments.OVERHEAD_BYTES + HeapPages.getPaddedBytes(arguments.getLength(index));
        }
        connection.replaceLastRequest(this, commandBytes);
        connection.queueCommand(this, this);
        if (!hasKey) {
            connection.addBarrier(this);
        }
    }

    /** Makes the block count as open until the client buffers have room for it. */
    void holdOpenBlockBytes(int byteCount) {
        openBlockBytes = byteCount;
    }

    private boolean tryReserveBlock() {
        if (openBlockBytes > 0
                && connection
                        .getAccount()
                        .tryReserve(openBlockBytes, isOldest() ? Priority.OLDEST : Priority.PIPELINED)) {
            commandBytes += openBlockBytes;
            releaseOpenBlockBytes();
        }
        return openBlockBytes == 0;
    }

    private void releaseOpenBlockBytes() {
        if (openBlockBytes > 0) {
            connection.getOpenBlockBytes().release(openBlockBytes);
            openBlockBytes = 0;
        }
    }

    @Override
    public Progress startNextPart(long nowNanos) {
        CommandAdmission admission = connection.getAdmission();
        if (formatting == Formatting.AWAITING_ROOM) {
            if (!tryFormatReply(Priority.OLDEST)) {
                return Progress.AWAITING_ROOM;
            }
            admission.removeCommand(this);
            return Progress.STARTED;
        }
        KeyValueService service = admission.findService();
        if (service == null) {
            return Progress.AWAITING_CLUSTER;
        }
        if (isRunning()
                || (hasKey ? admission.mustAwaitBacklog(service, getRecord()) : admission.getRunningCount() > 0)) {
            return Progress.AWAITING_OPERATION;
        }
        int memoryBytes = knownValueBytes;
        int valueBytes = knownValueBytes;
        ServiceCall<?> call = findServiceCall();
        if (call != null) {
            memoryBytes = call.getResultBytes();
            valueBytes = call.getTransferBytes();
        } else if (readsValue()) {
            ValueSizeEstimator sizes = connection.getSession().valueSizes;
            if (admission.getRunningCount() >= sizes.getMaxReadCount()) {
                return Progress.AWAITING_OPERATION;
            }
            memoryBytes = Math.max(sizes.getHighBytes(), knownValueBytes);
            valueBytes = Math.max(sizes.getMeanBytes(), knownValueBytes);
        }
        boolean update = getKind() == Kind.UPDATE;
        if (update) {
            if (!tryReserveBlock() || !admission.tryPassUpdateLimit(getRecord().getToken()) || !tryReserveResults()) {
                return Progress.AWAITING_ROOM;
            }
            if (valueBytes < OperationWindow.MIN_LARGE_TRANSFER_BYTES
                    && !admission.getLoop().updates().needsTransfer(getRecord().getToken())) {
                valueBytes = 0;
            }
        }
        if (!tryReserveValue(memoryBytes, Priority.OLDEST)) {
            return Progress.AWAITING_ROOM;
        }
        Progress progress = tryBegin(service, argumentBytes + valueBytes, arrivalNanos, nowNanos);
        if (progress == Progress.STARTED) {
            if (update) {
                acquireUpdatePermit(argumentBytes);
            }
            admission.removeCommand(this);
            submitTo(service, hasKey);
        }
        return progress;
    }

    private boolean tryReserveResults() {
        if (unreservedResultBytes > 0
                && connection
                        .getAccount()
                        .tryReserve(unreservedResultBytes, isOldest() ? Priority.OLDEST : Priority.PIPELINED)) {
            commandBytes += unreservedResultBytes;
            unreservedResultBytes = 0;
        }
        return unreservedResultBytes == 0;
    }

    @Override
    public boolean isRefusable() {
        return formatting == Formatting.NOT_PENDING || !isWrite();
    }

    @Override
    public long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return formatting == Formatting.NOT_PENDING ? getCountedWaitNanos(service, arrivalNanos, nowNanos) : 0;
    }

    @Override
    public boolean canUndoLaterWrite() {
        return getEffect() == KeyCommand.Effect.WRITE && formatting == Formatting.NOT_PENDING;
    }

    @Override
    boolean isOutcomeDiscarded() {
        return outcomeDiscarded;
    }

    @Override
    void recordLargeValue(int valueBytes) {
        knownValueBytes = valueBytes;
        connection.getSession().valueSizes.recordValue(valueBytes);
    }

    @Override
    boolean tryAbortWait() {
        if (!isWrite()) {
            return outcomeDiscarded || connection.tryRestartReads(this);
        }
        if (writeRestart == WriteRestart.UNDECIDED) {
            boolean restarts = !outcomeDiscarded && !isPossiblyApplied() && connection.tryRestartDependents(this);
            writeRestart = restarts ? WriteRestart.REQUESTED : WriteRestart.IMPOSSIBLE;
        }
        return writeRestart == WriteRestart.REQUESTED;
    }

    @Override
    void handleOutcome(boolean keyExisted, @Nullable RequestException failure) {
        boolean restartRequested = writeRestart == WriteRestart.REQUESTED;
        if (writeRestart != WriteRestart.UNDECIDED) {
            writeRestart = WriteRestart.UNDECIDED;
        }
        if (outcomeDiscarded) {
            outcomeDiscarded = false;
            releaseValues();
        } else if (failure == null) {
            if (isRepeatableRead()) {
                completeRead();
            } else {
                completeUnrepeatable(keyExisted);
            }
        } else if (restartRequested
                && failure.getKind() == RequestException.Kind.OVERLOADED
                && connection.tryRestartDependents(this)) {
            setReadBytes(0);
            connection.getAdmission().requeueWrite(this);
        } else {
            refuse(failure);
        }
    }

    private void completeRead() {
        int valueBytes = getValueLength();
        connection.getSession().valueSizes.recordValue(valueBytes);
        // A read that shared the query of another one has had no chance to reserve memory for the value.
        valueOverdrawn = !tryReserveValue(valueBytes, Priority.RUNNING);
        if (valueOverdrawn && connection.tryRestartReads(this)) {
            knownValueBytes = valueBytes;
            return;
        }
        setReadBytes(Math.max(valueBytes, getRecord().getValueBytes().length));
        if (repliesWithValue()) {
            complete = true;
        } else {
            formatting = Formatting.PENDING;
        }
    }

    /** A result is counted even beyond the budget. The coordinator has reserved it, unless it shares its array with another. */
    private void completeUnrepeatable(boolean keyExisted) {
        if (getKind() == Kind.UPDATE) {
            releaseValueCopies();
            connection.getSession().valueSizes.recordValue(Math.max(knownValueBytes, getUpdatedValueBytes()));
            byte[] results = getUpdateResult().value();
            if (results != null && getUpdate() instanceof Transaction) {
                setReadBytes(results.length);
                formatting = Formatting.PENDING;
                return;
            }
        }
        Reply result = formatReply(keyExisted);
        releaseUpdate();
        setReadBytes(result instanceof Reply.Encoded ? 0 : (int) ReplyEncoder.getMaxSizeBytes(result));
        reply = result;
        complete = true;
    }

    @Override
    public boolean hasUnformattedReply() {
        return formatting == Formatting.PENDING;
    }

    @Override
    public void formatPendingReply() {
        if (!tryFormatReply(Priority.RUNNING)) {
            formatting = Formatting.AWAITING_ROOM;
            connection.getAdmission().requeueOldest(this);
        }
    }

    /** A reply without room is dropped, so a loop holds at most one outside the budget. */
    private boolean tryFormatReply(Priority priorityIfOldest) {
        Reply result = formatting == Formatting.PENDING ? formatReply(false) : null;
        if (result != null) {
            awaitedReplyBytes = measureReply(result);
        }
        boolean oldest = isOldest();
        int missingBytes = oldest && awaitedReplyBytes <= RecordBuffer.MAX_REUSED_VALUE_BYTES
                ? 0
                : Math.max(0, awaitedReplyBytes - (valueOverdrawn ? 0 : readBytes));
        BufferBudget.Account account = connection.getAccount();
        if (missingBytes > 0 && !account.tryReserve(missingBytes, oldest ? priorityIfOldest : Priority.PIPELINED)) {
            return false;
        }
        reply = result != null ? result : formatReply(false);
        setReadBytes(result != null ? awaitedReplyBytes : measureReply(reply));
        account.release(missingBytes);
        getRecord().setAbsent();
        releaseUpdate();
        formatting = Formatting.NOT_PENDING;
        complete = true;
        return true;
    }

    private static int measureReply(Reply result) {
        return (int) Math.min(ReplyEncoder.getMaxSizeBytes(result), MAX_REPLY_HEAP_BYTES);
    }

    @Override
    public void refuse(RequestException cause) {
        releaseValues();
        releaseOpenBlockBytes();
        formatting = Formatting.NOT_PENDING;
        reply = Reply.ofFailure(cause);
        complete = true;
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public boolean isOldest() {
        return connection.isOldest(this);
    }

    @Override
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    @Override
    public boolean isComplete() {
        return complete;
    }

    @Override
    public int prefetchReply() {
        return complete && reply == null ? getRecord().prefetchValue() : 0;
    }

    @Override
    public void writeReply(ReplyWriter writer, ClientMetrics metrics) {
        if (reply == null) {
            writer.writeValue(getRecord());
        } else {
            writer.writeReply(reply);
            metrics.countIfError(reply);
            reply = null;
        }
    }

    @Override
    public void recycle(SlowLogRecorder slowLog, long nowNanos) {
        long durationNanos = nowNanos - arrivalNanos;
        connection.getAdmission().getLoop().latencies().recordLatency(timer, durationNanos);
        if (slowLog.tryAcquireEntry(durationNanos, nowNanos)) {
            slowLog.recordKeyCommand(
                    connection.getSession(), command, getRecord().toKey(), argumentCount, durationNanos);
        }
        connection.getAccount().release(commandBytes);
        releaseValues();
    }

    @Override
    public LongStream streamTokens() {
        return hasKey ? LongStream.of(getRecord().getToken()) : LongStream.empty();
    }

    @Override
    public boolean hasToken(long token) {
        return hasKey && getRecord().getToken() == token;
    }

    /** A running read starts again only after its outcome has arrived. */
    @Override
    public @Nullable PendingCommand restartRead() {
        if (!isRepeatableRead()) {
            return null;
        }
        complete = false;
        discardOutcome();
        return this;
    }

    @Override
    public void abandon() {
        releaseOpenBlockBytes();
        discardOutcome();
    }

    private void discardOutcome() {
        reply = null;
        formatting = Formatting.NOT_PENDING;
        outcomeDiscarded = isRunning();
        if (!outcomeDiscarded) {
            releaseValues();
        }
    }
}
