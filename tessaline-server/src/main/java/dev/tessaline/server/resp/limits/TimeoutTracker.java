package dev.tessaline.server.resp.limits;

import java.util.OptionalLong;

/**
 * Decides when the timeout of a queued command starts. Waiting behind commands that are served is back-pressure, and does not
 * count. Once one of them times out, the wait until then does count, so a queue fails within one timeout of its arrival
 * instead of one per command. Not thread-safe.
 */
public final class TimeoutTracker {
    private OptionalLong lastTimeoutNanos = OptionalLong.empty();

    public void recordTimeout(long nowNanos) {
        lastTimeoutNanos = OptionalLong.of(nowNanos);
    }

    /** Returns how much of its timeout a command has used that arrived at {@code arrivalNanos}. */
    public long getElapsedNanos(long arrivalNanos) {
        return Math.max(0, lastTimeoutNanos.orElse(arrivalNanos) - arrivalNanos);
    }
}
