package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.protocol.Arguments;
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

    /** Whether a write that has found no memory for the present value starts again. */
    private enum WriteRestart {
        UNDECIDED,
        REQUESTED,
        IMPOSSIBLE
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

    private WriteRestart writeRestart = WriteRestart.UNDECIDED;
    private boolean hasKey;
    private boolean outcomeDiscarded;
    private boolean complete;
    /** Null in a complete command if the reply is the value in the record. */
    private @Nullable Reply reply;

    /** Queues this command, whose operation is loaded, in place of {@code request}. It also holds {@code blockBytes} of earlier requests. */
    void replaceRequest(Request request, int blockBytes) {
        command = request.getCommand();
        timer = request.getTimer();
        sequenceNumber = request.getSequenceNumber();
        arrivalNanos = request.getArrivalNanos();
        argumentCount = request.getArgumentCount();
        hasKey = command.keys().hasKeys();
        knownValueBytes = getKind() == Kind.UPDATE ? getUpdate().getPaddedValueBytes() : 0;
        complete = false;
        argumentBytes = blockBytes;
        commandBytes = OVERHEAD_BYTES + getRecord().getKeyLength() + blockBytes;
        Arguments arguments = request.getRawArguments();
        for (int index = FIRST_VALUE_INDEX; index < argumentCount; index++) {
            argumentBytes += arguments.getLength(index);
            commandBytes += HeapPages.getPaddedBytes(arguments.getLength(index));
        }
        connection.replaceLastRequest(this, commandBytes);
        connection.queueCommand(this, this);
        if (!hasKey) {
            connection.addBarrier(this);
        }
    }

    @Override
    public Progress startNextPart(long nowNanos) {
        CommandAdmission admission = connection.getAdmission();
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
        if (!tryReserveValue(memoryBytes, Priority.OLDEST)) {
            return Progress.AWAITING_ROOM;
        }
        Progress progress = tryBegin(service, argumentBytes + valueBytes, arrivalNanos, nowNanos);
        if (progress == Progress.STARTED) {
            admission.removeCommand(this);
            submitTo(service, hasKey);
        }
        return progress;
    }

    @Override
    public long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return getCountedWaitNanos(service, arrivalNanos, nowNanos);
    }

    @Override
    public boolean canUndoLaterWrite() {
        return getEffect() == KeyCommand.Effect.WRITE;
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
                completeRead(keyExisted);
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

    private void completeRead(boolean keyExisted) {
        int resultBytes = getValueLength();
        connection.getSession().valueSizes.recordValue(resultBytes);
        if (!repliesWithValue()) {
            reply = formatReply(keyExisted);
            resultBytes = (int) ReplyEncoder.getMaxSizeBytes(reply);
            getRecord().setAbsent();
        }
        // A read that shared the query of another one has had no chance to reserve memory for the value.
        if (!tryReserveValue(resultBytes, Priority.RUNNING) && connection.tryRestartReads(this)) {
            knownValueBytes = resultBytes;
            return;
        }
        setReadBytes(Math.max(resultBytes, getRecord().getValueBytes().length));
        complete = true;
    }

    /** The reply is counted even beyond the budget, which the coordinator exceeds by the values of one batch at most. */
    private void completeUnrepeatable(boolean keyExisted) {
        Reply result = formatReply(keyExisted);
        if (getKind() == Kind.UPDATE) {
            connection.getSession().valueSizes.recordValue(estimateUpdatedValueBytes(getUpdateResult()));
            releaseUpdate();
        }
        setReadBytes(result instanceof Reply.Encoded ? 0 : (int) ReplyEncoder.getMaxSizeBytes(result));
        reply = result;
        complete = true;
    }

    private int estimateUpdatedValueBytes(UpdateResult result) {
        KeyState state = result.newState();
        byte[] value = result.value() != null || state == null ? result.value() : state.getValue();
        return Math.max(knownValueBytes, value == null ? 0 : value.length);
    }

    @Override
    public void refuse(RequestException cause) {
        releaseValues();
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
        discardOutcome();
    }

    private void discardOutcome() {
        reply = null;
        outcomeDiscarded = isRunning();
        if (!outcomeDiscarded) {
            releaseValues();
        }
    }
}
