package dev.tessaline.core.runtime;

import java.time.Duration;

/** A fixed-delay timer: a paused loop causes one late run, never a burst. Confined to its loop. */
final class RepeatingTimer implements Cancellable {
    private final EventLoop loop;
    private final Duration delay;
    private final Runnable task;
    private boolean cancelled;

    RepeatingTimer(EventLoop loop, Duration delay, Runnable task) {
        this.loop = loop;
        this.delay = delay;
        this.task = task;
        loop.schedule(delay, this::runTask);
    }

    private void runTask() {
        if (!cancelled) {
            task.run();
            loop.schedule(delay, this::runTask);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
