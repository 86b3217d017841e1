package dev.tessaline.simulator.time;

import dev.tessaline.core.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs events in order of virtual time, and events of equal time in the order in which they were scheduled. A whole
 * simulation is confined to the thread that drives its scheduler.
 */
public final class Scheduler {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;

    /** Returns the virtual time since the start of the simulation. */
    public long getTimeNanos() {
        return nowNanos;
    }

    public Duration getTime() {
        return Duration.ofNanos(nowNanos);
    }

    public Cancellable schedule(Duration delay, Runnable task) {
        return scheduleAt(nowNanos + delay.toNanos(), task);
    }

    /** Runs {@code task} at {@code timeNanos}, or now if that has passed. */
    public Cancellable scheduleAt(long timeNanos, Runnable task) {
        Event event = new Event(Math.max(nowNanos, timeNanos), nextSequence++, task);
        events.add(event);
        return event;
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /**
     * Advances the time by {@code duration} without running an event. An event that was due within {@code horizon}, such as
     * a delivery, a timeout or a periodic round, keeps its remaining delay. A later one keeps its time, or runs {@code
     * horizon} after the skip if that is later. So no event runs early, and all keep their order.
     */
    public void skipTime(Duration duration, Duration horizon) {
        long endNanos = nowNanos + duration.toNanos();
        List<Event> pendingEvents =
                Stream.generate(events::poll).limit(events.size()).toList();
        for (Event event : pendingEvents) {
            event.timeNanos =
                    Math.max(event.timeNanos, endNanos + Math.min(event.timeNanos - nowNanos, horizon.toNanos()));
            event.sequence = nextSequence++;
            events.add(event);
        }
        nowNanos = endNanos;
    }

    /** Runs until {@code condition}, which is evaluated after every event, holds. Returns false on timeout. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (!runNextEvent(deadlineNanos)) {
                nowNanos = deadlineNanos;
                return false;
            }
        }
        return true;
    }

    /** Runs until an expensive {@code condition}, evaluated once per {@code pollInterval}, holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout, Duration pollInterval) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNanos >= deadlineNanos) {
                return false;
            }
            runFor(Duration.ofNanos(Math.min(pollInterval.toNanos(), deadlineNanos - nowNanos)));
        }
        return true;
    }

    private boolean runNextEvent(long deadlineNanos) {
        for (Event event = events.peek(); event != null && event.timeNanos <= deadlineNanos; event = events.peek()) {
            events.remove();
            if (event.task != null) {
                nowNanos = event.timeNanos;
                event.task.run();
                return true;
            }
        }
        return false;
    }

    private static final class Event implements Comparable<Event>, Cancellable {
        private long timeNanos;
        private long sequence;
        private @Nullable Runnable task;

        Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
