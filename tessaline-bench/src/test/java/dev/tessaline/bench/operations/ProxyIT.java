package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;

/** A proxy and three nodes, as processes, with a stock client. */
@Tag("slow")
class ProxyIT {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static NodeProcess proxy;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
        proxy = cluster.addProxy("r1");
        proxy.start();
        proxy.waitUntilReady(TIMEOUT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void servesDataCommandsAsOneServer() throws Exception {
        try (StockClient client = new JedisClient(proxy.getAddress(), StockClient.Mode.PLAIN);
                Jedis jedis = JedisConnections.openConnection(proxy, TIMEOUT);
                Jedis node = JedisConnections.openConnection(cluster.getNode(1), TIMEOUT)) {
            client.checkCommands("key");
            assertThat(jedis.incrBy("counter", 5)).isEqualTo(5);
            assertThat(node.incr("counter")).isEqualTo(6);
            assertThat(jedis.mget("counter", "absent", "key:report")).containsExactly("6", null, "latest");
            assertThat(jedis.scan("0", new ScanParams().match("counter").count(1000))
                            .getResult())
                    .containsExactly("counter");
            assertThat(jedis.info()).contains("redis_mode:standalone", "cluster_enabled:0");
            assertThatThrownBy(jedis::clusterInfo).hasMessageContaining("cluster support disabled");
        }
        assertThat(NodeHttp.fetchMetric(proxy.getAddress(), "client_request_seconds_count"))
                .isPositive();
    }

    @Test
    void servesValuesOfTheMaximumSize() throws Exception {
        byte[] key = "large".getBytes(UTF_8);
        byte[] value = new byte[8 << 20];
        new Random(1).nextBytes(value);
        try (Jedis jedis = JedisConnections.openConnection(proxy, TIMEOUT)) {
            jedis.set(key, value);
            assertThat(Arrays.mismatch(jedis.get(key), value)).isEqualTo(-1);
        }
        long pauseCount = 0;
        for (int index = 0; index < 3; index++) {
            pauseCount += (long) NodeHttp.fetchMetric(cluster.getNode(index).getAddress(), "proxy_read_pauses_total");
        }
        assertThat(pauseCount).as("the store exceeds a connection's limit").isGreaterThanOrEqualTo(2);
    }

    @Test
    void failsNoRequestWhileEachNodeIsPausedKilledOrStopped() throws Exception {
        try (StockClient client = new JedisClient(proxy.getAddress(), StockClient.Mode.PLAIN)) {
            ClientSession session = new ClientSession("faults", StockClient.Mode.PLAIN, client);
            assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                        cluster.getNode(0).pause();
                        cluster.waitUntilDown(cluster.getNode(1), cluster.getNode(0), TIMEOUT);
                        cluster.getNode(0).resume();
                        cluster.waitUntilSettled(TIMEOUT);
                        cluster.getNode(1).kill();
                        cluster.startStoppedNodes();
                        cluster.waitUntilSettled(TIMEOUT);
                        cluster.getNode(2).terminate();
                        cluster.startStoppedNodes();
                        cluster.waitUntilSettled(TIMEOUT);
                    }))
                    .isEmpty();
            session.checkAcknowledgedKeys();
        }
        assertThat(proxy.readPeakResidentBytes()).isLessThan(256_000_000);
    }

    /** The nodes may be too slow for this load, so a reply may be an error. */
    @Test
    void staysWithin256MegabytesWithThousandsOfBusyClients() throws Exception {
        int commandCount = 40;
        NodeProcess busyProxy = cluster.addProxy("r2");
        busyProxy.start();
        busyProxy.waitUntilReady(TIMEOUT);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 4000) {
                NodeAddress address = busyProxy.getAddress();
                sockets.add(new Socket(InetAddress.ofLiteral(address.host()), address.port()));
            }
            for (int index = 0; index < sockets.size(); index++) {
                String command = "SET busy:%d %s\r\n".formatted(index, "v".repeat(500));
                sockets.get(index)
                        .getOutputStream()
                        .write(command.repeat(commandCount).getBytes(UTF_8));
            }
            for (Socket socket : sockets) {
                var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                assertThat(replies.lines().limit(commandCount)).hasSize(commandCount);
            }

            assertThat(busyProxy.readPeakResidentBytes()).isLessThan(256_000_000);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
            busyProxy.kill();
        }
    }

    /** The JVM compiles a method after a number of calls, which the warm-up reaches however slow the machine is. */
    @Test
    void hasCompiledTheCodeOfRequestsAndFaultsWhenItIsReady() throws Exception {
        NodeProcess newProxy = cluster.addProxy("r3");
        newProxy.setOption("--max-warm-up-ms", Long.toString(TIMEOUT.toMillis()));
        newProxy.start();
        try {
            newProxy.waitUntilReady(TIMEOUT);
            String methods = Commands.run(
                    System.getProperty("java.home") + "/bin/jcmd",
                    Long.toString(newProxy.getPid()),
                    "Compiler.codelist");

            assertThat(methods.lines().map(line -> line.replaceAll(".*\\.(\\w+\\.\\w+)\\(.*", "$1")))
                    .contains("RequestParser.readRequest", "Round.handleReply", "Round.handleTimer");
        } finally {
            newProxy.kill();
        }
    }

    @Test
    void statusAndTopSeeItsLoad() throws Exception {
        String host = formatHostFlag(cluster.getNode(0));
        try (StockClient client = new JedisClient(proxy.getAddress(), StockClient.Mode.PLAIN);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<ProgramResult> top = executor.submit(() -> runTessaline("top", host));
            while (!top.isDone()) {
                assertThat(client.get("hot")).isNull();
            }

            assertThat(top.get().assertSuccess()).containsPattern("100.00% +\\d+ +\"hot\"");
        }
        assertThat(runTessaline("status", host).output())
                .containsPattern("Requests: +[1-9]")
                .containsPattern("Proxies:\\nNAME.*\\n(.*\\n)*%s +r1 +\\S+ +[1-9]".formatted(proxy.getName()));
    }

    @Test
    void refusesAdministration() throws Exception {
        runTessaline("remove", "n1", formatHostFlag(proxy)).assertFailure(1, "a proxy cannot administer the cluster");
    }

    @Test
    void exitsIfItsRackIsNotInTheCluster() throws Exception {
        NodeProcess other = cluster.addProxy("r4");
        other.start();

        assertThat(other.awaitExit(TIMEOUT)).isEqualTo(2);
        assertThat(other.getLogFile()).content().contains("--rack must be one of [r1, r2, r3], got 'r4'");
        other.kill();
    }
}
