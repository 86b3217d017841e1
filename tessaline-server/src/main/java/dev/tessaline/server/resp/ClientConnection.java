package dev.tessaline.server.resp;

import dev.tessaline.core.runtime.EventLoop;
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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.Stream;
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
final class ClientConnection extends ChannelInboundHandlerAdapter {
    /** One connection can then carry 100,000 commands per second that take 160 ms each. */
    static final int MAX_UNANSWERED_COMMANDS = 16 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    /** Some clients send a whole pipeline before they read. This is how far their replies may lag. */
    private static final long MAX_BUFFERED_BYTES = 64 << 20;

    private static final long MAX_UNAUTHENTICATED_BYTES = 16 << 10;
    private static final Duration DRAIN_READ_DURATION = Duration.ofMillis(20);
    /** A step of a command on keys takes about as long as four clock reads. */
    private static final int SHORT_STEPS_PER_CLOCK_READ = 32;

    private final ServerState server;
    private final CommandTable commands;
    private final Channel channel;
    private final DataLoop loop;
    private final ClientSession session;
    private final TurnScheduler.Registration task;
    private final BufferBudget.Account account;
    private final RequestReader reader;
    private final ReplyWriter writer;
    private final CommandAdmission admission;
    private final Redirector redirector;
    private final ArrayDeque<UnansweredCommand> requests = new ArrayDeque<>();
    private @Nullable Request blockingRequest;
    private long requestCount;
    /** The requests from this sequence number on include no write and no scan. */
    private long firstRestartableNumber;

    private long nowNanos;
    private int stepsUntilClockRead;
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
        this.task = loop.scheduler().registerTask(this::runSlice);
        this.account = server.getBudget().openAccount(() -> getLoop().execute(this::scheduleProgress));
        this.reader = new RequestReader(this, server.getBudget(), account);
        this.writer = new ReplyWriter(channel, account, loop.encoder(), chunkBytes);
        this.admission = new CommandAdmission(server, loop, account, task::runSoon);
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

    CommandAdmission getAdmission() {
        return admission;
    }

    int getUnansweredCount() {
        return requests.size();
    }

    /** Returns whether the channel has every reply before that of {@code request}. Null stands for the next request. */
    boolean isOldest(@Nullable UnansweredCommand request) {
        return Objects.equals(request, requests.peek()) && !writer.hasBacklog();
    }

    /** Refuses the command that is being dispatched if the client should send it to another node. */
    void checkRedirect(long firstKeyToken, Redirector.Effect effect) {
        String redirect =
                redirector.findRedirect(firstKeyToken, effect, requests.size() - 1, reader.hasInput(), nowNanos);
        if (redirect != null) {
            throw new CommandException(redirect);
        }
    }

    /** Starts the read {@code first} and all later ones again, unless that would reorder them with another command. */
    boolean tryRestartReads(UnansweredCommand first) {
        if (first.getSequenceNumber() < firstRestartableNumber) {
            return false;
        }
        admission.prependReads(requests.stream()
                .filter(request -> request.getSequenceNumber() >= first.getSequenceNumber())
                .flatMap(request -> Stream.ofNullable(request.restartRead()))
                .toList());
        return true;
    }

    /** Holds back later commands until {@code request} is answered. */
    void suspendDispatchUntilComplete(Request request) {
        blockingRequest = request;
    }

    void closeWithError(Reply error) {
        addEmptyRequest().complete(error);
        closeAfterReplies();
    }

    /** Discards the input that has not been dispatched, answers the rest and then closes. */
    void closeAfterReplies() {
        reader.discardInput();
        closeAfterInput();
    }

    /** Answers the commands that have arrived, also those that are still in the socket buffer, and then closes. */
    void drain() {
        if (channel.config().isAutoRead() && requests.isEmpty()) {
            closeAfterInput();
            return;
        }
        reader.enableReadAhead();
        updateAutoRead();
        getLoop().schedule(DRAIN_READ_DURATION, this::closeAfterInput);
    }

    private void closeAfterInput() {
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
        boolean stalled = writer.isBlocked() ? !sentOutput : reader.isAwaitingClient() && !receivedInput;
        receivedInput = false;
        stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
        if (stalledCheckCount >= maxCheckCount) {
            server.getMetrics().countStalledConnection();
            var _ = channel.close();
        }
    }

