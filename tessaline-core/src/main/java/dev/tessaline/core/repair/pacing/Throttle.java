package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Limits the number of chunks in progress and their byte rate, and pauses on a condition. Tasks start by priority, then
 * in submission order.
 *
 * <p>Transfers get seven eighths of the tasks and of the bytes, so that neither priority can stop the other. One comparison can
 * cost as much as hundreds of chunks, so transfers do not wait for the cost of a background task, but slow down until it is paid.
 */
public final class Throttle {
    /** Unused time up to this much is credited, so that the waits for timers and for the peer's throttle do not lower the rate. */
    private static final long BURST_NANOS = Duration.ofMillis(40).toNanos();

    /** Clients would queue behind a longer burst. */
    private static final long BURST_WITH_CLIENTS_NANOS = Duration.ofMillis(4).toNanos();

    private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(2);

    /** A pause lets one task through after this many polls, so that it cannot stop a move altogether. */
    private static final int MAX_PAUSE_POLLS = 250;

    /** A background task starts after at most this many transfer tasks, so that a long move cannot stop repair. */
    private static final int MAX_CONSECUTIVE_TRANSFER_TASKS = 7;

    /** A transfer counts as running for this long after one of its tasks started. */
    private static final long TRANSFER_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Environment environment;
    private final int maxRunningCount;
    private final StreamingRate rate;
    private final BooleanSupplier pauseCondition;
    private final Queue<Consumer<Permit>> transferTasks = new ArrayDeque<>();
    private final Queue<Consumer<Permit>> backgroundTasks = new ArrayDeque<>();
    private long consecutiveTransferCount;
    private int runningCount;
    private int runningTransferCount;
    private int pausePollCount;
    private long meanTaskBytes;
    /** When the cost of all tasks is paid. */
    private long nextStartNanos;
    /** When the next transfer task may start. Never after {@link #nextStartNanos}. */
    private long nextTransferStartNanos;

    private long transferEndNanos;
    private boolean dispatchScheduled;
    private Cancellable rateTimer = () -> {};

    public Throttle(Environment environment, int maxRunningCount, StreamingRate rate, BooleanSupplier pauseCondition) {
        this.environment = environment;
        this.maxRunningCount = maxRunningCount;
        this.rate = rate;
        this.pauseCondition = pauseCondition;
        this.nextStartNanos = environment.clock().getTimeNanos();
        this.nextTransferStartNanos = nextStartNanos;
        this.transferEndNanos = nextStartNanos;
    }

    /** The right of one task to run. */
    public final class Permit {
        private final Priority priority;
        private final long prepaidBytes;
        private boolean released;

        private Permit(Priority priority, long prepaidBytes) {
            this.priority = priority;
            this.prepaidBytes = prepaidBytes;
        }

        public boolean isReleased() {
            return released;
        }

        /** Ends the task, and delays later tasks in proportion to {@code byteCount}. Only the first call counts. */
        public void release(long byteCount) {
            if (released) {
                return;
            }
            released = true;
            runningCount--;
            if (priority == Priority.TRANSFER) {
                runningTransferCount--;
            }
            rate.recordBytes(byteCount);
            meanTaskBytes += (byteCount - meanTaskBytes) / 4;
            addCost(priority, rate.computeCostNanos(byteCount - prepaidBytes));
            scheduleDispatch();
        }
    }

    /** Runs {@code task} in a later turn of the loop. The task must release its permit. */
    public void submit(Priority priority, Consumer<Permit> task) {
        getQueue(priority).add(task);
        scheduleDispatch();
    }

    /** Like {@link #submit(Priority, Consumer)}, but runs {@code onTimeout} instead if the task has not started within {@code timeout}. */
    public void submit(Priority priority, Consumer<Permit> task, Duration timeout, Runnable onTimeout) {
        submit(priority, task);
        environment.loop().schedule(timeout, () -> {
            if (getQueue(priority).remove(task)) {
                onTimeout.run();
            }
        });
    }

