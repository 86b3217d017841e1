package dev.tessaline.server.admin;

import dev.tessaline.core.runtime.Metrics;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Implements the core's {@link Metrics} with the Prometheus client. */
public final class PrometheusMetrics implements Metrics {
    private static final String NAME_PREFIX = "tessaline_";
    private static final double[] BUCKET_BOUNDS_SECONDS = {
        0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60
    };

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, io.prometheus.metrics.core.metrics.Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
    private final Map<String, Map<List<String>, DoubleSupplier>> gauges = new ConcurrentHashMap<>();

    @Override
    public Counter registerCounter(String name, String help, String... labels) {
        var counter = counters.computeIfAbsent(
                name,
                _ -> io.prometheus.metrics.core.metrics.Counter.builder()
                        .name(NAME_PREFIX + name)
                        .help(help)
                        .labelNames(getLabelNames(labels))
                        .withoutExemplars()
                        .register(registry));
        return counter.labelValues(getLabelValues(labels))::inc;
    }

    @Override
    public Timer registerTimer(String name, String help, String... labels) {
        Histogram histogram = histograms.computeIfAbsent(
                name,
                _ -> Histogram.builder()
                        .name(NAME_PREFIX + name)
                        .help(help)
                        .labelNames(getLabelNames(labels))
                        .classicOnly()
                        .classicUpperBounds(BUCKET_BOUNDS_SECONDS)
                        .withoutExemplars()
                        .register(registry));
        DistributionDataPoint series = histogram.labelValues(getLabelValues(labels));
        return durationNanos -> series.observe(Unit.nanosToSeconds(durationNanos));
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.computeIfAbsent(name, _ -> createGauge(name, help, getLabelNames(labels)))
                .put(List.of(getLabelValues(labels)), value);
    }

    /** Registers a gauge and returns its series by label values. */
    private Map<List<String>, DoubleSupplier> createGauge(String name, String help, String[] labelNames) {
        Map<List<String>, DoubleSupplier> series = new ConcurrentHashMap<>();
        GaugeWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .labelNames(labelNames)
                .callback(callback -> series.forEach(
                        (labelValues, value) -> callback.call(value.getAsDouble(), labelValues.toArray(String[]::new))))
                .register(registry);
        return series;
    }

    /** Reads every metric. It evaluates the gauges, so it must run on the control loop. */
    MetricSnapshots takeSnapshots() {
        return registry.scrape();
    }

    private static String[] getLabelNames(String[] labels) {
        return selectAlternateElements(labels, 0);
    }

    private static String[] getLabelValues(String[] labels) {
        return selectAlternateElements(labels, 1);
    }

    private static String[] selectAlternateElements(String[] labels, int offset) {
        return IntStream.range(0, labels.length / 2)
                .mapToObj(index -> labels[2 * index + offset])
                .toArray(String[]::new);
    }
}
