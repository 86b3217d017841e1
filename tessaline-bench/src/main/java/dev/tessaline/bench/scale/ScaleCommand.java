package dev.tessaline.bench.scale;

import dev.tessaline.core.ring.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one host's part of a series of {@link Step}s. */
@Command(
        name = "scale",
        description = "Runs this host's share of a large cluster through faults. Start it on every host with the same"
                + " arguments except --index. The nodes keep running afterwards, unless --stop is given.")
public final class ScaleCommand implements Callable<Integer> {
    /** The time between two steps, in which the hosts sample their nodes. */
    private static final int SAMPLING_SECONDS = 4;

    @Parameters(paramLabel = "KIND:SECONDS", description = "The steps, such as start:60 idle:30. See docs/scaling.md.")
    List<String> stepTexts = new ArrayList<>();

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "All hosts, a multiple of three.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--index", required = true, paramLabel = "N", description = "This host's index in --hosts.")
    int hostIndex;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Founders on all hosts together.")
    int founderCount = 1000;

    @Option(names = "--port", paramLabel = "PORT", description = "Client port of each host's first node.")
    int firstPort = 7379;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds this host's data and logs.")
    Path directory = Path.of("");

    @Option(names = "--report", paramLabel = "FILE", description = "Gets one line of JSON per step, for scale-report.")
    Path reportFile = Path.of("scale-report.jsonl");

    @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "When the first step starts.")
    long startSeconds;

    @Option(names = "--settle", paramLabel = "SECONDS", description = "Time for recovery after each step.")
    int settleSeconds = 15;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Memory of each node.")
    String memory = "128m";

    @Option(names = "--independent-tokens", description = "The start step creates a cluster without replica groups.")
    boolean independentTokens;

    @Option(names = "--stop", description = "After the steps, kill this host's nodes and delete their data.")
    boolean stopRequested;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Step> steps = stepTexts.stream().map(Step::parse).toList();
        checkArguments(steps);
        HostProcesses processes = new HostProcesses(
                Files.createDirectories(directory).toAbsolutePath(),
                List.of("--memory", memory),
                independentTokens ? List.of("--independent-tokens") : List.of());
        long startMillis = startSeconds * 1000;
        for (Step step : steps) {
            if (step.kind() == Step.Kind.START) {
                deleteCluster(processes);
                saveLayout(new HostLayout(hosts, firstPort, founderCount, 0, 0));
            }
            runStep(step, processes, startMillis);
            startMillis += (step.seconds() + settleSeconds + SAMPLING_SECONDS) * 1000L;
        }
        if (stopRequested) {
            deleteCluster(processes);
        }
        return 0;
    }

    private void checkArguments(List<Step> steps) {
        if (hosts.size() % Member.RACK_COUNT != 0
                || hostIndex < 0
                || hostIndex >= hosts.size()
                || founderCount < hosts.size()) {
            throw new IllegalArgumentException(
                    "--hosts must list a multiple of three hosts, more than --index and at most --nodes; got %d hosts, --index %d and --nodes %d"
                            .formatted(hosts.size(), hostIndex, founderCount));
        }
        if (!steps.isEmpty() && startSeconds * 1000 < System.currentTimeMillis()) {
            throw new IllegalArgumentException("--start-at must be after the present time %d, got %d"
                    .formatted(System.currentTimeMillis() / 1000, startSeconds));
        }
    }

    private void runStep(Step step, HostProcesses processes, long startMillis)
            throws IOException, InterruptedException {
        int totalSeconds = step.seconds() + settleSeconds;
        HostLayout layout = loadLayout()
                .orElseThrow(() -> new IllegalArgumentException(
                        "--directory %s holds no cluster; the first step must be start, got %s"
                                .formatted(directory, step)));
        HostRun run = new HostRun(layout, hostIndex, processes, startMillis, startMillis + totalSeconds * 1000L);
        run.sleepUntil(-SAMPLING_SECONDS / 2);
        HostCollector collector = new HostCollector(run);
        run.sleepUntil(0);
        StepActions.runStep(step, run);
        saveLayout(run.getLayout());
        run.sleepUntil(totalSeconds);
        Files.writeString(
                reportFile,
                HostReport.GSON.toJson(collector.createReport(step.toString())) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    private void deleteCluster(HostProcesses processes) throws IOException, InterruptedException {
        List<Integer> nodes = IntStream.range(
                        0, loadLayout().map(HostLayout::getStartedCount).orElse(0))
                .boxed()
                .toList();
        processes.killNodes(nodes);
        for (int node : nodes) {
            processes.deleteNode(node);
        }
        Files.deleteIfExists(getLayoutFile());
    }

    private Optional<HostLayout> loadLayout() throws IOException {
        return Files.exists(getLayoutFile())
                ? Optional.of(HostReport.GSON.fromJson(Files.readString(getLayoutFile()), HostLayout.class))
                : Optional.empty();
    }

    private void saveLayout(HostLayout layout) throws IOException {
        Files.writeString(getLayoutFile(), HostReport.GSON.toJson(layout));
    }

    private Path getLayoutFile() {
        return directory.resolve("layout.json");
    }
}
