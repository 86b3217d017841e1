package dev.tessaline.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Merges the reports that {@link ScaleCommand} wrote on each host. */
@Command(name = "scale-report", description = "Merges the --report files of all hosts of a scale run into CSV.")
public final class ScaleReportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The report of each host.")
    List<Path> reportFiles = new ArrayList<>();

    @Option(
            names = "--data-bytes",
            paramLabel = "BYTES",
            description = "Size of one copy of the records, to compare with the bytes streamed.")
    double dataBytes = Double.NaN;

    @Override
    public Integer call() throws IOException {
        Map<String, Integer> trialCounts = new HashMap<>();
        System.out.println("scenario,nodes,trial,measure,value");
        for (List<HostReport> reports : readReportsByStart().values()) {
            HostReport first = reports.getFirst();
            int trial = trialCounts.merge(first.step(), 1, Integer::sum);
            StepMeasurements.compute(reports, dataBytes)
                    .forEach((name, value) -> System.out.printf(
                            Locale.ROOT, "%s,%d,%d,%s,%.3f%n", first.step(), first.memberCount(), trial, name, value));
        }
        return 0;
    }

    private Map<Long, List<HostReport>> readReportsByStart() throws IOException {
        Map<Long, List<HostReport>> reportsByStart = new TreeMap<>();
        for (Path file : reportFiles) {
            for (String line : Files.readAllLines(file)) {
                HostReport report = HostReport.GSON.fromJson(line, HostReport.class);
                reportsByStart
                        .computeIfAbsent(report.startMillis(), _ -> new ArrayList<>())
                        .add(report);
            }
        }
        return reportsByStart;
    }
}
