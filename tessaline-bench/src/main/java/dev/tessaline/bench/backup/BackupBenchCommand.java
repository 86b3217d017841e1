package dev.tessaline.bench.backup;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the rate of backups and restores, and the latency of clients during backups. */
@Command(
        name = "backup",
        description =
                "Measures full and incremental backups under the fleet workload, and a restore into a new cluster, then reads every key back.")
public final class BackupBenchCommand implements Callable<Integer> {
    private static final RespSettings DRIVER_SETTINGS =
            RespSettings.DEFAULT.withRouting(RespSettings.Routing.LISTED_SLOTS);

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 0, "2g");

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(200_000));

    @Mixin
    final RunOptions run = new RunOptions(2);

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DIRECTORY_OR_S3_URL",
            description = "An existing location without backups.")
    String location = "";

    @Option(names = "--rate", paramLabel = "RATE", description = "Client requests per second.")
    double rate = 20_000;

    @Option(names = "--trials", paramLabel = "COUNT", description = "Full backups, each after a phase without one.")
    int trialCount = 3;

    @Option(names = "--baseline", paramLabel = "SECONDS", description = "Duration of each phase without a backup.")
    int baselineSeconds = 10;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Back up this running cluster instead of a local one.")
    List<String> sourceHosts = new ArrayList<>();

    @Option(
            names = "--restore-hosts",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "With --hosts: an empty running cluster to restore into.")
    List<String> targetHosts = new ArrayList<>();

    /** Provides the next empty cluster. */
    private interface ClusterSource {
        List<NodeAddress> startCluster() throws IOException, InterruptedException;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (sourceHosts.isEmpty() != targetHosts.isEmpty()) {
            throw new IllegalArgumentException("--hosts and --restore-hosts must be given together");
        }
        if (!new BackupCommands(location).listBackups().isEmpty()) {
            throw new IllegalArgumentException(
                    "--to must have no backups, since this command prunes it; got " + location);
        }
        if (!sourceHosts.isEmpty()) {
            Iterator<List<String>> clusters = List.of(sourceHosts, targetHosts).iterator();
            return measure(
                    () -> clusters.next().stream().map(NodeAddress::parse).toList());
        }
        ClusterSettings settings = cluster.prepareSettings();
        List<LocalCluster> running = new ArrayList<>();
        try {
            return measure(() -> {
                stopCluster(running, settings);
                running.add(LocalCluster.start(settings, cluster.createLoopbackHosts(), cluster.getNodeCount()));
                return running.getFirst().getAddresses();
            });
        } finally {
            stopCluster(running, settings);
        }
    }

    private static void stopCluster(List<LocalCluster> running, ClusterSettings settings) throws IOException {
        running.forEach(LocalCluster::close);
        running.clear();
        ClusterOptions.deleteDataDirectories(settings);
    }

    /** Returns the exit code: 0 unless an answer was wrong. */
    private int measure(ClusterSource clusters) throws IOException, InterruptedException {
        List<NodeAddress> source = clusters.startCluster();
        try (RespDriver driver = RespDriver.connect(source, DRIVER_SETTINGS)) {
            LoadReport report = run.runScript(driver, workload.toWorkload(), generator -> {
                generator.preloadKeys();
                measureBackups(generator, source);
                List<NodeAddress> target = clusters.startCluster();
                driver.setHosts(target);
                new BackupCommands(location).restoreBackup(target);
                generator.readBackKeys();
            });
            return report.violationCount() == 0 ? 0 : 1;
        }
    }

    private void measureBackups(LoadGenerator generator, List<NodeAddress> nodes)
            throws IOException, InterruptedException {
        var commands = new BackupCommands(location);
        generator.warmUp(new Pacing.OpenLoop(rate), Duration.ofSeconds(2L * baselineSeconds));
        for (int trial = 0; trial < trialCount; trial++) {
            generator.startLoad(new Pacing.OpenLoop(rate));
            Thread.sleep(Duration.ofSeconds(baselineSeconds));
            generator.endPhase("no backup");
            commands.createBackup(nodes, true, () -> generator.stopLoad("full backup"));
            commands.pruneBackups();
        }
        generator.startLoad(new Pacing.OpenLoop(rate));
        Thread.sleep(Duration.ofSeconds(baselineSeconds));
        generator.endPhase("no backup");
        commands.createBackup(nodes, false, () -> generator.stopLoad("incremental backup"));
        // The read-back expects every acknowledged write, so the backup to restore follows the load.
        commands.createBackup(nodes, false, () -> {});
    }
}
