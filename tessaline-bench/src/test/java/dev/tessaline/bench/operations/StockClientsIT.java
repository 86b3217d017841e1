package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.operations.StockClient.Mode;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Unmodified client libraries, plain and in cluster mode, through a join and a node's death. */
@Tag("external")
class StockClientsIT {
    private static final Duration NEW_NODE_DISCOVERY_LIMIT = Duration.ofMinutes(1);
    private static final List<Mode> DEFAULT_MODES = List.of(Mode.PLAIN, Mode.CLUSTER);
    static final String PYTHON = System.getProperty("tessaline.python", "/usr/bin/python3");

    private final List<ClientSession> sessions = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeClients() {
        sessions.forEach(session -> session.getClient().close());
    }

    @Test
    void clientsWorkThroughJoinAndDeath() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            NodeAddress address = cluster.getNode(0).getAddress();
            connectClients(address, DEFAULT_MODES);
            sessions.forEach(session -> session.getClient().checkCommands(session + ":commands"));
            checkReportsAreRouted(cluster);
            sessions.add(new ClientSession(
                    "phpredis",
                    Mode.CLUSTER,
                    new ScriptClient(
                            List.of("php", "php_client.php"), address, Mode.CLUSTER, directory.resolve("php.log"))));
            checkReportsArePrefixed(address);
            checkRedisTools(address, "initial");

            NodeProcess joiner = cluster.addNode("r1");
            assertThat(ClientSession.collectErrorsDuring(sessions, () -> {
                        joiner.start();
                        cluster.waitUntilSettled(TIMEOUT);
                    }))
                    .isEmpty();
            waitUntilClusterClientsUse(joiner);
            checkRedisTools(address, "joined");
            checkShardsAndInfo(address, 4);

