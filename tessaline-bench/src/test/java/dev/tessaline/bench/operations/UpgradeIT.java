package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Upgrades clusters of real processes of release 0.3.0, which it builds from the repository's history. */
@Tag("external")
class UpgradeIT {
    private static final String RELEASE_COMMIT = "4108232";

    private static String oldLauncher;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @BeforeAll
    static void buildOldRelease() throws Exception {
        String script =
                Path.of(Commands.getLauncher()).resolveSibling("build-commit").toString();
        oldLauncher = Commands.run(script, RELEASE_COMMIT).lines().toList().getLast();
    }

    @Test
    void rollingUpgradeAndRebalanceUnderLoadFailNoRequest() throws Exception {
        List<String> command = new ArrayList<>(List.of(Commands.getLauncher()));
        String arguments =
                "bench scenario upgrade kill-node rebalance --nodes 4 --hold 2 --keys 3000 --rate 300 --threads 1"
                        + " --delete-fraction 0.1 --quiet-period 10 --memory 256m --node-java-options=-XX:TieredStopAtLevel=1";
        Collections.addAll(command, arguments.split(" ", -1));
        Collections.addAll(command, "--launcher", oldLauncher, "--directory", directory.toString());

        assertThat(Commands.run(command)).contains("upgrade of n4", " 0 violations", "Passed.");
        for (String name : List.of("n1", "n2", "n3", "n4")) {
            assertThat(directory.resolve(name + ".log"))
                    .content()
                    .containsOnlyOnce("feature level 2, which is now active")
                    .contains("claimed token sets")
                    .doesNotContain("rejected peer");
        }
    }

    @Test
    void oldReleaseRunsAgainOnlyUntilTheLevelRises() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(oldLauncher), 3)) {
            NodeProcess first = cluster.getNode(0);
            restartNode(cluster, first, Commands.getLauncher());
            try (Jedis client = connect(first)) {
                client.set("vehicle", "written by the new release");
            }

            restartNode(cluster, first, oldLauncher);
            assertThat(first.getDataDirectory().resolve("damaged")).doesNotExist();
            try (Jedis client = connect(first)) {
                assertThat(client.get("vehicle")).isEqualTo("written by the new release");
            }

            for (NodeProcess node : cluster.getNodes()) {
                restartNode(cluster, node, Commands.getLauncher());
            }
            waitUntilLogged(first, "feature level 2, which is now active");
            NodeProcess oldJoiner = cluster.addNode("r1");
            oldJoiner.start();
            waitUntilLogged(oldJoiner, "peer speaks wire versions [2, 2] and this node [1, 1]");

            first.terminate();
            first.setLauncher(oldLauncher);
            first.start();
            assertThat(first.awaitExit(TIMEOUT)).isOne();
            assertThat(first.getLogFile()).content().contains("names the format 'tessaline-data 3'");
        }
    }

    private static void restartNode(LocalCluster cluster, NodeProcess node, String launcher) throws Exception {
        node.terminate();
        node.setLauncher(launcher);
        node.start();
        cluster.waitUntilSettled(TIMEOUT);
    }

    private static void waitUntilLogged(NodeProcess node, String text) throws Exception {
        Polling.waitUntil(
                "%s logs '%s'".formatted(node, text),
                TIMEOUT,
                () -> Files.readString(node.getLogFile()).contains(text));
    }

    private static Jedis connect(NodeProcess node) {
        return new Jedis(node.getAddress().host(), node.getAddress().port());
    }
}
