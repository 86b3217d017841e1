package dev.tessaline.server.resp.limits;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the operations that one data loop has at the replicas, and divides them fairly among its connections. An operation costs its
 * bytes on the network plus a constant. {@link WindowController} sets the size of the window. Confined to its loop.
 *
 * <p>A connection with running operations starts another while the window has room, or while it holds less than an equal share.
 * Otherwise it waits for its own. The operations with which connections leave the idle state are counted against a window by
 * themselves and wait in arrival order, so pipelines on keys without a quorum cannot exclude other clients. At most about four windows
 * are in use in all.
 */
public final class OperationWindow {
    private static final int FIXED_COST_BYTES = 1024;
    /** An operation does not wait for others that cost this many times as much. */
    private static final int OVERTAKING_COST_RATIO = 4;

    private final WindowController controller;
    private final SequencedSet<Share> waiters = new LinkedHashSet<>();
    private long usedBytes;
    private long totalLeadingBytes;
    private int leadingOperationCount;
    private int activeShareCount;
    private long queueAdvanceCount;

    public OperationWindow(long maxWindowBytes, Duration requestTimeout, long nowNanos) {
        this.controller = new WindowController(maxWindowBytes, requestTimeout, nowNanos);
    }

    /** Any thread may call this method. */
    public long getSizeBytes() {
        return controller.getWindowBytes();
    }

    /** Returns how many waiters have been admitted. */
    public long getQueueAdvanceCount() {
        return queueAdvanceCount;
    }

    /** {@code onRoom} runs when the share leaves the wait queue, after which {@link Share#tryAcquire} succeeds. */
    public Share openShare(Runnable onRoom) {
        return new Share(onRoom);
    }

    /** No cost exceeds half of the window, so a value larger than the window leaves room for small ones. */
    private int computeCostBytes(int transferBytes) {
        return (int) Math.min(FIXED_COST_BYTES + transferBytes, controller.getWindowBytes() / 2);
    }

    /** A small operation overtakes the first waiter, or if there is none, the running operations that fill the window. */
    private boolean canStartLeadingOperation(int costBytes) {
        long windowBytes = controller.getWindowBytes();
        if (waiters.isEmpty() && totalLeadingBytes < windowBytes) {
            return true;
        }
        long earlierCostBytes =
                waiters.isEmpty() ? totalLeadingBytes / leadingOperationCount : waiters.getFirst().awaitedBytes;
        return totalLeadingBytes < 2 * windowBytes && costBytes <= earlierCostBytes / OVERTAKING_COST_RATIO;
    }

    private void admitWaiters() {
        while (!waiters.isEmpty() && totalLeadingBytes < controller.getWindowBytes()) {
            Share share = waiters.removeFirst();
            queueAdvanceCount++;
            share.addLeadingOperation(share.awaitedBytes);
            share.grantedBytes = share.awaitedBytes;
            share.awaitedBytes = 0;
            share.onRoom.run();
        }
    }

    /** What the operations of one connection hold of the window. */
    public final class Share {
        private final Runnable onRoom;
        private long heldBytes;
        /** The cost of the operation that ended the idle state, until any operation finishes. */
        private int leadingBytes;

        private int awaitedBytes;
        private int grantedBytes;

        private Share(Runnable onRoom) {
            this.onRoom = onRoom;
        }

        public boolean isWaiting() {
            return awaitedBytes > 0;
        }

        /** Returns the cost of an operation that may start now, or 0 if it has to wait. */
        public int tryAcquire(int transferBytes) {
            if (grantedBytes > 0) {
                int costBytes = grantedBytes;
                grantedBytes = 0;
                return costBytes;
            }
            int costBytes = computeCostBytes(transferBytes);
            if (heldBytes == 0) {
                return tryAcquireLeading(costBytes);
            }
            long windowBytes = controller.getWindowBytes();
            if (usedBytes >= windowBytes
                    && (usedBytes >= 2 * windowBytes || (heldBytes + costBytes) * activeShareCount > windowBytes)) {
                return 0;
            }
            addHeldBytes(costBytes);
            return costBytes;
        }

        /** Returns the new cost of a running operation of {@code costBytes} that has found a larger value, or 0 if it has to wait. */
        public int tryGrow(int costBytes, int transferBytes) {
            int newCostBytes = Math.max(costBytes, computeCostBytes(transferBytes));
            if (newCostBytes > costBytes && usedBytes - costBytes >= 3 * controller.getWindowBytes()) {
                return 0;
            }
            addHeldBytes(newCostBytes - costBytes);
            return newCostBytes;
        }

        /** Measures a successful operation. Call it before {@link #release}. */
        public void recordLatency(boolean write, int costBytes, long startNanos, long nowNanos) {
            controller.recordOperation(write, costBytes, usedBytes, startNanos, nowNanos);
        }

        public void release(int costBytes) {
            addHeldBytes(-costBytes);
            if (heldBytes == 0) {
                activeShareCount--;
            }
            if (leadingBytes > 0) {
                totalLeadingBytes -= leadingBytes;
                leadingOperationCount--;
                leadingBytes = 0;
                admitWaiters();
            }
        }

        /** Withdraws an operation for which {@link #tryAcquire} has returned 0. */
        public void cancelWait() {
            if (isWaiting()) {
                waiters.remove(this);
                awaitedBytes = 0;
            } else if (grantedBytes > 0) {
                release(tryAcquire(0));
            }
        }

        private int tryAcquireLeading(int costBytes) {
            if (isWaiting()) {
                return 0;
            }
            if (canStartLeadingOperation(costBytes)) {
                addLeadingOperation(costBytes);
                return costBytes;
            }
            awaitedBytes = costBytes;
            waiters.add(this);
            return 0;
        }

        private void addLeadingOperation(int costBytes) {
            activeShareCount++;
            leadingBytes = costBytes;
            totalLeadingBytes += costBytes;
            leadingOperationCount++;
            addHeldBytes(costBytes);
        }

        private void addHeldBytes(int byteCount) {
            heldBytes += byteCount;
            usedBytes += byteCount;
        }
    }
}
