package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** Pipelined reads of 14 GiB in values of the maximum size, which have left the log. They wait, but no command fails. */
@Tag("slow")
class LargeColdValuesIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int VALUE_BYTES = 8 << 20;
    private static final int KEY_COUNT = 80;
    private static final int CONNECTION_COUNT = 60;
    private static final int PIPELINE_LENGTH = 30;
    private static final int MAX_FILLER_COUNT = 400;

    private static final String JAVA_OPTIONS = "-XX:TieredStopAtLevel=1";

    /** One connection in this many sends GET, and the others STRLEN. The test's own heap could not take more values at once. */
    private static final int CONNECTIONS_PER_GET_CLIENT = 4;

    /** Each value is this one, with the index of its key in the first four bytes. */
    private final byte[] template = new byte[VALUE_BYTES];

    @ParameterizedTest
    @ValueSource(strings = {"256m", "512m", "2g"})
    void pipelinedReadsWaitAndLetASmallKeyPass(String memory, @TempDir Path directory) throws Exception {
        var settings = new ClusterSettings(directory, memory, List.of(), List.of("--max-warm-up-ms=0"), JAVA_OPTIONS);
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                ExecutorService executor = Executors.newCachedThreadPool();
                Jedis client = JedisConnections.openConnection(cluster.getNode(0), TIMEOUT)) {
            storeValuesInTables(cluster, client);
            client.set("small", "value");

            CompletableFuture<Void> pipelines = CompletableFuture.allOf(IntStream.range(0, CONNECTION_COUNT)
                    .mapToObj(index ->
                            CompletableFuture.runAsync(() -> runPipeline(cluster.getNode(index % 3), index), executor))
                    .toArray(CompletableFuture<?>[]::new));
            while (!pipelines.isDone()) {
                assertThat(client.get("small")).isEqualTo("value");
                Thread.sleep(20);
            }
            pipelines.join();

            assertThat(client.get("small")).isEqualTo("value");
            for (NodeProcess node : cluster.getNodes()) {
                node.checkNotCrashed();
            }
        }
    }

    /** The filler is overwritten, so it pushes the values out of the log and never reaches the tables itself. */
    private void storeValuesInTables(LocalCluster cluster, Jedis client) throws InterruptedException {
        new SplittableRandom(1).nextBytes(template);
        for (int index = 0; index < KEY_COUNT; index++) {
            client.set(createKey(index), ByteBuffer.wrap(template).putInt(index).array());
        }
        int fillerCount = 0;
        for (NodeProcess node : cluster.getNodes()) {
            while (NodeHttp.fetchMetric(node.getAddress(), "storage_data_bytes") < (double) KEY_COUNT * VALUE_BYTES) {
                assertThat(fillerCount++).isLessThan(MAX_FILLER_COUNT);
                client.set("filler".getBytes(US_ASCII), template);
            }
        }
    }

    private void runPipeline(NodeProcess node, int connectionIndex) {
        boolean readsValues = connectionIndex % CONNECTIONS_PER_GET_CLIENT == 0;
        int[] keyIndexes = IntStream.range(0, PIPELINE_LENGTH)
                .map(index -> (7 * connectionIndex + index) % KEY_COUNT)
                .toArray();
        try (Jedis client = JedisConnections.openConnection(node, TIMEOUT)) {
            Connection connection = client.getConnection();
            for (int keyIndex : keyIndexes) {
                connection.sendCommand(
                        readsValues ? Protocol.Command.GET : Protocol.Command.STRLEN, createKey(keyIndex));
            }
            for (int keyIndex : keyIndexes) {
                if (readsValues) {
                    checkValue((byte[]) connection.getOne(), keyIndex);
                } else {
                    assertThat(connection.getOne()).isEqualTo((long) VALUE_BYTES);
                }
            }
        }
    }

    private void checkValue(byte[] value, int keyIndex) {
        assertThat(ByteBuffer.wrap(value).getInt()).isEqualTo(keyIndex);
        assertThat(Arrays.mismatch(value, Integer.BYTES, value.length, template, Integer.BYTES, VALUE_BYTES))
                .as("index of the first wrong byte")
                .isEqualTo(-1);
    }

    private static byte[] createKey(int index) {
        return ("large" + index).getBytes(US_ASCII);
    }
}
