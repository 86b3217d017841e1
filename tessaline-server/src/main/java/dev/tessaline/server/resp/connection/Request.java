package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.command.Decimals;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.slots.Redirector;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One command of a connection, from its arrival until its reply is written. It is then reused, so a handler must not use a request that
 * it has completed. Confined to one data loop.
 */
public final class Request implements UnansweredCommand, Redirector.DataCommand {
    private static final int MAX_QUOTED_BYTES = 128;
    private static final int MAX_REPLY_BYTES = 512 << 20;
    /** An estimate of the heap that a request holds beyond its arguments and its reply. */
    private static final int OVERHEAD_BYTES = 512;

    private final Arguments arguments = new Arguments();
    private final WriteOptions options = new WriteOptions();
    private final MultiKeyCommand multiKeyCommand = new MultiKeyCommand(this);

    @SuppressWarnings("NullAway.Init") // begin() sets it before each use.
    private ClientConnection connection;

    private long sequenceNumber;
    private long arrivalNanos;
    private long earliestSendNanos;
    private @Nullable Command command;
    private Metrics.@Nullable Timer timer;
    private long reservedBytes;
    /** The part of {@code reservedBytes} that is set aside for the reply. */
    private long promisedBytes;

    private boolean resp3;
    private boolean complete;
    private @Nullable Runnable endListener;
    /** Null in a complete request if {@code multiKeyCommand} has the reply. */
    private @Nullable Reply reply;

    /** Hands the request, whose arguments are parsed, to its connection. */
    void begin(
            ClientConnection newConnection, long newSequenceNumber, long newArrivalNanos, long newEarliestSendNanos) {
        connection = newConnection;
        sequenceNumber = newSequenceNumber;
        arrivalNanos = newArrivalNanos;
        earliestSendNanos = newEarliestSendNanos;
        resp3 = connection.getSession().resp3;
        timer = null;
        complete = false;
        promisedBytes = 0;
        reservedBytes = OVERHEAD_BYTES + arguments.getSizeBytes();
        connection.getAccount().reserve(reservedBytes);
    }

    @Override
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    boolean isOldest() {
        return connection.isOldest(this);
    }

