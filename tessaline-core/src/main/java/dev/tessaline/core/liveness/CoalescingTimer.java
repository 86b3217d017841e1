package dev.tessaline.core.liveness;

import dev.tessaline.core.runtime.Environment;
import java.time.Duration;

/**
 * Runs a task soon after it is requested, once for all requests so far and at most ten times a second. A single change
 * takes effect promptly, and a flood of changes costs a bounded share of the loop. Confined to its loop.
 */
final class CoalescingTimer {
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MIN_SPACING_NANOS = Duration.ofMillis(100).toNanos();

    private final Environment environment;
    private final Runnable task;
    private long earliestRunNanos;
    private boolean scheduled;

    CoalescingTimer(Environment environment, Runnable task) {
        this.environment = environment;
        this.task = task;
        this.earliestRunNanos = environment.clock().getTimeNanos();
    }

    void requestRun() {
        if (!scheduled) {
            scheduled = true;
            long delayNanos = Math.max(
                    MIN_DELAY_NANOS, earliestRunNanos - environment.clock().getTimeNanos());
            environment.loop().schedule(Duration.ofNanos(delayNanos), this::runTask);
        }
    }

    private void runTask() {
        scheduled = false;
        task.run();
        earliestRunNanos = environment.clock().getTimeNanos() + MIN_SPACING_NANOS;
    }
}
