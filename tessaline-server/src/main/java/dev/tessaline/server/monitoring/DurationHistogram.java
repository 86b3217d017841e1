package dev.tessaline.server.monitoring;

import dev.tessaline.core.health.LatencyHistogram;
import dev.tessaline.core.runtime.Metrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** A Prometheus histogram that, unlike the library's, counts any number of equal durations in one step. Thread-safe. */
final class DurationHistogram implements Collector {
    private static final double[] BOUNDS_SECONDS = DoubleStream.concat(
                    LatencyHistogram.BOUNDS_SECONDS.stream().mapToDouble(Double::doubleValue),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final String name;
    private final String help;
    private final Map<Labels, Series> seriesByLabels = new ConcurrentHashMap<>();

    DurationHistogram(String name, String help) {
        this.name = name;
        this.help = help;
    }

    Metrics.Timer getSeries(Labels labels) {
        return seriesByLabels.computeIfAbsent(labels, _ -> new Series());
    }

    @Override
    public HistogramSnapshot collect() {
        HistogramSnapshot.Builder snapshot =
                HistogramSnapshot.builder().name(name).help(help);
        seriesByLabels.forEach((labels, series) -> snapshot.dataPoint(series.createSnapshot(labels)));
        return snapshot.build();
    }

    private static final class Series implements Metrics.Timer {
        private final LongAdder[] bucketCounts =
                Stream.generate(LongAdder::new).limit(BOUNDS_SECONDS.length).toArray(LongAdder[]::new);
        private final DoubleAdder sumSeconds = new DoubleAdder();

        @Override
        public void recordNanos(long durationNanos) {
            recordNanos(durationNanos, 1);
        }

        @Override
        public void recordNanos(long durationNanos, int count) {
            double seconds = Unit.nanosToSeconds(durationNanos);
            int bucket = 0;
            while (seconds > BOUNDS_SECONDS[bucket]) {
                bucket++;
            }
            bucketCounts[bucket].add(count);
            sumSeconds.add(seconds * count);
        }

        HistogramDataPointSnapshot createSnapshot(Labels labels) {
            long[] counts = Stream.of(bucketCounts).mapToLong(LongAdder::sum).toArray();
            return HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts))
                    .sum(sumSeconds.sum())
                    .build();
        }
    }
}
