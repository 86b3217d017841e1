package dev.tessaline.core.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A fixed-delay timer: a paused loop causes one late run, never a burst. Confined to its loop. */
final class RepeatingTimer implements Cancellable {
    private final EventLoop loop;
    private final Duration delay;
    /** Null once cancelled, so that the scheduled run does not keep what the task refers to. */
    private @Nullable Runnable task;

    RepeatingTimer(EventLoop loop, Duration delay, Runnable task) {
        this.loop = loop;
        this.delay = delay;
        this.task = task;
        loop.schedule(delay, this::runTask);
    }

    private void runTask() {
        if (task != null) {
            task.run();
            loop.schedule(delay, this::runTask);
        }
    }

    @Override
    public void cancel() {
        task = null;
    }
}
