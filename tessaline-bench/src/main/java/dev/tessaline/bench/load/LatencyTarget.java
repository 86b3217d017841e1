package dev.tessaline.bench.load;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A bound on the latency during an event: from {@code graceSeconds} after its start, p99 in every window is at most
 * {@code maxRatio} times the steady p99.
 */
public record LatencyTarget(int graceSeconds, int windowSeconds, double maxRatio) {
    public static final LatencyTarget MOVES = new LatencyTarget(0, 10, 1.5);
    public static final LatencyTarget MOVES_WITH_LESS_CPU = new LatencyTarget(0, 10, 5);
    public static final LatencyTarget RESTART = new LatencyTarget(0, 1, 2);
    public static final LatencyTarget FAULT = new LatencyTarget(10, 5, 2);
    public static final LatencyTarget NEW_CLUSTER = new LatencyTarget(0, 15, 2);

    /** Describes how the event between the two times compares with {@code steady}. */
    public String formatResult(Timeline timeline, double startSeconds, double endSeconds, LatencySummary steady) {
        List<TimelinePoint> windows = timeline.splitIntoWindows(startSeconds + graceSeconds, endSeconds, windowSeconds);
        if (windows.isEmpty()) {
            return "not measured, because it lasted at most %d s".formatted(graceSeconds);
        }
        // A window in which nothing completed is as bad as one in which everything failed.
        List<Double> p99s = windows.stream()
                .map(window -> window.latency().count() == 0
                        ? LatencySummary.FAILED
                        : window.latency().p99Millis())
                .toList();
        double worstMillis = Collections.max(p99s);
        double worstRatio = Double.isInfinite(worstMillis) ? worstMillis : worstMillis / steady.p99Millis();
        TimelinePoint measured = timeline.mergePoints(startSeconds + graceSeconds, endSeconds);
        long failureCount = timeline.mergePoints(startSeconds, endSeconds).failureCount();
        return "worst p99 %s (limit %.1fx: %s), p99 %s, p99.9 %s, failed %d%s%n    p99 in ms per %d s from %d s: %s"
                .formatted(
                        LatencySummary.formatPercentile("%.2fx steady", worstRatio),
                        maxRatio,
                        worstRatio <= maxRatio ? "met" : "MISSED",
                        LatencySummary.formatPercentile(
                                "%.1f ms", measured.latency().p99Millis()),
                        LatencySummary.formatPercentile(
                                "%.1f ms", measured.latency().p999Millis()),
                        failureCount,
                        graceSeconds > 0 ? " (%d after %d s)".formatted(measured.failureCount(), graceSeconds) : "",
                        windowSeconds,
                        graceSeconds,
                        p99s.stream()
                                .map(p99 -> LatencySummary.formatPercentile(p99 < 10 ? "%.1f" : "%.0f", p99))
                                .collect(Collectors.joining(" ")));
    }
}
