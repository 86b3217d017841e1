package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A read or a write of one key. It replaces its {@link Request} as soon as that is parsed, and is itself the coordinator's request:
 * thousands of commands are in progress, so each further object of a command costs a cache miss. Pooled, and confined to one data loop.
 */
@SuppressWarnings("NullAway.Init") // replaceRequest() sets the references before each use.
public final class SingleKeyCommand extends KeyRequest implements UnansweredCommand, PendingCommand {
    /** An estimate of the heap that a command holds beyond its key and its value. */
    private static final int OVERHEAD_BYTES = 512;

    private ClientConnection connection;
    private Command command;
    private Metrics.Timer timer;
    private long sequenceNumber;
    private long arrivalNanos;
    private long earliestSendNanos;
    private long startNanos;
    private int argumentCount;
    /** The memory that is reserved for the command. */
    private int commandBytes;
    /** The length of the largest value for which a read has reserved memory. */
    private int readBytes;
    /** What the command holds of the window. It is positive while the coordinator has the request. */
    private int costBytes;
    /** The size of a value that has exceeded its estimate. */
    private int knownValueBytes;

    private boolean outcomeDiscarded;
    private boolean complete;
    /** Both are null if the reply is the value in the record. */
    private @Nullable Function<KeyRequest, Reply> formatter;

    private @Nullable Reply reply;

    /** {@code formatter} creates the reply, which is the value itself without one. */
    public static void read(Request request, @Nullable Function<KeyRequest, Reply> formatter) {
        SingleKeyCommand read = acquire(request);
        read.prepareGet();
        read.formatter = formatter;
        read.replaceRequest(request, Redirector.Effect.READ);
    }

    public static void store(Request request, int valueIndex, WriteOptions options) {
        request.checkKeyWritable(1);
        SingleKeyCommand write = acquire(request);
        options.prepareRequest(write);
        request.getRawArguments().copyValue(valueIndex, write.getRecord());
        write.replaceRequest(request, options.hasEventTime() ? Redirector.Effect.REPORT : Redirector.Effect.WRITE);
    }

    public static void delete(Request request) {
        SingleKeyCommand write = acquire(request);
        write.prepareDelete();
        write.replaceRequest(request, Redirector.Effect.WRITE);
    }

    private static SingleKeyCommand acquire(Request request) {
        request.checkKeyLength(1);
        SingleKeyCommand command =
                request.getConnection().getAdmission().getLoop().commandPool().acquire();
        request.getRawArguments().copyKey(1, command.getRecord());
        return command;
    }

    private void replaceRequest(Request request, Redirector.Effect effect) {
        connection = request.getConnection();
        try {
            connection.checkRedirect(request, getRecord().getToken(), effect);
        } catch (CommandException redirect) {
            returnToPool();
            throw redirect;
        }
        command = request.getCommand();
        timer = request.getTimer();
        sequenceNumber = request.getSequenceNumber();
        arrivalNanos = request.getArrivalNanos();
        earliestSendNanos = request.getEarliestSendNanos();
        argumentCount = request.getArgumentCount();
        knownValueBytes = 0;
        complete = false;
        commandBytes = OVERHEAD_BYTES + getRecord().getKeyLength() + HeapPages.getPaddedBytes(getValueLength());
        connection.replaceLastRequest(this, commandBytes);
        connection.getAdmission().addCommand(this);
    }

    @Override
    public Progress startNextPart(long nowNanos) {
        CommandAdmission admission = connection.getAdmission();
        KeyValueService service = admission.findService();
        if (service == null) {
            return Progress.AWAITING_CLUSTER;
        }
        if (admission.mustAwaitBacklog(service, getRecord())) {
            return Progress.AWAITING_OPERATION;
        }
        int valueBytes = getValueLength();
        if (isRead()) {
            ValueSizeEstimator sizes = connection.getSession().valueSizes;
            if (costBytes > 0 || admission.getRunningCount() >= sizes.getMaxReadCount()) {
                return Progress.AWAITING_OPERATION;
            }
            if (!tryReserveValue(Math.max(sizes.getHighBytes(), knownValueBytes), Priority.OLDEST)) {
                return Progress.AWAITING_ROOM;
            }
            valueBytes = Math.max(sizes.getMeanBytes(), knownValueBytes);
        }
        costBytes = admission.getShare().tryAcquire(getRecord().getKeyLength() + valueBytes);
        if (costBytes == 0) {
            return admission.getWindowWait();
        }
        startNanos = nowNanos;
        setDeadlineNanos(admission.beginOperation(this, service, nowNanos));
        admission.removeCommand(this);
        admission.getLoop().hotKeys().countOperation(getRecord(), !isRead());
        service.submit(this);
        return Progress.STARTED;
    }

