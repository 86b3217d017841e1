package dev.tessaline.bench.load;

import org.HdrHistogram.Histogram;

/** Latency percentiles from the intended send time. A failed request counts as {@link #FAILURE_MILLIS}. */
public record LatencySummary(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    public static final long FAILURE_MILLIS = 60_000;

    static LatencySummary of(Histogram micros) {
        return new LatencySummary(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
