package dev.tessaline.server.resp.protocol;

import dev.tessaline.core.replication.command.Decimals;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.system.HeapPages;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the requests of one connection from input that is split at arbitrary points. Confined to that connection's
 * loop.
 *
 * <p>A request is a flat array of bulk strings or an inline line, so nested input is a protocol error. A request that is
 * well-formed but too large is refused as soon as a length shows it, and the rest of it is discarded unbuffered.
 *
 * <p>A large request reserves its estimated size before it takes memory. If it outgrows that without room, or is told to {@link
 * #trySpill}, it is collected in the {@link SpillFile} instead. Once it is complete, it waits for exactly its size.
 */
public final class RequestParser {
    static final int MAX_ARGUMENT_COUNT = 1 << 20;
    static final int MAX_REQUEST_BYTES = 64 << 20;

    private static final int MAX_LINE_BYTES = 64 << 10;
    private static final int MAX_DISCARDED_ARGUMENT_BYTES = 512 << 20;
    private static final int MAX_UNAUTHENTICATED_ARGUMENT_COUNT = 10;
    private static final int MAX_UNAUTHENTICATED_ARGUMENT_BYTES = 16 << 10;
    private static final int SHORT_LINE_BYTES = 32;
    private static final int TERMINATOR_BYTES = 2;

    /** A request reserves its arguments while it is parsed only once they exceed this. */
    private static final int MAX_UNRESERVED_BYTES = 4 << 10;
    /** A request that holds more memory than this does not wait for that of other connections, because they could deadlock. */
    private static final int MAX_WAITING_REQUEST_BYTES = 16 << 10;
    /** The later pairs of keys and values may exceed the earlier ones by this part. */
    private static final int PAIR_VARIATION_DIVISOR = 16;
    /** The later keys of a list may exceed the earlier ones by this part. */
    private static final int KEY_VARIATION_DIVISOR = 4;

    /** The estimate for the unread arguments of any other command claims at most this part of the budget. */
    private static final int MAX_ESTIMATE_DIVISOR = 8;
    /** The value of a SET can be followed by this many short arguments. */
    private static final int MAX_OPTION_ARGUMENTS = 4;

    private static final int CRLF_LITTLE_ENDIAN = '\n' << Byte.SIZE | '\r';
    private static final int NO_ARGUMENT = -1;

    /** Tells how the arguments of a command repeat, which predicts their total size. */
    @FunctionalInterface
    public interface KeyLayouts {
        /** Returns 0 unless the first of {@code arguments} names a command that takes any number of keys. */
        int getArgumentsPerKey(Arguments arguments);
    }

    private final BufferBudget.Account account;
    private final Spiller spiller;
    private final KeyLayouts keyLayouts;
    private byte[] line = new byte[SHORT_LINE_BYTES];
    private int lineLength;
    private boolean discarding;
    private boolean discardingLine;
    private int remainingArgumentCount;
    /** The unread bytes of the current argument, including its terminator. */
    private int remainingArgumentBytes;
    /** The length of an argument that is announced but not allocated. */
    private int awaitedLength = NO_ARGUMENT;

    private int announcedCount;
    private long sizeBytes;
    /** The heap that the arguments take beyond {@code sizeBytes}. It is reserved, but does not count towards the limit of a command. */
    private long paddingBytes;

    private long reservedBytes;
    private @Nullable SpilledArguments spilled;

    public RequestParser(BufferBudget.Account account, Spiller spiller, KeyLayouts keyLayouts) {
        this.keyLayouts = keyLayouts;
        this.account = account;
        this.spiller = spiller;
    }

    public boolean hasPartialRequest() {
        return remainingArgumentCount > 0 || lineLength > 0 || discardingLine || spilled != null;
    }

    /** Returns whether a request has arrived completely, and {@link #readRequest} will return it without any input. */
    public boolean hasSpilledRequest() {
        return spilled != null && remainingArgumentCount == 0;
    }

    /** Releases the reservation of an incomplete request. No input may follow. */
    public void discardPartialRequest() {
        releaseRequest();
        account.returnSurplus();
        line = new byte[SHORT_LINE_BYTES];
    }

    /** Returns whether parsing waits for memory or the file, until {@link #tryResume} succeeds. */
    public boolean isPaused() {
        if (spilled == null) {
            return sizeBytes + paddingBytes > reservedBytes + MAX_UNRESERVED_BYTES;
        }
        return spilled.isBusy()
                || spilled.hasFailed()
                || (remainingArgumentCount == 0 && spilled.findLoadedArguments() == null);
    }

    /**
     * Reserves memory for the awaited argument, and for the rest of the request as far as {@code arguments} predict it.
     *
     * @param oldest whether the connection has no earlier command
     * @throws CommandException if neither the heap nor the file has room and the request cannot wait; parsing may continue
     */
    public boolean tryResume(Arguments arguments, boolean oldest) {
        if (spilled != null) {
            resumeSpilledRequest(spilled, oldest);
            return !isPaused();
        }
        long argumentBytes = (long) awaitedLength + Arguments.OVERHEAD_BYTES;
        long laterBytes = estimateLaterBytes(arguments, argumentBytes);
        long neededBytes = sizeBytes + paddingBytes - reservedBytes;
        boolean holdsMemory = sizeBytes - argumentBytes > MAX_WAITING_REQUEST_BYTES;
        Priority priority = !oldest ? Priority.PIPELINED : holdsMemory ? Priority.RUNNING : Priority.OLDEST;
        if (!tryReserve(neededBytes + laterBytes + laterBytes * paddingBytes / sizeBytes, priority)
                && priority == Priority.RUNNING
                && !tryReserve(neededBytes, priority)
                && !trySpill(arguments)) {
            throw refuseForLackOfMemory();
        }
        return !isPaused();
    }

    private void resumeSpilledRequest(SpilledArguments request, boolean oldest) {
        if (request.hasFailed()) {
            throw refuseForLackOfMemory();
        }
        if (isPaused()
                && !request.isBusy()
                && tryReserve(sizeBytes + paddingBytes, oldest ? Priority.OLDEST : Priority.PIPELINED)) {
            request.load(announcedCount);
        }
    }

    private boolean tryReserve(long byteCount, Priority priority) {
        boolean reserved = account.tryReserve(byteCount, priority);
        reservedBytes += reserved ? byteCount : 0;
        return reserved;
    }

    /** Returns the memory that an incomplete request holds. */
    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Moves an incomplete request with {@code arguments} to the file. Returns false if that has no room, or the request is inline. */
    public boolean trySpill(Arguments arguments) {
        if (spilled != null || remainingArgumentCount == 0 || !spiller.file().acceptsGrowingData()) {
            return false;
        }
        var request = new SpilledArguments(spiller.openQueue(), spiller.onProgress());
        if (!request.tryReserve(Math.max(sizeBytes, reservedBytes))) {
            return false;
        }
        long freedBytes = reservedBytes;
        int missingBytes = awaitedLength == NO_ARGUMENT ? Math.max(0, remainingArgumentBytes - TERMINATOR_BYTES) : 0;
        request.moveFrom(arguments, missingBytes, () -> account.release(freedBytes));
        reservedBytes = 0;
        spilled = request;
        return true;
    }

    /** The estimate only paces the uploads: if all began at once, most would end up in the file. */
    private long estimateLaterBytes(Arguments arguments, long argumentBytes) {
        int argumentsPerKey = arguments.getCount() > 0 ? keyLayouts.getArgumentsPerKey(arguments) : 0;
        long maxLaterBytes = Math.min(MAX_REQUEST_BYTES, account.getMaxBytes()) - sizeBytes;
        int keyCount = argumentsPerKey == 0 ? 0 : (announcedCount - 1) / argumentsPerKey;
        if (keyCount > 0) {
            long laterBytes = sizeBytes / keyCount * Math.ceilDiv(remainingArgumentCount - 1, argumentsPerKey);
            int variationDivisor = argumentsPerKey == 1 ? KEY_VARIATION_DIVISOR : PAIR_VARIATION_DIVISOR;
            return Math.min(laterBytes + laterBytes / variationDivisor, maxLaterBytes);
        }
        int laterCount = Math.max(0, remainingArgumentCount - 1 - MAX_OPTION_ARGUMENTS);
        return Math.min(argumentBytes * laterCount, account.getMaxBytes() / MAX_ESTIMATE_DIVISOR);
    }

    /** Starts to discard the request that awaits memory, and returns its error. */
    public CommandException refuseForLackOfMemory() {
        if (lineLength > 0 && remainingArgumentCount == 0) {
            line = new byte[SHORT_LINE_BYTES];
            lineLength = 0;
            discardingLine = true;
        }
        return refuseRequest("OVERLOADED the node's client buffers are full; this attempt was not applied");
    }

    /**
     * Consumes {@code input} up to the end of the next request, and appends to {@code arguments}. Returns false if the request is
     * incomplete; the next call must then get the same {@code arguments}, unless the request is refused meanwhile.
     *
     * @throws CommandException if the request is too large; parsing may continue
     */
    public boolean readRequest(ByteBuf input, Arguments arguments, boolean authenticated) throws ProtocolException {
        List<byte[]> loadedArguments = spilled == null ? null : spilled.findLoadedArguments();
        if (loadedArguments != null) {
            loadedArguments.forEach(arguments::addArgument);
            releaseRequest();
            return true;
        }
        while (input.isReadable() && !isPaused()) {
            if (remainingArgumentBytes > 0) {
                readArgumentBytes(input, arguments);
            } else if (!tryReadShortHeader(input, authenticated) && readLine(input)) {
                handleLine(arguments, authenticated);
            }
            if (remainingArgumentCount == 0 && arguments.getCount() > 0) {
                releaseRequest();
                return true;
            }
        }
        if (spilled != null) {
            spilled.flush();
        }
        return false;
    }

    /** Reads a well-formed count or length that lies within the next eight bytes with one load. Returns false for all other input. */
    private boolean tryReadShortHeader(ByteBuf input, boolean authenticated) throws ProtocolException {
        if (lineLength > 0 || discardingLine || input.readableBytes() < Long.BYTES) {
            return false;
        }
        long word = input.getLongLE(input.readerIndex());
        int number = (int) (word >>> Byte.SIZE & 0xff) - '0';
        if ((byte) word != (remainingArgumentCount > 0 ? '$' : '*') || number < 1 || number > 9) {
            return false;
        }
        int length = 2;
        for (word >>>= 2 * Byte.SIZE; (byte) word >= '0' && (byte) word <= '9'; word >>>= Byte.SIZE) {
            number = 10 * number + (byte) word - '0';
            length++;
        }
        if ((short) word != CRLF_LITTLE_ENDIAN) {
            return false;
        }
        input.skipBytes(length + TERMINATOR_BYTES);
        if (remainingArgumentCount > 0) {
            startArgument(number, authenticated);
        } else {
            startArray(number, authenticated);
        }
        return true;
    }

    /** Returns whether {@code line} is complete. */
    private boolean readLine(ByteBuf input) throws ProtocolException {
        while (input.isReadable()) {
            byte next = input.readByte();
            if (lineLength == 0 && remainingArgumentCount > 0 && next != '$') {
                throw new ProtocolException("expected '$', got '%c'".formatted((char) (next & 0xff)));
            }
            if (discardingLine) {
                discardingLine = next != '\n';
                return false;
            }
            if (next == '\n') {
                return true;
            }
            if (lineLength == line.length) {
                growLine();
            }
            line[lineLength++] = next;
            if (lineLength == MAX_UNRESERVED_BYTES) {
                // An inline command does not announce its length, so it awaits the memory for the longest one.
                awaitedLength = MAX_LINE_BYTES;
                sizeBytes = MAX_LINE_BYTES;
                return false;
            }
        }
        return false;
    }

    private void growLine() throws ProtocolException {
        if (remainingArgumentCount > 0 || line[0] == '*') {
            throw new ProtocolException(
                    remainingArgumentCount > 0 ? "invalid bulk length" : "invalid multibulk length");
        }
        if (line.length >= MAX_LINE_BYTES) {
            throw new ProtocolException("too big inline request");
        }
        line = Arrays.copyOf(line, line.length * 2);
    }

    private void handleLine(Arguments arguments, boolean authenticated) throws ProtocolException {
        int length = lineLength > 0 && line[lineLength - 1] == '\r' ? lineLength - 1 : lineLength;
        lineLength = 0;
        if (remainingArgumentCount > 0) {
            startArgument(Decimals.parseLong(line, 1, length).orElse(-1), authenticated);
        } else if (length > 0 && line[0] == '*') {
            startArray(Decimals.parseLong(line, 1, length).orElse(Long.MAX_VALUE), authenticated);
        } else {
            InlineCommand.splitArguments(line, length).forEach(arguments::addArgument);
            line = new byte[SHORT_LINE_BYTES];
            releaseRequest();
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
            discarding = false;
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
        if (discarding) {
            return;
        }
        awaitedLength = (int) length;
        announcedCount++;
        sizeBytes += length + Arguments.OVERHEAD_BYTES;
        if (sizeBytes > MAX_UNRESERVED_BYTES) {
            checkRequestSize(length);
            paddingBytes += HeapPages.getPaddingBytes(awaitedLength);
        }
    }

    private void checkRequestSize(long argumentLength) {
        if (argumentLength > VersionedValue.MAX_VALUE_BYTES) {
            throw refuseRequest("ERR value must be at most %d bytes, got %d"
                    .formatted(VersionedValue.MAX_VALUE_BYTES, argumentLength));
        }
        // A command that exceeds the whole budget can never succeed, so OVERLOADED would be repeated forever.
        long maxRequestBytes = Math.min(MAX_REQUEST_BYTES, account.getMaxBytes());
        if (sizeBytes > maxRequestBytes) {
            throw refuseRequest("ERR command must be at most %d bytes; split it".formatted(maxRequestBytes));
        }
        if (spilled != null && !spilled.tryReserve(sizeBytes)) {
            throw refuseForLackOfMemory();
        }
    }

    private void readArgumentBytes(ByteBuf input, Arguments arguments) throws ProtocolException {
        if (awaitedLength != NO_ARGUMENT) {
            if (spilled == null) {
                arguments.addArgument(awaitedLength);
            } else {
                spilled.addArgument(awaitedLength);
            }
            awaitedLength = NO_ARGUMENT;
        }
        int remainingPayloadBytes = remainingArgumentBytes - TERMINATOR_BYTES;
        if (remainingPayloadBytes > 0) {
            int byteCount = Math.min(remainingPayloadBytes, input.readableBytes());
            if (discarding) {
                input.skipBytes(byteCount);
            } else if (spilled != null) {
                spilled.fillLastArgument(input, byteCount);
            } else {
                arguments.fillLastArgument(input, remainingPayloadBytes, byteCount);
            }
            remainingArgumentBytes -= byteCount;
        }
        for (; remainingArgumentBytes > 0 && input.isReadable(); remainingArgumentBytes--) {
            if (input.readByte() != (remainingArgumentBytes == TERMINATOR_BYTES ? '\r' : '\n')) {
                throw new ProtocolException("expected CRLF after a bulk string");
            }
        }
        if (remainingArgumentBytes == 0) {
            remainingArgumentCount--;
        }
    }

    private CommandException refuseRequest(String message) {
        releaseRequest();
        discarding = true;
        return new CommandException(message);
    }

    private void releaseRequest() {
        awaitedLength = NO_ARGUMENT;
        sizeBytes = 0;
        paddingBytes = 0;
        account.releaseLazily(reservedBytes);
        reservedBytes = 0;
        announcedCount = 0;
        if (spilled != null) {
            spilled.close();
            spilled = null;
        }
    }
}
