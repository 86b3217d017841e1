package dev.tessaline.server.resp.protocol;

import dev.tessaline.core.store.VersionedValue;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the requests of one connection from input that is split at arbitrary points. Confined to that connection's
 * loop.
 *
 * <p>A request is a flat array of bulk strings or an inline line, so nested input is a protocol error. A request that is
 * well-formed but too large is refused as soon as a length shows it, and the rest of it is discarded unbuffered.
 */
public final class RequestParser {
    static final int MAX_ARGUMENT_COUNT = 1 << 20;
    static final int MAX_REQUEST_BYTES = 64 << 20;

    private static final int MAX_LINE_BYTES = 64 << 10;
    private static final int MAX_DISCARDED_ARGUMENT_BYTES = 512 << 20;
    private static final int MAX_UNAUTHENTICATED_ARGUMENT_COUNT = 10;
    private static final int MAX_UNAUTHENTICATED_ARGUMENT_BYTES = 16 << 10;
    private static final int ARGUMENT_OVERHEAD_BYTES = 32;
    private static final int SHORT_LINE_BYTES = 32;
    private static final int TERMINATOR_BYTES = 2;

    /** A request that holds more memory than this does not wait for more, because such requests could deadlock. */
    private static final int MAX_WAITING_REQUEST_BYTES = 16 << 10;

    private final BufferBudget.Account account;
    private byte[] line = new byte[SHORT_LINE_BYTES];
    private int lineLength;
    /** Null between requests and while a refused request is being discarded. */
    private @Nullable List<byte[]> arguments;

    private int remainingArgumentCount;
    /** The unread bytes of the current argument, including its terminator. */
    private int remainingArgumentBytes;

    private long reservedBytes;
    private boolean awaitingMemory;

    public RequestParser(BufferBudget.Account account) {
        this.account = account;
    }

    /** Returns the heap that {@code arguments} occupy. */
    public static long getSizeBytes(List<byte[]> arguments) {
        long sizeBytes = 0;
        for (byte[] argument : arguments) {
            sizeBytes += argument.length + ARGUMENT_OVERHEAD_BYTES;
        }
        return sizeBytes;
    }

    public boolean hasPartialRequest() {
        return remainingArgumentCount > 0 || lineLength > 0;
    }

    /** Frees the memory of an incomplete request. No input may follow. */
    public void discardPartialRequest() {
        releaseRequest();
        line = new byte[SHORT_LINE_BYTES];
    }

    /** Returns whether parsing is paused before an argument, until {@link #resume} finds memory for it. */
    public boolean isAwaitingMemory() {
        return awaitingMemory;
    }

    /**
     * Allocates the awaited argument if memory has become available or {@code timedOut} is true.
     *
     * @throws CommandException if the argument does not fit; parsing may continue
     */
    public void resume(boolean timedOut) {
        allocateArgument(!timedOut);
    }

    /**
     * Consumes {@code input} up to the end of the next request and returns its arguments, or null if the input ends first.
     *
     * @throws CommandException if the request is too large; parsing may continue
     */
    public @Nullable List<byte[]> readRequest(ByteBuf input, boolean authenticated) throws ProtocolException {
        while (input.isReadable() && !awaitingMemory) {
            if (remainingArgumentBytes > 0) {
                readArgumentBytes(input);
            } else if (readLine(input)) {
                handleLine(authenticated);
            }
            List<byte[]> request = arguments;
            if (remainingArgumentCount == 0 && request != null) {
                releaseRequest();
                return request;
            }
        }
        return null;
    }

    /** Returns whether {@code line} is complete. */
    private boolean readLine(ByteBuf input) throws ProtocolException {
        while (input.isReadable()) {
            byte next = input.readByte();
            if (lineLength == 0 && remainingArgumentCount > 0 && next != '$') {
                throw new ProtocolException("expected '$', got '%c'".formatted((char) (next & 0xff)));
            }
            if (next == '\n') {
                return true;
            }
            if (lineLength == line.length) {
                growLine();
            }
            line[lineLength++] = next;
        }
        return false;
    }

    private void growLine() throws ProtocolException {
        if (remainingArgumentCount > 0 || line[0] == '*') {
            throw new ProtocolException(
                    remainingArgumentCount > 0 ? "invalid bulk length" : "invalid multibulk length");
        }
        if (line.length >= MAX_LINE_BYTES || !account.tryReserve(line.length)) {
            throw new ProtocolException("too big inline request");
        }
        reservedBytes += line.length;
        line = Arrays.copyOf(line, line.length * 2);
    }

