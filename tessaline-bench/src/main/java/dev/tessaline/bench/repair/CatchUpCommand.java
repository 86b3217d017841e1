package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the restart of a node that missed a few writes to a large store. */
@Command(
        name = "catch-up",
        description = "Kills a node, writes without it, restarts it and measures the time until it votes again.")
public final class CatchUpCommand extends RepairBenchmark implements Callable<Integer> {
    private static final int WRITES_PER_SECOND = 10_000;

    @Option(names = "--keys", paramLabel = "COUNT", description = "Keys in the cluster.")
    int keyCount = 20_000_000;

    @Option(names = "--value-size", paramLabel = "BYTES", description = "Size of each value.")
    int valueSizeBytes = 64;

    @Option(
            names = "--missed-writes",
            paramLabel = "COUNT",
            description = "Approximate number of writes during the outage.")
    int missedWriteCount = 100_000;

    @Option(names = "--trials", paramLabel = "COUNT", description = "Outages to measure.")
    int trialCount = 3;

    CatchUpCommand() {
        super("2g");
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runBenchmark(Workload.createUniform(keyCount, 1, valueSizeBytes, 0), 0);
    }

    @Override
    void runTrials(LocalCluster nodes, RespDriver driver, LoadGenerator generator)
            throws IOException, InterruptedException {
        for (int trial = 0; trial < trialCount; trial++) {
            measureOutage(nodes, generator);
        }
    }

    private void measureOutage(LocalCluster nodes, LoadGenerator generator) throws IOException, InterruptedException {
        NodeProcess node = getNodeWithoutClients(nodes);
        waitUntilRepaired(nodes);
        node.kill();

        PhaseResult outage = generator.runPhase(
                "outage",
                new Pacing.OpenLoop(WRITES_PER_SECOND),
                Duration.ofMillis(1000L * missedWriteCount / WRITES_PER_SECOND));
        long startCpuNanos = nodes.getCpuNanos();
        long startNanos = System.nanoTime();
        node.start();
        node.waitUntilReady(TIMEOUT);
        System.out.printf(
                "%,d missed writes: voting %.1f s after process start; CPU of all nodes %.1f s; "
                        + "checked %,.0f changes, hashed %,.0f keys, received %,.0f records%n",
                outage.writes().count(),
                (double) (System.nanoTime() - startNanos) / 1e9,
                (double) (nodes.getCpuNanos() - startCpuNanos) / 1e9,
                NodeHttp.fetchMetric(node.getAddress(), "repair_checked_changes_total"),
                NodeHttp.fetchMetric(node.getAddress(), "repair_compared_keys_total"),
                NodeHttp.fetchMetric(node.getAddress(), "streaming_received_records_total"));
    }
}
