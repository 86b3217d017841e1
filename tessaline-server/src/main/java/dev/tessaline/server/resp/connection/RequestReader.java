package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.limits.InputQueue;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.ProtocolException;
import dev.tessaline.server.resp.protocol.RequestParser;
import dev.tessaline.server.resp.protocol.Spiller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Parses the queued input of one connection into pooled requests. An argument for which the client buffers have no room waits for
 * admission like a command. Confined to the connection's loop.
 */
final class RequestReader implements PendingCommand {
    private final ClientConnection connection;
    private final InputQueue inputs;
    private final RequestParser parser;
    private @Nullable Request partialRequest;
    private long receivedBytes;
    private long arrivalNanos;
    private long earliestSendNanos;

    RequestReader(
            ClientConnection connection,
            BufferBudget budget,
            BufferBudget.Account account,
            Spiller spiller,
            RequestParser.KeyLayouts keyLayouts) {
        this.connection = connection;
        this.inputs = new InputQueue(budget, connection.getLoop(), connection::scheduleProgress);
        this.parser = new RequestParser(account, spiller, keyLayouts);
    }

    /** Takes ownership of {@code bytes}. */
    void addInput(ByteBuf bytes, long nowNanos, long inputSendNanos) {
        receivedBytes += bytes.readableBytes();
        inputs.add(bytes, nowNanos, inputSendNanos);
    }

    /** See {@link InputQueue#copySharedInput}. */
    void copySharedInput(ByteBuf bytes) {
        inputs.copySharedInput(bytes);
    }

    void discardInput() {
        inputs.clear();
        parser.discardPartialRequest();
        discardPartialRequest();
    }

    void trimQueue() {
        inputs.trimQueue();
    }

    boolean hasInput() {
        return !inputs.isEmpty() || parser.hasSpilledRequest();
    }

    /** Returns whether a request is incomplete because the client has not sent the rest. */
    boolean isAwaitingClient() {
        return parser.hasPartialRequest() && !hasInput();
    }

    /** Returns whether a request is incomplete and has its memory, so that parsing more of it takes none. */
    boolean hasReservedRequest() {
        return parser.getReservedBytes() > 0;
    }

    long getReservedBytes() {
        return parser.getReservedBytes();
    }

    /** Returns all the bytes that the client has sent. */
    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Moves a request that waits only for its client to the file, if that has room. */
    void spillPartialRequest() {
        if (partialRequest != null && isAwaitingClient() && !parser.isPaused()) {
            var _ = parser.trySpill(partialRequest.getRawArguments());
        }
    }

    void enableReadAhead() {
        inputs.enableReadAhead();
    }

    /** With {@code probing}, input is read ahead although the parser may not stand still. */
    boolean canReadAhead(boolean probing) {
        return !parser.isPaused() && (probing ? inputs.hasRoomForReadAhead() : inputs.canReadAhead());
    }

    /**
     * Parses up to one buffer of input. Returns the next request, or null if it is incomplete.
     *
     * @throws CommandException if the request does not fit; parsing may continue
     */
    @Nullable
    Request readRequest(boolean authenticated) throws ProtocolException {
        Request request = partialRequest;
        if (request == null) {
            request = connection.getAdmission().getLoop().requestPool().acquire();
        } else {
            partialRequest = null;
        }
        boolean needsInput = !parser.hasSpilledRequest();
        if (needsInput) {
            arrivalNanos = inputs.getFirstArrivalNanos();
        }
        if (!parser.hasPartialRequest()) {
            earliestSendNanos = inputs.getFirstEarliestSendNanos();
        }
        try {
            ByteBuf input = needsInput ? inputs.getFirstBytes() : Unpooled.EMPTY_BUFFER;
            if (parser.readRequest(input, request.getRawArguments(), authenticated)) {
                return request;
            }
        } catch (CommandException | ProtocolException refusal) {
            request.discard(connection.getAdmission().getLoop());
            throw refusal;
        } finally {
            if (needsInput) {
                inputs.removeFirstIfConsumed();
            }
        }
        partialRequest = request;
        if (!parser.hasPartialRequest()) {
            discardPartialRequest();
        }
        if (parser.isPaused()) {
            connection.getAdmission().addCommand(this);
        }
        return null;
    }

    /** Discards up to one buffer of input, and waits for no memory. Returns whether that has dropped a request, which needs a reply. */
    boolean skipRequest() throws ProtocolException {
        if (parser.isPaused()) {
            connection.getAdmission().removeCommand(this);
            var _ = parser.refuseForLackOfMemory();
            discardPartialRequest();
            return true;
        }
        try {
            Request request = readRequest(true);
            if (request == null) {
                return parser.isPaused() && skipRequest();
            }
            request.discard(connection.getAdmission().getLoop());
            return true;
        } catch (CommandException _) {
            return true;
        }
    }

    @Override
    public Progress startNextPart(long nowNanos) {
        try {
            if (parser.isPaused()
                    && !parser.tryResume(Objects.requireNonNull(partialRequest).getRawArguments(), isOldest())) {
                return Progress.AWAITING_ROOM;
            }
        } catch (CommandException e) {
            refuseRequest(e);
        }
        connection.getAdmission().removeCommand(this);
        return Progress.STARTED;
    }

    @Override
    public void refuse(RequestException cause) {
        CommandException refusal = parser.refuseForLackOfMemory();
        refuseRequest(
                cause.getKind() == RequestException.Kind.NOQUORUM
                        ? new CommandException(cause.getKind() + " " + cause.getMessage())
                        : refusal);
    }

    @Override
    public long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return service.getCountedWaitNanos(connection.getSocket().getEarliestArrivalNanos(arrivalNanos), nowNanos);
    }

    /** The request that is being parsed follows all others. */
    @Override
    public long getSequenceNumber() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean canUndoLaterWrite() {
        return false;
    }

    /** Returns when the input that was parsed last arrived. */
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
        return connection.isOldest(null);
    }

    private void refuseRequest(CommandException cause) {
        discardPartialRequest();
        connection.addEmptyRequest().refuse(cause);
    }

    private void discardPartialRequest() {
        if (partialRequest != null) {
            partialRequest.discard(connection.getAdmission().getLoop());
            partialRequest = null;
        }
    }
}
