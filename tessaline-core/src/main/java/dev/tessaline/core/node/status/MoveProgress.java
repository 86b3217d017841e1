package dev.tessaline.core.node.status;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.Measure;
import org.jspecify.annotations.Nullable;

/**
 * How far a node's join, leave or catch-up has come since its process started. It is part of the status document, so outside
 * scripts depend on the field names.
 *
 * @param fraction the share of its tokens that has moved
 * @param estimatedTotalBytes null until enough has moved to extrapolate
 * @param estimatedSecondsLeft null while nothing moves
 */
public record MoveProgress(
        double fraction,
        long movedBytes,
        @Nullable Long estimatedTotalBytes,
        @Nullable Long estimatedSecondsLeft) {
    private static final double MIN_EXTRAPOLATED_FRACTION = 0.005;

    /** Returns the progress in {@code report}, or null if its node is not moving. */
    public static @Nullable MoveProgress of(HealthReport report) {
        Long movedMillionths = report.findMeasure(Measure.MOVED_MILLIONTHS);
        if (movedMillionths == null) {
            return null;
        }
        double fraction = movedMillionths / 1e6;
        long movedBytes = report.getMeasureOrZero(Measure.MOVED_BYTES);
        return fraction < MIN_EXTRAPOLATED_FRACTION
                ? new MoveProgress(fraction, movedBytes, null, null)
                : new MoveProgress(
                        fraction,
                        movedBytes,
                        Math.round(movedBytes / fraction),
                        report.findMeasure(Measure.MOVE_SECONDS_LEFT));
    }

    public MoveProgress withoutTimeLeft() {
        return new MoveProgress(fraction, movedBytes, estimatedTotalBytes, null);
    }
}
