package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.connection.PendingCommand.Progress;
import dev.tessaline.server.resp.limits.OperationWindow;
import dev.tessaline.server.resp.limits.UpdateLimiter;
import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts the commands of one connection in order, each once the {@link BufferBudget} has room for its whole reply, and their operations
 * as the {@link OperationWindow} allows. The connection parses nothing meanwhile, so an overloaded node slows its clients at their
 * sockets. Confined to the connection's loop.
 *
 * <p>The size of a value is known only once it is read. Operations that waited for more memory while they held some
 * could deadlock, so one that finds no room releases everything and starts again with what it has learned. A read does so
 * together with the later reads of its connection, and a write only if it has stored nothing yet. Where that would
 * reorder a command with a later write of its key, the operation waits within its deadline instead.
 *
 * <p>An operation gets its deadline when it starts. Waiting behind operations that are served does not count. Waiting while its
 * replicas form no quorum does, here or in the socket, so a pipeline fails within one timeout of its arrival instead of one per command.
 */
public final class CommandAdmission {
    /** The oldest command of a connection is refused once no waiter has been admitted for this long. */
    private static final long MAX_STALL_NANOS = Duration.ofSeconds(5).toNanos();

    private static final Duration OLDEST_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PIPELINED_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RUNNING_POLL_INTERVAL = Duration.ofMillis(10);

    private final ServerState server;
    private final DataLoop loop;
    private final ClientSocket socket;
    private final BufferBudget.Account account;
    private final OperationWindow.Share share;
    private final UpdateLimiter.Waiter keyWaiter;
    private final Runnable onProgress;
    private final long timeoutNanos;
    private ArrayDeque<PendingCommand> commands = new ArrayDeque<>(1);
    /** The last pending command, if it starts only after the earlier operations have finished. */
    private @Nullable PendingCommand heldWrite;

    private int runningCount;
    private boolean closed;
    private boolean hadFailure;
    private long lastFailureNanos;
    private boolean waiting;
    private boolean pollScheduled;
    private long waitStartNanos;
    private long observedAdvanceCount;
    private long lastTimeoutNanos;
    private long lastReadTimeoutNanos;
    private long lastRefusalNanos;
    private long delayEndNanos;

    /** {@code onProgress} runs when an operation has finished or a wait may have ended. */
    CommandAdmission(
            ServerState server, DataLoop loop, ClientSocket socket, BufferBudget.Account account, Runnable onProgress) {
        this.socket = socket;
        this.server = server;
        this.loop = loop;
        this.account = account;
        this.share = loop.window().openShare(onProgress);
        this.keyWaiter = loop.updates().createWaiter(onProgress);
        this.onProgress = onProgress;
        this.timeoutNanos = server.getRequestTimeout().toNanos();
        this.lastTimeoutNanos = server.getClock().getTimeNanos();
        this.lastReadTimeoutNanos = lastTimeoutNanos;
        this.lastRefusalNanos = lastTimeoutNanos;
        this.delayEndNanos = lastTimeoutNanos;
    }

    public DataLoop getLoop() {
        return loop;
    }

    BufferBudget.Account getAccount() {
        return account;
    }

    OperationWindow.Share getShare() {
        return share;
    }

    UpdateLimiter.Waiter getKeyWaiter() {
        return keyWaiter;
    }

    /** Returns the coordinator of the loop, or null if the node does not serve yet. */
    @Nullable
    KeyValueService findService() {
        return server.isServing() ? server.getBackend().services().get(loop.index()) : null;
    }

    /** Returns what an operation that the window has not admitted waits for. */
    Progress getWindowWait() {
        return share.isWaiting() ? Progress.AWAITING_ROOM : Progress.AWAITING_OPERATION;
    }

    /** Returns whether the connection has to finish its running operations before it adds one to the queue of {@code key}. */
    boolean mustAwaitBacklog(KeyValueService service, RecordBuffer key) {
        return runningCount > 0 && service.hasBacklog(key);
    }

    /** Returns whether an update of {@code token} may start. One that has to wait leaves the other queues. */
    boolean tryPassUpdateLimit(long token) {
        if (keyWaiter.tryPass(token)) {
            return true;
        }
        share.cancelWait();
        account.cancelWait();
        return false;
    }

    /** Returns whether any operation of the connection has failed. */
    boolean hadFailure() {
        return hadFailure;
    }

    long getLastFailureNanos() {
        return lastFailureNanos;
    }

    int getRunningCount() {
        return runningCount;
    }

    boolean hasPendingCommand() {
        return !commands.isEmpty();
    }

    void addCommand(PendingCommand command) {
        commands.addLast(command);
    }

