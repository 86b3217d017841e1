package dev.tessaline.bench.cli;

import dev.tessaline.bench.faults.LinkCapacity;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.RateOptions;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.bench.scenarios.Scenario;
import dev.tessaline.bench.scenarios.ScenarioRunner;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs directed scenarios. */
@Command(
        name = "scenario",
        description =
                "Starts a cluster and runs failures and membership changes in the given order under checked load, with the latency of each phase.")
final class ScenarioCommand extends FaultTestCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "SCENARIO",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Scenario> scenarios = new ArrayList<>();

    @Option(names = "--hold", paramLabel = "SECONDS", description = "Length of each fault and of the steady phases.")
    int holdSeconds = 15;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before the first scenario.")
    int warmUpSeconds;

    @Option(
            names = "--peak-fraction",
            paramLabel = "F",
            description =
                    "Instead of --rate, use this fraction of the closed-loop peak with up to 1,024 requests per node.")
    double peakFraction;

    @Option(
            names = "--upgrade-through",
            paramLabel = "FILE",
            description =
                    "The bin/tessaline of a release that `upgrade` installs on every node before this build; repeatable.")
    List<String> intermediateLaunchers = new ArrayList<>();

    @Option(
            names = "--outage",
            paramLabel = "SECONDS",
            description = "How long the nodes of kill-node and kill-rack stay down; 0 means --hold.")
    int outageSeconds;

    @Option(
            names = "--slow-link-mbit",
            paramLabel = "PER_SECOND",
            description = "The link of the node in slow-link, in Mbit/s.")
    double slowLinkMegabitsPerSecond = 20;

    @Option(
            names = "--disk-mb",
            paramLabel = "PER_SECOND",
            description = "Limit of each node's log writes after the preload, in MB/s; 0 for none.")
    int diskMegabytesPerSecond;

    @Option(
            names = "--health-check-ms",
            paramLabel = "MILLIS",
            description =
                    "Choose the listed nodes by polling /ready, as a load balancer does; 0 avoids each node before its fault.")
    int healthCheckMillis;

    @Option(
            names = "--restarts",
            paramLabel = "COUNT",
            description = "How many nodes rolling-restart restarts; 0 means all.")
    int restartCount;

    ScenarioCommand() {
        super(Workload.createFleet(100_000), RespSettings.DEFAULT.withRouting(RespSettings.Routing.LISTED_SLOTS));
    }

    @Override
    Set<TestbedFeature> getTestbedFeatures() {
        return Stream.concat(
                        scenarios.stream().flatMap(scenario -> scenario.getTestbedFeatures().stream()),
                        diskMegabytesPerSecond > 0 ? Stream.of(TestbedFeature.SLOW_SYNC) : Stream.empty())
                .collect(Collectors.toSet());
    }

    @Override
    void checkOptions() {
        super.checkOptions();
        if (scenarios.lastIndexOf(Scenario.NEW_CLUSTER) > 0) {
            throw new IllegalArgumentException("new-cluster must be the first scenario, got " + scenarios);
        }
        Arguments.checkRange("--hold", holdSeconds, 1, RateOptions.MAX_SECONDS);
        Arguments.checkRange("--peak-fraction", peakFraction, 0.0, 1.0);
        Arguments.checkRange("--health-check-ms", healthCheckMillis, 0, 60_000);
        Arguments.checkRange("--warm-up", warmUpSeconds, 0, RateOptions.MAX_SECONDS);
    }

    @Override
    int getJoinerCount() {
        return scenarios.stream().mapToInt(Scenario::getJoinerCount).sum();
    }

    @Override
    List<String> runEvents(Testbed testbed, RespDriver driver, LoadGenerator generator, Pacing pacing)
            throws IOException, InterruptedException {
        // Clients that the scenario does not steer reach a returned or new node only after the cluster has settled.
        boolean unsteered = resp.toSettings().routing() == RespSettings.Routing.SLOTS
                || healthCheckMillis > 0
                || !testbed.getCluster().getProxies().isEmpty();
        ScenarioRunner.Settings settings = new ScenarioRunner.Settings(
                pacing,
                peakFraction,
                Duration.ofSeconds(warmUpSeconds),
                Duration.ofSeconds(holdSeconds),
                Duration.ofSeconds(outageSeconds > 0 ? outageSeconds : holdSeconds),
                Duration.ofSeconds(unsteered ? holdSeconds : 0),
                Duration.ofSeconds(settleTimeoutSeconds),
                Duration.ofMillis(healthCheckMillis),
                restartCount > 0 ? restartCount : Integer.MAX_VALUE,
                new LinkCapacity(slowLinkMegabitsPerSecond, 0),
                diskMegabytesPerSecond,
                intermediateLaunchers);
        return new ScenarioRunner(settings, testbed, driver, generator).runScenarios(scenarios);
    }
}
