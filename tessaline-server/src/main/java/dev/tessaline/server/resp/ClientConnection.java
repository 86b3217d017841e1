package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.limits.InputQueue;
import dev.tessaline.server.resp.limits.ReadWindow;
import dev.tessaline.server.resp.limits.TimeoutTracker;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.ProtocolException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.resp.protocol.RequestParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the pipelined commands of one client concurrently and writes their replies in request order. Confined to the data
 * loop of its channel.
 *
 * <p>The connection stops reading while too many commands are unanswered or too many replies are unread, so a single fast
 * client is slowed down instead of refused. A client that stalls while it holds memory is disconnected.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_UNANSWERED_KEYS = 1024;
    /** Some clients send a whole pipeline before they read. This is how far their replies may lag. */
    private static final long MAX_BLOCKED_BYTES = 64 << 20;

    private static final long MAX_UNANSWERED_BYTES = 8 << 20;
    private static final long MAX_UNAUTHENTICATED_BYTES = 16 << 10;
    private static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int MAX_MEMORY_POLLS = 500;

    private final ServerState server;
    private final CommandTable commands;
    private final Channel channel;
    private final int loopIndex;
    private final ClientSession session;
    private final BufferBudget.Account account;
    private final RequestParser parser;
    private final ReplyWriter writer;
    private final ReadWindow readWindow = new ReadWindow();
    private final TimeoutTracker timeouts = new TimeoutTracker();
    private final InputQueue inputs;
    private final Queue<Request> requests = new ArrayDeque<>();
    private final Runnable progressTask = this::makeProgress;
    private @Nullable Runnable deferredCommand;
    private int unansweredKeyCount;
    private boolean progressScheduled;
    private boolean dispatchSuspended;
    private boolean closing;
    private boolean receivedInput;
    private int stalledCheckCount;

    ClientConnection(ServerState server, CommandTable commands, Channel channel, int loopIndex) {
        this.server = server;
        this.commands = commands;
        this.channel = channel;
        this.loopIndex = loopIndex;
        this.session = server.createSession();
        this.account = server.getBudget().openAccount();
        this.inputs = new InputQueue(server.getBudget());
        this.parser = new RequestParser(account);
        this.writer = new ReplyWriter(channel, account);
    }

    ClientSession getSession() {
        return session;
    }

    BufferBudget.Account getAccount() {
        return account;
    }

    ReadWindow getReadWindow() {
        return readWindow;
    }

    EventLoop getLoop() {
        return server.getDataLoop(loopIndex);
    }

    ServerState getServer() {
        return server;
    }

    TimeoutTracker getTimeouts() {
        return timeouts;
    }

    /** Returns the coordinator of this connection's loop. */
    KeyValueService getService() {
        return server.getBackend().services().get(loopIndex);
    }

    void addUnansweredKeys(int keyCount) {
        unansweredKeyCount += keyCount;
    }

    /** Runs the newest command, which must have suspended dispatch, once all earlier ones are answered. */
    void runAfterEarlierRequests(Runnable command) {
        deferredCommand = command;
    }

    void closeWithError(Reply error) {
        addRequest(List.of(), 0).complete(error);
        closeAfterReplies();
    }

    /** Holds back later commands, for example while a multi-key command still has keys to submit. */
    void setDispatchSuspended(boolean suspended) {
        dispatchSuspended = suspended;
        scheduleProgress();
    }

    /** Discards the input that has not been dispatched, answers the rest and then closes. */
    void closeAfterReplies() {
        inputs.clear();
        closing = true;
        scheduleProgress();
    }

    /** Closes the connection if this is the {@code maxCheckCount}th call in a row that finds it stalled. */
    void checkStall(int maxCheckCount) {
        boolean sentOutput = writer.pollProgress();
        boolean stalled =
                writer.isBlocked() ? !sentOutput : parser.hasPartialRequest() && inputs.isEmpty() && !receivedInput;
        receivedInput = false;
        stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
        if (stalledCheckCount >= maxCheckCount) {
            server.getMetrics().countStalledConnection();
            var _ = channel.close();
        }
    }

    /** Makes the connection write replies and resume reading, once, after the loop's current batch of work. */
    void scheduleProgress() {
        if (!progressScheduled) {
            progressScheduled = true;
            getLoop().execute(progressTask);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (closing) {
            input.release();
            return;
        }
        receivedInput = true;
        inputs.add(input, server.getClock().getTimeNanos());
        dispatchRequests();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleProgress();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            closing = true;
            scheduleProgress();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeAfterReplies();
        requests.clear();
        writer.discardBacklog();
        account.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("Closing the connection of client {}", channel.remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private void makeProgress() {
        progressScheduled = false;
        if (!channel.isActive()) {
            return;
        }
        writeReplies();
        Runnable command = deferredCommand;
        if (command != null && requests.size() == 1) {
            deferredCommand = null;
            command.run();
        }
        dispatchRequests();
        if (closing && inputs.isEmpty() && requests.isEmpty() && !writer.hasBacklog()) {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void writeReplies() {
        long nowNanos = server.getClock().getTimeNanos();
        while (!requests.isEmpty() && requests.element().getReply() != null) {
            Request request = requests.remove();
            Reply reply = Objects.requireNonNull(request.getReply());
            request.release(nowNanos);
            writer.writeReply(reply, request.isResp3());
            if (reply instanceof Reply.Failure failure) {
                server.getMetrics().countError(failure.code());
            }
        }
        writer.flush();
    }

    private void dispatchRequests() {
        while (!inputs.isEmpty() && !parser.isAwaitingMemory() && canDispatch()) {
            long arrivalNanos = inputs.getFirstArrivalNanos();
            try {
                List<byte[]> arguments = readRequest();
                if (arguments != null) {
                    commands.execute(addRequest(arguments, arrivalNanos));
                } else if (parser.isAwaitingMemory()) {
                    scheduleMemoryPoll(MAX_MEMORY_POLLS);
                }
            } catch (CommandException e) {
                addRequest(List.of(), arrivalNanos).refuse(e);
            } catch (ProtocolException e) {
                closeWithError(e.toReply());
            }
        }
        channel.config()
                .setAutoRead(inputs.isEmpty()
                        || (session.access != ClientSession.Access.NONE
                                && !parser.isAwaitingMemory()
                                && inputs.canReadAhead()));
    }

    private void scheduleMemoryPoll(int remainingPollCount) {
        getLoop().schedule(MEMORY_POLL_INTERVAL, () -> {
            try {
                parser.resume(remainingPollCount == 0 || !channel.isActive());
            } catch (CommandException e) {
                addRequest(List.of(), 0).refuse(e);
            }
            if (parser.isAwaitingMemory()) {
                scheduleMemoryPoll(remainingPollCount - 1);
            } else {
                scheduleProgress();
            }
        });
    }

    private @Nullable List<byte[]> readRequest() throws ProtocolException {
        try {
            return parser.readRequest(inputs.getFirstBytes(), session.access != ClientSession.Access.NONE);
        } finally {
            inputs.removeFirstIfConsumed();
        }
    }

    private Request addRequest(List<byte[]> arguments, long arrivalNanos) {
        Request request = new Request(this, arguments, arrivalNanos);
        requests.add(request);
        return request;
    }

    private boolean canDispatch() {
        if (requests.isEmpty() && !writer.hasBacklog()) {
            return true;
        }
        return !dispatchSuspended
                && unansweredKeyCount < MAX_UNANSWERED_KEYS
                && !readWindow.isFull()
                && account.getUsedBytes() < getMaxBufferedBytes()
                && account.canReserve(0);
    }

    private long getMaxBufferedBytes() {
        if (session.access == ClientSession.Access.NONE) {
            return MAX_UNAUTHENTICATED_BYTES;
        }
        return writer.hasBacklog() ? MAX_BLOCKED_BYTES : MAX_UNANSWERED_BYTES;
    }
}
