package dev.tessaline.server.resp.limits;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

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
        /** Runs at least one step, and none that would start after {@code endNanos}. Returns whether work remains. */
        boolean runUntil(long endNanos);
    }

    private final EventLoop loop;
    private final Clock clock;
    private final SequencedSet<Task> deferredTasks = new LinkedHashSet<>();
    /** By how much the time in tasks exceeds the time between them, during which the loop serves its sockets. */
    private long usedNanos;

    private long lastSliceEndNanos;
    private boolean turnScheduled;

    public TurnScheduler(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
        this.lastSliceEndNanos = clock.getTimeNanos();
    }

    /** Runs {@code task} now or in later turns, until it has no work left. A task must not call this method. */
    public void runTask(Task task) {
        long nowNanos = clock.getTimeNanos();
        if (deferredTasks.isEmpty()) {
            usedNanos = Math.max(0, usedNanos - (nowNanos - lastSliceEndNanos));
        }
        if (deferredTasks.isEmpty() && usedNanos < TURN_NANOS) {
            runSlice(task, nowNanos, TURN_NANOS - usedNanos);
        } else {
            deferTask(task);
        }
    }

    private void runSlice(Task task, long startNanos, long durationNanos) {
        boolean unfinished = task.runUntil(startNanos + durationNanos);
        lastSliceEndNanos = clock.getTimeNanos();
        usedNanos += lastSliceEndNanos - startNanos;
        if (unfinished) {
            deferTask(task);
        }
    }

    private void deferTask(Task task) {
        deferredTasks.add(task);
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!turnScheduled && !deferredTasks.isEmpty()) {
            turnScheduled = true;
            // The loop would run a task from execute() before it polls its sockets again.
            loop.schedule(Duration.ZERO, this::runTurn);
        }
    }

    private void runTurn() {
        usedNanos = 0;
        while (!deferredTasks.isEmpty() && usedNanos < TURN_NANOS) {
            runSlice(deferredTasks.removeFirst(), clock.getTimeNanos(), SLICE_NANOS);
        }
        turnScheduled = false;
        scheduleTurn();
    }
}