    private void handleLine(boolean authenticated) throws ProtocolException {
        int length = lineLength > 0 && line[lineLength - 1] == '\r' ? lineLength - 1 : lineLength;
        lineLength = 0;
        if (remainingArgumentCount > 0) {
            startArgument(Decimals.parseLong(line, 1, length).orElse(-1), authenticated);
        } else if (length > 0 && line[0] == '*') {
            startArray(Decimals.parseLong(line, 1, length).orElse(Long.MAX_VALUE), authenticated);
        } else {
            List<byte[]> inlineArguments = InlineCommand.splitArguments(line, length);
            line = new byte[SHORT_LINE_BYTES];
            releaseRequest();
            arguments = inlineArguments.isEmpty() ? null : inlineArguments;
        }
    }

    private void startArray(long argumentCount, boolean authenticated) throws ProtocolException {
        if (argumentCount > MAX_ARGUMENT_COUNT) {
            throw new ProtocolException("invalid multibulk length");
        }
        if (argumentCount > MAX_UNAUTHENTICATED_ARGUMENT_COUNT && !authenticated) {
            throw new ProtocolException("unauthenticated multibulk length");
        }
        if (argumentCount > 0) {
            remainingArgumentCount = (int) argumentCount;
            arguments = new ArrayList<>(Math.min(remainingArgumentCount, MAX_UNAUTHENTICATED_ARGUMENT_COUNT));
        }
    }

    private void startArgument(long length, boolean authenticated) throws ProtocolException {
        if (length < 0 || length > MAX_DISCARDED_ARGUMENT_BYTES) {
            throw new ProtocolException("invalid bulk length");
        }
        if (length > MAX_UNAUTHENTICATED_ARGUMENT_BYTES && !authenticated) {
            throw new ProtocolException("unauthenticated bulk length");
        }
        remainingArgumentBytes = (int) length + TERMINATOR_BYTES;
        if (arguments == null) {
            return;
        }
        long sizeBytes = length + ARGUMENT_OVERHEAD_BYTES;
        if (length > VersionedValue.MAX_VALUE_BYTES) {
            throw refuseRequest(
                    "ERR value must be at most %d bytes, got %d".formatted(VersionedValue.MAX_VALUE_BYTES, length));
        }
        // A command that exceeds the whole budget can never succeed, so OVERLOADED would be repeated forever.
        long maxRequestBytes = Math.min(MAX_REQUEST_BYTES, account.getMaxBytes());
        if (reservedBytes + sizeBytes > maxRequestBytes) {
            throw refuseRequest("ERR command must be at most %d bytes; split it".formatted(maxRequestBytes));
        }
        allocateArgument(reservedBytes <= MAX_WAITING_REQUEST_BYTES);
    }

    private void allocateArgument(boolean mayWait) {
        int length = remainingArgumentBytes - TERMINATOR_BYTES;
        long sizeBytes = (long) length + ARGUMENT_OVERHEAD_BYTES;
        awaitingMemory = mayWait && account.shouldDefer(sizeBytes);
        if (awaitingMemory) {
            return;
        }
        if (!account.tryReserve(sizeBytes)) {
            throw refuseRequest("OVERLOADED the node's client buffers are full; this attempt was not applied");
        }
        reservedBytes += sizeBytes;
        Objects.requireNonNull(arguments).add(new byte[length]);
    }

    private void readArgumentBytes(ByteBuf input) throws ProtocolException {
        int remainingPayloadBytes = remainingArgumentBytes - TERMINATOR_BYTES;
        if (remainingPayloadBytes > 0) {
            int byteCount = Math.min(remainingPayloadBytes, input.readableBytes());
            if (arguments == null) {
                input.skipBytes(byteCount);
            } else {
                byte[] argument = arguments.getLast();
                input.readBytes(argument, argument.length - remainingPayloadBytes, byteCount);
            }
            remainingArgumentBytes -= byteCount;
        } else if (input.readByte() != (remainingArgumentBytes == TERMINATOR_BYTES ? '\r' : '\n')) {
            throw new ProtocolException("expected CRLF after a bulk string");
        } else if (--remainingArgumentBytes == 0) {
            remainingArgumentCount--;
        }
    }

    private CommandException refuseRequest(String message) {
        releaseRequest();
        return new CommandException(message);
    }

    private void releaseRequest() {
        arguments = null;
        account.release(reservedBytes);
        reservedBytes = 0;
    }
}
