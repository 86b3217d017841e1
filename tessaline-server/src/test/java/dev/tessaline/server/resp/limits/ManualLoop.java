package dev.tessaline.server.resp.limits;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A loop whose time and turns the test advances. */
final class ManualLoop implements EventLoop, Clock {
    long timeNanos;
    private final List<Timer> timers = new ArrayList<>();

    private record Timer(long dueNanos, Runnable task) {}

    /** Runs the tasks that are due now, but none that those add. */
    void runTurn() {
        for (Timer timer : timers.stream()
                .filter(candidate -> candidate.dueNanos <= timeNanos)
                .toList()) {
            if (timers.remove(timer)) {
                timer.task.run();
            }
        }
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        Timer timer = new Timer(timeNanos + delay.toNanos(), task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    @Override
    public long getTimeNanos() {
        return timeNanos;
    }

    @Override
    public long getWallTimeMicros() {
        return 0;
    }
}
