package dev.tessaline.bench.cli;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.faults.FinalCheck;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import dev.tessaline.bench.faults.TestbedOptions;
import dev.tessaline.bench.load.LoadGenerator;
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
    final TestbedOptions options = new TestbedOptions(new ClusterOptions(6, 0, "512m"), new RunOptions(2));

    @Mixin
    final WorkloadOptions workload;

    @Mixin
    final RespOptions resp;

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

    @Override
    public final Integer call() throws IOException, InterruptedException {
        checkOptions();

        Pacing pacing = new Pacing.OpenLoop(requestsPerSecond);
        return options.runScript(
                getTestbedFeatures(),
                getJoinerCount(),
                workload.toWorkload(),
                resp.toSettings(),
                (testbed, driver, generator) -> runTest(testbed, driver, generator, pacing));
    }

    private void runTest(Testbed testbed, RespDriver driver, LoadGenerator generator, Pacing pacing)
            throws IOException, InterruptedException {
        LocalCluster nodes = testbed.getCluster();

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
