package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Upgrades clusters of real processes of releases 0.3.0 to 0.5.0, which it builds from the repository's history. */
@Tag("external")
class UpgradeIT {
    private static String release3Launcher;
    private static String release4Launcher;
    private static String release5Launcher;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @BeforeAll
    static void buildOldReleases() throws Exception {
        release3Launcher = buildCommit("4108232");
        release4Launcher = buildCommit("eb2553b");
        release5Launcher = buildCommit("d7bc246f");
    }

    @Test
    void rollingUpgradeUnderLoadFailsNoRequest() throws Exception {
        runUpgrade("kill-node", "--launcher", release4Launcher);
    }

    @Test
    void rollingUpgradeFromThePreviousReleaseUnderLoadFailsNoRequest() throws Exception {
        runUpgrade("kill-node", "--launcher", release5Launcher);
    }

    @Test
    void rollingUpgradeOfIndependentTokensAndRebalanceUnderLoadFailNoRequest() throws Exception {
        runUpgrade("kill-node", "rebalance", "--launcher", release3Launcher, "--upgrade-through", release4Launcher);

        assertThat(listLogFiles()).allSatisfy(file -> assertThat(file).content().contains("selected token sets"));
    }

    @Test
    void clusterAtLevel1IsRefusedUntilAllItsNodesStop() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(release3Launcher), 3)) {
            NodeProcess first = cluster.getNode(0);
            try (Jedis client = connect(first)) {
                client.set("vehicle", "written by the old release");
            }
            first.terminate();
            NodeProcess joiner = cluster.addNode("r1");
            for (NodeProcess node : List.of(first, joiner)) {
                node.setLauncher(Commands.getLauncher());
                node.start();
                assertThat(node.awaitExit(TIMEOUT)).isEqualTo(2);
                assertThat(node.getLogFile()).content().contains("upgrade every member to 0.4.0 first");
            }
            cluster.retireNode(joiner);
            first.setLauncher(release3Launcher);
            first.start();
            cluster.waitUntilSettled(TIMEOUT);

            NodeProcess.killAll(cluster.getNodes());
            cluster.getNodes().forEach(node -> node.setLauncher(Commands.getLauncher()));
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(TIMEOUT);
            waitUntilLogged(first, "feature level 4, which is now active");
            try (Jedis client = connect(first)) {
                assertThat(client.get("vehicle")).isEqualTo("written by the old release");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void oldReleaseRunsAgainOnlyUntilTheLevelRises(int oldLevel) throws Exception {
        String oldLauncher = oldLevel == 2 ? release4Launcher : release5Launcher;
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
            waitUntilLogged(first, "feature level 4, which is now active");
            NodeProcess oldJoiner = cluster.addNode("r1");
            oldJoiner.start();
            waitUntilLogged(oldJoiner, "supports feature levels 1 to %d, got 4; upgrade this node".formatted(oldLevel));

            first.terminate();
            first.setLauncher(oldLauncher);
            first.start();
            assertThat(first.awaitExit(TIMEOUT)).isOne();
            assertThat(first.getLogFile()).content().contains("names the format 'tessaline-data 5'");
        }
    }

    /** The shell's functions map the manual's host names to the nodes, and hand each upgrade to this test. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void loopOfTheManualUpgradesEveryNode(int oldLevel) throws Exception {
        String oldLauncher = oldLevel == 2 ? release4Launcher : release5Launcher;
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(oldLauncher), 3)) {
            var script = new StringBuilder(
                    "ssh() { touch \"$1.requested\"; until [ -e \"$1.upgraded\" ]; do sleep 0.1; done; }\n");
            script.append("curl() { command curl --noproxy '*'");
            for (int index = 0; index < 3; index++) {
                script.append(" --connect-to node-%d:9379:127.0.0.1:%d"
                        .formatted(
                                index + 1, cluster.getNode(index).getAddress().getHttpPort()));
            }
            script.append(" \"$@\"; }\n").append(readUpgradeLoop());
            Process shell = new ProcessBuilder("bash", "-c", script.toString())
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("loop.log").toFile())
                    .start();
            try {
                for (int index = 0; index < 3; index++) {
                    Path request = directory.resolve("node-%d.requested".formatted(index + 1));
                    Polling.waitUntil("the loop creates " + request, TIMEOUT, () -> Files.exists(request));
                    NodeProcess node = cluster.getNode(index);
                    node.terminate();
                    node.setLauncher(Commands.getLauncher());
                    node.start();
                    Files.createFile(directory.resolve("node-%d.upgraded".formatted(index + 1)));
                }
                assertThat(shell.waitFor(TIMEOUT)).as("the loop ended").isTrue();
                waitUntilLogged(cluster.getNode(0), "feature level 4, which is now active");
            } finally {
                shell.destroyForcibly();
            }
        }
    }

    private static String readUpgradeLoop() throws IOException {
        Matcher loop = Pattern.compile("To upgrade,.*?```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/operations.md")));
        assertThat(loop.find()).isTrue();
        return loop.group(1);
    }

    private static String buildCommit(String commit) throws Exception {
        String script =
                Path.of(Commands.getLauncher()).resolveSibling("build-commit").toString();
        return Commands.run(script, commit).lines().toList().getLast();
    }

    private void runUpgrade(String... furtherArguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(Commands.getLauncher(), "bench", "scenario", "upgrade"));
        String options = "--nodes 4 --hold 2 --keys 3000 --rate 300 --threads 1 --delete-fraction 0.1"
                + " --quiet-period 10 --memory 256m --node-java-options=-XX:TieredStopAtLevel=1";
        Collections.addAll(command, furtherArguments);
        Collections.addAll(command, options.split(" ", -1));
        Collections.addAll(command, "--directory", directory.toString());

        assertThat(Commands.run(command)).contains("upgrade of n4", " 0 violations", "Passed.");
        for (Path file : listLogFiles()) {
            assertThat(file)
                    .content()
                    .containsOnlyOnce("feature level 4, which is now active")
                    .doesNotContain("rejected peer");
        }
    }

    private List<Path> listLogFiles() {
        return Stream.of("n1.log", "n2.log", "n3.log", "n4.log")
                .map(directory::resolve)
                .toList();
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
