package dev.tessaline.server.resp.limits;

import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the updates that one data loop has at its coordinator for each key. The updates of a key run one after another,
 * and each has a fixed deadline, so their number follows the measured wait for the key. The others wait here in arrival
 * order, without a deadline and without a part of the {@link OperationWindow}. Confined to its loop.
 */
public final class UpdateLimiter {
    /** The limit of a key until its first update has shown the size of the value. */
    private static final int INITIAL_LIMIT = 8;

    private static final int MIN_LIMIT = 2;
    private static final int MAX_LIMIT = 1024;

    /** The first update raises the limit at most to this, since the size of the value does not predict all costs. */
    private static final int MAX_PREDICTED_LIMIT = 256;

    private static final int PREDICTED_LIMIT_BYTES = 2 * VersionedValue.MAX_VALUE_BYTES;

    /** An update that needs a proposal of its own counts as this many. */
    private static final int EXCLUSIVE_WEIGHT = 32;

    private static final int ARGUMENT_BYTES_PER_WEIGHT = 1024;
    private static final int MAX_ARGUMENT_WEIGHT = 64;

    /** The parts of the request timeout below which a wait raises the limit, and above which it lowers it. */
    private static final int SHORT_WAIT_DIVISOR = 24;

    private static final int LONG_WAIT_DIVISOR = 9;

    /** A batch transfers the value once, so the window counts it only for the running batch and for the next one. */
    private static final int MAX_TRANSFER_COUNT = 2;

    private final Map<Long, KeyLoad> loadsByToken = new HashMap<>();
    private final long shortWaitNanos;
    private final long longWaitNanos;

    public UpdateLimiter(Duration requestTimeout) {
        shortWaitNanos = requestTimeout.toNanos() / SHORT_WAIT_DIVISOR;
        longWaitNanos = requestTimeout.toNanos() / LONG_WAIT_DIVISOR;
    }

    /** {@code onRoom} runs when the waiter should call {@link Waiter#tryPass} again. */
    public Waiter createWaiter(Runnable onRoom) {
        return new Waiter(onRoom);
    }

    /** Returns whether the window must count the value for the next update of {@code token}. */
    public boolean needsTransfer(long token) {
        KeyLoad load = loadsByToken.get(token);
        return load == null || load.transferCount < MAX_TRANSFER_COUNT;
    }

    /** The running and waiting updates of one key. */
    private final class KeyLoad {
        final long token;
        final SequencedSet<Waiter> waiters = new LinkedHashSet<>(0);
        int runningWeight;
        int transferCount;
        int limit = INITIAL_LIMIT;
        long finishedCount;

        KeyLoad(long token) {
            this.token = token;
        }

        void notifyFirstWaiter() {
            if (!waiters.isEmpty() && runningWeight < limit) {
                waiters.getFirst().onRoom.run();
            } else if (runningWeight == 0) {
                loadsByToken.remove(token);
            }
        }
    }

    /** A running update. */
    public final class Permit {
        private final KeyLoad load;
        private final int weight;
        private final boolean transfers;

        private Permit(KeyLoad load, int weight) {
            this.load = load;
            this.weight = weight;
            transfers = load.transferCount < MAX_TRANSFER_COUNT;
            load.transferCount += transfers ? 1 : 0;
            load.runningWeight += weight;
        }

        /** Measures an update that has succeeded after {@code waitNanos} behind others and {@code batchNanos} in its batch. */
        public void recordSuccess(int valueBytes, long waitNanos, long batchNanos) {
            int limit = load.limit;
            if (load.finishedCount == 0 && weight < EXCLUSIVE_WEIGHT) {
                limit = Math.min(PREDICTED_LIMIT_BYTES / Math.max(1, valueBytes), MAX_PREDICTED_LIMIT);
            } else if (waitNanos > Math.max(longWaitNanos, 2 * batchNanos)) {
                limit -= weight;
            } else if (waitNanos <= Math.max(shortWaitNanos, batchNanos)
                    && (!load.waiters.isEmpty() || 2 * load.runningWeight >= limit)) {
                limit += weight;
            }
            load.limit = Math.clamp(limit, MIN_LIMIT, MAX_LIMIT);
        }

        public void release() {
            load.finishedCount++;
            load.transferCount -= transfers ? 1 : 0;
            load.runningWeight -= weight;
            load.notifyFirstWaiter();
        }
    }

    /** The position of one connection in the queue of a key. */
    public final class Waiter {
        private final Runnable onRoom;
        private @Nullable KeyLoad awaited;

        /** Keeps the limit of a key whose updates have all finished while this connection waited for them. */
        private @Nullable KeyLoad lastAwaited;

        private Waiter(Runnable onRoom) {
            this.onRoom = onRoom;
        }

        public boolean isWaiting() {
            return awaited != null;
        }

        /** Returns how many updates of the awaited key have finished. */
        public long getQueueAdvanceCount() {
            return awaited == null ? 0 : awaited.finishedCount;
        }

        /** Returns whether an update of {@code token} may start now, or else joins the queue of that key. */
        public boolean tryPass(long token) {
            KeyLoad load = loadsByToken.get(token);
            if (load == null || (load.runningWeight < load.limit && isFirstOf(load))) {
                cancelWait();
                return true;
            }
            if (!load.equals(awaited)) {
                cancelWait();
                awaited = load;
                load.waiters.add(this);
            }
            return false;
        }

        /** Counts an update that starts, until its permit is released. */
        public Permit acquirePermit(long token, boolean exclusive, int argumentBytes) {
            KeyLoad load = loadsByToken.get(token);
            if (load == null) {
                load = lastAwaited != null && lastAwaited.token == token ? lastAwaited : new KeyLoad(token);
                loadsByToken.put(token, load);
            }
            lastAwaited = null;
            int weight = (exclusive ? EXCLUSIVE_WEIGHT : 1)
                    + Math.min(argumentBytes / ARGUMENT_BYTES_PER_WEIGHT, MAX_ARGUMENT_WEIGHT);
            return new Permit(load, weight);
        }

        public void cancelWait() {
            KeyLoad load = awaited;
            if (load != null) {
                awaited = null;
                lastAwaited = load;
                load.waiters.remove(this);
                load.notifyFirstWaiter();
            }
        }

        private boolean isFirstOf(KeyLoad load) {
            return load.waiters.isEmpty() || equals(load.waiters.getFirst());
        }
    }
}
