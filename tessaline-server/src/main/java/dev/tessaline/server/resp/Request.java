package dev.tessaline.server.resp;

import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Decimals;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.RequestParser;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One command of a connection, from its arrival until its reply is written. Confined to that connection's loop. */
final class Request {
    private static final int MAX_QUOTED_BYTES = 128;
    private static final int MAX_REPLY_BYTES = 512 << 20;
    /** An estimate of the heap that a request holds beyond its arguments and its reply. */
    private static final int OVERHEAD_BYTES = 192;

    private static final Reply BUFFERS_FULL =
            Reply.ofError("OVERLOADED the reply does not fit in the node's client buffers");

    private final ClientConnection connection;
    private final List<byte[]> arguments;
    private final long arrivalNanos;

    private @Nullable Command command;
    private long reservedBytes;

    private boolean resp3;
    private @Nullable Reply reply;
    private Metrics.@Nullable Timer timer;

    Request(ClientConnection connection, List<byte[]> arguments, long arrivalNanos) {
        this.connection = connection;
        this.arguments = arguments;
        this.arrivalNanos = arrivalNanos;

        this.reservedBytes = OVERHEAD_BYTES + RequestParser.getSizeBytes(arguments);
        this.resp3 = connection.getSession().resp3;
        connection.getAccount().reserve(reservedBytes);
    }

    ClientConnection getConnection() {
        return connection;
    }

    long getArrivalNanos() {
        return arrivalNanos;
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

    void checkKeyLength(int index) {
        try {
            Key.checkLength(getBytes(index));
        } catch (IllegalArgumentException e) {
            throw new CommandException("ERR " + e.getMessage());
        }
    }

    /** Sets the definition of the command, and the histogram that receives this request's latency. */
    void setCommand(Command definition, Metrics.@Nullable Timer latencyTimer) {
        command = definition;
        timer = latencyTimer;
        getSession().lastCommandName = definition.name();
        getSession().lastCommandNanos = arrivalNanos;
    }

    /** Sets the definition of the command that the options of this request select. */
    void replaceCommand(Command definition) {
        command = definition;
    }

    /** Returns whether this is a read or a write that passed the checks of arity and access. */
    boolean isDataCommand() {
        return command != null
                && (command.category() == Command.Category.READ || command.category() == Command.Category.WRITE);
    }

    Command getCommand() {
        return Objects.requireNonNull(command);
    }

    /** Selects the protocol of this reply and all later ones. Earlier pipelined replies keep theirs. */
    void selectProtocol(boolean useResp3) {
        resp3 = useResp3;
        getSession().resp3 = useResp3;
    }

    boolean isResp3() {
        return resp3;
    }

    /** Reserves memory for {@code part} until the reply is written and returns it, or returns an error instead. A payload
     * of up to {@code promisedBytes} always fits. */
    Reply reserveReply(Reply part, int promisedBytes) {
        long sizeBytes = ReplyEncoder.getMaxSizeBytes(part);
        Reply sizeError = checkReplySize(sizeBytes);
        if (sizeError != null) {
            return sizeError;
        }
        if (promisedBytes > 0 && sizeBytes <= promisedBytes + OVERHEAD_BYTES) {
            connection.getAccount().reserve(sizeBytes);
        } else if (!connection.getAccount().tryReserve(sizeBytes)) {
            return BUFFERS_FULL;
        }
        reservedBytes += sizeBytes;
        return part;
    }

    /** Returns an error if the reply could never fit with {@code additionalBytes} more, and otherwise null. */
    @Nullable
    Reply checkReplySize(long additionalBytes) {
        long maxBytes = Math.min(MAX_REPLY_BYTES, connection.getAccount().getMaxBytes());
        return reservedBytes + additionalBytes <= maxBytes
                ? null
                : Reply.ofError("ERR reply must be at most %d bytes; split the command".formatted(maxBytes));
    }

    /** Completes a request whose reply may be much larger than its arguments. */
    void completeIfFits(Reply result) {
        completeWithReserved(reserveReply(result, 0));
    }

    /** Holds back later commands until all {@code parts} have completed, and then formats their results on this loop. */
    <T> void completeAfterAll(List<CompletableFuture<T>> parts, Function<List<T>, Reply> formatter) {
        connection.suspendDispatchUntilComplete(this);
        var _ = CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> formatter.apply(
                                parts.stream().map(CompletableFuture::join).toList()),
                        connection.getLoop())
                .exceptionally(failure -> CommandTable.reportInternalError(this, failure))
                .thenAcceptAsync(this::completeIfFits, connection.getLoop());
    }

    void refuse(CommandException cause) {
        getSession().transactionHasCommands = true;
        complete(cause.toReply());
    }

    /** Completes a request whose reply is small, or no larger than its arguments. */
    void complete(Reply result) {
        long sizeBytes = ReplyEncoder.getMaxSizeBytes(result);
        connection.getAccount().reserve(sizeBytes);
        reservedBytes += sizeBytes;
        completeWithReserved(result);
    }

    /** Completes a request with a reply whose memory is already counted. */
    void completeWithReserved(Reply result) {
        reply = result;
        connection.scheduleProgress();
    }

    @Nullable
    Reply getReply() {
        return reply;
    }

    /** Records the latency and releases the memory once the reply is written. */
    void release(long nowNanos) {
        connection.getAccount().release(reservedBytes);

        if (timer != null) {
            timer.recordNanos(nowNanos - arrivalNanos);
        }
    }
}
