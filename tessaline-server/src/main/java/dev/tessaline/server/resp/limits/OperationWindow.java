package dev.tessaline.server.resp.limits;

import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds the operations that one data loop has at the replicas, and divides them fairly among its connections. An operation costs its
 * bytes on the network plus a constant. {@link WindowController} sets the size of the window. Confined to its loop.
 *
 * <p>A connection with running operations starts another while the window has room, or while it holds less than an equal share.
 * Otherwise it waits for its own. The operations with which connections leave the idle state are counted against a window by
 * themselves and wait in arrival order, so pipelines on keys without a quorum cannot exclude other clients. At most about four windows
 * are in use in all.
 *
 * <p>Costs are capped, so even the smallest window would admit several values of the maximum size. On a slow node they would time out in
 * the queue of its disk, and outlive young collections. Large operations therefore first pass a limit on their real bytes, in arrival order.
 */
public final class OperationWindow {
    private static final int FIXED_COST_BYTES = 1024;
    /** An operation does not wait for others that cost this many times as much. */
    private static final int OVERTAKING_COST_RATIO = 4;

    public static final int MIN_LARGE_TRANSFER_BYTES = 1 << 20;

    private record LargeOperation(int costBytes, int transferBytes) {}

    private final WindowController controller;
    private final SequencedSet<Share> largeWaiters = new LinkedHashSet<>();
    private final SequencedSet<Share> waiters = new LinkedHashSet<>();
    private long usedBytes;
    /** The real bytes of the large operations that run or are among {@code waiters}. */
    private long largeBytes;

    /** The part of {@code usedBytes} by which operations have grown since their start. */
    private long grownBytes;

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

    private long getMaxLargeBytes() {
        return Math.max(controller.getWindowBytes(), VersionedValue.MAX_VALUE_BYTES);
    }

    private boolean hasRoomForLargeOperation(int transferBytes) {
        return largeBytes == 0 || largeBytes + transferBytes <= getMaxLargeBytes();
    }

    private boolean mustWaitForLargeOperations(int transferBytes) {
        return transferBytes >= MIN_LARGE_TRANSFER_BYTES
                && !(largeWaiters.isEmpty() && hasRoomForLargeOperation(transferBytes));
    }

    private void admitWaiters() {
        while (!largeWaiters.isEmpty() && hasRoomForLargeOperation(largeWaiters.getFirst().awaitedTransferBytes)) {
            Share share = largeWaiters.removeFirst();
            share.addLargeOperation(share.awaitedBytes, share.awaitedTransferBytes);
            waiters.add(share);
        }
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
        private final List<LargeOperation> largeOperations = new ArrayList<>(0);
        private long heldBytes;
        /** The cost of the operation that ended the idle state, until any operation finishes. */
        private int leadingBytes;

        private int awaitedBytes;
        private int awaitedTransferBytes;
        private int grantedBytes;
        /** Whether a running read was last refused room for a large value, since the share was last idle. */
        private boolean growthRefused;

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
                return tryAcquireLeading(costBytes, transferBytes);
            }
            long windowBytes = controller.getWindowBytes();
            if (usedBytes >= windowBytes
                    && (usedBytes >= 2 * windowBytes || (heldBytes + costBytes) * activeShareCount > windowBytes)) {
                return 0;
            }
            if (mustWaitForLargeOperations(transferBytes)) {
                return 0;
            }
            addLargeOperation(costBytes, transferBytes);
            addHeldBytes(costBytes);
            return costBytes;
        }

        /** Returns the new cost of a running operation of {@code costBytes} that has found a larger value, or 0 if it has to wait. */
        public int tryGrow(int costBytes, int transferBytes) {
            int newCostBytes = Math.max(costBytes, computeCostBytes(transferBytes));
            // If none has grown, the operations that fill the window may all be waiting for the key of this one.
            if (newCostBytes > costBytes
                    && usedBytes - costBytes >= 3 * controller.getWindowBytes()
                    && grownBytes > 0) {
                return 0;
            }
            // After a refusal, most reads start again with a new deadline. One that cannot asks again, and then
            // bypasses the limit: it would time out behind the waiters, or starve them if it were counted.
            boolean exceedsLimit = mustWaitForLargeOperations(transferBytes);
            growthRefused = exceedsLimit && !growthRefused;
            if (growthRefused) {
                return 0;
            }
            if (newCostBytes > costBytes || transferBytes >= MIN_LARGE_TRANSFER_BYTES) {
                removeLargeOperation(costBytes);
                addLargeOperation(newCostBytes, exceedsLimit ? 0 : transferBytes);
            }
            addHeldBytes(newCostBytes - costBytes);
            grownBytes += newCostBytes - costBytes;
            return newCostBytes;
        }

        /**
         * Notes that a running read has found no memory for its value. If it asks again, the large waiters go on to the window: they
         * hold that memory, and the operation that they wait for may be queued behind this read.
         */
        public void recordMemoryShortage() {
            if (growthRefused && !largeWaiters.isEmpty()) {
                waiters.addAll(largeWaiters);
                largeWaiters.clear();
                admitWaiters();
            }
            growthRefused = true;
        }

        /** Measures a successful operation. Call it before {@link #release}. */
        public void recordLatency(boolean write, int costBytes, long startNanos, long nowNanos) {
            controller.recordOperation(write, costBytes, usedBytes, startNanos, nowNanos);
        }

        /** Notes the end of an operation whose cost {@link #tryGrow} has raised by {@code byteCount}. Its release follows. */
        public void releaseGrowth(int byteCount) {
            grownBytes -= byteCount;
        }

        public void release(int costBytes) {
            addHeldBytes(-costBytes);
            if (heldBytes == 0) {
                activeShareCount--;
                growthRefused = false;
            }
            if (leadingBytes > 0) {
                totalLeadingBytes -= leadingBytes;
                leadingOperationCount--;
                leadingBytes = 0;
            }
            removeLargeOperation(costBytes);
            admitWaiters();
        }

        /** Withdraws an operation for which {@link #tryAcquire} has returned 0. */
        public void cancelWait() {
            if (isWaiting()) {
                if (waiters.remove(this)) {
                    removeLargeOperation(awaitedBytes);
                }
                largeWaiters.remove(this);
                awaitedBytes = 0;
                admitWaiters();
            } else if (grantedBytes > 0) {
                release(tryAcquire(0));
            }
        }

        private int tryAcquireLeading(int costBytes, int transferBytes) {
            if (isWaiting()) {
                return 0;
            }
            if (mustWaitForLargeOperations(transferBytes)) {
                awaitedBytes = costBytes;
                awaitedTransferBytes = transferBytes;
                largeWaiters.add(this);
                return 0;
            }
            addLargeOperation(costBytes, transferBytes);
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

        /** Does nothing for a small operation. */
        private void addLargeOperation(int costBytes, int transferBytes) {
            if (transferBytes >= MIN_LARGE_TRANSFER_BYTES) {
                largeOperations.add(new LargeOperation(costBytes, transferBytes));
                largeBytes += transferBytes;
            }
        }

        /** Operations of equal cost are not told apart, so the bytes of one may be released early, but never late. */
        private void removeLargeOperation(int costBytes) {
            for (int index = 0; index < largeOperations.size(); index++) {
                if (largeOperations.get(index).costBytes() == costBytes) {
                    largeBytes -= largeOperations.remove(index).transferBytes();
                    return;
                }
            }
        }

        private void addHeldBytes(int byteCount) {
            heldBytes += byteCount;
            usedBytes += byteCount;
        }
    }
}
