package dev.tessaline.core.liveness;

import dev.tessaline.core.runtime.Clock;
import java.time.Duration;

/**
 * Measures the time during which this process was running. A gap between two readings counts for at most
 * {@code maxStep}, so a paused observer does not blame its subjects for the silence. Not thread-safe.
 */
final class RunningClock {
    private final Clock clock;
    private final long maxStepNanos;
    private long lastReadingNanos;
    private long runningNanos;

    RunningClock(Clock clock, Duration maxStep) {
        this.clock = clock;
        this.maxStepNanos = maxStep.toNanos();
        this.lastReadingNanos = clock.getTimeNanos();
    }

    long getTimeNanos() {
        long readingNanos = clock.getTimeNanos();
        runningNanos += Math.min(readingNanos - lastReadingNanos, maxStepNanos);
        lastReadingNanos = readingNanos;
        return runningNanos;
    }
}
