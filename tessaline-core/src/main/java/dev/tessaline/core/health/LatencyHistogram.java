package dev.tessaline.core.health;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Counts of durations, one for each of {@link #BOUNDS_SECONDS} and a last one for all longer durations. */
public record LatencyHistogram(List<Long> counts) implements Encodable {
    /** The inclusive upper bounds of the buckets. They are part of the wire format. */
    public static final List<Double> BOUNDS_SECONDS =
            List.of(0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0);

    public static final LatencyHistogram EMPTY = of(_ -> 0);

    public static LatencyHistogram of(IntToLongFunction countByBucket) {
        return new LatencyHistogram(IntStream.rangeClosed(0, BOUNDS_SECONDS.size())
                .mapToLong(countByBucket)
                .boxed()
                .toList());
    }

    public static LatencyHistogram decode(WireReader reader) {
        return of(_ -> reader.readVarLong());
    }

    public LatencyHistogram add(LatencyHistogram other) {
        return of(bucket -> counts.get(bucket) + other.counts.get(bucket));
    }

    public LatencyHistogram subtract(LatencyHistogram other) {
        return of(bucket -> counts.get(bucket) - other.counts.get(bucket));
    }

    public long getTotalCount() {
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    /** Interpolates within a bucket, as Prometheus's {@code histogram_quantile} does. Empty if nothing was counted. */
    public OptionalDouble estimateQuantileSeconds(double quantile) {
        double remainingCount = quantile * getTotalCount();
        if (remainingCount <= 0) {
            return OptionalDouble.empty();
        }
        double lowerBound = 0;
        for (int bucket = 0; bucket < BOUNDS_SECONDS.size(); bucket++) {
            double upperBound = BOUNDS_SECONDS.get(bucket);
            if (remainingCount <= counts.get(bucket)) {
                return OptionalDouble.of(lowerBound + (upperBound - lowerBound) * remainingCount / counts.get(bucket));
            }
            remainingCount -= counts.get(bucket);
            lowerBound = upperBound;
        }
        return OptionalDouble.of(lowerBound);
    }

    @Override
    public void encode(WireWriter writer) {
        counts.forEach(writer::writeVarLong);
    }
}