    public ClientConnection getConnection() {
        return connection;
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    long getEarliestSendNanos() {
        return earliestSendNanos;
    }

    public ClientSession getSession() {
        return connection.getSession();
    }

    /** Returns all arguments; the first is the command name. */
    public List<byte[]> getArguments() {
        return arguments.asList();
    }

    public Arguments getRawArguments() {
        return arguments;
    }

    public int getArgumentCount() {
        return arguments.getCount();
    }

    public byte[] getBytes(int index) {
        return arguments.getBytes(index);
    }

    /** Returns the start of an argument, for quoting in an error message. */
    public String getText(int index) {
        byte[] bytes = getBytes(index);
        return new String(bytes, 0, Math.min(bytes.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8);
    }

    /** Returns a command, subcommand or option name in lower case. */
    public String getKeyword(int index) {
        return getText(index).toLowerCase(Locale.ROOT);
    }

    public long getLong(int index) {
        return getLong(index, "ERR value is not an integer or out of range");
    }

    public long getLong(int index, String errorMessage) {
        int offset = arguments.getOffset(index);
        OptionalLong value = Decimals.parseLong(arguments.getArray(index), offset, offset + arguments.getLength(index));
        if (value.isEmpty()) {
            throw new CommandException(errorMessage);
        }
        return value.getAsLong();
    }

    /** Refuses a value for a key in the form of the records that scans omit. One from an earlier release can be read and deleted. */
    public void checkKeyWritable(int index) {
        if (ReservationKeys.isReservationKey(
                arguments.getArray(index), arguments.getOffset(index), arguments.getLength(index))) {
            throw new CommandException("ERR " + ReservationKeys.RESERVED_KEY_MESSAGE);
        }
    }

    public void checkKeyLength(int index) {
        if (arguments.getLength(index) <= Key.MAX_BYTES) {
            return;
        }
        try {
            Key.checkLength(getBytes(index));
        } catch (IllegalArgumentException e) {
            throw new CommandException("ERR " + e.getMessage());
        }
    }

    /** Sets the definition of the command, and the histogram that receives this request's latency. */
    public void setCommand(Command definition, Metrics.@Nullable Timer latencyTimer) {
        command = definition;
        timer = latencyTimer;
        getSession().lastCommandName = definition.name();
        getSession().lastCommandNanos = arrivalNanos;
    }

    /** Returns whether this is a supported read or write that passed the checks of arity and access. */
    boolean isDataCommand() {
        return timer != null;
    }

    Metrics.Timer getTimer() {
        return Objects.requireNonNull(timer);
    }

    Command getCommand() {
        return Objects.requireNonNull(command);
    }

    /** Selects the protocol of this reply and all later ones. Earlier pipelined replies keep theirs. */
    public void selectProtocol(boolean useResp3) {
        resp3 = useResp3;
        getSession().resp3 = useResp3;
    }

    MultiKeyCommand getMultiKeyCommand() {
        return multiKeyCommand;
    }

    @Override
    public LongStream streamTokens() {
        if (!isDataCommand()) {
            return LongStream.empty();
        }
        Command.KeyLayout layout = getCommand().keys();
        return IntStream.range(0, layout.countKeys(getArgumentCount()))
                .mapToLong(index -> KeyTokens.computeToken(getBytes(layout.getArgumentIndex(index))));
    }

    @Override
    public boolean isWrite() {
        return isDataCommand() && getCommand().category() == Command.Category.WRITE;
    }

    @Override
    public @Nullable PendingCommand restartRead() {
        if (!multiKeyCommand.tryRestartRead()) {
            return null;
        }
        complete = false;
        return multiKeyCommand;
    }

    /** Returns empty options, into which a write parses its own. */
    public WriteOptions resetOptions() {
        options.clear();
        return options;
    }

    long getMaxReplyBytes() {
        return Math.min(MAX_REPLY_BYTES, connection.getAccount().getMaxBytes());
    }

    Reply createReplySizeError() {
        return Reply.ofError("ERR reply must be at most %d bytes; split the command".formatted(getMaxReplyBytes()));
    }

    /** Reserves {@code byteCount} for building the reply. After a failure the request must wait as a {@link PendingCommand}. */
    public boolean tryReserve(long byteCount) {
        boolean reserved =
                connection.getAccount().tryReserve(byteCount, isOldest() ? Priority.OLDEST : Priority.PIPELINED);
        if (reserved) {
            reservedBytes += byteCount;
            promisedBytes += byteCount;
        }
        return reserved;
    }

    /** Holds back later commands until this one is answered, and runs {@code handler} once {@code reservation} returns true. */
    public void runWhenAdmitted(BooleanSupplier reservation, Runnable handler) {
        connection.suspendDispatchUntilComplete(this);
        connection.getAdmission().addCommand(new DeferredCommand(this, reservation, handler));
    }

    /**
     * Completes a request whose reply may be much larger than its arguments and its reservation. Without room, {@code result} waits
     * outside the client buffers, so it must be shared, small, or bounded by the caller.
     */
    public void completeIfFits(Reply result) {
        long missingBytes = ReplyEncoder.getMaxSizeBytes(result) - promisedBytes;
        if (missingBytes + promisedBytes > getMaxReplyBytes()) {
            complete(createReplySizeError());
        } else if (missingBytes <= 0 || !connection.getSocket().isOpen()) {
            complete(result);
        } else if (connection.getAccount().tryReserve(missingBytes, Priority.RUNNING)) {
            reservedBytes += missingBytes;
            completeWithReserved(result);
        } else {
            runWhenAdmitted(() -> tryReserve(missingBytes), () -> complete(result));
            connection.scheduleProgress();
        }
    }

    /**
     * Like {@link #completeIfFits(Reply)}, for a command that may have had an effect. {@code onEnd} runs once {@code result} no longer
     * waits, whatever the outcome.
     */
    public void completeIfFits(Reply result, Runnable onEnd) {
        endListener = onEnd;
        completeIfFits(result);
    }

    /** Fails a {@link DeferredCommand}. With an {@code endListener}, the command has run and only its reply was waiting. */
    void refuseDeferred(RequestException cause) {
        complete(
                endListener == null
                        ? Reply.ofFailure(cause)
                        : Reply.ofError(
                                "UNCERTAIN the command has run, but the client buffers have no room for its reply"));
    }

    private void notifyEnd() {
        if (endListener != null) {
            endListener.run();
            endListener = null;
        }
    }

    public void refuse(CommandException cause) {
        getSession().transaction.markFailed();
        complete(cause.toReply());
    }

    /** Completes a request whose reply is small, or no larger than its arguments or its reservation. */
    public void complete(Reply result) {
        long sizeBytes = ReplyEncoder.getMaxSizeBytes(result);
        connection.getAccount().resize(promisedBytes, sizeBytes);
        reservedBytes += sizeBytes - promisedBytes;
        completeWithReserved(result);
    }

    /** Completes a request with a reply whose memory is already counted. Null stands for the values that it has read. */
    void completeWithReserved(@Nullable Reply result) {
        reply = result;
        complete = true;
        notifyEnd();
        connection.scheduleProgress();
    }

    @Override
    public boolean isComplete() {
        return complete;
    }

    @Override
    public void writeReply(ReplyWriter writer, ClientMetrics metrics) {
        writer.selectProtocol(resp3);
        if (reply == null) {
            multiKeyCommand.writeValues(writer);
            return;
        }
        writer.writeReply(reply);
        metrics.countIfError(reply);
        connection.recordWrittenReply(this);
        reply = null;
    }

    @Override
    public void recycle(SlowLogRecorder slowLog, long nowNanos) {
        long durationNanos = nowNanos - arrivalNanos;
        if (timer != null) {
            connection.getAdmission().getLoop().latencies().recordLatency(timer, durationNanos);
            if (slowLog.tryAcquireEntry(durationNanos, nowNanos)) {
                slowLog.recordCommand(getSession(), getCommand(), getArguments(), durationNanos);
            }
        }
        multiKeyCommand.release();
        returnToPool(0);
    }

    /** Leaves {@code remainingBytes} reserved, for the command that replaces this request. */
    void returnToPool(long remainingBytes) {
        connection.getAccount().resize(reservedBytes, remainingBytes);
        discard(connection.getAdmission().getLoop());
    }

    /** Returns a request that holds no reservation to the pool of {@code loop}. */
    @SuppressWarnings("NullAway") // An idle request must not keep a closed connection from being collected.
    void discard(DataLoop loop) {
        arguments.clear();
        connection = null;
        loop.requestPool().release(this);
    }

    @Override
    public void abandon() {
        notifyEnd();
        multiKeyCommand.release();
        reply = null;
        if (isDataCommand()) {
            arguments.clear();
        }
    }
}
