package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.ScanParams;

/** Clients that ask for more memory, time or descriptors than small nodes have. No node may exit, and other clients are served. */
@Tag("slow")
class OverloadIT {
    private static final int DESCRIPTOR_LIMIT = 1024;
    /** Longer than a node waits for a peer connection to answer. */
    private static final Duration EXHAUSTION_DURATION = Duration.ofSeconds(6);

    private static LocalCluster cluster;
    private final NodeProcess node = cluster.getNode(0);
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        NodeHosts hosts = new LoopbackHosts(0);
        cluster = LocalCluster.start(
                ClusterSettings.createSmall(directory),
                index -> hosts.createHost(index).appendPrefix(List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT)),
                3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkNodes() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.waitUntilSettled(TIMEOUT);
    }

    @Test
    @Tag("external")
    void pipelinedWritesOfIoredisTakeEffectInOrder() throws Exception {
        Path script = ProgramResult.EXTERNAL_TEST_DIRECTORY.resolve("ioredis-overload.js");

        assertThat(runProgram(
                                "node",
                                script,
                                node.getAddress().host(),
                                node.getAddress().port())
                        .assertSuccess())
                .isEqualTo("failed keys: 0, reordered keys: 0");
    }

    @Test
    void manyScansOfLongKeysAreServed() throws Exception {
        try (Jedis loader = connect(node);
                Pipeline pipeline = loader.pipelined()) {
            List<Response<String>> replies = IntStream.range(0, 10_000)
                    .mapToObj(index -> pipeline.set("k".repeat(4000) + index, "value"))
                    .toList();
            pipeline.sync();
            assertThat(replies).map(Response::get).containsOnly("OK");
        }
        ScanParams parameters =
                new ScanParams().match("*" + "k".repeat(250) + "none*").count(2000);

        assertThat(runClients(200, client -> client.scan("0", parameters).getResult()))
                .containsOnly(List.of());
    }

    @Test
    void manyReadsOfALargeValueWaitForMemory() throws Exception {
        String value = "x".repeat(2 << 20);
        try (Jedis client = connect(node)) {
            client.set("large", value);
        }

        assertThat(runClients(60, client -> client.get("large").equals(value))).containsOnly(true);
    }

    @Test
    void writesSucceedBesidePipelinesOfExpensiveCommands() throws Exception {
        String commands = "COMMAND\r\n".repeat(300)
                + ("CONFIG GET" + (" *" + "?".repeat(8) + "z").repeat(200) + "\r\n").repeat(20);
        openSockets(node.getAddress().port(), 100);
        try (Jedis client = connect(node);
                ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Long>> replySizes = sockets.stream()
                    .map(socket -> senders.submit(() -> {
                        socket.getOutputStream().write(commands.getBytes(StandardCharsets.US_ASCII));
                        socket.shutdownOutput();
                        return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                    }))
                    .toList();
            while (!replySizes.stream().allMatch(Future::isDone)) {
                assertThat(client.set("key", "value")).isEqualTo("OK");
            }
            assertThat(replySizes)
                    .map(Future::get)
                    .containsOnly(replySizes.getFirst().get());
        }
    }

    @Test
    void idleConnectionsLeaveDescriptorsForPeers() throws Exception {
        NodeAddress address = node.getAddress();
        try (Jedis client = connect(node)) {
            for (int port : List.of(address.port(), address.getPeerPort(), address.getHttpPort())) {
                openSockets(port, DESCRIPTOR_LIMIT + 200);
            }

            assertThat(sockets.get(DESCRIPTOR_LIMIT).getInputStream()).hasContent("-ERR max number of clients reached");
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + node.getPid() + "/fd"))) {
                assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT * 3 / 4);
            }
            restartPeer();
            cluster.waitUntilSettled(TIMEOUT);
            assertThat(client.set("key", "value")).isEqualTo("OK");
        }
    }

    @Test
    void nodeOutlivesATimeWithoutAnyFreeDescriptor() throws Exception {
        try (Jedis client = connect(node)) {
            client.set("key", "before");
            runProgram("prlimit", "--pid", node.getPid(), "--nofile=3:").assertSuccess();
            try {
                restartPeer();
                long endNanos = System.nanoTime() + EXHAUSTION_DURATION.toNanos();
                while (System.nanoTime() - endNanos < 0) {
                    assertThat(client.set("key", "during")).isEqualTo("OK");
                    assertThat(client.clusterNodes()).contains("myself");
                }
            } finally {
                runProgram("prlimit", "--pid", node.getPid(), "--nofile=" + DESCRIPTOR_LIMIT + ":");
            }
            assertThat(client.get("key")).isEqualTo("during");
        }
    }

    private static void restartPeer() throws IOException {
        cluster.getNode(1).kill();
        cluster.getNode(1).start();
    }

    private void openSockets(int port, int count) throws IOException {
        for (int index = 0; index < count; index++) {
            sockets.add(new Socket(node.getAddress().host(), port));
            sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
        }
    }

    /** Runs {@code action} on {@code clientCount} connections at once, spread over the nodes. */
    private static <T> List<T> runClients(int clientCount, Function<Jedis, T> action) {
        List<Jedis> clients = IntStream.range(0, clientCount)
                .mapToObj(index -> connect(cluster.getNode(index % 3)))
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<CompletableFuture<T>> results = clients.stream()
                    .map(client -> CompletableFuture.supplyAsync(
                            () -> {
                                try (client) {
                                    return action.apply(client);
                                }
                            },
                            executor))
                    .toList();
            return results.stream().map(CompletableFuture::join).toList();
        }
    }

    private static Jedis connect(NodeProcess target) {
        Jedis client = JedisConnections.openConnection(target, TIMEOUT);
        client.ping();
        return client;
    }
}
