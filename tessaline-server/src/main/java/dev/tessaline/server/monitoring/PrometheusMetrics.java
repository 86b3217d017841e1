package dev.tessaline.server.monitoring;

import dev.tessaline.core.health.LatencyHistogram;
import dev.tessaline.core.runtime.Metrics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Implements the core's {@link Metrics} with the Prometheus client. */
public final class PrometheusMetrics implements Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String NAME_PREFIX = "tessaline_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, io.prometheus.metrics.core.metrics.Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, DurationHistogram> histograms = new ConcurrentHashMap<>();
    private final Map<String, Map<List<String>, DoubleSupplier>> gauges = new ConcurrentHashMap<>();
    private final Map<String, DoubleSupplier> counterSources = new ConcurrentHashMap<>();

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
        return histograms
                .computeIfAbsent(name, _ -> createHistogram(name, help))
                .getSeries(Labels.of(labels));
    }

    private DurationHistogram createHistogram(String name, String help) {
        DurationHistogram histogram = new DurationHistogram(NAME_PREFIX + name, help);
        registry.register(histogram);
        return histogram;
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.computeIfAbsent(name, _ -> createGauge(name, help, getLabelNames(labels)))
                .put(List.of(getLabelValues(labels)), value);
    }

    /** Registers a gauge and returns its series by label values. */
    private Map<List<String>, DoubleSupplier> createGauge(String name, String help, String[] labelNames) {
        Map<List<String>, DoubleSupplier> series = new ConcurrentHashMap<>();
        registerGaugeFamily(
                name,
                help,
                List.of(labelNames),
                callback -> series.forEach((labelValues, value) ->
                        callback.call(value.getAsDouble(), labelValues.toArray(String[]::new))));
        return series;
    }

    /** Registers a gauge whose series come and go. {@code source} reports the present ones, on the control loop. */
    void registerGaugeFamily(
            String name, String help, List<String> labelNames, Consumer<GaugeWithCallback.Callback> source) {
        GaugeWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .labelNames(labelNames.toArray(String[]::new))
                .callback(source)
                .register(registry);
    }

    /** Registers a counter whose total is kept elsewhere. */
    public void registerCounterSource(String name, String help, DoubleSupplier total) {
        counterSources.put(name, total);
        CounterWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(total.getAsDouble()))
                .register(registry);
    }

    /** Reads one series of a counter, or on the control loop of a gauge. */
    double readValue(String name, String... labels) {
        var counter = counters.get(name);
        if (counter != null) {
            return counter.labelValues(getLabelValues(labels)).get();
        }
        Map<List<String>, DoubleSupplier> series = gauges.get(name);
        DoubleSupplier source = series == null ? counterSources.get(name) : series.get(List.of(getLabelValues(labels)));
        return Objects.requireNonNull(source, () -> "no metric is named " + name)
                .getAsDouble();
    }

    /** A proxy registers the counters of its coordinators only once it serves. */
    boolean hasCounter(String name) {
        return counters.containsKey(name);
    }

    /** Sums the series of a histogram that have {@code labels}. */
    LatencyHistogram readHistogram(String name, String... labels) {
        Labels requiredLabels = Labels.of(labels);
        return Objects.requireNonNull(histograms.get(name), () -> "no histogram is named " + name)
                .collect()
                .getDataPoints()
                .stream()
                .filter(series -> requiredLabels.stream()
                        .allMatch(label ->
                                label.getValue().equals(series.getLabels().get(label.getName()))))
                .map(series -> LatencyHistogram.of(series.getClassicBuckets()::getCount))
                .reduce(LatencyHistogram.EMPTY, LatencyHistogram::add);
    }

    /** Reads every metric on {@code controlLoop}, as the gauges require, and returns text of {@link #CONTENT_TYPE}. */
    public CompletionStage<String> formatMetrics(Executor controlLoop, Executor formatter) {
        return CompletableFuture.supplyAsync(registry::scrape, controlLoop)
                .thenApplyAsync(PrometheusTextFormatWriter.create()::toDebugString, formatter);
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
