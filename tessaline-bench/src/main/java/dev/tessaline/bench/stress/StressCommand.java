package dev.tessaline.bench.stress;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.colddata.MemoryLimitedHosts;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the rounds of consecutive seeds on one cluster, so that what one leaves behind meets the next. */
@Command(
        name = "stress",
        description =
                "Sends random loads of valid commands to a new cluster and its proxy. Fails if a process exits or a reply is missing.")
public final class StressCommand implements Callable<Integer> {
    /** What docs/proxy.md promises. */
    private static final long PROXY_LIMIT_BYTES = 256_000_000;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "Seed of the first round.")
    long firstSeed = 1;

    @Option(names = "--count", paramLabel = "COUNT", description = "Rounds.")
    int roundCount = 20;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Time in which a round starts pipelines.")
    int durationSeconds = 3;

    @Option(names = "--max-clients", paramLabel = "COUNT", description = "Most connections of a round.")
    int maxClientCount = 3900;

    @Option(
            names = "--memory-limit",
            paramLabel = "MIB",
            description =
                    "Run each node in a memory cgroup (v1) of this size, and the proxy in one of 256 MB; 0 uses none.")
    long memoryLimitMebibytes;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 0, "2g");

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.checkRange("--count", roundCount, 1, 1_000_000);
        Arguments.checkRange("--duration", durationSeconds, 0, 3600);
        Arguments.checkRange("--max-clients", maxClientCount, 1, 1_000_000);
        Arguments.checkRange("--memory-limit", memoryLimitMebibytes, 0L, 1L << 20);
        NodeHosts hosts = cluster.createLoopbackHosts();
        if (memoryLimitMebibytes == 0) {
            return runRounds(hosts, hosts) ? 0 : 1;
        }
        try (var nodeHosts =
                        new MemoryLimitedHosts(hosts, MemoryLimitedHosts.findOwnCgroup(), memoryLimitMebibytes << 20);
                var proxyHosts = new MemoryLimitedHosts(hosts, MemoryLimitedHosts.findOwnCgroup(), PROXY_LIMIT_BYTES)) {
            return runRounds(nodeHosts, proxyHosts) ? 0 : 1;
        }
    }

    private boolean runRounds(NodeHosts nodeHosts, NodeHosts proxyHosts) throws IOException, InterruptedException {
        ClusterSettings settings = cluster.prepareSettings();
        boolean passed = true;
        try (LocalCluster nodes = LocalCluster.start(settings, nodeHosts, cluster.getNodeCount())) {
            NodeProcess proxy = nodes.addProxy("r1", proxyHosts.createHost(cluster.getNodeCount()));
            List<NodeProcess> processes = new ArrayList<>(nodes.getNodes());
            processes.add(proxy);
            proxy.start();
            proxy.waitUntilReady(LocalCluster.START_TIMEOUT);
            for (long seed = firstSeed; seed < firstSeed + roundCount; seed++) {
                passed &= runRound(nodes, seed);
                for (NodeProcess process : processes) {
                    process.checkNotCrashed();
                }
            }
            for (NodeProcess process : processes) {
                System.out.printf("%s: at most %d MiB resident%n", process, process.readPeakResidentBytes() >> 20);
            }
        }
        if (passed) {
            ClusterOptions.deleteDataDirectories(settings);
        }
        return passed;
    }

    private boolean runRound(LocalCluster nodes, long seed) throws IOException, InterruptedException {
        StressRound round = StressRound.drawRound(new SplittableRandom(seed), maxClientCount);
        System.out.printf("seed %d: %s%n", seed, round);
        long startNanos = System.nanoTime();
        StressRun.Result result = new StressRun(nodes, round, seed).runLoad(Duration.ofSeconds(durationSeconds));
        System.out.printf(
                "  %d commands in %d s, refused %s, an unrelated key waited up to %d ms%s%n",
                result.commandCount(),
                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
                result.refusalCounts(),
                result.maxUnrelatedWait().toMillis(),
                result.failures().isEmpty() ? "" : ", FAILED: " + result.failures());
        return result.failures().isEmpty();
    }
}
