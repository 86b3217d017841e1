package dev.tessaline.simulator.time;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on virtual time. Submitted tasks start after a short random delay, so the loops of one process
 * interleave differently for each seed. A task itself takes no time and is never preempted.
 */
public final class VirtualEventLoop implements EventLoop {
    private static final long MAX_WAKEUP_DELAY_NANOS = 50_000;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long resumeTimeNanos;
    private long suspendedNanos;
    private OptionalLong suspendTimeNanos = OptionalLong.empty();
    private boolean wakeupScheduled;
    private boolean stopped;

    public VirtualEventLoop(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            tasks.add(task);
            scheduleWakeup();
        }
    }

    /** Runs {@code task} at once if the loop is idle, and queues it otherwise. Only a scheduler event may call this. */
    public void deliverEvent(Runnable task) {
        if (stopped || !tasks.isEmpty() || isPaused()) {
            execute(task);
        } else {
            task.run();
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return new Timer(delay, task);
    }

    /** Runs nothing for {@code duration}. Tasks, timers and messages queue up meanwhile. */
    public void pause(Duration duration) {
        resumeTimeNanos = Math.max(resumeTimeNanos, scheduler.getTimeNanos() + duration.toNanos());
    }

    /** Ends a pause early. */
    public void resume() {
        resumeTimeNanos = scheduler.getTimeNanos();
        wakeupScheduled = false;
        scheduleWakeup();
    }

    /** Stops the loop and its timers until {@link #endSuspension}. */
    public void suspend() {
        suspendTimeNanos = OptionalLong.of(suspendTimeNanos.orElse(scheduler.getTimeNanos()));
    }

    public void endSuspension() {
        suspendedNanos = scheduler.getTimeNanos() - getMonotonicNanos();
        suspendTimeNanos = OptionalLong.empty();
        scheduleWakeup();
    }

    /** Steps the monotonic clock ahead. Timers that are already scheduled keep their virtual time. */
    public void advanceClock(Duration duration) {
        suspendedNanos -= duration.toNanos();
    }

    /** Returns the virtual time less the time for which the loop was suspended. */
    public long getMonotonicNanos() {
        return suspendTimeNanos.orElse(scheduler.getTimeNanos()) - suspendedNanos;
    }

    public boolean isPaused() {
        return suspendTimeNanos.isPresent() || scheduler.getTimeNanos() < resumeTimeNanos;
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Discards all present and future tasks. */
    public void stop() {
        stopped = true;
        tasks.clear();
    }

    private void scheduleWakeup() {
        if (!wakeupScheduled && !tasks.isEmpty() && suspendTimeNanos.isEmpty()) {
            wakeupScheduled = true;
            long earliestNanos = Math.max(scheduler.getTimeNanos(), resumeTimeNanos);
            scheduler.scheduleAt(earliestNanos + 1 + random.nextLong(MAX_WAKEUP_DELAY_NANOS), this::runQueuedTasks);
        }
    }

    private void runQueuedTasks() {
        for (int count = tasks.size(); count > 0 && !stopped && !isPaused(); count--) {
            tasks.remove().run();
        }
        wakeupScheduled = false;
        scheduleWakeup();
    }

    /** Can be cancelled even when it is due and waits in the queue. */
    private final class Timer implements Runnable, Cancellable {
        private final long dueNanos;
        private Cancellable event;
        private @Nullable Runnable task;

        Timer(Duration delay, Runnable task) {
            this.task = task;
            this.dueNanos = getMonotonicNanos() + delay.toNanos();
            this.event = scheduleEvent();
        }

        private Cancellable scheduleEvent() {
            return scheduler.schedule(Duration.ofNanos(dueNanos - getMonotonicNanos()), () -> deliverEvent(this));
        }

        @Override
        public void run() {
            if (task != null && getMonotonicNanos() < dueNanos) {
                event = scheduleEvent();
            } else if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
            event.cancel();
        }
    }
}
