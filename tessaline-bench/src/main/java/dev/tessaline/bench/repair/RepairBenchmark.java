package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.TestbedOptions;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;

/** A measurement between the preload and the read-back of a local cluster whose first node gets no client requests. */
abstract class RepairBenchmark {
    static final Duration TIMEOUT = Duration.ofMinutes(60);

    private static final Duration MAX_COMPACTION_WAIT = Duration.ofMinutes(1);
    private static final double MAX_REPAIR_LAG_SECONDS = 3;

    /** A filter may need a request per slot, and the workload's own keys use all slots. */
    private static final int HOT_SAMPLE_COUNT = 500;

    private static final int COLD_SAMPLE_COUNT = 200_000;

    @Mixin
    final TestbedOptions options;

    RepairBenchmark(String defaultMemory) {
        options = new TestbedOptions(new ClusterOptions(3, 0, defaultMemory), new RunOptions(2));
    }

    abstract void runTrials(LocalCluster nodes, RespDriver driver, LoadGenerator generator)
            throws IOException, InterruptedException;

    /** Runs before the preload. */
    void prepareNodes(LocalCluster nodes) throws IOException, InterruptedException {}

    /** Runs when {@code node} has received its ranges. */
    void verifyStoppedNode(NodeProcess node) throws IOException {}

    /** Returns the exit code. */
    final int runBenchmark(Workload workload, int joinerCount) throws IOException, InterruptedException {
        RespSettings respSettings = RespSettings.DEFAULT.withRouting(RespSettings.Routing.LISTED_SLOTS);
        return options.runScript(Set.of(), joinerCount, workload, respSettings, (testbed, driver, generator) -> {
            LocalCluster nodes = testbed.getCluster();
            driver.setHosts(nodes.getAddressesExcept(List.of(getNodeWithoutClients(nodes))));
            prepareNodes(nodes);
            generator.preloadKeys();
            runTrials(nodes, driver, generator);
            generator.readBackKeys();
        });
    }

    static NodeProcess getNodeWithoutClients(LocalCluster nodes) {
        return nodes.getNode(0);
    }

    /** The CPU time of the preload's compactions would count as that of the first rebuild. */
    static void waitForCompactions(LocalCluster nodes) throws IOException, InterruptedException {
        long endNanos = System.nanoTime() + MAX_COMPACTION_WAIT.toNanos();
        for (NodeProcess node : nodes.getNodes()) {
            Polling.waitUntil(
                    node + " has no pending compaction",
                    TIMEOUT,
                    () -> NodeHttp.fetchMetric(node.getAddress(), "storage_pending_compaction_bytes") == 0
                            || System.nanoTime() - endNanos > 0);
        }
    }

    /** Files that a compaction deletes meanwhile are skipped. */
    static void evictPageCache(Path directory) throws IOException, InterruptedException {
        Commands.run(
                "sh",
                "-c",
                "sync -f \"$0\"; find \"$0\" -type f -exec dd if={} iflag=nocache count=0 status=none ';'; true",
                directory.toString());
    }

    static double fetchMetric(NodeProcess node, String name) throws InterruptedException {
        return NodeHttp.fetchMetric(node.getAddress(), "streaming_" + name);
    }

    /** Samples the size of the values of the keys that pass {@code keyFilter}. The sizes are log-normal. */
    double estimateDataBytes(Workload workload, Predicate<byte[]> keyFilter) {
        double medianBytes = workload.valueSizeBytes()
                        * estimateKeyCount(workload, 0, workload.keyCount(), HOT_SAMPLE_COUNT, keyFilter)
                + workload.coldValueSizeBytes()
                        * estimateKeyCount(
                                workload, workload.keyCount(), workload.coldKeyCount(), COLD_SAMPLE_COUNT, keyFilter);
        return medianBytes * Math.exp(workload.valueSizeSigma() * workload.valueSizeSigma() / 2);
    }

    private static double estimateKeyCount(
            Workload workload, int firstIndex, int keyCount, int sampleCount, Predicate<byte[]> keyFilter) {
        if (keyCount == 0) {
            return 0;
        }
        double matchCount = (double) new SplittableRandom(0)
                .ints(sampleCount, firstIndex, firstIndex + keyCount)
                .filter(index -> keyFilter.test(workload.encodeKey(index)))
                .count();
        return matchCount * keyCount / sampleCount;
    }

    /** Waits until every node follows the change logs of all its peers. */
    static void waitUntilRepaired(LocalCluster nodes) throws IOException, InterruptedException {
        nodes.waitUntilSettled(TIMEOUT);
        for (NodeAddress address : nodes.getAddresses()) {
            Polling.waitUntil(
                    address + " is repaired",
                    TIMEOUT,
                    () -> NodeHttp.fetchMetric(address, "repair_uncompared_peers") == 0
                            && NodeHttp.fetchMetric(address, "repair_lag_seconds") < MAX_REPAIR_LAG_SECONDS);
        }
    }
}
