package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static redis.clients.jedis.util.SafeEncoder.encode;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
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

/** Upgrades clusters of real processes of releases 0.3.0 to 0.7.0, which it builds from the repository's history. */
@Tag("external")
class UpgradeIT {
    private static final String RAISE_MESSAGE = "feature level 6, which is now active";

    private static String release3Launcher;
    private static String release4Launcher;
    private static String release5Launcher;
    private static String release6Launcher;
    private static String release7Launcher;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @BeforeAll
    static void buildOldReleases() throws Exception {
        release3Launcher = buildCommit("4108232");
        release4Launcher = buildCommit("eb2553b");
        release5Launcher = buildCommit("d7bc246f");
        release6Launcher = buildCommit("4030313c");
        release7Launcher = buildCommit("517e7f29");
    }

    @Test
    void rollingUpgradeUnderLoadFailsNoRequest() throws Exception {
        runUpgrade("kill-node", "--launcher", release6Launcher);
    }

    @Test
    void rollingUpgradeFromRelease7UnderLoadFailsNoRequest() throws Exception {
        runUpgrade("kill-node", "--launcher", release7Launcher);
    }

    @Test
    void rollingUpgradeOfIndependentTokensAndRebalanceUnderLoadFailNoRequest() throws Exception {
        runUpgrade(
                "kill-node",
                "rebalance",
                "--launcher",
                release3Launcher,
                "--upgrade-through",
                release4Launcher,
                "--upgrade-through",
                release6Launcher);

        assertThat(listLogFiles()).allSatisfy(file -> assertThat(file).content().contains("selected token sets"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void clusterBelowLevel4IsRefusedUntilAllItsNodesStop(int oldLevel) throws Exception {
        String oldLauncher = oldLevel == 1 ? release3Launcher : release5Launcher;
        try (LocalCluster cluster = startCluster(oldLauncher)) {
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
                assertThat(node.getLogFile()).content().contains("upgrade every member to 0.6.0 first");
            }
            cluster.retireNode(joiner);
            first.setLauncher(oldLauncher);
            first.start();
            cluster.waitUntilSettled(TIMEOUT);

            NodeProcess.killAll(cluster.getNodes());
            cluster.getNodes().forEach(node -> node.setLauncher(Commands.getLauncher()));
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(TIMEOUT);
            waitUntilLogged(first, RAISE_MESSAGE);
            try (Jedis client = connect(first)) {
                assertThat(client.get("vehicle")).isEqualTo("written by the old release");
            }
        }
    }

    @Test
    void oldReleaseRunsAgainOnlyUntilTheLevelRises() throws Exception {
        try (LocalCluster cluster = startCluster(release6Launcher)) {
            NodeProcess first = cluster.getNode(0);
            restartNode(cluster, first, Commands.getLauncher());
            try (Jedis client = connect(first)) {
                client.set("vehicle", "written by the new release");
                client.mset("deleted", "value", "unlinked", "value");
                assertThat(client.del("deleted", "absent")).isOne();
                assertThat(client.unlink("unlinked", "absent")).isOne();
                runCommand(client, "SETNEWER", "ahead", getFutureTimeMillis(), "report");
                client.set("ahead", "above a report that is ahead");
                assertThatThrownBy(() -> client.incr("counter")).hasMessageContaining("upgrade");
            }

            restartNode(cluster, first, release6Launcher);
            assertThat(first.getDataDirectory().resolve("damaged")).doesNotExist();
            try (Jedis client = connect(first)) {
                assertThat(client.get("vehicle")).isEqualTo("written by the new release");
                assertThat(client.mget("deleted", "unlinked", "counter")).containsOnlyNulls();
                assertThat(client.get("ahead")).isEqualTo("above a report that is ahead");
            }

            for (NodeProcess node : cluster.getNodes()) {
                restartNode(cluster, node, Commands.getLauncher());
            }
            waitUntilLogged(first, RAISE_MESSAGE);
            NodeProcess oldJoiner = cluster.addNode("r1");
            oldJoiner.start();
            waitUntilLogged(oldJoiner, "supports feature levels 1 to 4, got 6; upgrade this node");

            first.terminate();
            first.setLauncher(release6Launcher);
            first.start();
            assertThat(first.awaitExit(TIMEOUT)).isOne();
            assertThat(first.getLogFile()).content().contains("names the format 'tessaline-data 7'");
        }
    }

    @Test
    void conditionalWritesAreLinearizableFromTheMomentThatTheLevelRises() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(
                        ClusterSettings.createSmall(directory).withLauncher(release6Launcher), 4);
                var clients = new UpgradeClients()) {
            for (NodeProcess node : cluster.getNodes()) {
                restartNode(cluster, node, Commands.getLauncher());
                clients.startClients(node);
            }
            Polling.waitUntil("each node has served increments", TIMEOUT, () -> clients.getMinIncrementCount() > 200);

            clients.stopAndVerify();
            assertThat(clients.getRefusalCount()).isPositive();
        }
    }

