package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/operations.md, each on a new cluster whose rack r1 has the nodes n1 and n4. */
@Tag("slow")
class MaintenanceIT {
    private static final int KEY_COUNT = 4000;
    /** At this rate a move takes about 30 s, so that it is still unfinished when it is cancelled. */
    private static final String SLOW_STREAMING_FLAG = "--stream-rate=64k";

    private final List<String> expectedLines = IntStream.range(0, KEY_COUNT)
            .mapToObj("{\"key\":\"vehicle:%d\",\"value\":\"%<01000d\"}"::formatted)
            .toList();

    @TempDir
    Path directory;

    private LocalCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void rollingRestartFailsNoRequestAtOtherNodes() throws Exception {
        startCluster();
        for (NodeProcess node : cluster.getNodes()) {
            NodeAddress otherAddress = cluster.getAddressesExcept(List.of(node)).getFirst();
            try (StockClient client = new JedisClient(otherAddress, StockClient.Mode.PLAIN)) {
                ClientSession session = new ClientSession(node.getName(), StockClient.Mode.PLAIN, client);
                assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                            assertThat(node.terminate()).isZero();
                            node.start();
                            node.waitUntilReady(TIMEOUT);
                        }))
                        .isEmpty();
                session.checkAcknowledgedKeys();
            }
        }
    }

    @Test
    void restartOfWholeRacksFailsNoRequestOfProxiesOrClusterClients() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 6);
        NodeProcess proxy = cluster.addProxy("r1");
        proxy.start();
        proxy.waitUntilReady(TIMEOUT);
        try (StockClient proxyClient = new JedisClient(proxy.getAddress(), StockClient.Mode.PLAIN);
                StockClient clusterClient =
                        new LettuceClient(cluster.getNode(0).getAddress(), StockClient.Mode.TUNED_CLUSTER)) {
            List<ClientSession> sessions = List.of(
                    new ClientSession("proxy", StockClient.Mode.PLAIN, proxyClient),
                    new ClientSession("lettuce", StockClient.Mode.TUNED_CLUSTER, clusterClient));

            // A node drains only the clients that use it, so the cluster client first connects to each.
            sessions.forEach(session -> assertThat(session.runRound()).isEmpty());

            assertThat(ClientSession.collectErrorsDuring(sessions, () -> {
                        for (int index = 0; index < 3; index++) {
                            restartWhenSafe(List.of(cluster.getNode(index), cluster.getNode(index + 3)));
                        }
                    }))
                    .isEmpty();
            sessions.forEach(ClientSession::checkAcknowledgedKeys);
        }
    }

    /** The pipelines are never redirected, so the leaver must outlast the period of their reloads. */
    @Test
    void leaveFailsNoRequestOfClientsThatReloadTheirMapPeriodically() throws Exception {
        startCluster();
        NodeProcess leaver = cluster.getNode(3);
        NodeAddress address = cluster.getNode(0).getAddress();
        try (StockClient client = new JedisPipelineClient(address)) {
            ClientSession session = new ClientSession("pipeline", StockClient.Mode.TUNED_CLUSTER, client);
            assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                        cluster.startCommand(leaver, "leave").awaitSuccess(TIMEOUT);
                        assertThat(leaver.awaitExit(TIMEOUT)).isZero();
                    }))
                    .isEmpty();
            session.checkAcknowledgedKeys();
        }
    }

    @Test
    void patchingBesideADeadNodeSkipsItsGroupUntilItIsReplaced() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 6);
        importKeys();
        NodeProcess contact = cluster.getNode(4);
        NodeProcess dead = cluster.getNode(5);
        String host = formatHostFlag(contact);
        dead.kill();
        cluster.waitUntilDown(contact, dead, TIMEOUT);
        cluster.retireNode(dead);

        assertThat(runTessaline("status", host).assertSuccess()).containsPattern("Must stay up: +n4, n5");
        runTessaline("check-stop", "n4", host)
                .assertFailure(1, "50% of keys would be unavailable without n4; they already lack n6");
        runTessaline("check-stop", "n1", "n2", host).assertFailure(1, "one rack at a time");
        runTessaline("check-stop", "n9", host).assertFailure(1, "no member is named 'n9'");
        assertThat(NodeHttp.fetchBody(contact.getAddress(), "/check-stop")).isEmpty();
        assertThat(NodeHttp.fetchBody(contact.getAddress(), "/check-stop/n1,n6"))
                .isPresent();
        try (StockClient client = new JedisClient(contact.getAddress(), StockClient.Mode.PLAIN)) {
            ClientSession session = new ClientSession("patching", StockClient.Mode.PLAIN, client);
            assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                        for (NodeProcess node : cluster.getNodes().subList(0, 3)) {
                            rebootWhenSafe(node, host);
                        }
                        NodeProcess spare = cluster.addNode("r3");
                        spare.setOption("--replace", "n6");
                        spare.start();
                        rebootWhenSafe(cluster.getNode(3), host);
                    }))
                    .isEmpty();
            session.checkAcknowledgedKeys();
        }
        cluster.waitUntilSettled(TIMEOUT);
    }

    @Test
    void cancelReversesLeaveAndJoin() throws Exception {
        startCluster(SLOW_STREAMING_FLAG);
        NodeProcess leaver = cluster.getNode(3);
        AdminCommand leave = cluster.startCommand(leaver, "leave");
        waitUntilState(leaver, "LEAVING");
        runTessaline("cancel", formatHostFlag(leaver)).assertSuccess();
        assertThat(leave.awaitExit(TIMEOUT)).isEqualTo(1);
        assertThat(leave.readOutput()).endsWith("the leave of n4 was cancelled");

        NodeProcess joiner = cluster.addNode("r2");
        joiner.start();
        waitUntilState(joiner, "JOINING");
        assertThat(runTessaline("cancel", formatHostFlag(joiner)).assertSuccess())
                .contains("n5 has left");
        assertThat(joiner.awaitExit(TIMEOUT)).isZero();
        cluster.retireNode(joiner);

        cluster.waitUntilSettled(TIMEOUT);
        checkEveryKeyExists();
    }

    @Test
    void removeFollowsItsDryRun() throws Exception {
        startCluster();
        String host = formatHostFlag(cluster.getNode(0));
        cluster.getNode(3).terminate();
        cluster.waitUntilDown(cluster.getNode(0), cluster.getNode(3), TIMEOUT);

        assertThat(runTessaline("remove", "n4", "--dry-run", host).assertSuccess())
                .containsPattern("n4 +n1 ");
        assertThat(runTessaline("status", host).assertSuccess())
                .contains("only two voting replicas")
                .containsPattern("n4 .* DOWN");
        // The export's list of hosts includes the stopped node, so some of its connections must fail over.
        checkEveryKeyExists();
        assertThat(runTessaline("remove", "n4", host).assertSuccess()).contains("Every range has three replicas");
    }

    @Test
    void recoverRestoresServiceAfterTwoRacksLoseTheirDisks() throws Exception {
        startCluster();
        String host = formatHostFlag(cluster.getNode(0));
        // A write is certain to be only on two racks, so keys are written while r1 is in every majority.
        cluster.getNode(1).kill();
        importKeys();
        cluster.getNode(2).kill();
        runTessaline("recover", "--accept-data-loss", host)
                .assertFailure(1, "no answer from n2, n3; restart each such node first. If its disk is lost");
        for (NodeProcess node : List.of(cluster.getNode(1), cluster.getNode(2))) {
            node.deleteData();
            node.start();
        }
        Polling.waitUntil(
                "every node answers",
                TIMEOUT,
                () -> runTessaline("recover", "--dry-run", host).exitCode() == 0);

        runTessaline("get", "vehicle:1", host).assertFailure(1, "NOQUORUM");
        runTessaline("recover", host).assertFailure(1, "add --accept-data-loss");
        runTessaline("recover", "--accept-data-loss", host).assertSuccess();

        cluster.waitUntilSettled(TIMEOUT);
        checkEveryKeyExists();
    }

    private void startCluster(String... startArguments) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory).withStartArguments(startArguments), 4);
        importKeys();
    }

    private static void restartWhenSafe(List<NodeProcess> nodes) throws IOException, InterruptedException {
        String path = nodes.stream().map(NodeProcess::getName).collect(Collectors.joining(",", "/check-stop/", ""));
        Polling.waitUntil(
                nodes + " can stop",
                TIMEOUT,
                () -> NodeHttp.fetchBody(nodes.getFirst().getAddress(), path).isPresent());
        for (NodeProcess node : nodes) {
            node.startGracefulStop();
        }
        for (NodeProcess node : nodes) {
            assertThat(node.awaitExit(TIMEOUT)).isZero();
            node.start();
        }
        for (NodeProcess node : nodes) {
            node.waitUntilReady(TIMEOUT);
        }
    }

    private static void rebootWhenSafe(NodeProcess node, String hostFlag) throws IOException, InterruptedException {
        Polling.waitUntil(
                node + " can stop",
                TIMEOUT,
                () -> runTessaline("check-stop", node.getName(), hostFlag).exitCode() == 0);
        node.terminate();
        node.deleteDiskProof();
        node.start();
        node.waitUntilReady(TIMEOUT);
    }

    private void importKeys() throws Exception {
        runTessaline(
                        "import",
                        Files.write(directory.resolve("keys.jsonl"), expectedLines),
                        formatHostFlag(cluster.getNode(0)))
                .assertSuccess();
    }

    private void checkEveryKeyExists() throws Exception {
        String hosts =
                cluster.getAddresses().stream().map(NodeAddress::toString).collect(Collectors.joining(","));

        assertThat(runTessaline("export", "--host", hosts)
                        .assertSuccess()
                        .lines()
                        .sorted())
                .containsExactlyElementsOf(new TreeSet<>(expectedLines));
    }

    private static void waitUntilState(NodeProcess node, String state) throws Exception {
        Polling.waitUntil(
                node + " is " + state,
                TIMEOUT,
                () -> NodeHttp.fetchStatus(node.getAddress())
                        .flatMap(status -> status.findNode(node.getName()))
                        .filter(member -> member.state().equals(state))
                        .isPresent());
    }
}