    public boolean isServingTransfer() {
        return environment.clock().getTimeNanos() - transferEndNanos < 0;
    }

    public int getWaitingCount() {
        return transferTasks.size() + backgroundTasks.size();
    }

    private Queue<Consumer<Permit>> getQueue(Priority priority) {
        return priority == Priority.TRANSFER ? transferTasks : backgroundTasks;
    }

    /** Returns how long the next task of {@code priority} waits for the rate, or Long.MAX_VALUE if there is no task or no slot. */
    private long getDelayNanos(Priority priority) {
        boolean transfer = priority == Priority.TRANSFER;
        // Background tasks can hold every slot while they wait for a peer's throttle, so one transfer task may always
        // run.
        boolean hasSlot = runningCount < maxRunningCount || (transfer && runningTransferCount == 0);
        return hasSlot && !getQueue(priority).isEmpty()
                ? (transfer ? nextTransferStartNanos : nextStartNanos)
                        - environment.clock().getTimeNanos()
                : Long.MAX_VALUE;
    }

    private void scheduleDispatch() {
        rateTimer.cancel();
        long delayNanos = Math.min(getDelayNanos(Priority.TRANSFER), getDelayNanos(Priority.BACKGROUND));
        if (dispatchScheduled || delayNanos == Long.MAX_VALUE) {
            return;
        }
        if (delayNanos > 0) {
            rateTimer = environment.loop().schedule(Duration.ofNanos(delayNanos), this::dispatchTask);
        } else {
            dispatchScheduled = true;
            environment.loop().execute(this::dispatchTask);
        }
    }

    private void dispatchTask() {
        dispatchScheduled = pauseCondition.getAsBoolean() && ++pausePollCount <= MAX_PAUSE_POLLS;
        if (dispatchScheduled) {
            environment.loop().schedule(PAUSE_POLL_INTERVAL, this::dispatchTask);
            return;
        }
        boolean transferDue = getDelayNanos(Priority.TRANSFER) <= 0;
        if (getDelayNanos(Priority.BACKGROUND) <= 0
                && (!transferDue || consecutiveTransferCount >= MAX_CONSECUTIVE_TRANSFER_TASKS)) {
            consecutiveTransferCount = 0;
            startTask(Priority.BACKGROUND);
        } else if (transferDue) {
            consecutiveTransferCount++;
            runningTransferCount++;
            rate.getMinimumRate().recordTransferTask();
            transferEndNanos = environment.clock().getTimeNanos() + TRANSFER_IDLE_NANOS;
            startTask(Priority.TRANSFER);
        }
        scheduleDispatch();
    }

    private void startTask(Priority priority) {
        pausePollCount = 0;
        runningCount++;
        // A task's size is known only at its end. Without an advance payment, all slots would start at once.
        long prepaidBytes =
                rate.isServingClients() ? rate.limitChunkBytes(Math.clamp(meanTaskBytes, 0, Integer.MAX_VALUE)) : 0;
        addCost(priority, rate.computeCostNanos(prepaidBytes));
        getQueue(priority).remove().accept(new Permit(priority, prepaidBytes));
    }

    private void addCost(Priority priority, long costNanos) {
        long nowNanos = environment.clock().getTimeNanos();
        long burstNanos = rate.isServingClients() ? BURST_WITH_CLIENTS_NANOS : BURST_NANOS;
        long delayNanos = Math.max(nextStartNanos - nowNanos, -burstNanos) + costNanos;
        nextStartNanos = nowNanos + delayNanos;
        if (priority == Priority.TRANSFER) {
            long sharedDelayNanos = Math.max(nextTransferStartNanos - nowNanos, -burstNanos)
                    + costNanos
                    + Math.ceilDiv(costNanos, MAX_CONSECUTIVE_TRANSFER_TASKS);
            nextTransferStartNanos = nowNanos + Math.min(delayNanos, sharedDelayNanos);
        }
    }
}
