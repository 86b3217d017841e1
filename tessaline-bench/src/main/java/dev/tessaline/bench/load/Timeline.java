package dev.tessaline.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The points of one or several generators on a common time axis, in any order. */
public record Timeline(List<TimelinePoint> points) {
    private static final double MIN_REMAINDER_SECONDS = 0.25;

    /** Merges the points whose time is in {@code (startSeconds, endSeconds]}. */
    public TimelinePoint mergePoints(double startSeconds, double endSeconds) {
        Histogram micros = LoadStatistics.createHistogram();
        Map<String, Long> failures = new TreeMap<>();
        for (TimelinePoint point : points) {
            if (point.seconds() > startSeconds && point.seconds() <= endSeconds) {
                micros.add(point.decodeHistogram());
                point.failures().forEach((failure, count) -> failures.merge(failure, count, Long::sum));
            }
        }
        return TimelinePoint.of(endSeconds, failures, micros);
    }

    /** Covers an interval with windows. The last one overlaps its predecessor, so that it has the full length too. */
    public List<TimelinePoint> splitIntoWindows(double startSeconds, double endSeconds, double windowSeconds) {
        List<TimelinePoint> windows = new ArrayList<>();
        for (int index = 0; startSeconds + index * windowSeconds + MIN_REMAINDER_SECONDS < endSeconds; index++) {
            double windowEndSeconds = Math.min(endSeconds, startSeconds + (index + 1) * windowSeconds);
            windows.add(mergePoints(Math.max(startSeconds, windowEndSeconds - windowSeconds), windowEndSeconds));
        }
        return windows;
    }
}
