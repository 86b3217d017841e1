package dev.tessaline.core.liveness;

/**
 * Delays the return to UP after repeated failures: not at all after the first two, then for twice as long each time.
 * It never delays detection. Not thread-safe.
 */
final class FlapDamper {
    private static final int UNDAMPED_FAILURE_COUNT = 2;
    private static final int MAX_DOUBLING_COUNT = 4;
    private static final int RESET_INTERVALS = 60;

    private final long intervalNanos;
    private int failureCount;
    private long lastFailureNanos;

    FlapDamper(LivenessSettings settings) {
        this.intervalNanos = settings.heartbeatInterval().toNanos();
    }

    void recordFailure(long nowNanos) {
        failureCount = nowNanos - lastFailureNanos > RESET_INTERVALS * intervalNanos ? 1 : failureCount + 1;
        lastFailureNanos = nowNanos;
    }

    boolean isRecoveryAllowed(long nowNanos) {
        int doublingCount = Math.min(failureCount - UNDAMPED_FAILURE_COUNT, MAX_DOUBLING_COUNT);
        return doublingCount <= 0 || nowNanos - lastFailureNanos >= intervalNanos << doublingCount;
    }
}
