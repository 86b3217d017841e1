package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** Clients whose replies exceed the memory of small nodes many times. They wait, but no command of theirs or of another client fails. */
@Tag("slow")
class HeavyClientsIT {
    private static final byte[] LIGHT_KEY = "light".getBytes(US_ASCII);
    private static final byte[] LIGHT_VALUE = createValue(0, 40_000);

    private static LocalCluster cluster;
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkNodes() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        for (NodeProcess node : cluster.getNodes()) {
            node.checkNotCrashed();
        }
    }

    @Test
    void wideReadsOnManyConnectionsAllComplete() {
        byte[][] keys = storeValues("wide", 200, 20_000);
        List<byte[]> expected = IntStream.range(0, 200)
                .mapToObj(index -> createValue(index, 20_000))
                .toList();

        runBesideLightClient(128, 1, (client, _) -> {
            for (int round = 0; round < 2; round++) {
                List<byte[]> values = client.mget(keys);
                IntStream.range(0, keys.length).forEach(index -> checkValue(values.get(index), expected.get(index)));
            }
        });
    }

    @Test
    void pipelinesOnOneLargeValueLetOtherKeysPass() {
        byte[] key = storeValues("hot", 1, 200_000)[0];
        byte[] expected = createValue(0, 200_000);

        runBesideLightClient(300, 3, (client, _) -> {
            IntStream.range(0, 40).forEach(_ -> client.getConnection().sendCommand(Protocol.Command.GET, key));
            IntStream.range(0, 40)
                    .forEach(_ -> checkValue(client.getConnection().getOne(), expected));
        });
    }

    /** The reader takes one reply per write, so a write that waited for its memory would wait until it is disconnected as stalled. */
    @Test
    void slowReaderLeavesMemoryForOtherClients() throws IOException {
        storeValues("slow", 1, 100_000);
        int replyBytes = "$100000\r\n\r\n".length() + 100_000;
        Socket reader = openSocket();
        reader.getOutputStream().write("GET slow0\r\n".repeat(2000).getBytes(US_ASCII));
        try (Jedis client = connect(0)) {
            for (int index = 0; index < 300; index++) {
                reader.getInputStream().skipNBytes(replyBytes);
                runLightCommands(client);
            }
        }
    }

    @Test
    void concurrentListsOfManyConnectionsWait() throws IOException {
        int idleCount = 9000;
        for (int index = 0; index < idleCount; index++) {
            Socket socket = openSocket();
            socket.getOutputStream().write("PING\r\n".getBytes(US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('+');
        }

        runBesideLightClient(
                100,
                1,
                (client, _) -> assertThat(client.clientList().lines().count()).isGreaterThan(idleCount));
    }

    /** Runs {@code action} on {@code clientCount} connections at once, spread over the first {@code nodeCount} nodes. */
    private static void runBesideLightClient(int clientCount, int nodeCount, ObjIntConsumer<Jedis> action) {
        List<Jedis> clients = IntStream.range(0, clientCount)
                .mapToObj(index -> connect(index % nodeCount))
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                Jedis lightClient = connect(0)) {
            CompletableFuture<Void> heavyClients = CompletableFuture.allOf(IntStream.range(0, clientCount)
                    .mapToObj(index ->
                            CompletableFuture.runAsync(() -> action.accept(clients.get(index), index), executor))
                    .toArray(CompletableFuture<?>[]::new));
            while (!heavyClients.isDone()) {
                runLightCommands(lightClient);
            }
            heavyClients.join();
        } finally {
            clients.forEach(Jedis::close);
        }
    }

    private static void runLightCommands(Jedis client) {
        assertThat(client.set(LIGHT_KEY, LIGHT_VALUE)).isEqualTo("OK");
        checkValue(client.get(LIGHT_KEY), LIGHT_VALUE);
    }

    /** Stores values whose seed is their index, and returns their keys. */
    private static byte[][] storeValues(String prefix, int keyCount, int valueBytes) {
        byte[][] keys = new byte[keyCount][];
        try (Jedis client = connect(0)) {
            for (int index = 0; index < keyCount; index++) {
                keys[index] = (prefix + index).getBytes(US_ASCII);
                client.set(keys[index], createValue(index, valueBytes));
            }
        }
        return keys;
    }

    private static byte[] createValue(int seed, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new SplittableRandom(seed).nextBytes(value);
        return value;
    }

    private static void checkValue(Object actual, byte[] expected) {
        assertThat(Arrays.mismatch((byte[]) actual, expected))
                .as("index of the first wrong byte")
                .isEqualTo(-1);
    }

    private Socket openSocket() throws IOException {
        NodeProcess node = cluster.getNode(0);
        sockets.add(new Socket(node.getAddress().host(), node.getAddress().port()));
        sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
        return sockets.getLast();
    }

    private static Jedis connect(int nodeIndex) {
        Jedis client = JedisConnections.openConnection(cluster.getNode(nodeIndex), TIMEOUT);
        client.ping();
        return client;
    }
}
