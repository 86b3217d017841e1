package dev.tessaline.core.time;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.runtime.Metrics;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Reports the state of this node's clocks to operators. Confined to the control loop. */
final class ClockMonitor {
    private final Supplier<TimeBounds> errorSource;

    /** {@code errorSource} returns cluster time minus the wall clock. */
    ClockMonitor(Supplier<TimeBounds> errorSource) {
        this.errorSource = errorSource;
    }

    void register(Metrics metrics, LocalHealth health) {
        metrics.registerGauge(
                "clock_offset_seconds",
                "This node's wall clock minus cluster time",
                () -> getOffsetMillis().orElse(0) / 1e3);
        metrics.registerGauge(
                "cluster_time_established",
                "1 if this node has an exact cluster time",
                () -> errorSource.get().isExact() ? 1 : 0);
        health.addOptionalMeasure(Measure.CLOCK_OFFSET_MILLIS, this::getOffsetMillis);
        health.addCheck(this::findProblem);
    }

    /** Returns the wall clock minus cluster time, or minus its more distant bound. */
    private OptionalLong getOffsetMillis() {
        TimeBounds error = errorSource.get();
        if (!error.isKnown()) {
            return OptionalLong.empty();
        }
        boolean ahead = error.earliestMicros() + error.latestMicros() < 0;
        return OptionalLong.of(ahead ? -error.getEarliestMillis() : -error.getLatestMillis());
    }

    private Optional<Problem> findProblem(String nodeName) {
        long offsetMillis = getOffsetMillis().orElse(0);
        TimeBounds error = errorSource.get();
        if (error.isKnown() && !error.isExact()) {
            return Optional.of(new Problem(
                    ProblemKind.CLUSTER_TIME_UNKNOWN,
                    nodeName,
                    describeOffset(nodeName, offsetMillis)
                            + " another rack's and no third rack answers, so it refuses the commands that depend on the time",
                    "correct the wrong clock, or bring the third rack back"));
        }
        return Math.abs(offsetMillis) <= ClusterClock.TOLERANCE.toMillis()
                ? Optional.empty()
                : Optional.of(new Problem(
                        ProblemKind.CLOCK_WRONG,
                        nodeName,
                        describeOffset(nodeName, offsetMillis) + " cluster time",
                        "check the time synchronization of its host"));
    }

    private static String describeOffset(String nodeName, long offsetMillis) {
        return String.format(
                Locale.ROOT,
                "the wall clock of %s is %,.1f s %s",
                nodeName,
                Math.abs(offsetMillis) / 1e3,
                offsetMillis > 0 ? "ahead of" : "behind");
    }
}