    /** The last restart changes every address in the slot map, which the periodic reloads then adopt. */
    @Test
    void clusterClientsMoveToTheClusterPortWithoutAnError() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(release6Launcher), 3)) {
            List<NodeProcess> nodes = cluster.getNodes();
            restartNode(cluster, nodes.get(0), Commands.getLauncher());
            restartNode(cluster, nodes.get(1), Commands.getLauncher());
            NodeAddress seed = nodes.get(0).getAddress();
            List<ClientSession> sessions =
                    StockClientsIT.createSessions(seed, List.of(StockClient.Mode.TUNED_CLUSTER), directory);
            try (Jedis observer = new Jedis(seed.host(), seed.port())) {
                assertThat(observer.clusterNodes()).contains(seed + "@");
                ClientSession.collectErrorsDuring(sessions, () -> {
                    nodes.get(2).terminate();
                    cluster.waitUntilDown(nodes.get(0), nodes.get(2), TIMEOUT);
                });
                for (ClientSession session : sessions) {
                    Polling.waitUntilPasses(TIMEOUT, session::runRound);
                }

                assertThat(ClientSession.collectErrorsDuring(sessions, () -> {
                            nodes.get(2).setLauncher(Commands.getLauncher());
                            nodes.get(2).start();
                            cluster.waitUntilSettled(TIMEOUT);
                            Polling.waitUntil(
                                    "the level rises",
                                    TIMEOUT,
                                    () -> Files.readString(nodes.get(0).getLogFile())
                                            .contains(RAISE_MESSAGE));
                            Thread.sleep(Duration.ofSeconds(12));
                        }))
                        .isEmpty();

                assertThat(observer.clusterNodes()).contains(":" + seed.getClusterPort() + "@");
                sessions.forEach(ClientSession::checkAcknowledgedKeys);
            } finally {
                sessions.forEach(session -> session.getClient().close());
            }
        }
    }

    /** The import's second request stands for a store that was delayed beyond the end of its job. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedImportThroughAnOldNodeReplacesNoWriteThroughANewOne(boolean reservesDuringUpgrade) throws Exception {
        try (LocalCluster cluster = startCluster(release6Launcher);
                Jedis oldClient = connect(cluster.getNode(2))) {
            if (reservesDuringUpgrade) {
                restartNode(cluster, cluster.getNode(0), Commands.getLauncher());
            }
            List<Consumer<Jedis>> checks = new ArrayList<>();
            for (String eventTime : List.of("-1", getFutureTimeMillis())) {
                for (String command : List.of("SET", "DEL", "UNLINK")) {
                    String key = command + eventTime;
                    byte[] reservation = (byte[]) importRecord(oldClient, key, new byte[0], eventTime);
                    checks.add(newClient -> {
                        boolean deletes = !command.equals("SET");
                        runCommand(newClient, command, deletes ? new String[] {key} : new String[] {key, "later"});
                        importRecord(oldClient, key, reservation, eventTime);
                        assertThat(newClient.get(key)).as(key).isEqualTo(deletes ? null : "later");
                    });
                }
            }
            restartNode(cluster, cluster.getNode(0), Commands.getLauncher());
            restartNode(cluster, cluster.getNode(1), Commands.getLauncher());

            try (Jedis newClient = connect(cluster.getNode(0))) {
                checks.forEach(check -> check.accept(newClient));
            }
        }
    }

    /** The shell's functions map the manual's host names to the nodes, and hand each upgrade to this test. */
    @Test
    void loopOfTheManualUpgradesEveryNode() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(release6Launcher), 6)) {
            var script = new StringBuilder(
                    "ssh() { touch \"$1.requested\"; until [ -e \"$1.upgraded\" ]; do sleep 0.1; done; }\n");
            script.append("curl() { command curl --noproxy '*'");
            for (NodeProcess node : cluster.getNodes()) {
                script.append(" --connect-to %s:9379:127.0.0.1:%d"
                        .formatted(node.getName(), node.getAddress().getHttpPort()));
            }
            script.append(" \"$@\"; }\n").append(readUpgradeLoop());
            Process shell = new ProcessBuilder("bash", "-c", script.toString())
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("loop.log").toFile())
                    .start();
            try {
                for (int index = 0; index < 3; index++) {
                    List<NodeProcess> rack = List.of(cluster.getNode(index), cluster.getNode(index + 3));
                    for (NodeProcess node : rack) {
                        Path request = directory.resolve(node.getName() + ".requested");
                        Polling.waitUntil("the loop creates " + request, TIMEOUT, () -> Files.exists(request));
                        node.terminate();
                    }
                    for (NodeProcess node : rack) {
                        node.setLauncher(Commands.getLauncher());
                        node.start();
                        Files.createFile(directory.resolve(node.getName() + ".upgraded"));
                    }
                }
                assertThat(shell.waitFor(TIMEOUT)).as("the loop ended").isTrue();
                waitUntilLogged(cluster.getNode(0), RAISE_MESSAGE);
            } finally {
                shell.destroyForcibly();
            }
        }
    }

    private static String readUpgradeLoop() throws IOException {
        Matcher loop = Pattern.compile("## Restart or upgrade.*?```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/operations.md")));
        assertThat(loop.find()).isTrue();
        return loop.group(1).replace("node-", "n");
    }

    private LocalCluster startCluster(String launcher) throws Exception {
        return LocalCluster.start(ClusterSettings.createSmall(directory).withLauncher(launcher), 3);
    }

    /** Returns an event time that is ahead, but within the default limit. */
    private static String getFutureTimeMillis() {
        return Long.toString(System.currentTimeMillis() + 240_000);
    }

    /** Sends one of the two requests by which the {@code import} of 0.6.0 writes a key. */
    private static Object importRecord(Jedis client, String key, byte[] reservation, String eventTimeMillis) {
        return client.sendCommand(
                () -> encode("IMPORTRECORD"),
                encode(key),
                reservation,
                encode("imported"),
                encode(eventTimeMillis),
                encode("-1"));
    }

    private static void runCommand(Jedis client, String name, String... arguments) {
        client.sendCommand(() -> encode(name), arguments);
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
            assertThat(file).content().containsOnlyOnce(RAISE_MESSAGE).doesNotContain("rejected peer");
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
