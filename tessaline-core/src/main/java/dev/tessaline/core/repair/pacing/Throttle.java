package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Limits the number of chunks in progress and their byte rate, and pauses on a condition. Tasks start by priority, then
 * in submission order.
 */
public final class Throttle {
    /** Unused time up to this much is credited, so that the waits for timers and for the peer's throttle do not lower the rate. */
    private static final long BURST_NANOS = Duration.ofMillis(40).toNanos();

    private static final long PAUSE_POLL_NANOS = Duration.ofMillis(2).toNanos();

    /** A pause lets one task through after this many polls, so that it cannot stop a move altogether. */
    private static final int MAX_PAUSE_POLLS = 250;

    /** A background task starts after at most this many transfer tasks, so that a long move cannot stop repair. */
    private static final int MAX_CONSECUTIVE_TRANSFER_TASKS = 7;

    /** A transfer counts as running for this long after one of its tasks started. */
    private static final long TRANSFER_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Environment environment;
    private final int maxRunningCount;
    private final StreamingRate rate;
    private final StreamingRate.Policy policy;
    private final BooleanSupplier pauseCondition;
    private final Queue<Consumer<Permit>> transferTasks = new ArrayDeque<>();
    private final Queue<Consumer<Permit>> backgroundTasks = new ArrayDeque<>();
    private long consecutiveTransferCount;
    private int runningCount;
    private int pausePollCount;
    private long nextStartNanos;
    private long transferEndNanos;
    private boolean dispatchScheduled;

    public Throttle(Environment environment, int maxRunningCount, StreamingRate rate, BooleanSupplier pauseCondition) {
        this(environment, maxRunningCount, rate, StreamingRate.Policy.URGENT, pauseCondition);
    }

    public Throttle(
            Environment environment,
            int maxRunningCount,
            StreamingRate rate,
            StreamingRate.Policy policy,
            BooleanSupplier pauseCondition) {
        this.environment = environment;
        this.maxRunningCount = maxRunningCount;
        this.rate = rate;
        this.policy = policy;
        this.pauseCondition = pauseCondition;
        this.nextStartNanos = environment.clock().getTimeNanos();
        this.transferEndNanos = nextStartNanos;
    }

    /** The right of one task to run. */
    public final class Permit {
        private boolean released;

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
            long nowNanos = environment.clock().getTimeNanos();
            long costNanos = rate.chargeBytes(byteCount, policy);
            nextStartNanos = nowNanos + Math.max(nextStartNanos - nowNanos, -BURST_NANOS) + costNanos;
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

    private Consumer<Permit> takeNextTask() {
        boolean backgroundDue =
                consecutiveTransferCount >= MAX_CONSECUTIVE_TRANSFER_TASKS && !backgroundTasks.isEmpty();
        if (transferTasks.isEmpty() || backgroundDue) {
            consecutiveTransferCount = 0;
            return backgroundTasks.remove();
        }
        consecutiveTransferCount++;
        transferEndNanos = environment.clock().getTimeNanos() + TRANSFER_IDLE_NANOS;
        return transferTasks.remove();
    }

    private void scheduleDispatch() {
        if (dispatchScheduled || getWaitingCount() == 0 || runningCount == maxRunningCount) {
            return;
        }
        dispatchScheduled = true;
        long delayNanos = nextStartNanos - environment.clock().getTimeNanos();
        if (delayNanos > 0) {
            environment.loop().schedule(Duration.ofNanos(delayNanos), this::dispatchTask);
        } else {
            environment.loop().execute(this::dispatchTask);
        }
    }

    private void dispatchTask() {
        dispatchScheduled = false;
        if (pauseCondition.getAsBoolean() && ++pausePollCount <= MAX_PAUSE_POLLS) {
            nextStartNanos = environment.clock().getTimeNanos() + PAUSE_POLL_NANOS;
        } else if (getWaitingCount() > 0) {
            pausePollCount = 0;
            runningCount++;
            takeNextTask().accept(new Permit());
        }
        scheduleDispatch();
    }
}
