package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.limits.AdmissionQueue;
import dev.tessaline.server.resp.limits.ConnectionShares;
import dev.tessaline.server.resp.limits.OperationBudget;
import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Starts the operations of one connection in command order, each once the {@link OperationBudget} and the client buffers have
 * room for it. Later commands wait meanwhile, so an overloaded node slows its connections. Confined to the connection's loop.
 *
 * <p>An operation gets its deadline when it starts. Waiting behind operations that are served does not count. Once one of them
 * times out, the wait until then does count, so a pipeline fails within one timeout of its arrival instead of one per command.
 */
final class OperationRunner {

    private final ServerState server;
    private final ServerState.DataLoop loop;
    private final OperationBudget budget;
    private final BufferBudget.Account account;
    private final ConnectionShares shares;
    private final Runnable onProgress;
    private final long timeoutNanos;
    private @Nullable OperationGroup<?> group;
    private @Nullable Cancellable pendingWait;
    private OptionalLong waitStartNanos = OptionalLong.empty();
    /** The share that the next operation has acquired, or 0. */
    private int admittedBytes;

    private long lastTimeoutNanos;
    private long lastRefusalNanos;

    /** {@code onProgress} runs when an operation has finished or a wait has ended. */
    OperationRunner(ServerState server, ServerState.DataLoop loop, BufferBudget.Account account, Runnable onProgress) {
        this.server = server;
        this.loop = loop;
        this.budget = loop.budget();
        this.account = account;
        this.shares = new ConnectionShares(budget, account, loop.eventLoop(), server.getClock());
        this.onProgress = onProgress;
        this.timeoutNanos = server.getRequestTimeout().toNanos();
        this.lastTimeoutNanos = server.getClock().getTimeNanos();
        this.lastRefusalNanos = lastTimeoutNanos;
    }

    /** Requires that the previous group has no unstarted operation. */
    void submitGroup(OperationGroup<?> newGroup) {
        group = newGroup;
    }

    boolean hasUnstartedOperation() {
        return group != null;
    }

    /** Gives up the operations that have not started. */
    void discardGroup() {
        if (pendingWait != null) {
            pendingWait.cancel();
            pendingWait = null;
        }
        releaseAdmission();
        waitStartNanos = OptionalLong.empty();
        group = null;
    }

    /** Starts or refuses the next operation. Returns false if there is none, or it has to wait. */
    boolean startNextOperation(long nowNanos) {
        OperationGroup<?> current = group;
        if (current == null || pendingWait != null) {
            return false;
        }
        if (!server.isServing()) {
            return pollOrRefuse(current, nowNanos, server.getRequestTimeout(), RequestException.Kind.NOTREADY);
        }
        if (admittedBytes == 0 && (mustAwaitOwnOperation(current) || !acquireShare(current, nowNanos))) {
            return false;
        }
        int resultBytes = current.estimateResultBytes();
        if (resultBytes > 0 && !account.tryReserve(resultBytes)) {
            if (!shares.isEmpty() || current.getNextIndex() == 0) {
                releaseAdmission();
                return shares.isEmpty()
                        && pollOrRefuse(current, nowNanos, AdmissionQueue.MAX_WAIT, RequestException.Kind.OVERLOADED);
            }
            // Commands that hold part of their replies could deadlock if they waited for more memory.
            resultBytes = 0;
        }
        startOperation(current, resultBytes, nowNanos);
        return true;
    }

    private boolean mustAwaitOwnOperation(OperationGroup<?> current) {
        return !shares.isEmpty()
                && (current.isAfterEarlierOperations()
                        || shares.isFull()
                        || !(current.isWrite() || shares.hasRoomForEarlyResult(current.estimateResultBytes())));
    }

    /** Returns false if the operation has to wait in its queue. */
    private boolean acquireShare(OperationGroup<?> current, long nowNanos) {
        int shareBytes = budget.getShareBytes(current.estimateTransferBytes(current.getNextIndex()));
        AdmissionQueue queue = budget.getQueue(shareBytes);
        if (queue.tryAcquire(shareBytes)) {
            admittedBytes = shareBytes;
            return true;
        }
        Duration maxWait = beginWait(current, nowNanos, AdmissionQueue.MAX_WAIT);
        pendingWait = queue.acquire(shareBytes, false, loop.eventLoop(), maxWait, refusal -> {
            pendingWait = null;
            if (server.getLastTimeoutNanos() - nowNanos > 0) {
                lastTimeoutNanos = server.getLastTimeoutNanos();
            }
            if (refusal == null) {
                admittedBytes = shareBytes;
            } else {
                refuseOperation(current, RequestException.Kind.OVERLOADED);
            }
            onProgress.run();
        });
        return false;
    }

