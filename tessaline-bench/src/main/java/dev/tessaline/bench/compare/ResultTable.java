package dev.tessaline.bench.compare;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects the figures of every trial, and formats their medians, ranges and ratios. */
final class ResultTable {
    /** A figure that a trial measures. */
    enum Measure {
        RATE("requests/s within the p99 limit"),
        PEAK("requests/s, closed loop"),
        UNPIPELINED("requests/s, 512 connections"),
        CPU("server CPU ns/request, closed loop");

        private final String description;

        Measure(String description) {
            this.description = description;
        }
    }

    private final Map<Measure, Map<ComparedSystem, List<Double>>> figures = new EnumMap<>(Measure.class);

    void add(ComparedSystem system, Measure measure, double figure) {
        figures.computeIfAbsent(measure, _ -> new EnumMap<>(ComparedSystem.class))
                .computeIfAbsent(system, _ -> new ArrayList<>())
                .add(figure);
    }

    String formatTable() {
        var table = new StringBuilder();
        figures.forEach((measure, bySystem) -> {
            table.append(measure.description).append(": median (lowest - highest)\n");
            List<Double> reference = bySystem.get(ComparedSystem.TESSALINE);
            bySystem.forEach((system, values) -> {
                double median = computeMedian(values);
                table.append("  %-19s %,9.0f (%,.0f - %,.0f)"
                        .formatted(system, median, Collections.min(values), Collections.max(values)));
                if (reference != null && system != ComparedSystem.TESSALINE && median > 0) {
                    table.append("  tessaline: %.2fx".formatted(computeMedian(reference) / median));
                }
                table.append('\n');
            });
        });
        return table.toString();
    }

    private static double computeMedian(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }
}
