package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.resp.RespDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the rebuild of a wiped node beside a plain copy of its data directory. */
@Command(name = "rebuild", description = "Wipes a node and measures its rebuild, idle and under the fleet workload.")
public class RebuildCommand extends RepairBenchmark implements Callable<Integer> {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(5);

    /** A node that stops before it has saved its cursors compares all keys at its next start. */
    static final Duration CURSOR_SAVE_DELAY = Duration.ofSeconds(5);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(300_000));

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "RATE",
            defaultValue = "0,33750",
            description = "Client requests per second; one rebuild runs at each rate, and 0 is idle.")
    List<Double> rates = new ArrayList<>();

    @Option(
            names = "--baseline-launcher",
            paramLabel = "FILE",
            description = "The bin/tessaline of another build, which repeats each rebuild as the wiped node.")
    @Nullable
    String baselineLauncher;

    RebuildCommand() {
        super("1g");
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runBenchmark(workload.toWorkload(), 0);
    }

    @Override
    void runTrials(LocalCluster nodes, RespDriver driver, LoadGenerator generator)
            throws IOException, InterruptedException {
        NodeProcess node = getNodeWithoutClients(nodes);
        double dataBytes = estimateDataBytes(generator.getWorkload(), _ -> true);
        List<String> launchers =
                baselineLauncher == null ? List.of(node.getLauncher()) : List.of(baselineLauncher, node.getLauncher());
        waitUntilRepaired(nodes);
        waitForCompactions(nodes);
        measureCopy(node);
        for (double rate : rates) {
            for (String launcher : launchers) {
                node.deleteData();
                evictPageCache(nodes.getDirectory());
                node.setLauncher(launcher);
                if (rate > 0) {
                    generator.warmUp(new Pacing.OpenLoop(rate), WARM_UP_DURATION);
                    generator.startLoad(new Pacing.OpenLoop(rate));
                }
                node.start();
                Polling.waitUntil(node + " begins its rebuild", TIMEOUT, () -> fetchMetric(node, "transfers") > 0);
                if (rate > 0) {
                    generator.endPhase("two copies");
                }
                measureRebuild(nodes, node, dataBytes, launcher.equals(baselineLauncher) ? "Baseline" : "Rebuild");
                if (rate > 0) {
                    generator.stopLoad("rebuild");
                }
                Thread.sleep(CURSOR_SAVE_DELAY);
                node.kill();
                verifyStoppedNode(node);
            }
        }
        node.start();
        nodes.waitUntilSettled(TIMEOUT);
    }

    private static void measureRebuild(LocalCluster nodes, NodeProcess node, double dataBytes, String name)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long startCpuNanos = nodes.getCpuNanos();
        var diskUsage = new DiskUsageSampler(node.getDataDirectory());
        try (diskUsage) {
            Polling.waitUntil("every node reports three copies", TIMEOUT, () -> hasThreeCopies(nodes, node));
        }
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        long cpuNanos = nodes.getCpuNanos() - startCpuNanos;
        nodes.waitUntilSettled(TIMEOUT);
        System.out.printf(
                "%s: %.1f GB in %.1f s, %.0f MB/s; ready after %.1f s; CPU of all nodes %.2f s/GB; %.0f MB of files and "
                        + "%.0f MB of records; peak memory %d MiB, of a witness %d; peak disk space %d MB%n",
                name,
                dataBytes / 1e9,
                seconds,
                dataBytes / 1e6 / seconds,
                (double) (System.nanoTime() - startNanos) / 1e9,
                (double) cpuNanos / dataBytes,
                fetchMetric(node, "received_file_bytes_total") / 1e6,
                fetchMetric(node, "received_bytes_total") / 1e6,
                node.readPeakResidentBytes() >> 20,
                Math.max(
                                nodes.getNode(1).readPeakResidentBytes(),
                                nodes.getNode(2).readPeakResidentBytes())
                        >> 20,
                diskUsage.getPeakBytes() / 1_000_000);
    }

    private static boolean hasThreeCopies(LocalCluster nodes, NodeProcess receiver)
            throws IOException, InterruptedException {
        receiver.checkNotCrashed();
        for (NodeProcess node : nodes.getNodes()) {
            if (NodeHttp.fetchStatus(node.getAddress())
                    .filter(status -> status.unavailableRanges() == 0 && status.underReplicatedRanges() == 0)
                    .isEmpty()) {
                return false;
            }
        }
        return fetchMetric(receiver, "transfers") == 0;
    }

    private static void measureCopy(NodeProcess node) throws IOException, InterruptedException {
        node.kill();
        Path directory = node.getDataDirectory();
        String copy = directory + "-copy";
        evictPageCache(directory);
        long startNanos = System.nanoTime();
        Commands.run("cp", "--recursive", "--reflink=never", directory.toString(), copy);
        Commands.run("sync", "--file-system", copy);
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "Plain copy: %d MB in %.1f s%n", DiskUsageSampler.measureUsedBytes(directory) / 1_000_000, seconds);
        Commands.run("rm", "--recursive", copy);
    }
}
