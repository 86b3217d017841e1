package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mistakes about which node or which cluster is meant: one name twice, a foreign seed, and {@code init} twice. */
@Tag("slow")
class IdentityIT {
    @TempDir
    Path directory;

    @Test
    void oneNameInTwoRacksEndsWithOneMemberAndEveryKey() throws Exception {
        List<String> lines = IntStream.range(0, 200)
                .mapToObj("{\"key\":\"vehicle:%d\",\"value\":\"%<d\"}"::formatted)
                .toList();
        Path file = Files.write(directory.resolve("keys.jsonl"), lines);
        try (LocalCluster cluster = LocalCluster.start(createSettings("fleet"), 3)) {
            // The two sides run in turn, which to them is a partition.
            NodeProcess minorityNode = cluster.getNode(2);
            minorityNode.kill();
            NodeProcess winner = startNodeNamedX(cluster, "r1", cluster.getNode(0));
            Polling.waitUntil(
                    "x has joined",
                    TIMEOUT,
                    () -> NodeHttp.fetchStatus(winner.getAddress())
                            .flatMap(status -> status.findNode("x"))
                            .filter(node -> node.isNormalAndUp())
                            .isPresent());
            runTessaline("import", file, formatHostFlag(winner)).assertSuccess();
            List<NodeProcess> majority = cluster.getNodesExcept(List.of(minorityNode));
            for (NodeProcess node : majority) {
                node.pause();
            }
            minorityNode.start();
            NodeProcess loser = startNodeNamedX(cluster, "r2", minorityNode);
            cluster.waitUntilMember(loser, TIMEOUT);
            for (NodeProcess node : majority) {
                node.resume();
            }

            assertRejected(loser, "name x belongs to another member, at " + winner.getAddress());
            cluster.retireNode(loser);
            cluster.waitUntilSettled(TIMEOUT);
            runTessaline("export", file, formatHostFlag(minorityNode)).assertSuccess();
            assertThat(Files.readAllLines(file)).containsExactlyInAnyOrderElementsOf(lines);
        }
    }

    @Test
    void foreignSeedPreventsAJoinUntilTheClusterHasAName() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(createSettings("fleet"), 3);
                LocalCluster other = LocalCluster.start(createSettings("staging"), 3)) {
            NodeProcess seed = cluster.getNode(0);
            NodeProcess joiner = cluster.addNode("r1");
            joiner.setOption("--seeds", other.getNode(0).getAddress() + "," + seed.getAddress());
            joiner.start();
            Polling.waitUntil(
                    "the joiner reports the conflict",
                    TIMEOUT,
                    () -> runTessaline("status", formatHostFlag(joiner))
                            .output()
                            .contains("n4 is not joining: the seeds belong to different clusters"));

            restartWithClusterName(seed, "fleet");
            seed.waitUntilReady(TIMEOUT);
            restartWithClusterName(joiner, "fleet");
            cluster.waitUntilSettled(TIMEOUT);
            other.waitUntilSettled(TIMEOUT);
            assertThat(runTessaline("status", formatHostFlag(joiner)).assertSuccess())
                    .containsPattern("Cluster: +fleet");

            restartWithClusterName(joiner, "staging");
            assertRejected(joiner, "belongs to cluster 'fleet', but --cluster-name is 'staging'");
        }
    }

    @Test
    void concurrentInitsCreateOneCluster() throws Exception {
        try (LocalCluster cluster = new LocalCluster(createSettings("fleet"), new LoopbackHosts(0))) {
            for (String rack : LocalCluster.RACKS) {
                cluster.addNode(rack);
            }
            cluster.startStoppedNodes();
            List<AdminCommand> commands = new ArrayList<>();
            for (NodeProcess node : cluster.getNodes()) {
                node.waitUntilListening(TIMEOUT);
            }
            for (NodeProcess node : cluster.getNodes()) {
                commands.add(cluster.startCommand(node, "init", "--expect=3"));
            }

            cluster.waitUntilSettled(TIMEOUT);
            List<Integer> exitCodes = new ArrayList<>();
            for (AdminCommand command : commands) {
                exitCodes.add(command.awaitExit(TIMEOUT));
            }
            assertThat(exitCodes).containsExactlyInAnyOrder(0, 1, 1);
        }
    }

    private ClusterSettings createSettings(String subdirectory) {
        return ClusterSettings.createSmall(directory.resolve(subdirectory));
    }

    private static NodeProcess startNodeNamedX(LocalCluster cluster, String rack, NodeProcess seed) throws Exception {
        NodeProcess node = cluster.addNode(rack);
        node.setOption("--name", "x");
        node.setOption("--seeds", seed.getAddress().toString());
        node.start();
        return node;
    }

    private static void restartWithClusterName(NodeProcess node, String clusterName) throws Exception {
        node.kill();
        node.setOption("--cluster-name", clusterName);
        node.start();
    }

    private static void assertRejected(NodeProcess node, String expectedMessage) throws Exception {
        assertThat(node.awaitExit(TIMEOUT)).isEqualTo(2);
        assertThat(node.getLogFile()).content().contains(expectedMessage);
    }
}
