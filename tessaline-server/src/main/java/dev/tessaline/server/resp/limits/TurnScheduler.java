package dev.tessaline.server.resp.limits;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Shares one data loop among its client connections and its peers. Once client work has kept the loop from its sockets for a
 * turn, further work waits for the next turn, where the connections get short slices in rotation. Confined to that loop.
 */
public final class TurnScheduler {
    private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();
    private static final long SLICE_NANOS = TURN_NANOS / 8;

    /** The work of one connection. */
    @FunctionalInterface
    public interface Task {
        /** Runs at least one step, and stops soon after {@code endNanos}. Returns whether work remains. */
        boolean runSlice(long startNanos, long endNanos);
    }

    private final EventLoop loop;
    private final Clock clock;
    private final Queue<Registration> queue = new ArrayDeque<>();
    private final Runnable turnTask = this::runTurn;
    /** By how much the time in tasks exceeds the time between them, during which the loop serves its sockets. */
    private long usedNanos;

    private long lastSliceEndNanos;
    private long recentNanos;
    private boolean turnScheduled;
    private boolean saturated;

    public TurnScheduler(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
        this.lastSliceEndNanos = clock.getTimeNanos();
        this.recentNanos = lastSliceEndNanos;
    }

    public Registration registerTask(Task task) {
        return new Registration(task);
    }

    /** Returns a time that is at most one iteration of the loop old after {@link Registration#runSoon}, without reading the clock. */
    public long getRecentNanos() {
        return recentNanos;
    }

    private void runTurn() {
        usedNanos = 0;
        recentNanos = clock.getTimeNanos();
        while (!queue.isEmpty() && usedNanos < TURN_NANOS) {
            Registration next = queue.remove();
            next.queued = false;
            next.runSlice(recentNanos, SLICE_NANOS);
        }
        saturated = !queue.isEmpty();
        turnScheduled = saturated;
        if (saturated) {
            // The loop would run a task from execute() before it polls its sockets again.
            loop.schedule(Duration.ZERO, turnTask);
        }
    }

    /** Runs one task in as many slices as it needs. */
    public final class Registration {
        private final Task task;
        private boolean queued;

        private Registration(Task task) {
            this.task = task;
        }

        /** Starts at once if the turn has time left. A task must not call this method. */
        public void runNow(long nowNanos) {
            if (!saturated) {
                usedNanos = Math.max(0, usedNanos - (nowNanos - lastSliceEndNanos));
                saturated = usedNanos >= TURN_NANOS;
            }
            if (saturated) {
                runSoon();
            } else {
                runSlice(nowNanos, TURN_NANOS - usedNanos);
            }
        }

        /** Starts after the loop's present batch of work, once for any number of calls. */
        public void runSoon() {
            if (queued) {
                return;
            }
            queued = true;
            queue.add(this);
            if (!turnScheduled) {
                turnScheduled = true;
                recentNanos = clock.getTimeNanos();
                loop.execute(turnTask);
            }
        }

        private void runSlice(long startNanos, long durationNanos) {
            boolean unfinished = task.runSlice(startNanos, startNanos + durationNanos);
            recentNanos = clock.getTimeNanos();
            lastSliceEndNanos = recentNanos;
            usedNanos += recentNanos - startNanos;
            if (unfinished) {
                runSoon();
            }
        }
    }
}
