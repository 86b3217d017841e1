package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hold client buffers while they read nothing, or send only a part of a command. */
class StalledClientsTest {
    private static final String VALUE = "x".repeat(100_000);
    private static final String REFUSAL = "-OVERLOADED the client buffers have no room for more unread replies";
    /** These writes exceed the socket buffers, so a client cannot finish sending them unless the node reads them. */
    private static final int WRITE_COUNT = 500;

    /** Each pipeline's replies fit half of the buffers, and together they exceed twice the buffers. */
    @Test
    @Tag("slow")
    void concurrentPipelinesThatAreSentBeforeTheyAreReadAreServed() throws Exception {
        int readCount = 150;
        try (ExecutorService executor = Executors.newCachedThreadPool();
                TestServer server = startServer(32 << 20)) {
            List<Future<Integer>> servedCounts = new ArrayList<>();
            for (int count = 0; count < 8; count++) {
                servedCounts.add(executor.submit(() -> {
                    try (Socket socket = openSocket(server)) {
                        var client = new Client(socket);
                        sendPipeline(client, readCount);
                        return countReplies(client, readCount, VALUE) + countReplies(client, WRITE_COUNT, "+OK");
                    }
                }));
            }

            for (Future<Integer> servedCount : servedCounts) {
                assertThat(servedCount).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(readCount + WRITE_COUNT);
            }
        }
    }

    @Test
    @Tag("slow")
    void restOfAPipelineWhoseRepliesExceedTheBuffersIsRefused() throws Exception {
        int readCount = 600;
        try (TestServer server = startServer(8 << 20);
                Socket socket = openSocket(server)) {
            var client = new Client(socket);
            sendPipeline(client, readCount);
            client.send("SET written " + "x".repeat(5000) + "\r\nMULTI\r\nSET written small\r\n");

            int servedCount = 0;
            String reply = client.readReply();
            for (; reply.equals(VALUE); reply = client.readReply()) {
                servedCount++;
            }

            assertThat(servedCount).isBetween(1, readCount - 1);
            assertThat(reply).startsWith(REFUSAL);
            int remainingCount = readCount - servedCount - 1 + WRITE_COUNT + 3;
            assertThat(countReplies(client, remainingCount, reply)).isEqualTo(remainingCount);
            assertThat(client.isClosedByServer()).isTrue();
            assertThat(server.connect().runInline("EXISTS written")).isEqualTo(":0");
        }
    }

    @Test
    @Tag("slow")
    void refusedPipelineGetsAReplyToACommandThatIsStillInTransit() throws Exception {
        int readCount = 600;
        try (TestServer server = startServer(8 << 20);
                Socket socket = openSocket(server)) {
            var client = new Client(socket);
            sendPipeline(client, readCount);
            client.send("*3\r\n$3\r\nSET\r\n$7\r\nwritten\r\n$4\r\nla");
            assertThat(countReplies(client, readCount + WRITE_COUNT, VALUE)).isLessThan(readCount);
            Thread.sleep(300);

            client.send("te\r\n");

            assertThat(client.readReply()).startsWith(REFUSAL);
        }
    }

    /** The clock is stopped, so the waiter is never refused. */
    @Test
    void slowUploadThatHasOvertakenAWaiterBlocksNoOtherCommand() throws Exception {
        try (TestServer server = startServer(8 << 20)) {
            server.stopClock();
            server.connect().send(encodeCommand("SET", "blocked", "x".repeat(2_000_000)));
            server.service.awaitRequests(2);
            announceValue(server, 7_000_000);
            announceValue(server, 2_000_000);
            server.service.releaseBlocked();
            Client other = server.connect();
            awaitEarlierInput(other);

            other.send(encodeCommand("SET", "written", VALUE));

            assertThat(other.readReply()).isEqualTo("+OK");
        }
    }