    /** Makes the connection write replies and resume reading, once, after the loop's current batch of work. */
    void scheduleProgress() {
        task.runSoon();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (closing) {
            input.release();
            return;
        }
        receivedInput = true;
        long arrivalNanos = server.getClock().getTimeNanos();
        reader.addInput(input, arrivalNanos);
        task.runNow(arrivalNanos);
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
        requests.forEach(UnansweredCommand::abandon);
        requests.clear();
        blockingRequest = null;
        admission.discardCommands();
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

    /** Queues a request without arguments, which carries an error that belongs to no complete command. */
    Request addEmptyRequest() {
        return addRequest(loop.requestPool().acquire());
    }

    /** Replaces the request that is being dispatched by {@code command}, and its reservation by {@code sizeBytes}. */
    void replaceLastRequest(SingleKeyCommand command, int sizeBytes) {
        ((Request) requests.removeLast()).returnToPool(sizeBytes);
        requests.add(command);
    }

    private Request addRequest(Request request) {
        request.begin(this, requestCount++, reader.getArrivalNanos());
        requests.add(request);
        return request;
    }

    private boolean runSlice(long startNanos, long endNanos) {
        if (!channel.isActive()) {
            return false;
        }
        nowNanos = startNanos;
        boolean progressed;
        boolean hadBacklog;
        try {
            progressed = runSteps(endNanos);
        } finally {
            // Output that stayed in the loop's encoder would reach another client.
            hadBacklog = writer.hasBacklog();
            writer.flush();
        }
        loop.latencies().flush();
        account.returnSurplus();
        updateAutoRead();
        if (closing && !reader.hasInput() && requests.isEmpty() && !writer.hasBacklog()) {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
        // The end of a backlog can unblock dispatch without any event of the channel.
        return progressed || writer.canWriteMore() || (hadBacklog && !writer.hasBacklog());
    }

    /** Returns whether the time ended before the work. */
    private boolean runSteps(long endNanos) {
        stepsUntilClockRead = SHORT_STEPS_PER_CLOCK_READ;
        while (writeNextReply() || admission.startNextPart(nowNanos) || dispatchNextRequest()) {
            if (--stepsUntilClockRead <= 0) {
                stepsUntilClockRead = SHORT_STEPS_PER_CLOCK_READ;
                nowNanos = server.getClock().getTimeNanos();
                if (nowNanos - endNanos >= 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Writes the next reply or a part of it. Returns false if none is ready. */
    private boolean writeNextReply() {
        UnansweredCommand request = requests.peek();
        if (request == null || !request.isComplete()) {
            return false;
        }
        if (!writer.hasPartialReply()) {
            request.writeReply(writer, server.getMetrics());
        } else if (writer.isBlocked() && !canBufferMore()) {
            return false;
        } else {
            writer.continueReply();
            stepsUntilClockRead = 0;
        }
        if (!writer.hasPartialReply()) {
            if (request.equals(blockingRequest)) {
                blockingRequest = null;
            }
            requests.remove().recycle(commands.getSlowLog(), nowNanos);
        }
        return true;
    }

    /** Parses and runs the next command, or a part of it. Returns false if there is none, or it has to wait. */
    private boolean dispatchNextRequest() {
        if (!reader.hasInput() || !canDispatch()) {
            return false;
        }
        try {
            Request request = reader.readRequest(isAuthenticated());
            if (request != null) {
                executeRequest(addRequest(request));
            }
        } catch (CommandException e) {
            addEmptyRequest().refuse(e);
        } catch (ProtocolException e) {
            closeWithError(e.toReply());
        }
        return true;
    }

    private void executeRequest(Request request) {
        commands.execute(request);
        if (!request.isDataCommand()) {
            stepsUntilClockRead = 0;
        } else if (!request.getCommand().isKeyRead()) {
            firstRestartableNumber = requestCount;
        }
    }

    private void updateAutoRead() {
        // A closing connection discards its input, since unread bytes would turn the close into a reset.
        boolean autoRead = closing || !reader.hasInput() || (isAuthenticated() && reader.canReadAhead());
        if (autoRead != channel.config().isAutoRead()) {
            channel.config().setAutoRead(autoRead);
        }
    }

    private boolean isAuthenticated() {
        return session.access != ClientSession.Access.NONE;
    }

    private boolean canDispatch() {
        return !admission.hasPendingCommand()
                && (isOldest(null)
                        || (blockingRequest == null && requests.size() < MAX_UNANSWERED_COMMANDS && canBufferMore()));
    }

    private boolean canBufferMore() {
        long maxBytes = isAuthenticated() ? MAX_BUFFERED_BYTES : MAX_UNAUTHENTICATED_BYTES;
        return account.getUsedBytes() < maxBytes && account.hasRoomForCommand();
    }
}
