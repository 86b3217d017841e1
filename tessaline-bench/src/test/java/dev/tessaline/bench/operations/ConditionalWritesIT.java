package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.SetParams;

/** Connections to all nodes of a healthy cluster compete for keys. Any error reply fails a test. */
@Tag("slow")
@Timeout(300)
class ConditionalWritesIT {
    private static final int NODE_COUNT = 3;
    private static final int CONNECTION_COUNT = 60;
    private static final int ROUND_COUNT = 50;
    private static final int MAX_VALUE_BYTES = 8 << 20;
    private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(2);

    private static LocalCluster cluster;

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Jedis> connections = new ArrayList<>();
    private Jedis observer;

    @FunctionalInterface
    private interface ClientTask<T> {
        T runTask(Jedis connection, int connectionIndex) throws Exception;
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(new ClusterSettings(directory, "1g", List.of(), List.of(), ""), NODE_COUNT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnections() {
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            connections.add(JedisConnections.openConnection(cluster.getNode(index % NODE_COUNT), CLIENT_TIMEOUT));
        }
        observer = JedisConnections.openConnection(cluster.getNode(0), CLIENT_TIMEOUT);
    }

    @AfterEach
    void closeConnections() {
        executor.close();
        connections.forEach(Jedis::close);
        observer.close();
    }

    @Test
    void eachIncrementCountsOnce() throws Exception {
        int incrementCount = 200;

        List<List<Long>> replies =
                runOnAllConnections((connection, _) -> Stream.generate(() -> connection.incr("counter"))
                        .limit(incrementCount)
                        .toList());

        long totalCount = (long) CONNECTION_COUNT * incrementCount;
        assertThat(replies).allSatisfy(numbers -> assertThat(numbers).isSorted());
        assertThat(replies.stream().flatMap(List::stream).sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, totalCount).boxed().toList());
        assertThat(observer.get("counter")).isEqualTo(Long.toString(totalCount));
    }

    @Test
    void counterBenchmarkAccountsForEveryIncrement() throws Exception {
        String output = ProgramResult.runTessaline(
                        "bench",
                        "counters",
                        ProgramResult.formatHostFlag(cluster.getNode(0)),
                        "--connections=4",
                        "--pipeline=8",
                        "--keys=1500",
                        "--warm-up=0",
                        "--duration=1")
                .assertSuccess();

        assertThat(output).contains(" 0 errors").containsPattern("sum to ([1-9]\\d*), after \\1 successful");
    }

    @Test
    void raceForAnAbsentKeyHasOneWinner() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String key = "order:" + round;

            List<String> replies = runOnAllConnections(
                    (connection, index) -> connection.set(key, "vehicle" + index, new SetParams().nx()));