    /** The estimate of the MSET exceeds the share of a pipeline in the smaller buffers, and the limit of a connection in the larger. */
    @ParameterizedTest
    @Tag("slow")
    @ValueSource(longs = {32 << 20, 256 << 20})
    void msetWithALargeFirstValueRunsBehindUnreadReplies(long bufferBytes) throws Exception {
        int readCount = 100;
        try (TestServer server = startServer(bufferBytes);
                Socket socket = openSocket(server)) {
            var client = new Client(socket);

            client.send("GET large\r\n".repeat(readCount) + encodeMset(1, 4_000_000));
            sendPipeline(client, 0);

            assertThat(countReplies(client, readCount, VALUE)).isEqualTo(readCount);
            assertThat(countReplies(client, 1 + WRITE_COUNT, "+OK")).isEqualTo(1 + WRITE_COUNT);
        }
    }

    /** The estimate of the MSET takes all buffers. The client slows down within its last large value. */
    @ParameterizedTest
    @Tag("slow")
    @ValueSource(ints = {1, 3})
    void slowMsetUploadLeavesItsEstimatedMemoryToOthers(int largeValueCount) throws Exception {
        int valueBytes = 1_000_000;
        try (TestServer server = startServer(8 << 20)) {
            server.stopClock();
            String mset = encodeMset(largeValueCount, valueBytes);
            int sentLength = largeValueCount * valueBytes - 10_000;
            Client uploader = server.connect();
            uploader.send(mset.substring(0, sentLength));
            Client other = server.connect();
            awaitEarlierInput(other);

            other.send(encodeCommand("SET", "written", VALUE));
            for (int step = 0; step < 600 && !other.hasReply(); step++) {
                uploader.send(mset.substring(sentLength, ++sentLength));
                Thread.sleep(50);
            }

            assertThat(other.hasReply()).isTrue();
            assertThat(other.readReply()).isEqualTo("+OK");
            uploader.send(mset.substring(sentLength));
            assertThat(uploader.readReply()).isEqualTo("+OK");
            assertThat(other.runInline("STRLEN key0") + other.runInline("GET key39"))
                    .isEqualTo(":" + valueBytes + "small");
        }
    }

    /** Returns an MSET of 40 pairs, of which the first {@code largeValueCount} have {@code valueBytes}. */
    private static String encodeMset(int largeValueCount, int valueBytes) {
        List<String> arguments = new ArrayList<>(List.of("MSET"));
        for (int index = 0; index < 40; index++) {
            arguments.add("key" + index);
            arguments.add(index < largeValueCount ? "x".repeat(valueBytes) : "small");
        }
        return encodeCommand(arguments.toArray(String[]::new));
    }

    private static TestServer startServer(long bufferBytes) throws IOException {
        var server = new TestServer(TestServer.createSettings(1000, bufferBytes));
        server.startServing(new TestClusterView(3));
        Client client = server.connect();
        client.send(encodeCommand("SET", "large", VALUE));
        assertThat(client.readReply()).isEqualTo("+OK");
        return server;
    }

    private static Socket openSocket(TestServer server) throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(256 << 10);
        socket.connect(server.address);
        return socket;
    }

    private static void sendPipeline(Client client, int readCount) throws IOException {
        client.send("GET large\r\n".repeat(readCount));
        String write = encodeCommand("SET", "written", VALUE);
        for (int count = 0; count < WRITE_COUNT; count++) {
            client.send(write);
        }
    }

    /** Reads {@code replyCount} replies, and returns how many equal {@code expectedReply}. */
    private static int countReplies(Client client, int replyCount, String expectedReply) throws IOException {
        int matchCount = 0;
        for (int count = 0; count < replyCount; count++) {
            matchCount += client.readReply().equals(expectedReply) ? 1 : 0;
        }
        return matchCount;
    }

    private static void announceValue(TestServer server, int valueBytes) throws IOException {
        server.connect().send("*3\r\n$3\r\nSET\r\n$6\r\nupload\r\n$%d\r\nx".formatted(valueBytes));
        awaitEarlierInput(server.connect());
    }

    /** The only data loop handles the input of other connections within these round trips. */
    private static void awaitEarlierInput(Client client) throws IOException {
        for (int count = 0; count < 20; count++) {
            assertThat(client.runInline("PING")).isEqualTo("+PONG");
        }
    }
}