    /** Queues the oldest command of the connection again, which needs memory for its reply. */
    void requeueOldest(PendingCommand command) {
        cancelWait();
        commands.addFirst(command);
    }

    /** Keeps the write that was added last from starting while operations run, so that those can start again. */
    void holdLastWrite() {
        heldWrite = commands.peekLast();
    }

    /** Starts no command before {@code endNanos}. */
    void delayCommands(long endNanos) {
        delayEndNanos = endNanos;
    }

    boolean hasHeldWrite() {
        return heldWrite != null;
    }

    /** Removes {@code command} if it is pending. A command that has begun can fail while restarted ones are queued ahead of it. */
    void removeCommand(PendingCommand command) {
        if (command.equals(commands.peekFirst())) {
            commands.removeFirst();
            cancelWait();
        } else {
            commands.removeLastOccurrence(command);
        }
    }

    /** Queues {@code reads} again, which are in order and include every later pending read. */
    void requeueReads(List<PendingCommand> reads) {
        commands.removeAll(new HashSet<>(reads));
        commands.addAll(reads);
        sortQueue();
    }

    /** Queues a write again that has failed without any effect. */
    void requeueWrite(PendingCommand write) {
        commands.add(write);
        sortQueue();
    }

    /** The oldest command must come first, since only it is sure to get memory. */
    private void sortQueue() {
        cancelWait();
        commands = commands.stream()
                .sorted(Comparator.comparingLong(PendingCommand::getSequenceNumber))
                .collect(Collectors.toCollection(ArrayDeque::new));
        onProgress.run();
    }

    /** Frees the capacity that the queue needed earlier. */
    void trimQueue() {
        commands = new ArrayDeque<>(commands);
    }

    /** Discards the pending commands. The account closes with the last running operation, which holds its value until then. */
    void close() {
        closed = true;
        commands.clear();
        heldWrite = null;
        cancelWait();
        closeAccountIfIdle();
    }

    private void closeAccountIfIdle() {
        if (closed && runningCount == 0) {
            account.close();
        }
    }

    /** Starts or refuses the next command or a part of it. Returns false if there is none, or it has to wait. */
    boolean startNextPart(long nowNanos) {
        PendingCommand command = commands.peekFirst();
        if (command == null) {
            return false;
        }
        if (nowNanos - delayEndNanos < 0) {
            schedulePoll(OLDEST_POLL_INTERVAL);
            return false;
        }
        if (command.equals(heldWrite)) {
            if (runningCount > 0) {
                return false;
            }
            heldWrite = null;
        }
        if (command.canUndoLaterWrite() && socket.mayBeLate(command.getEarliestSendNanos(), nowNanos)) {
            if (socket.getProbe().mayHaveClosed(nowNanos)) {
                refuseCommand(command, RequestException.Kind.OVERLOADED);
                return true;
            }
            if (!socket.getProbe().tryFinish(nowNanos)) {
                return false;
            }
        }
        Progress progress = command.startNextPart(nowNanos);
        if (progress == Progress.STARTED) {
            waiting = false;
            return true;
        }
        return progress != Progress.AWAITING_OPERATION && refuseOrPoll(command, progress, nowNanos);
    }

    /** Implements {@code KeyRequest.isCancelled} for a command with {@code earliestSendNanos}. */
    boolean isCancelled(long earliestSendNanos, long nowNanos) {
        loop.pauses().checkClusterTime(nowNanos);
        return socket.mayBeLate(earliestSendNanos, nowNanos)
                && socket.getProbe().mayHaveClosed(nowNanos);
    }

    /** Implements {@code KeyRequest.isProbingClient}. A write that was admitted before a pause became known has had no probe. */
    boolean isProbingClient(long earliestSendNanos, long nowNanos) {
        return loop.pauses().mayPrecedeTimeStep(earliestSendNanos)
                && !socket.getProbe().tryFinish(nowNanos);
    }

    /** Counts an operation that has acquired its part of the window, and returns its deadline. */
    long beginOperation(long countedWaitNanos, long nowNanos) {
        runningCount++;
        return nowNanos + timeoutNanos - countedWaitNanos;
    }

    /** Implements {@link PendingCommand#getCountedWaitNanos} for a command whose next operation is on {@code token}. */
    long getCountedWaitNanos(KeyValueService service, long token, boolean write, long arrivalNanos, long nowNanos) {
        long sinceNanos = socket.getEarliestArrivalNanos(arrivalNanos);
        long pipelineWaitNanos = Math.max(0, lastTimeoutNanos - arrivalNanos);
        // While only stores fail, a read is served unless it has to write back, which only an earlier read can show.
        if (!write
                && pipelineWaitNanos > 0
                && lastReadTimeoutNanos - arrivalNanos <= 0
                && service.getCountedWaitNanos(token, false, sinceNanos, arrivalNanos, nowNanos, 0) == 0
                && service.getCountedWaitNanos(token, true, sinceNanos, arrivalNanos, nowNanos, 0) > 0) {
            return 0;
        }
        return service.getCountedWaitNanos(token, write, sinceNanos, arrivalNanos, nowNanos, pipelineWaitNanos);
    }

