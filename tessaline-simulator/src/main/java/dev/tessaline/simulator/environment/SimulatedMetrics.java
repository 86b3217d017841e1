package dev.tessaline.simulator.environment;

import dev.tessaline.core.runtime.Metrics;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/** The metrics of one host. Counters accumulate over its processes, and a timer counts its observations. */
public final class SimulatedMetrics implements Metrics {
    private final Map<Series, AtomicLong> counters = new HashMap<>();
    private final Map<Series, DoubleSupplier> gauges = new HashMap<>();

    private record Series(String name, List<String> labels) {}

    @Override
    public Counter registerCounter(String name, String help, String... labels) {
        return counters.computeIfAbsent(new Series(name, List.of(labels)), _ -> new AtomicLong())::addAndGet;
    }

    @Override
    public Timer registerTimer(String name, String help, String... labels) {
        Counter observations = registerCounter(name, help, labels);
        return _ -> observations.increment();
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.put(new Series(name, List.of(labels)), value);
    }

    /** Returns the sum of the series of counter {@code name} whose labels include the sequence {@code labels}. */
    public long getCount(String name, String... labels) {
        return counters.entrySet().stream()
                .filter(entry -> entry.getKey().name.equals(name))
                .filter(entry -> Collections.indexOfSubList(entry.getKey().labels, List.of(labels)) >= 0)
                .mapToLong(entry -> entry.getValue().get())
                .reduce(Long::sum)
                .orElseThrow(() -> createUnknownSeriesException(name, labels));
    }

    public double getGauge(String name, String... labels) {
        DoubleSupplier gauge = gauges.get(new Series(name, List.of(labels)));
        if (gauge == null) {
            throw createUnknownSeriesException(name, labels);
        }
        return gauge.getAsDouble();
    }

    private static IllegalArgumentException createUnknownSeriesException(String name, String... labels) {
        return new IllegalArgumentException("no metric has name %s and labels %s".formatted(name, List.of(labels)));
    }
}
