package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ends commands in every way after deep pipelines have filled the pools, and measures the heap that stays. */
@Tag("slow")
class RetainedHeapTest {
    private static final int VALUE_BYTES = 2 << 20;
    private static final String VALUE = "x".repeat(VALUE_BYTES);
    private static final int COMMAND_COUNT = 24;
    private static final int POOL_DEPTH = 200;

    /** A third of what a leak of one value per command retains. */
    private static final long MAX_GROWTH_BYTES = (long) COMMAND_COUNT * VALUE_BYTES / 3;

    private TestServer server;
    private Client client;

    enum Outcome {
        REPLY,
        CONDITIONAL_REPLY,
        TIMEOUT,
        REFUSAL,
        PROTOCOL_ERROR,
        DISCONNECT_IN_UPLOAD,
        DISCONNECT_BEFORE_REPLY,
        DISCONNECT_WHILE_RUNNING
    }

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(TestServer.createSettings(1000, 256 << 20));
        server.startServing(new TestClusterView(3));
        client = server.connect();
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @EnumSource
    void endedCommandsRetainNoValue(Outcome outcome) throws Exception {
        fillPools();
        long initialBytes = measureHeapBytes();

        for (int count = 0; count < COMMAND_COUNT; count++) {
            runCommand(outcome);
        }

        waitUntilHeapBelow(initialBytes + MAX_GROWTH_BYTES);
    }

    @Test
    @Tag("slow")
    void redirectedCommandsRetainNoValue() throws Exception {
        List<String> keys = RedirectTest.findLocalKeys(server);
        Client clusterClient = server.connectToClusterPort();
        fillPools();
        server.server.redirectClusterClients(false);
        long initialBytes = measureHeapBytes();

        for (String key : keys.subList(0, COMMAND_COUNT)) {
            clusterClient.send(encodeCommand("SET", key, VALUE));
            assertThat(clusterClient.readReply()).startsWith("-MOVED ");
        }

        waitUntilHeapBelow(initialBytes + MAX_GROWTH_BYTES);
    }

    @Test
    @Tag("slow")
    void idleConnectionsRetainNoQueues() throws Exception {
        List<Client> idleClients = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            idleClients.add(server.connect());
        }
        runPipeline(client, "PING\r\n", 16_000);
        long initialBytes = measureHeapBytes();

        for (Client idleClient : idleClients) {
            runPipeline(idleClient, "PING\r\n", 16_000);
        }

