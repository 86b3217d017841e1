package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.storage.ChildJvm;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs in the G1 and ZGC heaps of {@code --memory 1536m}, where an array of 1 MiB takes a page of 2 MiB. */
@Tag("slow")
class HeapPaddingTest {
    private static final int VALUE_BYTES = 1 << 20;
    private static final int VALUE_COUNT = 28;
    /** Half of the padding of all values. It covers the unused parts of shared pages. */
    private static final long TOLERANCE_BYTES = (long) VALUE_COUNT * VALUE_BYTES / 2;

    private static final List<String> KEYS =
            IntStream.range(0, VALUE_COUNT).mapToObj(index -> "key" + index).toList();

    enum Scenario {
        UNREAD_REPLY,
        RUNNING_MGET,
        PIPELINED_LONG_MGET,
        PIPELINED_GETS,
        RUNNING_MSET,
        INCOMPLETE_MSET
    }

    @ParameterizedTest
    @EnumSource
    void clientBuffersCountWholePages(Scenario scenario, @TempDir Path directory) throws Exception {
        runCheck(scenario.name(), directory);
    }

    @Test
    void limitsOfCommandsAndRepliesExcludePadding(@TempDir Path directory) throws Exception {
        runCheck("limits", directory);
    }

    @Test
    void slowReaderOfTheLargestReplyDelaysNoOtherClient(@TempDir Path directory) throws Exception {
        runCheck("slowReader", directory);
    }

    private static void runCheck(String name, Path directory) throws Exception {
        for (String collector : List.of("-XX:+UseG1GC -XX:G1HeapRegionSize=2m", "-XX:+UseZGC")) {
            ChildJvm.runMain(HeapPaddingTest.class, "384m", Map.of("JAVA_TOOL_OPTIONS", collector), directory, name);
        }
    }

    public static void main(String[] arguments) throws Exception {
        long minBufferBytes = (VALUE_COUNT + 1L) * VALUE_BYTES;
        switch (arguments[1]) {
            case "limits" -> {
                try (TestServer server = startServer(minBufferBytes)) {
                    checkLimitsExcludePadding(server);
                }
            }
            case "slowReader" -> {
                try (TestServer server = startServer(minBufferBytes)) {
                    checkSlowReader(server);
                }
            }
            default -> {
                try (TestServer server = startServer(256 << 20)) {
                    checkCountedBytes(server, Scenario.valueOf(arguments[1]));
                }
            }
        }
    }

    private static TestServer startServer(long bufferBytes) throws Exception {
        var server = new TestServer(TestServer.createSettings(10, bufferBytes));
        server.startServing(new TestClusterView(3));
        return server;
    }

    private static void checkSlowReader(TestServer server) throws Exception {
        Client reader = server.connect();
        sendMset(reader, "other", "\r\n");
        assertThat(reader.readReply()).isEqualTo("+OK");
        reader.send("MGET " + String.join(" ", KEYS) + "\r\n");
        InputStream input = reader.socket.getInputStream();
        var reply = new ByteArrayOutputStream();
        reply.write(input.read());
        Client other = server.connect();
        other.send("MGET " + String.join(" ", KEYS.subList(0, VALUE_COUNT / 3)) + "\r\n");

        for (int step = 0; step < 100 && !other.hasReply(); step++) {
            reply.write(input.readNBytes(16 << 10));
            Thread.sleep(100);
        }

        assertThat(other.hasReply()).isTrue();
        assertThat(other.readReply()).startsWith("*[key0");
        byte[] expectedReply = encodeCommand(
                        KEYS.stream().map(HeapPaddingTest::createValue).toArray(String[]::new))
                .getBytes(StandardCharsets.US_ASCII);
        reply.write(input.readNBytes(expectedReply.length - reply.size()));
        assertThat(Arrays.mismatch(reply.toByteArray(), expectedReply)).isEqualTo(-1);
    }

    private static String createValue(String key) {
        return (key + ":").repeat(VALUE_BYTES / key.length()).substring(0, VALUE_BYTES);
    }

    private static void checkCountedBytes(TestServer server, Scenario scenario) throws Exception {
        Client observer = server.connect();
        Client client = server.connect();
        String clientId = client.runInline("CLIENT ID").substring(1);
        long initialBytes = measureUsedHeapBytes();
        sendMset(observer, "other", "\r\n");
        assertThat(observer.readReply()).isEqualTo("+OK");

        startCommands(server, client, scenario);
        assertThat(observer.runInline("DEL " + String.join(" ", KEYS))).isEqualTo(":" + VALUE_COUNT);

        long heapBytes = measureUsedHeapBytes() - initialBytes;
        long countedBytes = Long.parseLong(
                observer.runInline("CLIENT LIST ID " + clientId).replaceAll("(?s).*tot-mem=(\\S+).*", "$1"));
        assertThat(heapBytes).isBetween((long) VALUE_COUNT * VALUE_BYTES, countedBytes + TOLERANCE_BYTES);
    }

    /** Leaves {@code client} with commands or replies that hold one value per key. */
    private static void startCommands(TestServer server, Client client, Scenario scenario) throws Exception {
        int expectedCount = server.service.requestCount.get() + VALUE_COUNT + 1;
        String keys = String.join(" ", KEYS);
        switch (scenario) {
            case UNREAD_REPLY -> {
                client.send("MGET " + keys + " other\r\n");
                client.socket.getInputStream().skipNBytes(1);
            }
            case RUNNING_MGET -> client.send("MGET " + keys + " blocked\r\n");
            case PIPELINED_LONG_MGET -> {
                client.send("GET blocked\r\nMGET " + keys + " other".repeat(300) + "\r\n");
                expectedCount += 300;
            }
            case PIPELINED_GETS ->
                client.send(Stream.concat(Stream.of("blocked"), KEYS.stream())
                        .map(key -> "GET " + key + "\r\n")
                        .collect(Collectors.joining()));
            case RUNNING_MSET -> sendMset(client, "blocked", "\r\n");
            case INCOMPLETE_MSET -> {
                sendMset(client, "other", "");
                return;
            }
        }
        server.service.awaitRequests(expectedCount);
    }

    /** The values fit the client buffers, and their pages do not. */
    private static void checkLimitsExcludePadding(TestServer server) throws Exception {
        Client client = server.connect();
        sendMset(client, "other", "\r\n");
        assertThat(client.readReply()).isEqualTo("+OK");
        String keys = String.join(" ", KEYS);

        for (boolean enforcesReadLimit : List.of(false, true)) {
            server.service.enforcesReadLimit = enforcesReadLimit;
            assertThat(server.connect().runInline("MGET " + keys).length()).isGreaterThan(VALUE_COUNT * VALUE_BYTES);
            assertThat(server.connect().runInline("MGET " + keys + " key0 key1"))
                    .startsWith("-ERR reply must be at most");
        }
    }

    /** Sends a large value for each key, an empty one for {@code lastKey}, and then {@code terminator}. */
    private static void sendMset(Client client, String lastKey, String terminator) throws Exception {
        client.send("*%d\r\n$4\r\nMSET\r\n".formatted(2 * VALUE_COUNT + 3));
        for (String key : KEYS) {
            client.send(encodeCommand(key, createValue(key)).substring("*2\r\n".length()));
        }
        client.send("$%d\r\n%s\r\n$0\r\n%s".formatted(lastKey.length(), lastKey, terminator));
    }

    private static long measureUsedHeapBytes() {
        System.gc();
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