    /** {@code startNanos} follows the wait for the key, which says nothing about the capacity of the replicas. */
    void finishOperation(boolean write, int costBytes, long startNanos, @Nullable RequestException failure) {
        onProgress.run();
        if (failure == null) {
            long endNanos = loop.scheduler().getRecentNanos();
            share.recordLatency(write, costBytes, startNanos, endNanos - startNanos > 0 ? endNanos : startNanos);
            socket.getProbe().recordSuccess();
        } else {
            hadFailure = true;
            lastFailureNanos = loop.scheduler().getRecentNanos();
            if (failure.getKind().isTimeout()) {
                lastTimeoutNanos = lastFailureNanos;
                lastReadTimeoutNanos = write ? lastReadTimeoutNanos : lastFailureNanos;
            }
        }
        runningCount--;
        share.release(costBytes);
        closeAccountIfIdle();
    }

    /**
     * Repeats {@code attempt} for a running operation that has found a larger value than it has room for. It fails once {@code abort}
     * returns true, or when only half of the timeout is left for the repeated query.
     */
    void awaitRoom(BooleanSupplier attempt, BooleanSupplier abort, long deadlineNanos, Completion completion) {
        loop.eventLoop().execute(new Runnable() {
            @Override
            public void run() {
                if (attempt.getAsBoolean()) {
                    completion.onComplete(null);
                } else if (abort.getAsBoolean()
                        || deadlineNanos - server.getClock().getTimeNanos() <= timeoutNanos / 2) {
                    completion.onComplete(new RequestException(RequestException.Kind.OVERLOADED));
                } else {
                    loop.eventLoop().schedule(RUNNING_POLL_INTERVAL, this);
                }
            }
        });
    }

    /** Returns true if {@code command} was refused. One that was already waiting behind a refused one is refused at once. */
    private boolean refuseOrPoll(PendingCommand command, Progress progress, long nowNanos) {
        if (!command.isRefusable()) {
            schedulePoll(OLDEST_POLL_INTERVAL);
            return false;
        }
        boolean needsCluster = progress == Progress.AWAITING_CLUSTER;
        KeyValueService service = findService();
        if (service != null
                && command.getCountedWaitNanos(service, nowNanos) >= timeoutNanos - OLDEST_POLL_INTERVAL.toNanos()) {
            refuseCommand(command, RequestException.Kind.NOQUORUM);
            return true;
        }
        if (!needsCluster && !command.isOldest()) {
            schedulePoll(PIPELINED_POLL_INTERVAL);
            return false;
        }
        long advanceCount = getQueueAdvanceCount();
        if (!waiting || advanceCount != observedAdvanceCount) {
            waiting = true;
            waitStartNanos = nowNanos;
            observedAdvanceCount = advanceCount;
        }
        if (nowNanos - waitStartNanos < (needsCluster ? timeoutNanos : MAX_STALL_NANOS)
                && lastRefusalNanos - socket.getEarliestArrivalNanos(command.getArrivalNanos()) <= 0) {
            schedulePoll(OLDEST_POLL_INTERVAL);
            return false;
        }
        lastRefusalNanos = nowNanos;
        refuseCommand(command, needsCluster ? RequestException.Kind.NOTREADY : RequestException.Kind.OVERLOADED);
        return true;
    }

    private void refuseCommand(PendingCommand command, RequestException.Kind kind) {
        removeCommand(command);
        command.refuse(new RequestException(kind));
    }

    private long getQueueAdvanceCount() {
        if (keyWaiter.isWaiting()) {
            return keyWaiter.getQueueAdvanceCount();
        }
        if (account.isWaiting()) {
            return server.getBudget().getQueueAdvanceCount();
        }
        return share.isWaiting() ? loop.window().getQueueAdvanceCount() : 0;
    }

    private void schedulePoll(Duration delay) {
        if (!pollScheduled) {
            pollScheduled = true;
            loop.eventLoop().schedule(delay, () -> {
                pollScheduled = false;
                onProgress.run();
            });
        }
    }

    private void cancelWait() {
        waiting = false;
        keyWaiter.cancelWait();
        share.cancelWait();
        account.cancelWait();
    }
}
