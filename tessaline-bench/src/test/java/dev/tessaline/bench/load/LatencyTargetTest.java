package dev.tessaline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LatencyTargetTest {
    private static final LatencySummary STEADY = new LatencySummary(1000, 0.2, 0.5, 0.8, 1);

    @Test
    void weighsTheGeneratorsOfOneSecondByTheirRequests() {
        Timeline timeline = new Timeline(List.of(
                createPoint(1, 500, 995), createPoint(2, 500, 980), createPoint(1, 2000, 5), createPoint(2, 1500, 20)));

        assertThat(new LatencyTarget(0, 1, 2).formatResult(timeline, 0, 2, STEADY))
                .contains("worst p99 3.00x", "MISSED")
                .endsWith(": 0.5 1.5");
    }

    @Test
    void ignoresTheGracePeriod() {
        Timeline timeline = new Timeline(List.of(createPoint(1, 2000, 100), createPoint(2, 750, 100)));

        assertThat(new LatencyTarget(1, 1, 2).formatResult(timeline, 0, 2, STEADY))
                .contains("worst p99 1.50x", ": met");
    }

    @Test
    void missesTheTargetInAWindowWithoutReplies() {
        Timeline timeline = new Timeline(List.of(createPoint(1, 500, 100), createPoint(3, 500, 100)));

        assertThat(new LatencyTarget(0, 1, 2).formatResult(timeline, 0, 3, STEADY))
                .contains("MISSED");
    }

    @Test
    void ranksFailuresAboveEveryLatencyWithoutGivingThemOne() {
        Timeline timeline = new Timeline(List.of(
                createPoint(1, 500, 995),
                createPoint(1, LatencySummary.FAILURE_MARKER, 5),
                createPoint(2, 750, 980),
                createPoint(2, LatencySummary.FAILURE_MARKER, 20)));

        assertThat(new LatencyTarget(0, 1, 2).formatResult(timeline, 0, 2, STEADY))
                .contains("worst p99 failed", "MISSED", "p99.9 failed")
                .endsWith(": 0.5 failed");
        assertThat(timeline.mergePoints(0, 2).latency().maxMillis()).isEqualTo(0.75);
    }

    private static TimelinePoint createPoint(double seconds, long latencyMicros, long requestCount) {
        Histogram micros = LoadStatistics.createHistogram();
        micros.recordValueWithCount(latencyMicros, requestCount);
        return TimelinePoint.of(seconds, Map.of(), micros);
    }
}
