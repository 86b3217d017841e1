package dev.tessaline.core.liveness;

/**
 * Judges this node's own connectivity from the arrival of any membership message. A node that hears nobody is more
 * likely cut off than surrounded by failures. Times are those of a {@link RunningClock}. Not thread-safe.
 */
final class ContactTracker {
    private final long maxGapNanos;
    private final long isolationNanos;
    private long lastContactNanos;
    private long steadySinceNanos;

    ContactTracker(LivenessSettings settings, long expectedFromNanos) {
        this.lastContactNanos = expectedFromNanos;
        this.maxGapNanos = 2 * settings.heartbeatInterval().toNanos();
        this.isolationNanos = maxGapNanos + settings.pauseAllowance().toNanos();
    }

    void recordContact(long nowNanos) {
        if (nowNanos - lastContactNanos > maxGapNanos) {
            steadySinceNanos = nowNanos;
        }
        lastContactNanos = nowNanos;
    }

    /** Returns whether messages have been arriving for long enough that a live subject would have been heard. */
    boolean hasSteadyContact(long nowNanos) {
        return !isContactOverdue(nowNanos) && nowNanos - steadySinceNanos >= maxGapNanos;
    }

    boolean isContactOverdue(long nowNanos) {
        return nowNanos - lastContactNanos > maxGapNanos;
    }

    boolean isIsolated(long nowNanos) {
        return nowNanos - lastContactNanos > isolationNanos;
    }
}
