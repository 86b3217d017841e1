package dev.tessaline.core.liveness;

import java.time.Duration;

/**
 * The timing of failure detection.
 *
 * @param heartbeatInterval the time between heartbeats to each observer
 * @param pauseAllowance the silence, beyond the usual gap between heartbeats, that raises no suspicion
 * @param phiThreshold an observer accuses when a live node would be this silent with probability 10^-phiThreshold
 */
public record LivenessSettings(Duration heartbeatInterval, Duration pauseAllowance, double phiThreshold) {
    public static final LivenessSettings DEFAULT =
            new LivenessSettings(Duration.ofSeconds(1), Duration.ofSeconds(3), 8);

    public LivenessSettings {
        if (!heartbeatInterval.isPositive() || pauseAllowance.isNegative() || !(phiThreshold > 0)) {
            throw new IllegalArgumentException(
                    "heartbeatInterval and phiThreshold must be positive and pauseAllowance at least 0, got %s, %s and %s"
                            .formatted(heartbeatInterval, phiThreshold, pauseAllowance));
        }
    }
}
