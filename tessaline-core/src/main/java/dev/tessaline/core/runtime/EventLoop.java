package dev.tessaline.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** A single thread that runs tasks in submission order. */
public interface EventLoop extends Executor {
    /** Runs {@code task} after the current task returns. Any thread may call this method. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once, no sooner than {@code delay} from now. */
    Cancellable schedule(Duration delay, Runnable task);

    /**
     * Returns whether the loop delays its work to save CPU time, because its clients do not wait for replies before they send. Threads
     * that work for it may then do the same. Any thread may call this method.
     */
    default boolean isBatching() {
        return false;
    }

    /** Runs {@code task} until cancelled, waiting {@code delay} before each run. */
    default Cancellable scheduleRepeatedly(Duration delay, Runnable task) {
        return new RepeatingTimer(this, delay, task);
    }
}
