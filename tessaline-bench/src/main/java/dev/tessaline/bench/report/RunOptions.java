package dev.tessaline.bench.report;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command-line options for the generator and its output files, and the life cycle of a run that uses them. */
public final class RunOptions {
    static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .registerTypeAdapter(double.class, new FailedPercentileAdapter())
            .registerTypeAdapter(Double.class, new FailedPercentileAdapter().nullSafe())
            .setPrettyPrinting()
            .create();

    /** The phases of a run. */
    public interface Script {
        void run(LoadGenerator generator) throws IOException, InterruptedException;
    }

    @Option(names = "--threads", paramLabel = "COUNT", description = "Generator threads.")
    int threadCount;

    @Option(
            names = "--seed",
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Seed of all random choices. Default: random.")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--interval", paramLabel = "MILLIS", description = "Resolution of the latency timeline.")
    long intervalMillis = 1000;

    @Option(
            names = "--flush-interval",
            paramLabel = "MILLIS",
            description =
                    "Each thread sends this often. With 0, an open loop sends every 0.5 ms and a closed loop at once.")
    double flushIntervalMillis;

    @Option(names = "--json", paramLabel = "FILE", description = "Write the phases, timeline and violations as JSON.")
    @Nullable
    Path jsonPath;

    @Option(names = "--plot", paramLabel = "FILE", description = "Write the latency timeline as a PNG image.")
    @Nullable
    Path plotPath;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Record every call and reply as gzip text; this slows the generator.")
    @Nullable
    Path historyPath;

    public RunOptions(int defaultThreadCount) {
        threadCount = defaultThreadCount;
    }

    public long getSeed() {
        return seed;
    }

    /** Puts the JSON report and the history into {@code directory}, unless options name other files. */
    public void setDefaultDirectory(Path directory) {
        jsonPath = Objects.requireNonNullElse(jsonPath, directory.resolve("report.json"));
        historyPath = Objects.requireNonNullElse(historyPath, directory.resolve("history.gz"));
    }

    /** Runs a script, prints its phases and summary, and writes the requested files, even if the script throws. */
    public LoadReport runScript(Driver driver, Workload workload, Script script)
            throws IOException, InterruptedException {
        Stream.of(jsonPath, plotPath, historyPath).filter(Objects::nonNull).forEach(RunOptions::checkOutputPath);
        try (HistoryFile history =
                        historyPath == null ? null : new HistoryFile(historyPath, workload.getTotalKeyCount());
                LoadGenerator generator = new LoadGenerator(
                        driver,
                        workload,
                        new LoadSettings(
                                threadCount,
                                seed,
                                Duration.ofMillis(intervalMillis),
                                history,
                                LoadSettings::printPhase,
                                Duration.ofNanos(Math.round(flushIntervalMillis * 1e6))))) {
            LoadReport report;
            try {
                script.run(generator);
            } finally {
                report = generator.finishReport();
                publishReport(report);
            }
            return report;
        }
    }

    private static void checkOutputPath(Path path) {
        Path directory = path.toAbsolutePath().getParent();
        if (directory == null || !Files.isDirectory(directory) || Files.isDirectory(path)) {
            throw new IllegalArgumentException("an output file must be in an existing directory, got " + path);
        }
    }

    private void publishReport(LoadReport report) throws IOException {
        System.out.println(report.formatSummary());
        if (jsonPath != null) {
            Files.writeString(jsonPath, GSON.toJson(report) + "\n");
        }
        if (plotPath != null && !report.getWorkloadPhases().isEmpty()) {
            LatencyPlot.writePng(report, plotPath);
        }
    }
}
