package dev.tessaline.bench.load;

import java.time.Duration;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * Latency percentiles from the intended send time. A failed request has no latency, but ranks above every successful
 * one, so a percentile that falls among the failures is {@link #FAILED}.
 *
 * @param count includes the failed requests
 * @param maxMillis the latency of the slowest successful request, or 0 without one
 */
public record LatencySummary(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    public static final double FAILED = Double.POSITIVE_INFINITY;

    /** The histogram value that marks a failed request. */
    static final long FAILURE_MARKER = Duration.ofHours(2).toNanos() / 1000;

    /** The highest histogram value of a successful request. */
    static final long MAX_LATENCY_MICROS = FAILURE_MARKER / 2;

    static LatencySummary of(Histogram micros) {
        long maxMicros = 0;
        for (HistogramIterationValue recorded : micros.recordedValues()) {
            if (recorded.getValueIteratedTo() < FAILURE_MARKER) {
                maxMicros = recorded.getValueIteratedTo();
            }
        }
        return new LatencySummary(
                micros.getTotalCount(),
                getPercentileMillis(micros, 50),
                getPercentileMillis(micros, 99),
                getPercentileMillis(micros, 99.9),
                maxMicros / 1e3);
    }

    /** Formats a percentile, or a multiple of one, with {@code format}. Returns "failed" for {@link #FAILED}. */
    public static String formatPercentile(String format, double value) {
        return Double.isInfinite(value) ? "failed" : format.formatted(value);
    }

    private static double getPercentileMillis(Histogram micros, double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= FAILURE_MARKER ? FAILED : value / 1e3;
    }
}