    private void releaseAdmission() {
        if (admittedBytes > 0) {
            budget.getQueue(admittedBytes).release(admittedBytes);
            admittedBytes = 0;
        }
    }

    /** Returns what remains of {@code maxWait}. A command that was already waiting behind a refused one has none left. */
    private Duration beginWait(OperationGroup<?> current, long nowNanos, Duration maxWait) {
        waitStartNanos = OptionalLong.of(waitStartNanos.orElse(nowNanos));
        Duration remaining = maxWait.minusNanos(nowNanos - waitStartNanos.getAsLong());
        return remaining.isNegative() || lastRefusalNanos - current.request.getArrivalNanos() > 0
                ? Duration.ZERO
                : remaining;
    }

    /** Returns true if the operation was refused because it has waited for {@code maxWait}. */
    private boolean pollOrRefuse(
            OperationGroup<?> current, long nowNanos, Duration maxWait, RequestException.Kind kind) {
        if (beginWait(current, nowNanos, maxWait).isZero()) {
            refuseOperation(current, kind);
            return true;
        }
        pendingWait = loop.eventLoop().schedule(BufferBudget.POLL_INTERVAL, () -> {
            pendingWait = null;
            onProgress.run();
        });
        return false;
    }

    private void refuseOperation(OperationGroup<?> current, RequestException.Kind kind) {
        lastRefusalNanos = server.getClock().getTimeNanos();
        current.takeNextIndex();
        current.handleFailure(new RequestException(kind));
        discardGroup();
    }

    private <T extends @Nullable Object> void startOperation(
            OperationGroup<T> current, int resultBytes, long nowNanos) {
        long usedNanos = Math.max(0, lastTimeoutNanos - current.request.getArrivalNanos());
        Call<T> call =
                new Call<T>(current, nowNanos + timeoutNanos - usedNanos, shares.addShare(admittedBytes, resultBytes));
        admittedBytes = 0;
        waitStartNanos = OptionalLong.empty();

        current.startOperation(call.index, server.getBackend().services().get(loop.index()), call);
        discardGroupIfDone();
    }

    private void discardGroupIfDone() {
        if (group != null && !group.hasUnstartedOperation()) {
            discardGroup();
        }
    }

    /** One running operation, with its deadline and its share of the budget. */
    private final class Call<T extends @Nullable Object> implements ClientCall<T> {
        private final OperationGroup<T> owner;
        private final int index;
        private final long deadlineNanos;
        private final ConnectionShares.Share share;

        Call(OperationGroup<T> owner, long deadlineNanos, ConnectionShares.Share share) {
            this.owner = owner;
            this.index = owner.takeNextIndex();
            this.deadlineNanos = deadlineNanos;
            this.share = share;
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public int getMaxReadBytes() {
            return share.getMaxReadBytes();
        }

        /** Leaves half of the timeout for the repeated query. */
        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            owner.request.getSession().valueSizes.expectValue(valueBytes);
            share.growShare(
                    valueBytes,
                    deadlineNanos - timeoutNanos / 2,
                    () -> owner.request.getConnection().isNextReply(owner.request),
                    completion);
        }

        @Override
        public void onSuccess(T result) {
            // A read that shared the query of another one has had no chance to reserve memory for the value.
            if (result instanceof VersionedValue value && !share.tryReserveResult(value.getValueLength())) {
                reserveReadBytes(value.getValueLength(), refusal -> {
                    if (refusal == null) {
                        reportResult(result);
                    } else {
                        onFailure(refusal);
                    }
                });
            } else {
                reportResult(result);
            }
        }

        private void reportResult(T result) {
            share.close();
            owner.handleResult(index, result, share.getResultBytes());
            discardGroupIfDone();
            onProgress.run();
        }

        @Override
        public void onFailure(Exception cause) {
            share.close();
            RequestException failure = (RequestException) cause;
            if (failure.getKind().isTimeout()) {
                lastTimeoutNanos = server.recordTimeout();
            }
            owner.handleFailure(failure);
            discardGroupIfDone();
            onProgress.run();
        }
    }
}
