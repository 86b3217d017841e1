package dev.tessaline.bench.compare;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.valkey.ValkeyCluster;
import dev.tessaline.bench.valkey.ValkeyOptions;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers the same fixed rates to each system in turn, on a new cluster per round. */
@Command(
        name = "rates",
        description =
                "Measures latency and CPU time at fixed rates on Tessaline, other builds of it and Valkey in turn, on the same pinned cores.")
public final class RatesCommand implements Callable<Integer> {
    private static final String TESSALINE = "tessaline";
    private static final String VALKEY = "valkey";

    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "SYSTEM",
            description = "tessaline, valkey, or NAME=FILE for the bin/tessaline of another build.")
    List<String> systems = List.of(TESSALINE, VALKEY);

    @Option(names = "--rounds", paramLabel = "COUNT", description = "Trials of each system.")
    int roundCount = 3;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 4, "8g");

    @Mixin
    final RateTrialOptions rates = new RateTrialOptions();

    @Mixin
    final WorkloadOptions workload =
            new WorkloadOptions(Workload.createFleet(1_000_000).withMgetFraction(0.2));

    @Mixin
    final ValkeyOptions valkey = new ValkeyOptions();

    private final RateTable table = new RateTable();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.checkRange("--rounds", roundCount, 1, 100);
        Arguments.checkRange("--keys-per-read", workload.toWorkload().keysPerRead(), 1, 1);
        systems.forEach(RatesCommand::checkSystem);
        rates.validate();
        ClusterSettings settings = cluster.prepareSettings();
        long violationCount = 0;
        for (int round = 1; round <= roundCount; round++) {
            for (String system : systems) {
                System.out.printf("%nRound %d of %d: %s%n", round, roundCount, system);
                violationCount += system.equals(VALKEY) ? measureValkey(settings) : measureTessaline(settings, system);
                ClusterOptions.deleteDataDirectories(settings);
            }
        }
        System.out.printf("%n%s%d violations in all.%n", table.formatTable(), violationCount);
        return violationCount == 0 ? 0 : 1;
    }

    private static void checkSystem(String system) {
        String[] parts = system.split("=", 2);
        if (parts.length == 2
                ? !Files.isExecutable(Path.of(parts[1]))
                : !List.of(TESSALINE, VALKEY).contains(system)) {
            throw new IllegalArgumentException(
                    "--systems must list tessaline, valkey, or NAME=FILE with an executable FILE, got " + system);
        }
    }

    private long measureTessaline(ClusterSettings settings, String system) throws IOException, InterruptedException {
        String[] parts = system.split("=", 2);
        try (LocalCluster nodes = LocalCluster.start(
                parts.length == 2 ? settings.withLauncher(parts[1]) : settings,
                cluster.createLoopbackHosts(),
                cluster.getNodeCount())) {
            return runTrial(new RateTrial.Servers(parts[0], nodes.getAddresses(), nodes::getCpuNanos, false));
        }
    }

    private long measureValkey(ClusterSettings settings) throws IOException, InterruptedException {
        try (ValkeyCluster nodes =
                ValkeyCluster.start(settings, cluster.createLoopbackHosts(), cluster.getNodeCount(), valkey)) {
            return runTrial(new RateTrial.Servers(VALKEY, nodes.getPrimaries(), nodes::getCpuNanos, true));
        }
    }

    private long runTrial(RateTrial.Servers servers) throws IOException, InterruptedException {
        return new RateTrial(rates, workload.toWorkload(), servers, table).runLoads();
    }
}
