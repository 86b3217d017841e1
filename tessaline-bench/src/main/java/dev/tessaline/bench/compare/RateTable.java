package dev.tessaline.bench.compare;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.PhaseResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects one cell per load, system and round, and formats all of them without any average. */
final class RateTable {
    private final Map<String, Map<String, List<String>>> cellsByLoad = new LinkedHashMap<>();

    /** Returns the median, the higher of read and write p99, and the server CPU time per request. */
    static String formatLatencyCell(PhaseResult phase) {
        return "%s/%s ms %.1f us%s"
                .formatted(
                        LatencySummary.formatPercentile("%.2f", phase.all().p50Millis()),
                        LatencySummary.formatPercentile(
                                "%.1f",
                                Math.max(
                                        phase.reads().p99Millis(),
                                        phase.writes().p99Millis())),
                        phase.serverCpuMicrosPerRequest(),
                        formatFailures(phase));
    }

    static String formatPeakCell(PhaseResult phase) {
        return "%,.0f/s %.1f us%s"
                .formatted(phase.requestsPerSecond(), phase.serverCpuMicrosPerRequest(), formatFailures(phase));
    }

    private static String formatFailures(PhaseResult phase) {
        return phase.failureCount() == 0 ? "" : " (%,d failed)".formatted(phase.failureCount());
    }

    void addCell(String load, String system, String cell) {
        cellsByLoad
                .computeIfAbsent(load, _ -> new LinkedHashMap<>())
                .computeIfAbsent(system, _ -> new ArrayList<>())
                .add(cell);
    }

    String formatTable() {
        var table = new StringBuilder("Each round: median/p99 or rate, and server CPU time per request\n");
        cellsByLoad.forEach((load, cellsBySystem) -> {
            table.append(load).append('\n');
            cellsBySystem.forEach(
                    (system, cells) -> table.append("  %-9s %s\n".formatted(system, String.join("; ", cells))));
        });
        return table.toString();
    }
}
