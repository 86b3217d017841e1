package dev.tessaline.bench.cli;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.faults.FinalCheck;
import dev.tessaline.bench.faults.LinkOptions;
import dev.tessaline.bench.faults.PrivateNetwork;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.RateOptions;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespOptions;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the fault tests share: a testbed, the test's own events under load, and the final check. */
abstract class FaultTestCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "PER_SECOND", description = "Open-loop request rate.")
    double requestsPerSecond = 3000;

    @Option(names = "--settle-timeout", paramLabel = "SECONDS", description = "Longest wait for moves and restarts.")
    int settleTimeoutSeconds = 300;

    @Option(
            names = "--quiet-period",
            paramLabel = "SECONDS",
            description = "Time for repair and cleanup before the replicas are audited.")
    int quietPeriodSeconds = 30;

    @Option(
            names = "--no-audit",
            description = "At the end only read every key back, without stopping the nodes to audit their disks.")
    boolean skipAudit;

    @Mixin
    final LinkOptions links = new LinkOptions();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(6, 0, "512m");

    @Mixin
    final WorkloadOptions workload;

    @Mixin
    final RespOptions resp;

    @Mixin
    final RunOptions run = new RunOptions(2);

    FaultTestCommand(Workload defaultWorkload, RespSettings defaultRespSettings) {
        workload = new WorkloadOptions(defaultWorkload);
        resp = new RespOptions(defaultRespSettings);
    }

    abstract Set<TestbedFeature> getTestbedFeatures();

    /** Preloads the keys, runs the test's events, leaves the cluster settled, and returns the expectations that did not hold. */
    abstract List<String> runEvents(Testbed testbed, RespDriver driver, LoadGenerator generator, Pacing pacing)
            throws IOException, InterruptedException;

    /** Returns the number of joining nodes for which CPUs are reserved if nodes are pinned. */
    int getJoinerCount() {
        return 0;
    }

    void checkOptions() {
        Arguments.checkRange("--settle-timeout", settleTimeoutSeconds, 1, RateOptions.MAX_SECONDS);
        Arguments.checkRange("--quiet-period", quietPeriodSeconds, 0, RateOptions.MAX_SECONDS);
    }

    /** Called with the run's directory before the cluster starts. */
    void prepareOutput(Path directory) {}

    @Override
    public final Integer call() throws IOException, InterruptedException {
        checkOptions();
        Workload chosenWorkload = workload.toWorkload();
        RespSettings respSettings = resp.toSettings();
        Pacing pacing = new Pacing.OpenLoop(requestsPerSecond);
        if ((getTestbedFeatures().contains(TestbedFeature.NETWORK)
                        || links.toCapacity().isLimited())
                && !PrivateNetwork.isEntered()) {
            return links.rerunInPrivateNetwork();
        }
        ClusterSettings settings = cluster.prepareSettings(getJoinerCount());
        prepareOutput(settings.directory());
        try (Testbed testbed = new Testbed(
                        settings,
                        cluster.createLoopbackHosts(),
                        cluster.getNodeCount(),
                        getTestbedFeatures(),
                        links.toCapacity());
                RespDriver driver = RespDriver.connect(testbed.getCluster().getAddresses(), respSettings)) {
            LoadReport report =
                    run.runScript(driver, chosenWorkload, generator -> runTest(testbed, driver, generator, pacing));
            if (report.violationCount() > 0) {
                throw new IllegalStateException(
                        "the history has violations; data and logs are in " + settings.directory());
            }
        }
        ClusterOptions.deleteDataDirectories(settings);
        System.out.println("Passed.");
        return 0;
    }

    private void runTest(Testbed testbed, RespDriver driver, LoadGenerator generator, Pacing pacing)
            throws IOException, InterruptedException {
        LocalCluster nodes = testbed.getCluster();
        generator.measureServerCpu(nodes::getCpuNanos);
        try {
            List<String> problems = runEvents(testbed, driver, generator, pacing);
            if (skipAudit) {
                generator.readBackKeys();
            } else {
                FinalCheck.verifyCluster(nodes, generator, Duration.ofSeconds(quietPeriodSeconds));
            }
            if (!problems.isEmpty()) {
                throw new IllegalStateException(String.join("\n", problems));
            }
        } finally {
            nodes.saveStatusFiles();
        }
    }
}
