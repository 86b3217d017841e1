package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

@Tag("slow")
class WarmUpIT {
    private static final int KEY_COUNT = 500;

    @TempDir
    Path directory;

    @Test
    void precedesAJoinAndReadinessAndLeavesNothingBehind() throws Exception {
        var settings = new ClusterSettings(directory, "1g", List.of(), List.of("--max-warm-up-ms", "5000"), "");
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                RespDriver driver = RespDriver.connect(
                        cluster.getAddresses(), RespSettings.DEFAULT.withRouting(RespSettings.Routing.PLAIN));
                var generator =
                        new LoadGenerator(driver, Workload.createFleet(KEY_COUNT), LoadSettings.createDefault(1))) {
            generator.preloadKeys();
            generator.startLoad(new Pacing.OpenLoop(300));
            NodeProcess node = cluster.addNode(LocalCluster.RACKS.getFirst());
            Path scratchDirectory = node.getDataDirectory().resolve("warm-up");
            node.start();
            cluster.waitUntilSettled(LocalCluster.START_TIMEOUT);

            node.kill();
            node.start();
            Polling.waitUntil("the warm-up starts", LocalCluster.START_TIMEOUT, () -> Files.exists(scratchDirectory));
            assertThat(NodeHttp.isReady(node.getAddress())).isFalse();
            node.kill();
            node.start();
            node.waitUntilReady(LocalCluster.START_TIMEOUT);

            assertThat(scratchDirectory).doesNotExist();
            assertThat(node.getLogFile())
                    .content()
                    .containsSubsequence("warm-up ended", "state JOINING", "generation 3", "warm-up ended")
                    .doesNotContain("scratch", "warm-up failed");
            assertThat(generator.stopLoad("join and restarts").failures()).isEmpty();
            assertThat(generator.finishReport().violations()).isEmpty();
            Path exportFile = directory.resolve("export.jsonl");
            cluster.startCommand(node, "export", exportFile.toString()).awaitSuccess(LocalCluster.START_TIMEOUT);
            assertThat(Files.readAllLines(exportFile)).hasSize(KEY_COUNT);
        }
    }

    /** CPU time does not depend on the load of the host. Where CPUs are scarce, this excess makes the first requests time out. */
    @Test
    @ExpectedToFail(
            value = "A node of up to 512m is ready before it has compiled its request path",
            withExceptions = AssertionError.class)
    void firstRequestsOfSmallNodesTakeLittleMoreCpuTimeThanLaterOnes() throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(new ClusterSettings(directory, "512m", List.of(), List.of(), ""), 3);
                Jedis client = JedisConnections.openConnection(cluster.getNode(0), LocalCluster.START_TIMEOUT)) {
            long[] cpuNanos = new long[40];
            for (int round = 0; round < cpuNanos.length; round++) {
                long startNanos = cluster.getCpuNanos();
                try (Pipeline pipeline = client.pipelined()) {
                    IntStream.range(0, 10 * KEY_COUNT).forEach(index -> pipeline.set("key:" + index, "value"));
                }
                cpuNanos[round] = cluster.getCpuNanos() - startNanos;
            }

            assertThat(cpuNanos[0])
                    .isLessThan(3 * Arrays.stream(cpuNanos).sorted().toArray()[cpuNanos.length / 4]);
        }
    }

    @Test
    void joinerReportsThatItIsStartingAndAnUnknownRackIsRejectedFirst() throws Exception {
        var settings = new ClusterSettings(directory, "1g", List.of(), List.of(), "");
        try (LocalCluster cluster = LocalCluster.start(settings, 3)) {
            NodeProcess rejected = cluster.addNode("unknown");
            rejected.start();
            assertThat(rejected.awaitExit(LocalCluster.START_TIMEOUT)).isEqualTo(2);
            assertThat(rejected.getLogFile())
                    .content()
                    .contains("--rack must be one of")
                    .doesNotContain("warming up");
            cluster.retireNode(rejected);

            NodeProcess joiner = cluster.addNode(LocalCluster.RACKS.getFirst());
            Path scratchDirectory = joiner.getDataDirectory().resolve("warm-up");
            joiner.start();
            Polling.waitUntil("the warm-up starts", LocalCluster.START_TIMEOUT, () -> Files.exists(scratchDirectory));
            assertThat(ProgramResult.runTessaline("status", "--host=" + joiner.getAddress())
                            .output())
                    .contains("is still starting")
                    .doesNotContain("tessaline init");
        }
    }
}
