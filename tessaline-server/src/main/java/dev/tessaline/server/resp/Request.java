package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.limits.LargeValueAdmission;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Decimals;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.RequestParser;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One command of a connection, from its arrival until its reply is written. Confined to that connection's loop. */
final class Request {
    private static final int MAX_QUOTED_BYTES = 128;
    private static final int MAX_REPLY_BYTES = 512 << 20;
    private static final Reply REPLY_TOO_LARGE =
            Reply.ofError("ERR reply must be at most %d bytes; split the command".formatted(MAX_REPLY_BYTES));
    private static final Reply BUFFERS_FULL =
            Reply.ofError("OVERLOADED the reply does not fit in the node's client buffers");

    private final ClientConnection connection;
    private final List<byte[]> arguments;
    private final long arrivalNanos;

    /** The part of the timeout that had passed when the command was started. */
    private long elapsedNanos;

    private long admittedBytes;
    private long reservedBytes;
    private int keyCount = 1;
    private boolean resp3;
    private @Nullable Reply reply;
    private Metrics.@Nullable Timer timer;

    Request(ClientConnection connection, List<byte[]> arguments, long arrivalNanos) {
        this.connection = connection;
        this.arguments = arguments;
        this.arrivalNanos = arrivalNanos;
        this.elapsedNanos = connection.getTimeouts().getElapsedNanos(arrivalNanos);
        this.reservedBytes = RequestParser.getSizeBytes(arguments);
        this.resp3 = connection.getSession().resp3;
        connection.getAccount().reserve(reservedBytes);
        connection.addUnansweredKeys(keyCount);
    }

    ClientConnection getConnection() {
        return connection;
    }

    /** Returns the coordinator, with what remains of this command's timeout. */
    KeyValueService getService() {
        return elapsedNanos == 0
                ? connection.getService()
                : connection.getService().withElapsedTime(elapsedNanos);
    }

    /** Runs {@code handler}, and later commands of the connection, once the node admits {@code valueBytes} of values. */
    void runWhenAdmitted(long valueBytes, Consumer<Request> handler) {
        if (valueBytes < LargeValueAdmission.MIN_BYTES) {
            run(handler);
            return;
        }
        admittedBytes = valueBytes;
        LongConsumer onAdmitted = elapsedInQueueNanos -> {
            elapsedNanos = Math.max(elapsedNanos, elapsedInQueueNanos);
            connection.setDispatchSuspended(false);
            run(handler);
        };
        if (connection
                .getServer()
                .getLargeValueAdmission()
                .acquire(valueBytes, arrivalNanos, connection.getLoop(), onAdmitted)) {
            run(handler);
        } else {
            connection.setDispatchSuspended(true);
        }
    }

    private void run(Consumer<Request> handler) {
        try {
            handler.accept(this);
        } catch (CommandException e) {
            refuse(e);
        }
    }

    ClientSession getSession() {
        return connection.getSession();
    }

    /** Returns all arguments; the first is the command name. */
    List<byte[]> getArguments() {
        return arguments;
    }

    int getArgumentCount() {
        return arguments.size();
    }

    byte[] getBytes(int index) {
        return arguments.get(index);
    }

    /** Returns the start of an argument, for quoting in an error message. */
    String getText(int index) {
        byte[] bytes = getBytes(index);
        return new String(bytes, 0, Math.min(bytes.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8);
    }

    /** Returns a command, subcommand or option name in lower case. */
    String getKeyword(int index) {
        return getText(index).toLowerCase(Locale.ROOT);
    }

    long getLong(int index) {
        return getLong(index, "ERR value is not an integer or out of range");
    }

    long getLong(int index, String errorMessage) {
        byte[] bytes = getBytes(index);
        return Decimals.parseLong(bytes, 0, bytes.length).orElseThrow(() -> new CommandException(errorMessage));
    }

    Key getKey(int index) {
        try {
            return Key.of(getBytes(index));
        } catch (IllegalArgumentException e) {
            throw new CommandException("ERR " + e.getMessage());
        }
    }

    /** Selects the histogram that receives this request's latency. */
    void setTimer(Metrics.@Nullable Timer latencyTimer) {
        timer = latencyTimer;
    }

    /** Sets how many concurrent operations this request counts as in the connection's limit. */
    void setKeyCount(int newKeyCount) {
        connection.addUnansweredKeys(newKeyCount - keyCount);
        keyCount = newKeyCount;
    }

    /** Selects the protocol of this reply and all later ones. Earlier pipelined replies keep theirs. */
    void selectProtocol(boolean useResp3) {
        resp3 = useResp3;
        getSession().resp3 = useResp3;
    }

    boolean isResp3() {
        return resp3;
    }

    /** Reserves memory for {@code part} until the reply is written and returns it, or returns an error instead. */
    Reply reserveReply(Reply part) {
        long sizeBytes = ReplyEncoder.getMaxSizeBytes(part);
        if (reservedBytes + sizeBytes > MAX_REPLY_BYTES) {
            return REPLY_TOO_LARGE;
        }
        if (!connection.getAccount().tryReserve(sizeBytes)) {
            return BUFFERS_FULL;
        }
        reservedBytes += sizeBytes;
        return part;
    }

    /** Completes a request whose reply may be much larger than its arguments. */
    void completeIfFits(Reply result) {
        complete(reserveReply(result));
    }

    void refuse(CommandException cause) {
        getSession().transactionHasCommands = true;
        complete(cause.toReply());
    }

    void complete(Reply result) {
        reply = result;
        recordIfTimeout(result);
        if (admittedBytes > 0) {
            connection.getServer().getLargeValueAdmission().release(admittedBytes);
        }
        connection.scheduleProgress();
    }

    /** If {@code result}, of this command or one of its keys, is a timeout, charges it to the commands that wait behind it. */
    void recordIfTimeout(Reply result) {
        if (!(result instanceof Reply.Failure failure && KeyAccess.isTimeout(failure))) {
            return;
        }
        long nowNanos = connection.getServer().getClock().getTimeNanos();
        connection.getTimeouts().recordTimeout(nowNanos);
        if (admittedBytes > 0) {
            connection.getServer().getLargeValueAdmission().recordTimeout(nowNanos);
        }
    }

    @Nullable
    Reply getReply() {
        return reply;
    }

    /** Records the latency and releases the memory once the reply is written. */
    void release(long nowNanos) {
        connection.getAccount().release(reservedBytes);
        connection.addUnansweredKeys(-keyCount);
        if (timer != null) {
            timer.recordNanos(nowNanos - arrivalNanos);
        }
    }
}
