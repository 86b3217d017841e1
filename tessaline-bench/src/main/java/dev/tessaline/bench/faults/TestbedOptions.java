package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and the life cycle of every command that sends checked load to a {@link Testbed} of its own. */
public final class TestbedOptions {
    private static final int MAX_PROXY_COUNT = 500;

    /** The phases of a run. */
    public interface Script {
        void run(Testbed testbed, RespDriver driver, LoadGenerator generator) throws IOException, InterruptedException;
    }

    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec commandSpec;

    @Mixin
    final ClusterOptions cluster;

    @Mixin
    final RunOptions run;

    @Option(
            names = "--link-mbit",
            paramLabel = "PER_SECOND",
            description = "Limit of each node's link in Mbit/s, each way; 0 for none.")
    double megabitsPerSecond;

    @Option(
            names = "--link-packets",
            paramLabel = "PER_SECOND",
            description = "Limit of each node's link in packets of up to 64 KiB, each way; 0 for none.")
    int packetsPerSecond;

    @Option(
            names = "--proxies",
            paramLabel = "COUNT",
            description = "Start this many proxies on the generator's CPUs, and send all requests to them in turn.")
    int proxyCount;

    private boolean historyRecorded;

    public TestbedOptions(ClusterOptions cluster, RunOptions run) {
        this.cluster = cluster;
        this.run = run;
    }

    public long getSeed() {
        return run.getSeed();
    }

    /** Puts the JSON report and the history beside the nodes' logs, unless options name other files. */
    public void enableHistory() {
        historyRecorded = true;
    }

    /**
     * Runs {@code script} on a new cluster, and returns the exit code. A failed run throws, and keeps the data directories.
     *
     * @param joinerCount the nodes that the script adds, for which CPUs are reserved if nodes are pinned
     */
    public int runScript(
            Set<TestbedFeature> features, int joinerCount, Workload workload, RespSettings respSettings, Script script)
            throws IOException, InterruptedException {
        Arguments.checkRange("--proxies", proxyCount, 0, MAX_PROXY_COUNT);
        LinkCapacity capacity = new LinkCapacity(megabitsPerSecond, packetsPerSecond);
        if ((features.contains(TestbedFeature.NETWORK) || capacity.isLimited()) && !PrivateNetwork.isEntered()) {
            return PrivateNetwork.runInside(Objects.requireNonNull(commandSpec));
        }
        ClusterSettings settings = cluster.prepareSettings(joinerCount);
        if (historyRecorded) {
            run.setDefaultDirectory(settings.directory());
        }
        try (Testbed testbed = new Testbed(
                        settings, cluster.createLoopbackHosts(), cluster.getNodeCount(), features, capacity);
                RespDriver driver = connectDriver(testbed, respSettings)) {
            LoadReport report = run.runScript(driver, workload, generator -> {
                generator.measureServerCpu(testbed.getCluster()::getCpuNanos);
                script.run(testbed, driver, generator);
            });
            if (report.violationCount() > 0) {
                throw new IllegalStateException(
                        "the history has violations; data and logs are in " + settings.directory());
            }
        }
        ClusterOptions.deleteDataDirectories(settings);
        System.out.println("Passed.");
        return 0;
    }

    private RespDriver connectDriver(Testbed testbed, RespSettings settings) throws IOException, InterruptedException {
        testbed.startProxies(proxyCount);
        return RespDriver.connect(
                testbed.getCluster().getClientAddresses(),
                proxyCount > 0 ? settings.withRouting(RespSettings.Routing.PLAIN) : settings);
    }
}
