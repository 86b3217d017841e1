package dev.tessaline.bench.colddata;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.RateOptions;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures one cluster twice: with only the hot keys, and then among cold data with traffic of its own. */
@Command(
        name = "cold-data",
        description =
                "Compares the fleet workload without and with cold data, on nodes whose memory and page cache are limited.",
        footer = "Each closed loop lasts --trial seconds. --p99-limit applies to the hot keys.")
public final class ColdDataCommand implements Callable<Integer> {
    /** Requests per second; {@code withinLimit} is 0 if no rate met the latency limit. */
    private record Rates(double peak, double withinLimit) {}

    private static final Pacing CLOSED_LOOP = new Pacing.ClosedLoop(4096);

    @Option(
            names = "--memory-limit",
            paramLabel = "MIB",
            description = "Limit of each node's memory, page cache included.")
    long memoryLimitMebibytes = 2560;

    @Option(
            names = "--cold-ratio",
            paramLabel = "F",
            description =
                    "Cold data per node, as a multiple of --memory-limit. With 0, only the hot keys are measured.")
    double coldRatio = 5;

    @Option(names = "--cold-traffic", paramLabel = "MIB", description = "Cold values read or written per second.")
    long coldMebibytesPerSecond = 20;

    @Option(
            names = "--cgroup",
            paramLabel = "DIRECTORY",
            description =
                    "Memory cgroup in which to create those of the nodes. Default: that of this process (cgroup v1).")
    @Nullable
    Path parentCgroup;

    @Mixin
    final RateOptions rateOptions = new RateOptions(25, 60);

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 4, "2g");

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(500_000));

    @Mixin
    final RunOptions run = new RunOptions(8);

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        Workload hotWorkload = workload.toWorkload();
        Path parent = parentCgroup != null ? parentCgroup : MemoryLimitedHosts.findOwnCgroup();
        long limitBytes = memoryLimitMebibytes << 20;
        long coldBytes = (long) (coldRatio * limitBytes * cluster.getNodeCount() / LocalCluster.RACKS.size());
        int firstColdKey = hotWorkload.firstKeyNumber() + hotWorkload.getTotalKeyCount();
        ClusterSettings settings = cluster.prepareSettings();
        try (var hosts = new MemoryLimitedHosts(cluster.createLoopbackHosts(), parent, limitBytes);
                LocalCluster nodes = LocalCluster.start(settings, hosts, cluster.getNodeCount());
                RespDriver driver = RespDriver.connect(nodes.getAddresses(), RespSettings.DEFAULT);
                var coldData = new ColdData(driver, coldBytes, firstColdKey, run.getSeed())) {
            LoadReport report = run.runScript(driver, hotWorkload, generator -> {
                generator.measureServerCpu(nodes::getCpuNanos);
                compareRates(generator, coldData);
            });
            if (report.violationCount() + coldData.verifyKeys() > 0) {
                return 1;
            }
        }
        ClusterOptions.deleteDataDirectories(settings);
        return 0;
    }

    private void checkOptions() {
        Arguments.checkRange("--memory-limit", memoryLimitMebibytes, 256L, 1L << 20);
        Arguments.checkRange("--cold-ratio", coldRatio, 0.0, 100.0);
        Arguments.checkRange("--cold-traffic", coldMebibytesPerSecond, 1L, 10_000L);
        rateOptions.checkOptions();
    }

    private void compareRates(LoadGenerator generator, ColdData coldData) throws InterruptedException {
        generator.preloadKeys();
        Rates alone = measureRates(generator, rateOptions.getWarmUpDuration());
        if (coldRatio == 0) {
            generator.readBackKeys();
            return;
        }
        coldData.preloadKeys();
        generator.preloadKeys();
        coldData.startTraffic(coldMebibytesPerSecond << 20);
        Rates amongCold = measureRates(generator, rateOptions.getTrialDuration());
        coldData.stopTraffic();
        generator.readBackKeys();
        printComparison("Closed-loop peak", alone.peak(), amongCold.peak());
        printComparison(
                "Highest rate with p99 at most %s ms".formatted(rateOptions.getP99LimitMillis()),
                alone.withinLimit(),
                amongCold.withinLimit());
    }

    private Rates measureRates(LoadGenerator generator, Duration warmUpDuration) throws InterruptedException {
        Duration trialDuration = rateOptions.getTrialDuration();
        generator.warmUp(CLOSED_LOOP, warmUpDuration);
        double peak =
                generator.runPhase("closed loop", CLOSED_LOOP, trialDuration).requestsPerSecond();
        return new Rates(peak, rateOptions.getRates().isEmpty() ? searchRate(generator, peak) : tryRates(generator));
    }

    private double searchRate(LoadGenerator generator, double peak) throws InterruptedException {
        return rateOptions
                .createSearch()
                .findHighestRate(generator, peak)
                .map(PhaseResult::requestsPerSecond)
                .orElse(0.0);
    }

    private double tryRates(LoadGenerator generator) throws InterruptedException {
        double highestRate = 0;
        for (double rate : rateOptions.getRates()) {
            Pacing pacing = new Pacing.OpenLoop(rate);
            PhaseResult phase =
                    generator.runPhase(pacing.getDescription(), pacing, rateOptions.getMeasurementDuration());
            if (phase.isP99Within(rateOptions.getP99LimitMillis())) {
                highestRate = Math.max(highestRate, phase.requestsPerSecond());
            }
        }
        return highestRate;
    }

    private static void printComparison(String label, double alone, double amongCold) {
        String ratio = alone > 0 ? " (%.0f%%)".formatted(100 * amongCold / alone) : "";
        System.out.printf("%s: %.0f requests/s alone, %.0f among cold data%s%n", label, alone, amongCold, ratio);
    }
}
