package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.limits.TurnScheduler;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.ProtocolException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.resp.protocol.Spiller;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.session.TransactionState.Watch;
import dev.tessaline.server.resp.slots.MapSubscription;
import dev.tessaline.server.resp.slots.Redirector;
import dev.tessaline.server.transport.DirectSocketChannel;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the pipelined commands of one client concurrently and writes their replies in request order. Confined to the data
 * loop of its channel.
 *
 * <p>The work is done in short steps, for as long as the loop's {@link TurnScheduler} allows. The connection stops reading while
 * a command waits for room, too many are unanswered or too many replies are unread, so a fast client is slowed down instead of
 * refused. If it sends its whole pipeline before it reads, the {@link SlowClientMonitor} moves the replies to a file. Beyond the limit of
 * that, it would block for good; see {@link #tryRefuseRemainingInput}.
 */
public final class ClientConnection {
    /** One connection can then carry 100,000 commands per second that take 160 ms each. */
    static final int MAX_UNANSWERED_COMMANDS = 16 << 10;

    private static final long MAX_BUFFERED_BYTES = 64 << 20;

    private static final long MAX_UNAUTHENTICATED_BYTES = 16 << 10;
    /** A step of a command on keys takes about as long as four clock reads. */
    private static final int SHORT_STEPS_PER_CLOCK_READ = 32;

    private static final int PREFETCH_REPLY_COUNT = 32;

    /** Bounds the heap that one check for a restart takes. */
    private static final int MAX_COMPARED_WRITE_COUNT = 64 << 10;

    private static final Reply UNREAD_REPLIES_ERROR = Reply.ofError(
            "OVERLOADED the client buffers have no room for more unread replies; split the pipeline; this attempt was not applied");

    private final ServerState server;
    private final CommandDispatcher dispatcher;
    private final ClientSocket socket;
    private final DataLoop loop;
    private final ClientSession session;
    private final TurnScheduler.Registration task;
    private final BufferBudget.Account account;
    private final RequestReader reader;
    private final ReplyWriter writer;
    private final CommandAdmission admission;
    private final SlowClientMonitor monitor;
    private @Nullable Redirector redirector;
    private @Nullable MapSubscription subscription;
    private boolean mapPushDeferred;
    private ArrayDeque<UnansweredCommand> requests = new ArrayDeque<>();
    private @Nullable UnansweredCommand blockingRequest;
    private long requestCount;
    /** No read before this sequence number may start again: a scan follows it, or it or a later read precedes a write of its key. */
    private long firstRestartableNumber;

    /** The sequence number of the last command that reads a value, as a conditional write does too. */
    private long lastReadNumber = -1;

    /** The sequence number of the first write that reads a value, whose size nothing predicts. */
    private long firstUpdateNumber = -1;

    private boolean refusingInput;
    /** The refused commands that follow {@code requests}. Their replies are equal, so they take no memory until they are written. */
    private long unwrittenRefusalCount;

    private boolean ranSinceTrim;
    private long nowNanos;
    private int stepsUntilClockRead;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private int prefetchSink;

    /** {@code chunkBytes} is the most that one read or write of the socket transfers. */
    public ClientConnection(
            ServerState server, CommandDispatcher dispatcher, Channel channel, int loopIndex, int chunkBytes) {
        this.server = server;
        this.dispatcher = dispatcher;
        this.loop = server.getDataLoop(loopIndex);
        this.session = server.createSession(channel);
        this.task = loop.scheduler().registerTask(this::runSlice);
        this.account = server.getBudget().openAccount(() -> getLoop().execute(this::scheduleProgress));
        var spiller = new Spiller(server.getSpillFile(), loop.eventLoop(), task::runSoon);
        this.reader = new RequestReader(this, server.getBudget(), account, spiller, dispatcher);
        this.writer = new ReplyWriter(channel, account, spiller, loop.encoder(), chunkBytes);
        this.monitor = new SlowClientMonitor(server, this, reader, writer);
        this.socket = new ClientSocket(server, this, channel, task, loop, reader, writer);
        this.admission = new CommandAdmission(server, loop, socket, account, task::runSoon);
        if (channel instanceof DirectSocketChannel direct) {
            var _ = direct.tryEnableDirectIo(socket, chunkBytes);
        }
    }

    public ClientSocket getSocket() {
        return socket;
    }

    public ClientSession getSession() {
        return session;
    }

    public BufferBudget.Account getAccount() {
        return account;
    }

    public EventLoop getLoop() {
        return loop.eventLoop();
    }

    public CommandAdmission getAdmission() {
        return admission;
    }

    public int getUnansweredCount() {
        return requests.size();
    }

    /** Returns whether the channel has the reply of every command that has been parsed. */
    boolean hasWrittenAllReplies() {
        return unwrittenRefusalCount == 0 && requests.isEmpty() && !writer.hasBacklog();
    }

    /** Returns the time of the last clock reading in the running slice. */
    long getSliceNanos() {
        return nowNanos;
    }

    /** Returns how many requests have been parsed or refused. */
    long getRequestCount() {
        return requestCount;
    }

    /** Returns whether input waits that the connection cannot dispatch now. */
    boolean isInputBlocked() {
        return reader.hasInput() && !refusingInput && !canDispatch();
    }

    /** Returns whether a stalled client keeps so much from others that it should be disconnected early. */
    public boolean holdsScarceResources() {
        return server.getBudget().isOverHalfFull() || monitor.isAtSpillLimit();
    }

    boolean isRefusingInput() {
        return refusingInput;
    }

    /**
     * Refuses every command that is not parsed yet, so that a client that is blocked in its write can finish it and read. The
     * connection closes after the replies. It never runs another command, since that could belong to a refused {@code MULTI}.
     * Returns false if no input waits, or it is already being refused.
     */
    boolean tryRefuseRemainingInput() {
        if (refusingInput || !reader.hasInput() || !session.isAuthenticated()) {
            return false;
        }
        refusingInput = true;
        scheduleProgress();
        return true;
    }

    /** Returns whether no reply before that of {@code request} holds memory. Null stands for the next request. */
    boolean isOldest(@Nullable UnansweredCommand request) {
        return Objects.equals(request, requests.peek()) && !writer.hasBacklogOnHeap();
    }

    /** Refuses the command that is being dispatched if the client should send it to another node. */
    void checkRedirect(Request request, long firstKeyToken, Redirector.Effect effect) {
        switch (decideRedirect(request, firstKeyToken, effect)) {
            case Redirector.Decision.Reject(String error) -> throw new CommandException(error);
            case Redirector.Decision.Delay(long endNanos) -> admission.delayCommands(endNanos);
            case null -> {}
        }
    }

    /** Returns null if the command that is being dispatched runs at once. */
    Redirector.@Nullable Decision decideRedirect(Request request, long firstKeyToken, Redirector.Effect effect) {
        session.transaction.recordKeyUse(firstKeyToken);
        Redirector current = findRedirector();
        if (current == null) {
            return null;
        }
        if (admission.hadFailure()) {
            current.recordFailure(admission.getLastFailureNanos());
        }
        return current.checkCommand(request, firstKeyToken, effect, requests.size() - 1, reader.hasInput(), nowNanos);
    }

    /** See {@link Redirector#registerWatch}. Returns null for a connection that gets no redirects. */
    @Nullable
    Runnable registerWatch() {
        Redirector current = findRedirector();
        return current == null ? null : current.registerWatch();
    }

    void recordWrittenReply(Request request) {
        if (redirector != null) {
            redirector.recordWrittenReply(request.getSequenceNumber(), nowNanos);
        }
    }

    /** Queues the {@link MapSubscription}'s message if one is due. It waits for a later call while a command has not started. */
    public void pushMapChanges() {
        Redirector current = session.subscribesToMap && session.resp3 ? findRedirector() : null;
        mapPushDeferred = current != null && (session.transaction.findWatch() != null || admission.hasPendingCommand());
        if (current == null || socket.isClosing() || refusingInput || admission.hasPendingCommand()) {
            return;
        }
        if (subscription == null) {
            subscription = new MapSubscription(current);
        }
        Reply message = subscription.pollMessage(server.getClock().getTimeNanos());
        if (message != null) {
            addEmptyRequest().complete(message);
        }
    }

    /** A client that runs one transaction after another would otherwise have a watch at almost every periodic call. */
    private boolean pushDeferredMapChanges() {
        if (!mapPushDeferred || session.transaction.findWatch() != null || admission.hasPendingCommand()) {
            return false;
        }
        pushMapChanges();
        return true;
    }

    private @Nullable Redirector findRedirector() {
        if (!session.followsSlotMap || session.redirectsDisabled) {
            return null;
        }
        if (redirector == null && server.isServing()) {
            redirector =
                    new Redirector(Objects.requireNonNull(server.getBackend().slotHints()), session);
        }
        return redirector;
    }

    /** Starts the read {@code first} and all later ones again, unless that would reorder them with another command. */
    boolean tryRestartReads(UnansweredCommand first) {
        if (first.getSequenceNumber() < firstRestartableNumber || hasReadBeforeWriteOfItsKey(first)) {
            return false;
        }
        admission.requeueReads(requests.stream()
                .filter(request -> request.getSequenceNumber() >= first.getSequenceNumber())
                .flatMap(request -> Stream.ofNullable(request.restartRead()))
                .toList());
        return true;
    }

    /**
     * Makes sure that {@code write} can start again, by restarting the later reads of its key. Returns false if that
     * would reorder it or them with another command.
     */
    boolean tryRestartDependents(SingleKeyCommand write) {
        UnansweredCommand firstRead = null;
        for (UnansweredCommand request : requests.reversed()) {
            if (request.getSequenceNumber() <= write.getSequenceNumber()) {
                break;
            }
            if (!isHeldWrite(request) && request.hasToken(write.getRecord().getToken())) {
                if (request.isWrite()) {
                    return false;
                }
                firstRead = request;
            }
        }
        return firstRead == null || tryRestartReads(firstRead);
    }

    private boolean isHeldWrite(UnansweredCommand request) {
        return admission.hasHeldWrite() && request.equals(requests.peekLast());
    }

    /** Checks the commands from {@code first} on. It records a match in {@code firstRestartableNumber}, since such a read keeps asking. */
    private boolean hasReadBeforeWriteOfItsKey(UnansweredCommand first) {
        Set<Long> writtenTokens = new HashSet<>();
        for (UnansweredCommand request : requests.reversed()) {
            if (request.getSequenceNumber() < first.getSequenceNumber()) {
                break;
            }
            if (isHeldWrite(request)) {
                continue;
            }
            boolean conflicts = request.isWrite()
                    ? request.streamTokens()
                            .anyMatch(token ->
                                    writtenTokens.add(token) && writtenTokens.size() > MAX_COMPARED_WRITE_COUNT)
                    : !writtenTokens.isEmpty() && request.streamTokens().anyMatch(writtenTokens::contains);
            if (conflicts) {
                firstRestartableNumber = request.getSequenceNumber() + 1;
                return true;
            }
        }
        return false;
    }

    /** Holds back later commands until {@code request} is answered. */
    public void suspendDispatchUntilComplete(Request request) {
        blockingRequest = request;
    }

    /** Queues the command that is being dispatched for admission. {@code operation} is its first. */
    void queueCommand(PendingCommand command, KeyOperation operation) {
        admission.addCommand(command);
        if (operation.isWrite() && mayNeedRestart()) {
            admission.holdLastWrite();
        }
        if (operation.readsValue()) {
            lastReadNumber = command.getSequenceNumber();
            if (firstUpdateNumber < 0 && operation.isWrite()) {
                firstUpdateNumber = lastReadNumber;
            }
        }
    }

    /** Orders {@code command}, which may read any key, after the earlier reads and before all later commands. */
    void addBarrier(SingleKeyCommand command) {
        blockingRequest = command;
        firstRestartableNumber = requestCount;
    }

    public void closeWithError(Reply error) {
        addEmptyRequest().complete(error);
        socket.closeAfterReplies();
    }

    /** Makes the connection write replies and resume reading, once, after the loop's current batch of work. */
    void scheduleProgress() {
        task.runSoon();
    }

    Semaphore getOpenBlockBytes() {
        return server.getOpenBlockBytes();
    }

    /** Gives up all commands and their memory, once the channel has closed. */
    void releaseCommands() {
        requests.forEach(UnansweredCommand::abandon);
        requests.clear();
        blockingRequest = null;
        writer.discardBacklog();
        admission.close();
        session.transaction.clear();
    }

    /** Frees what earlier commands have left behind, which an idle connection would hold for good. Call it periodically. */
    public void trimMemory() {
        if (redirector != null) {
            redirector.expireRedirects(server.getClock().getTimeNanos());
        }
        if (requests.isEmpty() && !reader.hasInput()) {
            session.transaction.expireFailedWatch(server.getClock().getTimeNanos());
        }
        account.returnSurplus();
        if (ranSinceTrim) {
            ranSinceTrim = false;
            requests = new ArrayDeque<>(requests);
            admission.trimQueue();
            reader.trimQueue();
            writer.trimQueue();
        }
    }

    /** Queues a request without arguments, which carries a reply that belongs to no complete command. */
    Request addEmptyRequest() {
        return addRequest(loop.requestPool().acquire());
    }

    /** Replaces the request that is being dispatched by {@code command}, and its reservation by {@code sizeBytes}. */
    void replaceLastRequest(SingleKeyCommand command, int sizeBytes) {
        ((Request) requests.removeLast()).returnToPool(sizeBytes);
        requests.add(command);
    }

    private Request addRequest(Request request) {
        request.begin(this, requestCount++, reader.getArrivalNanos(), reader.getEarliestSendNanos());
        requests.add(request);
        return request;
    }

    private boolean runSlice(long startNanos, long endNanos) {
        if (!socket.isOpen()) {
            return false;
        }
        nowNanos = startNanos;
        ranSinceTrim = true;
        boolean progressed;
        boolean hadBacklog;
        try {
            progressed = runSteps(endNanos);
        } finally {
            // Output that stayed in the loop's encoder would reach another client.
            hadBacklog = writer.hasBacklog();
            writer.flush();
        }
        loop.latencies().finishSlice(writer.hasBacklog());
        monitor.finishSlice();
        account.returnSurplus();
        socket.finishSlice(nowNanos);
        // The end of a backlog can unblock dispatch without any event of the channel.
        return progressed || writer.canWriteMore() || (hadBacklog && !writer.hasBacklog());
    }

    /** Returns whether the time ended before the work. */
    private boolean runSteps(long endNanos) {
        stepsUntilClockRead = SHORT_STEPS_PER_CLOCK_READ;
        while (writeNextReply()
                || admission.startNextPart(nowNanos)
                || pushDeferredMapChanges()
                || dispatchNextRequest()) {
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
        if (request == null) {
            return writeNextRefusal();
        }
        if (!request.isComplete()) {
            if (!request.hasUnformattedReply() || (writer.hasBacklogOnHeap() && !canBufferMore())) {
                return false;
            }
            request.formatPendingReply();
            stepsUntilClockRead = 0;
            return true;
        }
        if (!writer.hasPartialReply()) {
            if (request.getSequenceNumber() % PREFETCH_REPLY_COUNT == 0) {
                prefetchReplies();
            }
            request.writeReply(writer, server.getMetrics());
        } else if (writer.hasBacklogOnHeap() && !canBufferMore()) {
            return false;
        } else {
            writer.continueReply();
            stepsUntilClockRead = 0;
        }
        if (!writer.hasPartialReply()) {
            if (request.equals(blockingRequest)) {
                blockingRequest = null;
                Watch watch = session.transaction.findWatch();
                if (watch != null) {
                    watch.replyNanos = nowNanos;
                }
            }
            requests.remove().recycle(server.getSlowLog(), nowNanos);
        }
        return true;
    }

    private boolean writeNextRefusal() {
        if (unwrittenRefusalCount == 0 || writer.isBlocked()) {
            return false;
        }
        writer.writeReply(UNREAD_REPLIES_ERROR);
        server.getMetrics().countIfError(UNREAD_REPLIES_ERROR);
        unwrittenRefusalCount--;
        return true;
    }

    private void prefetchReplies() {
        Iterator<UnansweredCommand> iterator = requests.iterator();
        int sum = 0;
        for (int count = 0; count < PREFETCH_REPLY_COUNT && iterator.hasNext(); count++) {
            sum += iterator.next().prefetchReply();
        }
        prefetchSink = sum;
    }

    /** Parses and runs the next command, or a part of it. Returns false if there is none, or it has to wait. */
    private boolean dispatchNextRequest() {
        if (refusingInput) {
            return refuseNextRequest();
        }
        if (!reader.hasInput() || !canDispatch()) {
            return false;
        }
        try {
            Request request = reader.readRequest(session.isAuthenticated());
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

    private boolean refuseNextRequest() {
        if (!reader.hasInput()) {
            return false;
        }
        try {
            unwrittenRefusalCount += reader.skipRequest() ? 1 : 0;
        } catch (ProtocolException e) {
            socket.closeAfterReplies();
        }
        return true;
    }

    private void executeRequest(Request request) {
        session.transaction.expireFailedWatch(request.getArrivalNanos());
        dispatcher.execute(request);
        if (redirector != null && !reader.hasInput()) {
            redirector.endBatch();
        }
        if (!request.isDataCommand()) {
            stepsUntilClockRead = 0;
        }
    }

    /** Returns whether an unanswered command has a poor estimate of its value's size, and may find no room for it. */
    private boolean mayNeedRestart() {
        long oldestNumber = requests.element().getSequenceNumber();
        return oldestNumber <= firstUpdateNumber
                || (server.getBudget().hasWaiter()
                        && session.valueSizes.hasFewValues()
                        && oldestNumber <= lastReadNumber);
    }

    private boolean canDispatch() {
        return !admission.hasPendingCommand()
                && (hasWrittenAllReplies()
                        || (blockingRequest == null && requests.size() < MAX_UNANSWERED_COMMANDS && canParseMore()));
    }

    /** The reservation of an incomplete request may exceed the connection's limit, and only parsing the rest releases it. */
    private boolean canParseMore() {
        return (reader.hasReservedRequest() && session.isAuthenticated())
                || (monitor.allowsNextCommand() && canBufferMore());
    }

    private boolean canBufferMore() {
        long maxBytes = session.isAuthenticated() ? MAX_BUFFERED_BYTES : MAX_UNAUTHENTICATED_BYTES;
        return account.getUsedBytes() < maxBytes && account.hasRoomForCommand();
    }
}
