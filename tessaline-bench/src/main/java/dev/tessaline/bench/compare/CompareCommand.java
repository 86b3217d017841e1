package dev.tessaline.bench.compare;

import dev.tessaline.bench.cassandra.CassandraCluster;
import dev.tessaline.bench.cassandra.CassandraDriver;
import dev.tessaline.bench.cassandra.CassandraOptions;
import dev.tessaline.bench.cassandra.CommitLogSync;
import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.bench.valkey.ValkeyCluster;
import dev.tessaline.bench.valkey.ValkeyOptions;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures each system in turn on a new cluster, for several rounds. */
@Command(
        name = "compare",
        description =
                "Measures the fleet workload on Tessaline, Cassandra 5.0 or Valkey in turn, on the same pinned cores.")
public final class CompareCommand implements Callable<Integer> {
    private static final int GENERATOR_THREAD_COUNT = 8;

    @Option(names = "--systems", split = ",", paramLabel = "NAME", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<ComparedSystem> systems =
            List.of(ComparedSystem.TESSALINE, ComparedSystem.CASSANDRA_BATCH, ComparedSystem.CASSANDRA_PERIODIC);

    @Option(names = "--rounds", paramLabel = "COUNT", description = "Trials of each system.")
    int roundCount = 3;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Generator threads, each with one connection to each Tessaline node.")
    int threadCount = GENERATOR_THREAD_COUNT;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 4, "8g");

    @Mixin
    final TrialOptions trial = new TrialOptions();

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(5_000_000));

    @Mixin
    final CassandraOptions cassandra = new CassandraOptions();

    @Mixin
    final ValkeyOptions valkey = new ValkeyOptions();

    private final ResultTable results = new ResultTable();
    private long violationCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.checkRange("--rounds", roundCount, 1, 100);
        Arguments.checkRange("--threads", threadCount, 1, 64);
        Arguments.checkRange("--keys-per-read", workload.toWorkload().keysPerRead(), 1, 1);
        Arguments.checkRange("--mget-fraction", workload.toWorkload().mgetFraction(), 0.0, 0.0);
        trial.validate();
        ClusterSettings settings = cluster.prepareSettings();
        for (int round = 1; round <= roundCount; round++) {
            for (ComparedSystem system : systems) {
                System.out.printf("%nRound %d of %d: %s%n", round, roundCount, system);
                CommitLogSync sync = system.getCommitLogSync();
                if (system == ComparedSystem.VALKEY) {
                    measureValkey(settings);
                } else if (sync == null) {
                    measureTessaline(settings);
                } else {
                    measureCassandra(settings, system, sync);
                }
                ClusterOptions.deleteDataDirectories(settings);
            }
        }
        System.out.printf("%n%s%d violations in all.%n", results.formatTable(), violationCount);
        return violationCount == 0 ? 0 : 1;
    }

    private void measureTessaline(ClusterSettings settings) throws IOException, InterruptedException {
        try (LocalCluster nodes = LocalCluster.start(settings, cluster.createLoopbackHosts(), cluster.getNodeCount())) {
            measureRespServers(ComparedSystem.TESSALINE, nodes.getAddresses(), nodes::getCpuNanos);
        }
    }

    private void measureValkey(ClusterSettings settings) throws IOException, InterruptedException {
        try (ValkeyCluster nodes =
                ValkeyCluster.start(settings, cluster.createLoopbackHosts(), cluster.getNodeCount(), valkey)) {
            measureRespServers(ComparedSystem.VALKEY, nodes.getPrimaries(), nodes::getCpuNanos);
        }
    }

    private void measureRespServers(ComparedSystem system, List<NodeAddress> addresses, LongSupplier serverCpuNanos)
            throws IOException, InterruptedException {
        try (RespDriver driver = RespDriver.connect(addresses, RespSettings.DEFAULT)) {
            runChecked(driver, serverCpuNanos, generator -> {
                generator.preloadKeys();
                trial.measureMultiplexed(generator, system, results);
                generator.readBackKeys();
            });
        }
        int connectionsPerThread =
                Math.ceilDiv(TrialOptions.UNPIPELINED_CONNECTION_COUNT, addresses.size() * threadCount);
        var unpipelined = new RespSettings(
                RespSettings.Routing.SLOTS, connectionsPerThread, 1, RespSettings.DEFAULT.timeout(), null);
        try (RespDriver driver = RespDriver.connect(addresses, unpipelined)) {
            runChecked(driver, serverCpuNanos, generator -> trial.measureUnpipelined(generator, system, results));
        }
    }

    private void measureCassandra(ClusterSettings settings, ComparedSystem system, CommitLogSync sync)
            throws IOException, InterruptedException {
        try (CassandraCluster nodes = CassandraCluster.start(settings, cluster.getNodeCount(), cassandra, sync)) {
            try (var driver = new CassandraDriver(nodes.getContactAddress(), cassandra.getConnectionCount())) {
                runChecked(driver, nodes::getCpuNanos, generator -> {
                    driver.runWithoutCommitLog(generator::preloadKeys);
                    trial.measureMultiplexed(generator, system, results);
                });
            }
            try (var driver = new CassandraDriver(nodes.getContactAddress(), getUnpipelinedConnectionsPerNode())) {
                runChecked(
                        driver, nodes::getCpuNanos, generator -> trial.measureUnpipelined(generator, system, results));
            }
        }
    }

    private int getUnpipelinedConnectionsPerNode() {
        return Math.ceilDiv(TrialOptions.UNPIPELINED_CONNECTION_COUNT, cluster.getNodeCount());
    }

    private void runChecked(Driver driver, LongSupplier serverCpuNanos, RunOptions.Script script)
            throws IOException, InterruptedException {
        try (var generator =
                new LoadGenerator(driver, workload.toWorkload(), LoadSettings.createDefault(threadCount))) {
            generator.measureServerCpu(serverCpuNanos);
            script.run(generator);
            LoadReport report = generator.finishReport();
            System.out.println(report.formatSummary());
            violationCount += report.violationCount();
        }
    }
}