            assertThat(replies).containsOnly("OK", null).containsOnlyOnce("OK");
            assertThat(observer.get(key)).isEqualTo("vehicle" + replies.indexOf("OK"));
        }
    }

    @Test
    void raceToReplaceAValueHasOneWinner() throws Exception {
        observer.set("owner", "nobody");
        for (int round = 0; round < ROUND_COUNT; round++) {
            String expectedValue = observer.get("owner");
            String prefix = round + ":";

            List<Boolean> stored = runOnAllConnections((connection, index) ->
                    connection.sendCommand(Protocol.Command.SET, "owner", prefix + index, "IFEQ", expectedValue)
                            != null);

            assertThat(stored).containsOnlyOnce(true);
            assertThat(observer.get("owner")).isEqualTo(prefix + stored.indexOf(true));
        }
    }

    @Test
    void concurrentDeletesCountAKeyOnce() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            observer.set("deleted", "value");

            List<Long> counts = runOnAllConnections(
                    (connection, index) -> index % 2 == 0 ? connection.del("deleted") : connection.unlink("deleted"));

            assertThat(counts).containsOnly(0L, 1L).containsOnlyOnce(1L);
            assertThat(observer.get("deleted")).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blindWritesDoNotStarveADelete(boolean withEventTime) throws Exception {
        String key = "busy:" + withEventTime;
        var stopped = new AtomicBoolean();
        var started = new CountDownLatch(CONNECTION_COUNT);
        List<Future<Void>> writers = startOnAllConnections((connection, index) -> {
            started.countDown();
            for (int count = 0; !stopped.get(); count++) {
                String value = index + ":" + count;
                String eventTime = Long.toString(System.currentTimeMillis());
                connection.sendCommand(
                        Protocol.Command.SET,
                        withEventTime ? new String[] {key, value, "EVENTTIME", eventTime} : new String[] {key, value});
            }
            return null;
        });
        List<Long> counts;
        try {
            started.await();
            counts = Stream.generate(() -> observer.del(key)).limit(ROUND_COUNT).toList();
        } finally {
            stopped.set(true);
        }

        awaitResults(writers);
        assertThat(counts).contains(1L);
    }

    /** Each connection compares the replies on its own key with a map, while all increment a shared one. */
    @Test
    void deepPipelinesKeepTheOrderOfEachKey() throws Exception {
        int commandCount = 1000;

        runOnAllConnections((connection, index) -> {
            var random = new SplittableRandom(index);
            Map<String, String> model = new HashMap<>();
            List<Object> expectedReplies = new ArrayList<>();
            List<Response<?>> replies = new ArrayList<>();
            List<Response<Long>> sharedCounts = new ArrayList<>();
            try (Pipeline pipeline = connection.pipelined()) {
                for (int count = 0; count < commandCount; count++) {
                    Exchange exchange = sendRandomCommand(pipeline, "own:" + index, model, random);
                    replies.add(exchange.reply());
                    expectedReplies.add(exchange.expectedReply());
                    sharedCounts.add(pipeline.incr("shared"));
                }
            }
            assertThat(replies.stream().<Object>map(Supplier::get).toList()).isEqualTo(expectedReplies);
            assertThat(sharedCounts.stream().map(Supplier::get).toList()).isSorted();
            return null;
        });

        assertThat(observer.get("shared")).isEqualTo(Integer.toString(CONNECTION_COUNT * commandCount));
    }

    private record Exchange(Response<?> reply, Object expectedReply) {}

    private static Exchange sendRandomCommand(
            Pipeline pipeline, String key, Map<String, String> model, SplittableRandom random) {
        String digit = Integer.toString(random.nextInt(1, 10));
        return switch (model.getOrDefault(key, "").length() > 15 ? 0 : random.nextInt(8)) {
            case 0 -> new Exchange(pipeline.del(key), model.remove(key) == null ? 0L : 1L);
            case 1 -> new Exchange(pipeline.get(key), model.get(key));
            case 2 -> {
                model.put(key, digit);
                yield new Exchange(pipeline.set(key, digit), "OK");
            }
            case 3 -> new Exchange(pipeline.setGet(key, digit), model.put(key, digit));
            case 4 ->
                new Exchange(
                        pipeline.set(key, digit, new SetParams().nx()),
                        model.putIfAbsent(key, digit) == null ? "OK" : null);
            case 5 ->
                new Exchange(
                        pipeline.set(key, digit, new SetParams().xx()),
                        model.replace(key, digit) == null ? null : "OK");
            case 6 ->
                new Exchange(pipeline.append(key, digit), (long)
                        model.merge(key, digit, String::concat).length());
            default -> {
                long number = Long.parseLong(model.getOrDefault(key, "0")) + 1;
                model.put(key, Long.toString(number));
                yield new Exchange(pipeline.incr(key), number);
            }
        };
    }

    @Test
    void appendsStopAtTheValueLimit() {
        int partCount = 8;
        var expectedValue = new StringBuilder();
        for (int index = 0; index < partCount; index++) {
            String part = Integer.toString(index).repeat(MAX_VALUE_BYTES / partCount);
            assertThat(connections.get(index).append("growing", part))
                    .isEqualTo(expectedValue.append(part).length());
        }

        assertThatThrownBy(() -> observer.append("growing", "x"))
                .hasMessage("ERR string exceeds maximum allowed size (8388608 bytes)");
        assertThat(observer.setGet("growing", "small").contentEquals(expectedValue))
                .isTrue();
    }

    /** The values total several times the client buffers of a node, and no connection has an estimate of their size. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conditionalWritesOfLargeValuesWaitForMemory(boolean sameKey) throws Exception {
        int valueBytes = 3 << 20;
        int keyCount = 2;
        byte[] value = new byte[valueBytes];
        for (int index = 0; index < CONNECTION_COUNT * keyCount; index++) {
            observer.set(("large:" + index).getBytes(UTF_8), value);
        }

        List<List<Object>> replies = runOnAllConnections((connection, index) -> {
            try (Pipeline pipeline = connection.pipelined()) {
                pipeline.append("large:" + index * keyCount, "x");
                pipeline.append("large:" + (index * keyCount + (sameKey ? 0 : 1)), "x");
                return pipeline.syncAndReturnAll();
            }
        });

        assertThat(replies).containsOnly(List.of(valueBytes + 1L, valueBytes + (sameKey ? 2L : 1L)));
        assertThat(observer.del(IntStream.range(0, CONNECTION_COUNT * keyCount)
                        .mapToObj(index -> "large:" + index)
                        .toArray(String[]::new)))
                .isEqualTo((long) CONNECTION_COUNT * keyCount);
    }

    /** Without a bound on its batches, the node would hold a copy of the value for each command. */
    @Test
    void pipelineOfAppendsToOneLargeValueKeepsItsOrder() {
        int valueBytes = 2 << 20;
        int appendCount = 200;
        observer.set("log".getBytes(UTF_8), new byte[valueBytes]);

        try (Pipeline pipeline = connections.get(1).pipelined()) {
            List<Response<Long>> lengths = Stream.generate(() -> pipeline.append("log", "x"))
                    .limit(appendCount)
                    .toList();
            pipeline.sync();

            assertThat(lengths.stream().map(Supplier::get).toList())
                    .isEqualTo(LongStream.rangeClosed(valueBytes + 1, valueBytes + appendCount)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void resetOfAValidEventTimeChangesNothing() {
        long eventTimeMillis = System.currentTimeMillis();
        observer.sendCommand(Protocol.Command.SET, "vehicle", "new", "EVENTTIME", Long.toString(eventTimeMillis));

        assertThat(observer.sendCommand(() -> "RESETEVENTTIME".getBytes(UTF_8), "vehicle"))
                .isEqualTo(0L);

        observer.sendCommand(Protocol.Command.SET, "vehicle", "old", "EVENTTIME", Long.toString(eventTimeMillis - 1));
        assertThat(observer.sendCommand(() -> "GETRECORD".getBytes(UTF_8), "vehicle"))
                .usingRecursiveComparison()
                .isEqualTo(List.of("new".getBytes(UTF_8), -1L, eventTimeMillis));
    }

    @Test
    void metricsCountAConditionalCommandAsAWrite() throws Exception {
        assertThat(observer.decrBy("stock", 2)).isEqualTo(-2);

        Polling.waitUntil(
                "the node has counted the command",
                Duration.ofSeconds(30),
                () -> NodeHttp.fetchSeries(
                                cluster.getNode(0).getAddress(),
                                "client_request_seconds_count{command=\"decrby\",kind=\"write\"}")
                        == 1);
    }

    private <T> List<T> runOnAllConnections(ClientTask<T> task) throws Exception {
        return awaitResults(startOnAllConnections(task));
    }

    private <T> List<Future<T>> startOnAllConnections(ClientTask<T> task) {
        var barrier = new CountDownLatch(CONNECTION_COUNT);
        return IntStream.range(0, CONNECTION_COUNT)
                .mapToObj(index -> executor.submit(() -> {
                    barrier.countDown();
                    barrier.await();
                    return task.runTask(connections.get(index), index);
                }))
                .toList();
    }

    private static <T> List<T> awaitResults(List<Future<T>> futures) throws Exception {
        List<T> results = new ArrayList<>();
        for (Future<T> future : futures) {
            results.add(future.get());
        }
        return results;
    }
}
