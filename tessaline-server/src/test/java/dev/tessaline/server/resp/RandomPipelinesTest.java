package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.resp.session.RespSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients compete for client buffers that hold a few of their largest values, and compare each reply with a map of their own keys. */
class RandomPipelinesTest {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int CLIENT_COUNT = 8;
    private static final int PIPELINE_COUNT = 45;
    private static final int PIPELINE_DEPTH = 20;
    private static final int KEY_COUNT = 6;
    private static final List<Integer> VALUE_SIZES = List.of(0, 10, 500, 4096, 4097, 20_000, 100_000);

    /** {@code model} applies the command to the map, and returns the expected reply. */
    private record Exchange(List<String> command, boolean readsValue, Supplier<String> model) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repliesFollowTheCommandOrderAndAllMemoryIsReleased(boolean enforcesReadLimit) throws Exception {
        var settings = new RespSettings(() -> Passwords.NONE, 1000, BUFFER_BYTES, Duration.ofMillis(100));
        try (ExecutorService executor = Executors.newCachedThreadPool();
                TestServer server = new TestServer(settings)) {
            server.service.enforcesReadLimit = enforcesReadLimit;
            server.startServing(new TestClusterView(3));
            List<Future<?>> results = new ArrayList<>();
            for (int seed = 0; seed < CLIENT_COUNT; seed++) {
                ModelClient client = new ModelClient(server.connect(), seed);
                results.add(executor.submit(() -> {
                    client.runPipelines(executor);
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    private static final class ModelClient {
        private final Client client;
        private final int seed;
        private final SplittableRandom random;
        private final Map<String, String> values = new HashMap<>();

        ModelClient(Client client, int seed) {
            this.client = client;
            this.seed = seed;
            this.random = new SplittableRandom(seed);
        }

        void runPipelines(ExecutorService executor) throws Exception {
            for (int index = 0; index < PIPELINE_COUNT; index++) {
                // Only a later write of its key keeps a command from starting again.
                boolean mayOverload = index % 3 == 0;
                // Small values lower the estimate, so that the next large one exceeds it.
                for (int count = 0; index % 3 == 2 && count < 8; count++) {
                    assertThat(client.runInline("GET absent")).isEqualTo("$-1");
                }
                List<Exchange> exchanges = index % 3 == 2
                        ? IntStream.range(0, KEY_COUNT)
                                .mapToObj(keyIndex ->
                                        List.of(createUpdate(seed + ":" + keyIndex), createGet(seed + ":" + keyIndex)))
                                .flatMap(List::stream)
                                .toList()
                        : Stream.generate(() -> mayOverload && random.nextBoolean() ? createWrite() : createRead())
                                .limit(PIPELINE_DEPTH)
                                .toList();
                Future<?> sending = executor.submit(() -> {
                    for (Exchange exchange : exchanges) {
                        client.send(encodeCommand(exchange.command.toArray(String[]::new)));
                    }
                    return null;
                });
                for (Exchange exchange : exchanges) {
                    checkReply(exchange, client.readReply(), mayOverload);
                }
                sending.get();
            }
            // What remains is this command, whose reused arguments take up to 8 KiB.
            String usedBytes = client.runInline("CLIENT INFO").replaceAll("(?s).*tot-mem=(\\S+).*", "$1");
            assertThat(Long.parseLong(usedBytes)).isBetween(1L, 9000L);
        }

        private static void checkReply(Exchange exchange, String reply, boolean mayOverload) {
            if (!(mayOverload && exchange.readsValue && reply.startsWith("-OVERLOADED"))) {
                String expectedReply = exchange.model.get();
                assertThat(reply.equals(expectedReply))
                        .as("%s returned %.80s, expected %.80s", exchange.command.getFirst(), reply, expectedReply)
                        .isTrue();
            }
        }

        private Exchange createRead() {
            if (random.nextBoolean()) {
                return createGet(chooseKey());
            }
            List<String> keys =
                    Stream.generate(this::chooseKey).limit(random.nextInt(1, 5)).toList();
            return new Exchange(
                    Stream.concat(Stream.of("MGET"), keys.stream()).toList(),
                    true,
                    () -> "*"
                            + keys.stream()
                                    .map(key -> formatValue(values.get(key)))
                                    .toList());
        }

        private Exchange createGet(String key) {
            return new Exchange(List.of("GET", key), true, () -> formatValue(values.get(key)));
        }

        private Exchange createWrite() {
            String key = chooseKey();
            int choice = random.nextInt(12);
            if (choice == 0) {
                return new Exchange(List.of("DEL", key), false, () -> values.remove(key) == null ? ":0" : ":1");
            }
            if (choice > 7) {
                return createUpdate(key);
            }
            String value = createValue();
            return new Exchange(List.of("SET", key, value), false, () -> {
                values.put(key, value);
                return "+OK";
            });
        }

        private Exchange createUpdate(String key) {
            String value = createValue();
            return switch (random.nextInt(4)) {
                case 0 -> new Exchange(List.of("GETSET", key, value), true, () -> formatValue(values.put(key, value)));
                case 1 ->
                    new Exchange(
                            List.of("SET", key, value, "NX", "GET"),
                            true,
                            () -> formatValue(values.putIfAbsent(key, value)));
                default ->
                    new Exchange(
                            List.of("APPEND", key, "+"),
                            true,
                            () -> ":" + values.merge(key, "+", String::concat).length());
            };
        }

        private String createValue() {
            return Character.toString(random.nextInt('a', 'z'))
                    .repeat(VALUE_SIZES.get(random.nextInt(VALUE_SIZES.size())));
        }

        private static String formatValue(String value) {
            return value == null ? "$-1" : value;
        }

        private String chooseKey() {
            return seed + ":" + random.nextInt(KEY_COUNT);
        }
    }
}
