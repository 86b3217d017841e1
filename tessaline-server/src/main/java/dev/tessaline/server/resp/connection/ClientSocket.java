package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.server.resp.limits.TurnScheduler;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.transport.DirectSocketChannel;
import dev.tessaline.server.transport.TurnPacer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the events of a client's channel to its {@link ClientConnection}, and decides when the channel reads and when it closes. A
 * client that stalls while it holds memory is disconnected. Confined to the data loop of the channel.
 */
public final class ClientSocket extends ChannelInboundHandlerAdapter implements DirectSocketChannel.InputHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSocket.class);
    private static final Duration DRAIN_READ_DURATION = Duration.ofMillis(20);
    private static final long MIN_SUSPENSION_NANOS = Duration.ofMillis(100).toNanos();
    /** The time to read the input that has piled up during a long suspension or silence. */
    private static final long BACKLOG_READ_NANOS = Duration.ofMillis(300).toNanos();

    private static final Duration MAX_LINGER_DURATION = Duration.ofSeconds(5);

    /** A pipeline that is being refused has ended if no input arrives for this long. */
    private static final Duration QUIET_DURATION = Duration.ofMillis(500);

    /** The kernel sends this much at once, without waiting for the client. */
    private static final int MAX_IMMEDIATE_OUTPUT_BYTES = 4 << 10;

    /** A stalled client may send input that is refused for this many further checks. */
    private static final int MAX_REFUSED_INPUT_CHECKS = 5;

    private final ServerState server;
    private final ClientConnection connection;
    private final Channel channel;
    private final TurnScheduler.Registration task;
    private final PauseDetector pauses;
    private final TurnPacer pacer;
    private final RequestReader reader;
    private final ReplyWriter writer;
    private final ClientProbe probe;
    private long suspensionStartNanos;
    /** Input that is read before the end may have waited in the socket since the start. */
    private long backlogStartNanos;

    private long backlogEndNanos;
    private long lastInputNanos;
    private long lastOutputNanos;
    private long observedOutputBytes;
    /** The earliest send time of the current burst of input; see {@link #estimateSendNanos}. */
    private long burstStartNanos;

    private long burstEndNanos;
    /** A client that repeats refused commands must get a new connection, so its input is awaited only until then. */
    private OptionalLong refusalEndNanos = OptionalLong.empty();

    private boolean quietCheckScheduled;
    private boolean awaitingFirstReply;
    private boolean autoRead = true;
    private boolean closing;
    private boolean outputEnded;
    private boolean receivedInput;
    private int stalledCheckCount;

    ClientSocket(
            ServerState server,
            ClientConnection connection,
            Channel channel,
            TurnScheduler.Registration task,
            DataLoop loop,
            RequestReader reader,
            ReplyWriter writer) {
        this.server = server;
        this.connection = connection;
        this.channel = channel;
        this.task = task;
        this.pauses = loop.pauses();
        this.pacer = loop.eventLoop().getPacer();
        this.reader = reader;
        this.writer = writer;
        this.probe = new ClientProbe(connection, channel, server.getClock(), pauses, server.getRequestTimeout());
        this.backlogEndNanos = server.getClock().getTimeNanos();
        this.backlogStartNanos = backlogEndNanos;
        // The wait in the accept queue counts as a silence, since the first input may be that old.
        this.lastInputNanos = backlogEndNanos - probe.measureAcceptDelayNanos();
        this.lastOutputNanos = backlogEndNanos;
        this.burstStartNanos = backlogEndNanos;
        this.burstEndNanos = backlogEndNanos;
    }

    boolean isOpen() {
        return channel instanceof DirectSocketChannel direct ? direct.isConnected() : channel.isActive();
    }

    /** Returns the earliest time at which input that was read at {@code readNanos} may have arrived while reading was suspended. */
    long getEarliestArrivalNanos(long readNanos) {
        return readNanos - backlogEndNanos < 0 && backlogStartNanos - readNanos < 0 ? backlogStartNanos : readNanos;
    }

    /** Returns whether a command with {@code earliestSendNanos} may be older than the request timeout. */
    boolean mayBeLate(long earliestSendNanos, long nowNanos) {
        return pauses.mayPrecedeTimeStep(earliestSendNanos)
                || nowNanos - earliestSendNanos > server.getRequestTimeout().toNanos();
    }

    ClientProbe getProbe() {
        return probe;
    }

    private boolean hasEndOfInput() {
        return ((DuplexChannel) channel).isInputShutdown();
    }

    /** Resumes or suspends reading, and closes a closing connection that has answered everything. */
    void finishSlice(long nowNanos) {
        if (writer.getWrittenBytes() != observedOutputBytes) {
            observedOutputBytes = writer.getWrittenBytes();
            awaitingFirstReply = false;
            lastOutputNanos = nowNanos;
            probe.recordOutput(nowNanos);
        }
        updateAutoRead();
        if ((closing || hasRefusedInputEnded(nowNanos))
                && !outputEnded
                && !reader.hasInput()
                && connection.hasWrittenAllReplies()) {
            closing = true;
            outputEnded = true;
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
                if (tls == null || !needsLinger()) {
                    closeOrLinger();
                } else {
                    var _ = tls.closeOutbound().addListener(_ -> closeOrLinger());
                }
            });
        }
    }

    /** Returns whether the connection refuses its input, and has waited long enough for the rest of the pipeline. */
    private boolean hasRefusedInputEnded(long nowNanos) {
        if (!connection.isRefusingInput() || reader.hasInput() || !connection.hasWrittenAllReplies()) {
            return false;
        }
        if (refusalEndNanos.isEmpty()) {
            refusalEndNanos = OptionalLong.of(nowNanos + MAX_LINGER_DURATION.toNanos());
        }
        if (nowNanos - refusalEndNanos.getAsLong() >= 0
                || (!reader.isAwaitingClient() && nowNanos - lastInputNanos >= QUIET_DURATION.toNanos())) {
            return true;
        }
        if (!quietCheckScheduled) {
            quietCheckScheduled = true;
            connection.getLoop().schedule(QUIET_DURATION, () -> {
                quietCheckScheduled = false;
                task.runSoon();
            });
        }
        return false;
    }

    /** The kernel answers input on a closed socket with a reset, and discards the replies that it has not sent yet. */
    private boolean needsLinger() {
        return writer.getWrittenBytes() > MAX_IMMEDIATE_OUTPUT_BYTES && !hasEndOfInput();
    }

    /** Ends the output, and goes on discarding input until the client closes too. */
    private void closeOrLinger() {
        if (needsLinger()) {
            var _ = ((DuplexChannel) channel).shutdownOutput();
            Cancellable timer = connection.getLoop().schedule(MAX_LINGER_DURATION, this::closeImmediately);
            var _ = channel.closeFuture().addListener(_ -> timer.cancel());
        } else {
            var _ = channel.close();
        }
    }

    /** Discards the input that has not been dispatched, answers the rest and then closes. */
    public void closeAfterReplies() {
        reader.discardInput();
        closeAfterInput();
    }

    boolean isClosing() {
        return closing || !isOpen();
    }

    /** Answers the commands that have arrived, also those that are still in the socket buffer, and then closes. */
    public void drain() {
        if (autoRead && connection.getUnansweredCount() == 0) {
            closeAfterInput();
            return;
        }
        reader.enableReadAhead();
        updateAutoRead();
        connection.getLoop().schedule(DRAIN_READ_DURATION, this::closeAfterInput);
    }

    private void closeAfterInput() {
        closing = true;
        task.runSoon();
    }

    /** Discards the input first, because the channel stays open until TLS has flushed its closing alert. */
    public void closeImmediately() {
        closeAfterReplies();
        var _ = channel.close();
    }

    /**
     * Closes the connection if this is the {@code maxCheckCount}th call in a row that finds it stalled. If its input waits, the client
     * may be unable to read before it has sent the rest. That is refused instead, and the client has until the first call after its input has ended to read.
     */
    public void checkStall(int maxCheckCount) {
        if (((DuplexChannel) channel).isOutputShutdown()) {
            return;
        }
        boolean sentOutput = writer.pollProgress();
        boolean awaitsClient = reader.isAwaitingClient();
        TlsRecordTracker tlsRecords = channel.pipeline().get(TlsRecordTracker.class);
        if (tlsRecords != null) {
            receivedInput |= tlsRecords.pollInput();
            awaitsClient |= tlsRecords.hasPartialRecord() && !reader.hasInput();
        }
        boolean stalled = writer.isBlocked() ? !sentOutput : awaitsClient && !receivedInput;
        int graceCheckCount = connection.isRefusingInput() && receivedInput ? MAX_REFUSED_INPUT_CHECKS : 0;
        receivedInput = false;
        stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
        if (stalledCheckCount >= maxCheckCount + graceCheckCount && !connection.tryRefuseRemainingInput()) {
            server.getMetrics().countStalledConnection();
            var _ = channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        handleInput((ByteBuf) message);
        updateAutoRead();
    }

    @Override
    public void handleSharedInput(ByteBuf input) {
        try {
            handleInput(input.retain());
        } finally {
            reader.copySharedInput(input);
        }
        updateAutoRead();
    }

    /** Takes ownership of {@code input}. */
    private void handleInput(ByteBuf input) {
        if (closing) {
            input.release();
            return;
        }
        receivedInput = true;
        probe.recordInput();
        long arrivalNanos = server.getClock().getTimeNanos();
        pacer.recordInput(connection.getUnansweredCount() > 0, arrivalNanos - lastOutputNanos);
        pauses.recordRun(arrivalNanos);
        reader.addInput(input, arrivalNanos, estimateSendNanos(arrivalNanos));
        lastInputNanos = arrivalNanos;
        task.runNow(arrivalNanos);
    }

    /**
     * Returns the earliest time at which the client may have sent the input that is read at {@code readNanos}. The network may have held it
     * during a silence of the connection. The kernel of a client that has closed its socket transmits its send buffer until it receives a
     * reply, so all input until {@code BACKLOG_READ_NANOS} after the last read before that reply is one burst, with one send time.
     */
    private long estimateSendNanos(long readNanos) {
        boolean followsSilence =
                readNanos - lastInputNanos > server.getRequestTimeout().toNanos() / 3;
        if (followsSilence) {
            probe.recordSilence();
        }
        if (!awaitingFirstReply && (followsSilence || readNanos - burstEndNanos >= 0)) {
            awaitingFirstReply = true;
            burstStartNanos = followsSilence ? lastInputNanos : readNanos;
        }
        if (awaitingFirstReply) {
            burstEndNanos = readNanos + BACKLOG_READ_NANOS;
        }
        burstStartNanos += Math.min(0, getEarliestArrivalNanos(readNanos) - burstStartNanos);
        burstStartNanos += Math.min(0, pauses.getEarliestArrivalNanos(readNanos) - burstStartNanos);
        return burstStartNanos;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        task.runSoon();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && ((DuplexChannel) channel).isOutputShutdown()) {
            var _ = channel.close();
        } else if (event instanceof ChannelInputShutdownEvent) {
            long nowNanos = server.getClock().getTimeNanos();
            pauses.recordRun(nowNanos);
            if (connection.getUnansweredCount() == 1
                    && !reader.hasInput()
                    && !mayBeLate(reader.getEarliestSendNanos(), nowNanos)) {
                probe.recordEarlyClose();
            }
            closeAfterInput();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeAfterReplies();
        connection.releaseCommands();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("Closing the connection of client {}", channel.remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private void updateAutoRead() {
        // A closing connection discards its input, since unread bytes would turn the close into a reset.
        boolean newAutoRead = closing
                || !reader.hasInput()
                || (connection.getSession().isAuthenticated() && reader.canReadAhead(probe.isRunning()));
        if (newAutoRead != autoRead) {
            autoRead = newAutoRead;
            channel.config().setAutoRead(autoRead);
            long nowNanos = server.getClock().getTimeNanos();
            if (!autoRead) {
                suspensionStartNanos = nowNanos;
            } else if (nowNanos - suspensionStartNanos >= MIN_SUSPENSION_NANOS) {
                // Input of the last backlog that still waits in the node keeps its date.
                if (suspensionStartNanos - backlogEndNanos >= 0 && reader.getArrivalNanos() - backlogEndNanos >= 0) {
                    backlogStartNanos = suspensionStartNanos;
                }
                backlogEndNanos = nowNanos + BACKLOG_READ_NANOS;
            }
        }
    }
}
