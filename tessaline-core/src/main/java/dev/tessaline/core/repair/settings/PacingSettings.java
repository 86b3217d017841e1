package dev.tessaline.core.repair.settings;

import java.time.Duration;

/**
 * How much delay background work may cause.
 *
 * @param latencyObjective the p99 of client requests up to which the work does not slow down. With zero it slows down
 *     whenever they take longer than usual.
 * @param rebuildDeadline while a range has two copies, the minimum rate moves the node's data within this time
 */
public record PacingSettings(Duration latencyObjective, Duration rebuildDeadline) {
    public static final PacingSettings DEFAULT = new PacingSettings(Duration.ofMillis(10), Duration.ofMinutes(10));

    public PacingSettings {
        if (latencyObjective.isNegative() || !rebuildDeadline.isPositive()) {
            throw new IllegalArgumentException(
                    "latencyObjective must be at least 0 and rebuildDeadline positive, got %s and %s"
                            .formatted(latencyObjective, rebuildDeadline));
        }
    }
}
