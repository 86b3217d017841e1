package dev.tessaline.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The requests that completed in the interval that ended {@code seconds} after the creation of the generator.
 *
 * @param failures counts by error category and node
 * @param histogram the latencies in microseconds, as a compressed HdrHistogram in Base64, in which {@link
 *     LatencySummary#FAILURE_MARKER} stands for a failed request
 */
public record TimelinePoint(
        double seconds, long failureCount, Map<String, Long> failures, LatencySummary latency, String histogram) {
    static TimelinePoint of(double seconds, Map<String, Long> failures, Histogram micros) {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new TimelinePoint(
                seconds,
                failures.values().stream().mapToLong(Long::longValue).sum(),
                new TreeMap<>(failures),
                LatencySummary.of(micros),
                Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
    }

    public TimelinePoint withSeconds(double newSeconds) {
        return new TimelinePoint(newSeconds, failureCount, failures, latency, histogram);
    }

    Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("the histogram at %.1f s is invalid".formatted(seconds), exception);
        }
    }
}