        waitUntilHeapBelow(initialBytes + idleClients.size() * (24L << 10));
    }

    @Test
    @Tag("slow")
    void idleConnectionsRetainNoRedirects() throws Exception {
        List<String> keys = RedirectTest.findLocalKeys(server);
        List<Client> idleClients = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            idleClients.add(server.connectToClusterPort());
        }
        server.server.redirectClusterClients(false);
        long initialBytes = measureHeapBytes();

        for (Client idleClient : idleClients) {
            assertThat(idleClient.runInline("DEL " + keys.getFirst())).startsWith("-MOVED ");
            for (int count = 0; count < 1000; count++) {
                idleClient.send("SET " + keys.getFirst() + " " + count + "\r\n");
            }
            for (int count = 0; count < 1000; count++) {
                assertThat(idleClient.readReply()).startsWith("-MOVED ");
            }
        }

        waitUntilHeapBelow(initialBytes + idleClients.size() * (24L << 10));
    }

    @Test
    void queuedScansRetainLittleMoreThanTheirPatterns() throws Exception {
        int clientCount = 100;
        int commandCount = 100;
        List<Client> clients = new ArrayList<>();
        for (int count = 0; count < clientCount; count++) {
            clients.add(server.connect());
            assertThat(clients.getLast().runInline("MULTI")).isEqualTo("+OK");
        }
        long initialBytes = measureHeapBytes();

        for (Client caller : clients) {
            caller.send(("HSCAN hash 0 MATCH *" + "?".repeat(255) + "\r\n").repeat(commandCount));
            for (int count = 0; count < commandCount; count++) {
                assertThat(caller.readReply()).isEqualTo("+QUEUED");
            }
        }

        waitUntilHeapBelow(initialBytes + 1500L * clientCount * commandCount);
    }

    @Test
    void resultsOfAnMgetRetainNoLongKeys() throws Exception {
        server.service.retainsRequests = false;
        int keyCount = 200;
        int commandCount = 40;
        String command = encodeCommand(Stream.concat(
                        Stream.of("MGET"),
                        Stream.generate(() -> "k".repeat(4000)).limit(keyCount))
                .toArray(String[]::new));
        long argumentBytes = (long) commandCount * command.length();
        long initialBytes = measureHeapBytes();

        client.send("GET blocked\r\n");
        for (int count = 0; count < commandCount; count++) {
            client.send(command);
        }
        server.service.awaitRequests(1 + commandCount * keyCount);

        waitUntilHeapBelow(initialBytes + argumentBytes * 3 / 2);
    }

    /** The reads share one array, and cannot start again because a write of their key follows. */
    @Test
    void readsThatShareAValueCopyItOnlyWhenTheirRepliesAreWritten() throws Exception {
        int readCount = 300;
        int valueBytes = 1 << 20;
        client.send(encodeCommand("SET", "blocked-large", "x".repeat(valueBytes)));
        server.service.awaitRequests(1);
        server.service.releaseBlocked();
        assertThat(client.readReply()).isEqualTo("+OK");
        for (int count = 0; count < readCount; count++) {
            assertThat(client.runInline("GET absent")).isEqualTo("$-1");
        }
        long initialBytes = measureHeapBytes();
        int requestCount = server.service.requestCount.get();

        client.send(
                "SET querying 1\r\n" + "GETRANGE blocked-large 1 -1\r\n".repeat(readCount) + "DEL blocked-large\r\n");
        server.service.awaitRequests(requestCount + readCount + 2);
        var _ = server.service.releaseBlockedAndGetRequestCount();

        assertThat(measureHeapBytes()).isLessThan(initialBytes + MAX_GROWTH_BYTES);
        server.service.failQueries();
        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        for (int count = 0; count < readCount; count++) {
            assertThat(client.readReply().length()).isEqualTo(valueBytes - 1);
        }
        assertThat(client.readReply()).isEqualTo(":1");
    }

    @Test
    void valueOfAClosedConnectionCountsUntilItsWriteEnds() throws Exception {
        try (TestServer small = new TestServer(TestServer.createSettings(10, 3 << 20))) {
            small.startServing(new TestClusterView(3));
            Client closed = small.connect();
            String closedId = closed.runInline("CLIENT ID").substring(1);
            closed.send(encodeCommand("SET", "blocked", VALUE));
            small.service.awaitRequests(1);
            Client writer = small.connect();
            assertThat(writer.runInline("CLIENT KILL ID " + closedId)).isEqualTo(":1");
            assertThat(closed.isClosedByServer()).isTrue();

            // The header alone makes the parser reserve the value, or wait for room.
            writer.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$" + VALUE_BYTES + "\r\n");
            writer.socket.setSoTimeout(100);
            for (int attempt = 0; attempt < 300; attempt++) {
                small.advanceClock(Duration.ofSeconds(6));
                try {
                    assertThat(writer.readReply()).startsWith("-OVERLOADED ");
                    return;
                } catch (SocketTimeoutException _) {
                    // The wait had not begun when the clock advanced.
                }
            }
            fail("the second value was admitted");
        }
    }

    private void runCommand(Outcome outcome) throws Exception {
        Client caller = server.connect();
        String id = caller.runInline("CLIENT ID").substring(1);
        String firstPair = "*5\r\n$4\r\nMSET\r\n$1\r\na\r\n$" + VALUE_BYTES + "\r\n" + VALUE + "\r\n$1\r\nb\r\n";
        int requestCount = server.service.requestCount.get();
        switch (outcome) {
            case REPLY -> {
                caller.send(encodeCommand("SET", "large", VALUE) + "MGET large large\r\n");
                assertThat(caller.readReply()).isEqualTo("+OK");
                assertThat(caller.readReply().length()).isGreaterThan(2 * VALUE_BYTES);
            }
            case CONDITIONAL_REPLY -> {
                caller.send(
                        encodeCommand("GETSET", "large", VALUE) + encodeCommand("SET", "large", "v", "IFEQ", VALUE));
                assertThat(caller.readReply()).doesNotStartWith("-");
                assertThat(caller.readReply()).isEqualTo("+OK");
                assertThat(caller.runInline(
                                encodeCommand("APPEND", "large", VALUE).stripTrailing()))
                        .startsWith(":");
            }
            case TIMEOUT -> {
                caller.send(encodeCommand("SET", "NOQUORUM", VALUE));
                assertThat(caller.readReply()).startsWith("-NOQUORUM ");
            }
            case REFUSAL -> {
                caller.send(firstPair + "$9000000\r\n");
                assertThat(caller.readReply()).startsWith("-ERR value must be at most");
            }
            case PROTOCOL_ERROR -> {
                caller.send(firstPair + "?");
                assertThat(caller.readReply()).startsWith("-ERR Protocol error");
            }
            case DISCONNECT_IN_UPLOAD -> {
                caller.send(firstPair);
                caller.socket.shutdownOutput();
                assertThat(caller.isClosedByServer()).isTrue();
            }
            case DISCONNECT_BEFORE_REPLY, DISCONNECT_WHILE_RUNNING -> {
                String key = outcome == Outcome.DISCONNECT_BEFORE_REPLY ? "large" : "blocked-large";
                caller.send("GET blocked\r\n" + encodeCommand("SET", key, VALUE) + "GET " + key + "\r\nMGET " + key
                        + "\r\n");
                server.service.awaitRequests(requestCount + 4);
                assertThat(client.runInline("CLIENT KILL ID " + id)).isEqualTo(":1");
                assertThat(caller.isClosedByServer()).isTrue();
                server.service.releaseBlocked();
            }
        }
    }

    private void fillPools() throws Exception {
        runPipeline(client, "SET a 1\r\n", POOL_DEPTH);
        runPipeline(client, "MSET a 1 b 2\r\n", POOL_DEPTH);
        runPipeline(client, "MSET blocked 1\r\n", POOL_DEPTH);
    }

    /** Runs {@code count} copies of {@code command}, which are all unanswered at once. */
    private void runPipeline(Client caller, String command, int count) throws Exception {
        int requestCount = server.service.requestCount.get();
        int keyCount = command.split(" ", -1).length / 2;
        caller.send("DEL blocked\r\n" + command.repeat(count) + "DEL last\r\n");
        server.service.awaitRequests(requestCount + 2 + keyCount * count);
        server.service.releaseBlocked();
        for (int index = 0; index < count + 2; index++) {
            assertThat(caller.readReply()).doesNotStartWith("-");
        }
    }

    private static void waitUntilHeapBelow(long maxBytes) throws InterruptedException {
        for (int attempt = 0; attempt < 20 && measureHeapBytes() >= maxBytes; attempt++) {
            Thread.sleep(500);
        }
        assertThat(measureHeapBytes()).isLessThan(maxBytes);
    }

    /** Returns the heap in use at the end of a full collection, which later allocations do not change. */
    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }
}
