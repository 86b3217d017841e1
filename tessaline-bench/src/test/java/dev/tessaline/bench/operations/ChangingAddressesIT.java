package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.operations.StockClient.Mode;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The setups of docs/networking.md. */
@Tag("slow")
class ChangingAddressesIT {
    private static final Duration STALE_RECORD_DURATION = Duration.ofSeconds(6);
    /** Long enough for every name to be looked up again, and for a DOWN verdict after that. */
    private static final Duration DNS_OUTAGE_DURATION = Duration.ofSeconds(15);

    @TempDir
    Path directory;

    private PodCluster cluster;
    private int lastHostNumber;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new PodCluster(directory);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void hostNamesWorkWithLateStaleAndMissingRecords() throws Exception {
        for (String name : PodCluster.NAMES) {
            cluster.startPodOnHostName(name, ++lastHostNumber);
        }
        cluster.waitUntilLogged("a", "--listen a.test does not resolve");
        cluster.publishRecords();
        cluster.initialize();

        try (StockClient client = new JedisClient(cluster.getAddress("a"), Mode.PLAIN)) {
            assertNoErrorDuring(List.of(new ClientSession("jedis", Mode.PLAIN, client)), () -> {
                for (String name : List.of("b", "c")) {
                    cluster.stopPod(name);
                    cluster.startPod(name, ++lastHostNumber, "--advertise=" + name + ".test");
                    Thread.sleep(STALE_RECORD_DURATION);
                    assertThat(NodeHttp.isReady(cluster.getAddress(name)))
                            .as("ready with a stale record")
                            .isFalse();
                    cluster.publishRecords();
                    cluster.waitUntilServed(name, "/ready");
                }
                cluster.deleteRecords();
                Thread.sleep(DNS_OUTAGE_DURATION);
            });
        }
        assertThat(runStatus().assertSuccess()).doesNotContain("DOWN");
    }

    @Test
    @Tag("external")
    void clusterClientsFollowRollingRestartWithNewAddresses() throws Exception {
        startPods(PodCluster.NAMES);
        cluster.initialize();

        try (StockClient client = connectRedisPy();
                StockClient writer = connectRedisPy()) {
            List<ClientSession> sessions = List.of(
                    new ClientSession("redis-py", Mode.CLUSTER, client),
                    new ClientSession("redis-py-writer", Mode.CLUSTER, writer).disableReads());
            for (ClientSession session : sessions) {
                // A node recognizes a cluster client by its first few dozen keys.
                assertThat(session.runRound().or(session::runRound)).isEmpty();
            }
            assertNoErrorDuring(sessions, () -> {
                for (String name : PodCluster.NAMES) {
                    cluster.stopPod(name);
                    startPods(List.of(name));
                    cluster.waitUntilServed(name, "/ready");
                }
            });
        }
    }

    @Test
    void clusterReturnsAfterItsNodesExchangeAddresses() throws Exception {
        startPods(PodCluster.NAMES);
        cluster.initialize();
        runTessaline("set", "key", "value", "--host=" + cluster.getAddress("a")).assertSuccess();

        cluster.stopPod("b");
        cluster.stopPod("c");
        Polling.waitUntil("a is not ready", TIMEOUT, () -> !NodeHttp.isReady(cluster.getAddress("a")));
        runStatus().assertFailure(1, "keys are unavailable");
        cluster.stopPod("a");

        cluster.deleteRecords();
        cluster.startPod("a", 2);
        cluster.startPod("b", 4);
        cluster.startPod("c", 5);
        cluster.waitUntilLogged("c", "cannot resolve peer host");
        cluster.publishRecords();
        cluster.waitUntilAllAreReady();

        assertThat(runTessaline("get", "key", "--host=" + cluster.getAddress("c"))
                        .assertSuccess())
                .isEqualTo("value");
    }

    @Test
    void nodeJoinsThroughMappedPort() throws Exception {
        startPods(PodCluster.NAMES);
        cluster.initialize();
        NodeAddress published = new NodeAddress(cluster.formatHost(++lastHostNumber), PodCluster.PORT + 1);
        cluster.startPod("a2", ++lastHostNumber, "--advertise=" + published);

        try (PortMapping _ = new PortMapping(getPeerSocket(published), getPeerSocket(cluster.getAddress("a2")))) {
            cluster.waitUntilServed("a2", "/ready");

            assertThat(runStatus().assertSuccess())
                    .contains(" " + published + " ")
                    .doesNotContain("DOWN");
        }
    }

    private void startPods(List<String> names) throws IOException {
        for (String name : names) {
            cluster.startPod(name, ++lastHostNumber);
        }
        cluster.publishRecords();
    }

    private StockClient connectRedisPy() throws IOException {
        return new ScriptClient(
                List.of(StockClientsIT.PYTHON, "python_client.py"),
                cluster.getAddress("a"),
                Mode.CLUSTER,
                directory.resolve("redis-py.log"));
    }

    private ProgramResult runStatus() throws IOException, InterruptedException {
        return runTessaline("status", "--host=" + cluster.getAddress("a"));
    }

    private static void assertNoErrorDuring(List<ClientSession> sessions, ClientSession.ClusterChange change)
            throws Exception {
        assertThat(ClientSession.collectErrorsDuring(sessions, change)).isEmpty();
        sessions.forEach(ClientSession::checkAcknowledgedKeys);
    }

    private static InetSocketAddress getPeerSocket(NodeAddress address) {
        return new InetSocketAddress(InetAddress.ofLiteral(address.host()), address.getPeerPort());
    }
}