    @Override
    public long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return connection
                .getAdmission()
                .getCountedWaitNanos(service, getRecord().getToken(), !isRead(), arrivalNanos, nowNanos);
    }

    @Override
    public boolean canUndoLaterWrite() {
        return getKind() == Kind.SET || getKind() == Kind.DELETE;
    }

    @Override
    public boolean hasClientGivenUp(long nowNanos) {
        return connection.getAdmission().hasClientGivenUp(earliestSendNanos, nowNanos);
    }

    @Override
    public boolean isOnlyRequestOfClient() {
        return connection.getAdmission().getRunningCount() == 1;
    }

    @Override
    public boolean isProbingClient(long nowNanos) {
        return connection.getAdmission().isProbingClient(earliestSendNanos, nowNanos);
    }

    @Override
    public int getMaxReadBytes() {
        return Math.max(1, readBytes);
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        knownValueBytes = valueBytes;
        connection.getSession().valueSizes.recordValue(valueBytes);
        connection
                .getAdmission()
                .awaitRoom(() -> tryGrow(valueBytes), this::tryRestart, getDeadlineNanos(), completion);
    }

    @Override
    public void onSuccess(boolean keyExisted) {
        if (!finishOperation(null)) {
            return;
        }
        if (isRead()) {
            completeRead();
        } else {
            completeWith(getKind() == Kind.DELETE ? Reply.ofInteger(keyExisted ? 1 : 0) : Reply.OK);
        }
    }

    @Override
    public void onFailure(RequestException cause) {
        if (finishOperation(cause)) {
            refuse(cause);
        }
    }

    @Override
    public void refuse(RequestException cause) {
        releaseValue();
        completeWith(Reply.ofFailure(cause));
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long getEarliestSendNanos() {
        return earliestSendNanos;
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
        DataLoop loop = connection.getAdmission().getLoop();
        long durationNanos = nowNanos - arrivalNanos;
        loop.latencies().recordLatency(timer, durationNanos);
        if (slowLog.tryAcquireEntry(durationNanos, nowNanos)) {
            slowLog.recordKeyCommand(
                    connection.getSession(), command, getRecord().toKey(), argumentCount, durationNanos);
        }
        connection.getAccount().release(commandBytes);
        returnToPool();
    }

    @SuppressWarnings("NullAway") // An idle command must not keep a closed connection from being collected.
    private void returnToPool() {
        releaseValue();
        connection.getAdmission().getLoop().commandPool().release(this);
        connection = null;
    }

    @Override
    public LongStream streamTokens() {
        return LongStream.of(getRecord().getToken());
    }

    @Override
    public boolean isWrite() {
        return !isRead();
    }

    /** A running read starts again only after its outcome has arrived. */
    @Override
    public @Nullable PendingCommand restartRead() {
        if (!isRead()) {
            return null;
        }
        complete = false;
        reply = null;
        outcomeDiscarded = costBytes > 0;
        if (!outcomeDiscarded) {
            releaseValue();
        }
        return this;
    }

    @Override
    public void abandon() {
        outcomeDiscarded = true;
        reply = null;
        if (costBytes == 0) {
            releaseValue();
        }
    }

    private boolean isRead() {
        return getKind() == Kind.GET;
    }

    private int getValueLength() {
        return Math.max(0, getRecord().getValueLength());
    }

    /** Returns whether the outcome is still needed. */
    private boolean finishOperation(@Nullable RequestException failure) {
        connection.getAdmission().finishOperation(!isRead(), costBytes, startNanos, failure);
        costBytes = 0;
        if (outcomeDiscarded) {
            outcomeDiscarded = false;
            releaseValue();
            return false;
        }
        return true;
    }

    private void completeRead() {
        int resultBytes = getValueLength();
        connection.getSession().valueSizes.recordValue(resultBytes);
        if (formatter != null) {
            reply = formatter.apply(this);
            resultBytes = (int) ReplyEncoder.getMaxSizeBytes(reply);
            getRecord().setAbsent();
        }
        // A read that shared the query of another one has had no chance to reserve memory for the value.
        if (!tryReserveValue(resultBytes, Priority.RUNNING) && tryRestart()) {
            knownValueBytes = resultBytes;
            return;
        }
        setReadBytes(Math.max(resultBytes, getRecord().getValueBytes().length));
        complete = true;
    }

    private void completeWith(Reply result) {
        reply = result;
        complete = true;
    }

    private boolean tryRestart() {
        return outcomeDiscarded || connection.tryRestartReads(this);
    }

    private boolean tryGrow(int valueBytes) {
        if (outcomeDiscarded) {
            return false;
        }
        if (!tryReserveValue(valueBytes, Priority.RUNNING)) {
            connection.getAdmission().getShare().recordMemoryShortage();
            return false;
        }
        int newCostBytes = connection.getAdmission().getShare().tryGrow(costBytes, valueBytes);
        costBytes = Math.max(costBytes, newCostBytes);
        return newCostBytes > 0;
    }

    /** The oldest command of a connection gets room for a small value even from a full budget. */
    private boolean tryReserveValue(int valueBytes, Priority priorityIfOldest) {
        if (valueBytes <= readBytes) {
            return true;
        }
        boolean oldest = isOldest();
        if (oldest && valueBytes <= RecordBuffer.MAX_REUSED_VALUE_BYTES) {
            setReadBytes(valueBytes);
        } else if (connection
                .getAccount()
                .tryReserve(
                        HeapPages.getGrowthBytes(readBytes, valueBytes),
                        oldest ? priorityIfOldest : Priority.PIPELINED)) {
            readBytes = valueBytes;
        }
        return readBytes == valueBytes;
    }

    private void releaseValue() {
        getRecord().setAbsent();
        setReadBytes(0);
    }

    private void setReadBytes(int byteCount) {
        connection.getAccount().resize(HeapPages.getPaddedBytes(readBytes), HeapPages.getPaddedBytes(byteCount));
        readBytes = byteCount;
    }
}
