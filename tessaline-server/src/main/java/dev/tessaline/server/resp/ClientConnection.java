package dev.tessaline.server.resp;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.diagnostics.HotKeyMonitor;
import dev.tessaline.server.resp.limits.RequestReader;
import dev.tessaline.server.resp.limits.TurnScheduler;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.ProtocolException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the pipelined commands of one client concurrently and writes their replies in request order. Confined to the data
 * loop of its channel.
 *
 * <p>The work is done in short steps, for as long as the loop's {@link TurnScheduler} allows. The connection stops reading while
 * a command waits for room, too many are unanswered or too many replies are unread, so a fast client is slowed down instead of
 * refused. A client that stalls while it holds memory is disconnected.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements TurnScheduler.Task {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_UNANSWERED_COMMANDS = 1024;
    /** Some clients send a whole pipeline before they read. This is how far their replies may lag. */
    private static final long MAX_BLOCKED_BYTES = 64 << 20;

    private static final long MAX_UNANSWERED_BYTES = 8 << 20;
    private static final long MAX_UNAUTHENTICATED_BYTES = 16 << 10;

    private final ServerState server;
    private final CommandTable commands;
    private final Channel channel;
    private final ServerState.DataLoop loop;
    private final ClientSession session;
    private final BufferBudget.Account account;
    private final RequestReader reader;
    private final ReplyWriter writer;
    private final OperationRunner operations;
    private final Redirector redirector;
    private final Queue<Request> requests = new ArrayDeque<>();
    private final Runnable progressTask = this::makeProgress;
    private @Nullable Request blockingRequest;
    private Cancellable blockingWait = () -> {};
    private boolean progressScheduled;
    private boolean closing;
    private boolean receivedInput;
    private int stalledCheckCount;

    /** {@code chunkBytes} is the most that one read or write of the socket transfers. */
    ClientConnection(ServerState server, CommandTable commands, Channel channel, int loopIndex, int chunkBytes) {
        this.server = server;
        this.commands = commands;
        this.channel = channel;
        this.loop = server.getDataLoop(loopIndex);
        this.session = server.createSession(channel);
        this.account = server.getBudget().openAccount();
        this.reader = new RequestReader(server.getBudget(), account, loop.eventLoop(), this::scheduleProgress);
        this.writer = new ReplyWriter(channel, account, chunkBytes);
        this.operations = new OperationRunner(server, loop, account, this::scheduleProgress);
        this.redirector = new Redirector(server, session);
    }

    ClientSession getSession() {
        return session;
    }

    BufferBudget.Account getAccount() {
        return account;
    }

    EventLoop getLoop() {
        return loop.eventLoop();
    }

    OperationRunner getOperations() {
        return operations;
    }

    /** Refuses the command that is being dispatched if the client should send it to another node. */
    void checkRedirect(long firstKeyToken, Redirector.Effect effect) {
        String redirect = redirector.findRedirect(
                firstKeyToken,
                effect,
                requests.size() - 1,
                reader.hasInput(),
                server.getClock().getTimeNanos());
        if (redirect != null) {
            throw new CommandException(redirect);
        }
    }

    HotKeyMonitor getHotKeys() {
        return loop.hotKeys();
    }

    int getUnansweredCount() {
        return requests.size();
    }

    boolean isNextReply(Request request) {
        return request.equals(requests.peek());
    }

    void closeWithError(Reply error) {
        addRequest(List.of(), 0).complete(error);
        closeAfterReplies();
    }

    /** Holds back later commands until {@code request} is answered. */
    void suspendDispatchUntilComplete(Request request) {
        blockingRequest = request;
    }

    /** Also cancels {@code wait} if the connection closes first. */
    void suspendDispatchUntilComplete(Request request, Cancellable wait) {
        blockingRequest = request;
        blockingWait = wait;
    }

    /** Discards the input that has not been dispatched, answers the rest and then closes. */
    void closeAfterReplies() {
        reader.discardInput();
        closeAfterInput();
    }

    /** Answers the commands that have arrived, and then closes. */
    void closeAfterInput() {
        closing = true;
        scheduleProgress();
    }

    /** Discards the input first, because the channel stays open until TLS has flushed its closing alert. */
    void closeImmediately() {
        closeAfterReplies();
        var _ = channel.close();
    }

    /** Closes the connection if this is the {@code maxCheckCount}th call in a row that finds it stalled. */
    void checkStall(int maxCheckCount) {
        boolean sentOutput = writer.pollProgress();
        boolean stalled =
                writer.isBlocked() ? !sentOutput : reader.hasPartialRequest() && !reader.hasInput() && !receivedInput;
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
        reader.addInput(input, server.getClock().getTimeNanos());
        loop.scheduler().runTask(this);
        updateAutoRead();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleProgress();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            closeAfterInput();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeAfterReplies();
        requests.clear();
        operations.discardGroup();
        blockingWait.cancel();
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
        loop.scheduler().runTask(this);
    }

    @Override
    public boolean runUntil(long endNanos) {
        if (!channel.isActive()) {
            return false;
        }
        long nowNanos = server.getClock().getTimeNanos();
        boolean progressed;
        do {
            progressed = writeNextReply(nowNanos)
                    || operations.startNextOperation(nowNanos)
                    || dispatchNextRequest(nowNanos);
            nowNanos = server.getClock().getTimeNanos();
        } while (progressed && nowNanos - endNanos < 0);
        boolean hadBacklog = writer.hasBacklog();
        writer.flush();
        updateAutoRead();
        if (closing && !reader.hasInput() && requests.isEmpty() && !writer.hasBacklog()) {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
        // The end of a backlog can unblock dispatch without any event of the channel.
        return progressed || writer.canWriteMore() || (hadBacklog && !writer.hasBacklog());
    }

    /** Writes the next reply or a part of it. Returns false if none is ready. */
    private boolean writeNextReply(long nowNanos) {
        Request request = requests.peek();
        Reply result = request == null ? null : request.getReply();
        if (request == null || result == null || (writer.hasPartialReply() && writer.isBlocked() && !canBufferMore())) {
            return false;
        }
        if (writer.hasPartialReply()) {
            writer.continueReply();
        } else {
            writer.writeReply(result, request.isResp3());
            if (result instanceof Reply.Failure failure) {
                server.getMetrics().countError(failure.code());
            }
        }
        if (!writer.hasPartialReply()) {
            requests.remove().release(nowNanos);
            commands.getSlowLog().recordIfSlow(request, nowNanos);
            if (request.equals(blockingRequest)) {
                blockingRequest = null;
                blockingWait = () -> {};
            }
        }
        return true;
    }

    /** Parses and runs the next command, or a part of it. Returns false if there is none, or it has to wait. */
    private boolean dispatchNextRequest(long nowNanos) {
        if (!reader.canReadRequest() || !canDispatch()) {
            return false;
        }
        long arrivalNanos = reader.getArrivalNanos();
        try {
            List<byte[]> arguments = reader.readRequest(isAuthenticated());
            if (arguments != null) {
                commands.execute(addRequest(arguments, arrivalNanos));
            }
        } catch (CommandException e) {
            addRequest(List.of(), arrivalNanos).refuse(e);
        } catch (ProtocolException e) {
            closeWithError(e.toReply());
        }
        operations.startNextOperation(nowNanos);
        return true;
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(!reader.hasInput() || (isAuthenticated() && reader.canReadAhead()));
    }

    private boolean isAuthenticated() {
        return session.access != ClientSession.Access.NONE;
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
        return blockingRequest == null
                && !operations.hasUnstartedOperation()
                && requests.size() < MAX_UNANSWERED_COMMANDS
                && canBufferMore();
    }

    private boolean canBufferMore() {
        return account.getUsedBytes() < getMaxBufferedBytes() && account.hasRoomForCommand();
    }

    private long getMaxBufferedBytes() {
        if (!isAuthenticated()) {
            return MAX_UNAUTHENTICATED_BYTES;
        }
        return writer.isBlocked() ? MAX_BLOCKED_BYTES : MAX_UNANSWERED_BYTES;
    }
}