            Map<ClientSession, String> errors = ClientSession.collectErrorsDuring(sessions, () -> {
                cluster.getNode(1).kill();
                assertThat(runProgram("redis-cli", "-p", address.port(), "CLUSTER", "NODES")
                                .assertSuccess())
                        .contains(":" + address.getClusterPort() + "@")
                        .doesNotContain(":" + cluster.getNode(1).getAddress().getClusterPort() + "@");
                cluster.waitUntilDown(cluster.getNode(0), cluster.getNode(1), TIMEOUT);
            });
            // A cluster client has connections to the dead node, and fails on them until it reloads its slot map.
            assertThat(errors.keySet()).as("%s", errors).allMatch(ClientSession::isClusterClient);
            for (ClientSession session : sessions) {
                Polling.waitUntilPasses(TIMEOUT, session::runRound);
                session.checkAcknowledgedKeys();
            }
            checkRedisTools(address, "degraded");
            checkShardsAndInfo(address, 3);
        }
    }

    @Test
    void clientsWithTheRecommendedSettingsFindAJoinerAndLeaveASilentNode() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            NodeAddress address = cluster.getNode(0).getAddress();
            connectClients(address, List.of(Mode.TUNED_CLUSTER));
            sessions.add(new ClientSession("jedis-pipeline", Mode.TUNED_CLUSTER, new JedisPipelineClient(address)));

            NodeProcess joiner = cluster.addNode("r1");
            assertThat(ClientSession.collectErrorsDuring(sessions, () -> {
                        joiner.start();
                        cluster.waitUntilSettled(TIMEOUT);
                    }))
                    .isEmpty();
            waitUntilClusterClientsUse(joiner);

            NodeProcess silent = cluster.getNode(1);
            ClientSession.collectErrorsDuring(sessions, () -> {
                silent.pause();
                cluster.waitUntilDown(cluster.getNode(0), silent, TIMEOUT);
            });
            for (ClientSession session : sessions) {
                Polling.waitUntilPasses(TIMEOUT, session::runRound);
                session.checkAcknowledgedKeys();
            }
        }
    }

    /** The client is idle during the stop, and only push messages can tell it of either change. */
    @Test
    void subscribedClientFollowsAJoinAndAStopWithoutARedirect() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            Path logFile = directory.resolve("node-redis.log");
            List<String> script = List.of("node", "node-clients.js", "node-redis");
            var client = new ScriptClient(script, cluster.getNode(0).getAddress(), Mode.CLUSTER, logFile);
            sessions.add(new ClientSession("node-redis", Mode.CLUSTER, client));
            assertThat(sessions.getFirst().runRound()).isEmpty();

            NodeProcess joiner = cluster.addNode("r1");
            joiner.start();
            cluster.waitUntilSettled(TIMEOUT);
            waitUntilClusterClientsUse(joiner);
            for (NodeProcess node : cluster.getNodes()) {
                assertThat(NodeHttp.fetchSeries(node.getAddress(), "client_errors_total{code=\"MOVED\"}"))
                        .isZero();
            }

            assertThat(cluster.getNode(1).terminate()).isZero();
            assertThat(sessions.getFirst().runRound()).isEmpty();
            sessions.getFirst().checkAcknowledgedKeys();
            assertThat(logFile).as("the connection errors").isEmptyFile();
        }
    }

    private void connectClients(NodeAddress address, List<Mode> modes) throws IOException {
        sessions.addAll(createSessions(address, modes, directory));
    }

    /** Connects each library but phpredis in each of {@code modes}. */
    static List<ClientSession> createSessions(NodeAddress address, List<Mode> modes, Path directory)
            throws IOException {
        List<ClientSession> sessions = new ArrayList<>();
        Map<String, List<String>> scripts = Map.of(
                "redis-py", List.of(PYTHON, "python_client.py"),
                "ioredis", List.of("node", "node-clients.js", "ioredis"),
                "node-redis", List.of("node", "node-clients.js", "node-redis"));
        for (Mode mode : modes) {
            sessions.add(new ClientSession("jedis", mode, new JedisClient(address, mode)));
            sessions.add(new ClientSession("lettuce", mode, new LettuceClient(address, mode)));
            for (Map.Entry<String, List<String>> script : scripts.entrySet()) {
                Path logFile = directory.resolve(script.getKey() + ".log");
                sessions.add(new ClientSession(
                        script.getKey(), mode, new ScriptClient(script.getValue(), address, mode, logFile)));
            }
        }
        return sessions;
    }

    /** A library that does not know which argument is the key sends a command to random nodes. */
    private void checkReportsAreRouted(LocalCluster cluster) throws InterruptedException {
        for (ClientSession session :
                sessions.stream().filter(ClientSession::isClusterClient).toList()) {
            StockClient client = session.getClient();
            String key = session + ":routed";
            List<Integer> expectedNodes = findWrittenNodes(cluster, () -> client.set(key, "value"));
            assertThat(findWrittenNodes(
                            cluster,
                            () -> LongStream.range(0, 20).forEach(time -> client.setNewer(key, time, "value"))))
                    .as(key)
                    .hasSize(1)
                    .isEqualTo(expectedNodes);
        }
    }

    /** Returns the indexes of the initial nodes that receive a SET during {@code writer}. */
    private static List<Integer> findWrittenNodes(LocalCluster cluster, Runnable writer) throws InterruptedException {
        List<List<String>> countsBefore = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            countsBefore.add(fetchSetCounts(cluster.getNode(index)));
        }
        writer.run();
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            if (!fetchSetCounts(cluster.getNode(index)).equals(countsBefore.get(index))) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    /** Lettuce and redis-py have no setting for a key prefix. */
    private void checkReportsArePrefixed(NodeAddress address) throws IOException {
        checkReportIsPrefixed(address, "jedis:", JedisClient.createPrefixing(address, "jedis:"));
        for (String library : List.of("ioredis", "node-redis")) {
            for (Mode mode : DEFAULT_MODES) {
                String prefix = library + ":" + mode + ":";
                List<String> script = List.of("node", "node-clients.js", library);
                checkReportIsPrefixed(
                        address,
                        prefix,
                        new ScriptClient(script, address, mode, directory.resolve("prefix.log"), prefix));
            }
        }
    }

    private static void checkReportIsPrefixed(NodeAddress address, String prefix, StockClient client) {
        try (client;
                Jedis unprefixed = new Jedis(address.host(), address.port())) {
            client.setNewer("prefixed", 1234, "report");
            assertThat(client.get("prefixed")).as(prefix).isEqualTo("report");
            assertThat(unprefixed.get(prefix + "prefixed")).as(prefix).isEqualTo("report");
        }
    }

    /** Runs the clients one at a time, so that each request at {@code joiner} is attributable. */
    private void waitUntilClusterClientsUse(NodeProcess joiner) throws Exception {
        List<ClientSession> remaining = new ArrayList<>(
                sessions.stream().filter(ClientSession::isClusterClient).toList());
        Polling.waitUntilPasses(NEW_NODE_DISCOVERY_LIMIT, () -> {
            for (ClientSession session : List.copyOf(remaining)) {
                List<String> countsBefore = fetchSetCounts(joiner);
                assertThat(session.runRound()).isEmpty();
                if (!fetchSetCounts(joiner).equals(countsBefore)) {
                    remaining.remove(session);
                }
            }
            return remaining.isEmpty() ? Optional.empty() : Optional.of(remaining + " do not use the new node");
        });
    }

    private static List<String> fetchSetCounts(NodeProcess node) throws InterruptedException {
        return NodeHttp.fetchBody(node.getAddress(), "/metrics")
                .orElseThrow()
                .lines()
                .filter(line -> line.startsWith("tessaline_client_request_seconds_count{command=\"set\","))
                .toList();
    }

    private static void checkShardsAndInfo(NodeAddress address, int nodeCount) {
        try (Jedis jedis = new Jedis(address.host(), address.port())) {
            List<Long> slotCounts = jedis.clusterShards().stream()
                    .map(shard -> shard.getSlots().stream()
                            .mapToLong(run -> run.getLast() - run.getFirst() + 1)
                            .sum())
                    .toList();
            assertThat(slotCounts)
                    .hasSize(nodeCount)
                    .allSatisfy(count ->
                            assertThat(count).isCloseTo(KeyTokens.SLOT_COUNT / nodeCount, withinPercentage(5)));
            assertThat(slotCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(KeyTokens.SLOT_COUNT);
            assertThat(jedis.clusterInfo()).contains("cluster_state:ok", "cluster_size:" + nodeCount);
        }
    }

    private static void checkRedisTools(NodeAddress address, String value) throws Exception {
        assertThat(runProgram("redis-cli", "-c", "-p", address.port(), "SET", "redis-cli", value)
                        .assertSuccess())
                .isEqualTo("OK");
        assertThat(runProgram("redis-cli", "-3", "-p", address.port(), "GET", "redis-cli")
                        .assertSuccess())
                .isEqualTo(value);
        for (String modeFlag : List.of("-q", "--cluster")) {
            ProgramResult result = runProgram(
                    "redis-benchmark",
                    modeFlag,
                    "-p",
                    address.port(),
                    "-t",
                    "set,get",
                    "-n",
                    1000,
                    "-r",
                    1000,
                    "-c",
                    8,
                    "--csv");
            assertThat(result.assertSuccess() + result.errors())
                    .contains("\"SET\"", "\"GET\"")
                    .doesNotContainIgnoringCase("error");
        }
    }
}
