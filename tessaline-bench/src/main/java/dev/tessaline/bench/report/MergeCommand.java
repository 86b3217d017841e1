package dev.tessaline.bench.report;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.Timeline;
import dev.tessaline.bench.load.TimelinePoint;
import dev.tessaline.bench.report.LatencyPlot.Marker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Merges the reports of generators that ran at the same time, on hosts whose clocks agree. */
@Command(
        name = "merge",
        description = "Merges the --json reports of several generators into one latency timeline and verdict.")
public final class MergeCommand implements Callable<Integer> {
    private static final LatencyTarget TARGET = new LatencyTarget(0, 10, 2);

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "Reports with the default --interval.")
    List<Path> reportPaths = new ArrayList<>();

    @Option(
            names = "--phase",
            required = true,
            paramLabel = "NAME=UNIX_SECONDS",
            description =
                    "The start of a phase; repeatable, in order. The first is the steady one, and the last ends with the first generator.")
    Map<String, Long> phaseStarts = new LinkedHashMap<>();

    @Option(names = "--plot", paramLabel = "FILE", description = "Write the latency timeline as a PNG image.")
    @Nullable
    Path plotPath;

    @Override
    public Integer call() throws IOException {
        List<LoadReport> reports = new ArrayList<>();
        for (Path path : reportPaths) {
            reports.add(RunOptions.GSON.fromJson(Files.readString(path), LoadReport.class));
        }
        long originSeconds = phaseStarts.values().iterator().next();
        double endSeconds = Math.floor(reports.stream()
                        .mapToDouble(MergeCommand::findEndUnixSeconds)
                        .min()
                        .orElseThrow())
                - originSeconds;
        List<Marker> phases = phaseStarts.entrySet().stream()
                .map(start -> new Marker(start.getKey(), (double) (start.getValue() - originSeconds)))
                .toList();
        Timeline timeline = mergeTimelines(reports, originSeconds);
        printPhases(timeline, phases, endSeconds);
        if (plotPath != null) {
            List<TimelinePoint> points = timeline.splitIntoWindows(0, endSeconds, 1).stream()
                    .filter(point -> point.latency().count() > 0)
                    .toList();
            LatencyPlot.writePng(points, phases, plotPath);
        }
        LoadReport total = new LoadReport(
                reports.getFirst().workload(),
                (double) originSeconds,
                reports.stream().mapToLong(LoadReport::requestCount).sum(),
                reports.stream().mapToLong(LoadReport::failureCount).sum(),
                reports.stream().mapToLong(LoadReport::violationCount).sum(),
                reports.stream().flatMap(report -> report.violations().stream()).toList(),
                List.of(),
                timeline.points());
        System.out.println(total.formatSummary());
        return total.violationCount() == 0 ? 0 : 1;
    }

    /** Returns every point, at the nearest whole second since {@code originSeconds} in Unix time. */
    private static Timeline mergeTimelines(List<LoadReport> reports, long originSeconds) {
        return new Timeline(reports.stream()
                .flatMap(report -> report.timeline().stream()
                        .map(point -> point.withSeconds(
                                Math.rint(report.startUnixSeconds() + point.seconds()) - originSeconds)))
                .toList());
    }

    private static void printPhases(Timeline timeline, List<Marker> phases, double runEndSeconds) {
        LatencySummary steady = null;
        for (int index = 0; index < phases.size(); index++) {
            Marker phase = phases.get(index);
            double endSeconds =
                    index + 1 < phases.size() ? phases.get(index + 1).startSeconds() : runEndSeconds;
            double durationSeconds = endSeconds - phase.startSeconds();
            if (durationSeconds <= 0) {
                throw new IllegalArgumentException(
                        "--phase %s must start before the next phase and the end of the load".formatted(phase.name()));
            }
            TimelinePoint merged = timeline.mergePoints(phase.startSeconds(), endSeconds);
            steady = steady == null ? merged.latency() : steady;
            System.out.printf(
                    "%s, %.0f s: %,.0f/s, p50 %s, %s%n",
                    phase.name(),
                    durationSeconds,
                    (merged.latency().count() - merged.failureCount()) / durationSeconds,
                    LatencySummary.formatPercentile("%.1f ms", merged.latency().p50Millis()),
                    TARGET.formatResult(timeline, phase.startSeconds(), endSeconds, steady));
            if (merged.failureCount() > 0) {
                System.out.println("    " + merged.failures());
            }
        }
    }

    private static double findEndUnixSeconds(LoadReport report) {
        if (report.getWorkloadPhases().isEmpty()) {
            throw new IllegalArgumentException("a report has no measurement, only the phases "
                    + report.phases().stream().map(PhaseResult::name).toList());
        }
        PhaseResult last = report.getWorkloadPhases().getLast();
        return report.startUnixSeconds() + last.startSeconds() + last.durationSeconds();
    }
}
