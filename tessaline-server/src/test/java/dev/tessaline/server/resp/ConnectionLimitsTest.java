package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.system.TcpSockets;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitsTest {
    private static final int MAX_CONNECTION_COUNT = 4;
    private static final String LARGE_VALUE = "x".repeat(600_000);

    private TestServer server;
    private Client client;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(TestServer.createSettings(MAX_CONNECTION_COUNT, 2 << 20));
        server.startServing(new TestClusterView(3));
        client = server.connect();
        assertThat(client.runInline(encodeCommand("SET", "large", LARGE_VALUE) + "SET small old") + client.readReply())
                .isEqualTo("+OK+OK");
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void openBlocksShareOneLimitUntilTheyEndOrTheirConnectionCloses() throws Exception {
        try (var small = new TestServer(TestServer.createSettings(MAX_CONNECTION_COUNT, 512 << 10))) {
            small.startServing(new TestClusterView(3));
            String write = "SET key " + "v".repeat(60_000);
            List<Client> clients = List.of(small.connect(), small.connect(), small.connect());
            List<String> replies = new ArrayList<>();
            for (Client other : clients) {
                assertThat(other.runInline("MULTI")).isEqualTo("+OK");
                replies.add(other.runInline(write).split(" ", -1)[0]);
            }
            assertThat(replies).containsExactly("+QUEUED", "+QUEUED", "-OVERLOADED");
            Client last = clients.getLast();
            assertThat(last.runInline("EXEC")).startsWith("-EXECABORT");

            assertThat(clients.get(0).runInline("EXEC")).isEqualTo("*[+OK]");
            assertThat(clients.get(0).runInline("MULTI")).isEqualTo("+OK");
            assertThat(clients.get(0).runInline(write)).isEqualTo("+QUEUED");

            assertThat(clients.get(1).runInline("QUIT")).isEqualTo("+OK");
            String reply = "";
            for (int attempt = 0; attempt < 2000 && !reply.equals("+QUEUED"); attempt++) {
                Thread.sleep(5);
                assertThat(last.runInline("MULTI")).isEqualTo("+OK");
                reply = last.runInline(write);
                assertThat(last.runInline("DISCARD")).isEqualTo("+OK");
            }
            assertThat(reply).isEqualTo("+QUEUED");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"GET large|%s", "MGET small large|*[old, %s]"})
    void readWithoutRoomStartsAgainTogetherWithLaterReads(String command, String expectedFormat) throws Exception {
        fillBuffers();
        client.send(command + "\r\nGET other\r\n");
        // The last request is the read of the other key.
        server.service.awaitRequests(3 + command.split(" ", -1).length);
        assertThat(server.connect().runInline("SET other new")).isEqualTo("+OK");

        server.service.releaseBlocked();

        assertThat(client.readReply()).isEqualTo(expectedFormat.formatted(LARGE_VALUE));
        assertThat(client.readReply()).isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"GET large|%s", "MGET small large|*[old, %s]"})
    void readWithoutRoomNeverSeesALaterWrite(String command, String expectedFormat) throws Exception {
        fillBuffers();

        assertThat(client.runInline(command + "\r\nSET large new\r\nGET large"))
                .isEqualTo(expectedFormat.formatted(LARGE_VALUE));
        assertThat(client.readReply() + client.readReply()).isEqualTo("+OKnew");
    }

    /** A read that could not start again would be refused, since its deadline passes while the buffers are full. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"GET large|%s|SET other new|1", "MGET small large|*[old, %s]|MSET other new third new|2"})
    void readWithoutRoomStartsAgainDespiteALaterWriteOfAnotherKey(
            String read, String expectedFormat, String write, int keyCount) throws Exception {
        server.service.enforcesReadLimit = true;
        server.stopClock();
        fillBuffers();
        client.send(read + "\r\n" + write + "\r\nGET other\r\n");
        server.service.awaitRequests(4 + 2 * keyCount);
        server.advanceClock(Duration.ofSeconds(2));
        Thread.sleep(100);

        server.service.releaseBlocked();

        assertThat(client.readReply().equals(expectedFormat.formatted(LARGE_VALUE)))
                .isTrue();
        assertThat(client.readReply() + client.readReply()).isEqualTo("+OKnew");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET small new",
                "MSET other new small new",
                "DEL other small",
                "RESTOREREPORT absent 1 new",
                "APPEND small er"
            })
    void readWithoutRoomStartsNoLaterReadAgainThatAWriteFollows(String write) throws Exception {
        fillBuffers();

        client.send("GET large\r\nMGET small absent\r\n" + write + "\r\n");

        assertThat(client.readReply().length()).isEqualTo(LARGE_VALUE.length());
        assertThat(client.readReply()).isEqualTo("*[old, $-1]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET large new", "MSET other new large new"})
    void firstReadStartsAgainAheadOfAWriteOfItsKeyWhileCommandsWaitForRoom(String write) throws Exception {
        server.service.enforcesReadLimit = true;
        server.stopClock();
        fillBuffers();
        server.connect().send("GET large\r\n");
        server.service.awaitRequests(4);
        // The loop runs the first client's result and its new reservation within these round trips.
        for (int count = 0; count < 20; count++) {
            assertThat(client.runInline("PING")).isEqualTo("+PONG");
        }
        client.send("GET large\r\n" + write + "\r\nGET large\r\n");
        server.service.awaitRequests(5);
        server.advanceClock(Duration.ofSeconds(2));
        Thread.sleep(100);

        server.service.releaseBlocked();

        assertThat(client.readReply().length()).isEqualTo(LARGE_VALUE.length());
        assertThat(client.readReply() + client.readReply()).isEqualTo("+OKnew");
    }

    @Test
    void restoreReportOfALargeValueWaitsForRoom() throws Exception {
        server.service.enforcesReadLimit = true;
        server.stopClock();
        fillBuffers();
        client.send("RESTOREREPORT large 0 new\r\n");
        server.service.awaitRequests(4);
        server.advanceClock(Duration.ofSeconds(2));
        Thread.sleep(100);

        server.service.releaseBlocked();

        assertThat(client.readReply()).isEqualTo(":0");
    }

    /** The deadline of the first attempt passes while the buffers are full. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"APPEND large y|:600001|:600001", "SET large y NX|$-1|:600000", "GETSET large y|%s|:1"})
    void conditionalWriteWithoutRoomStartsAgainAheadOfALaterReadOfItsKey(
            String write, String expectedFormat, String expectedLength) throws Exception {
        server.service.enforcesReadLimit = true;
        server.stopClock();
        fillBuffers();
        client.send(write + "\r\nSTRLEN large\r\n");
        server.service.awaitRequests(5);
        server.advanceClock(Duration.ofSeconds(2));
        Thread.sleep(100);

        server.service.releaseBlocked();

        assertThat(client.readReply().equals(expectedFormat.formatted(LARGE_VALUE)))
                .isTrue();
        assertThat(client.readReply()).isEqualTo(expectedLength);
    }

    /** The first one of a connection starts again, so it outlasts its deadline. Any other waits within that. */
    @ParameterizedTest
    @CsvSource({"INCR counter, 0", "DEL counter, 2"})
    void conditionalWriteWithoutRoomStaysAheadOfALaterWriteOfItsKey(String earlierWrite, int waitSeconds)
            throws Exception {
        server.service.enforcesReadLimit = true;
        server.stopClock();
        fillBuffers();
        assertThat(client.runInline(earlierWrite)).startsWith(":");
        client.send("APPEND large y\r\nSET large new\r\nGET large\r\n");
        server.service.awaitRequests(5);
        server.advanceClock(Duration.ofSeconds(waitSeconds));
        Thread.sleep(100);

        server.service.releaseBlocked();

        assertThat(client.readReply() + client.readReply() + client.readReply()).isEqualTo(":600001+OKnew");
    }

    @ParameterizedTest
    @CsvSource({
        "SET retried new, +OK",
        "DEL retried, :1",
        "MSET retried new small new, +OK",
        "APPEND retried y, :900001"
    })
    void writeThatMayBeAppliedWaitsForRoomWithoutStartingAgain(String write, String expectedReply) throws Exception {
        assertThat(client.runInline(
                        encodeCommand("SET", "retried", "x".repeat(900_000)).stripTrailing()))
                .isEqualTo("+OK");
        server.service.enforcesReadLimit = true;
        server.stopClock();
        // The two values together exceed the budget and its bypass pool, which a running write may use.
        server.connect().send(encodeCommand("SET", "blocked", "x".repeat(1_900_000)));
        server.service.awaitRequests(4);
        client.send(write + "\r\n");
        server.service.awaitRequests(5);
        Thread.sleep(100);
        assertThat(client.hasReply()).isFalse();

        server.service.releaseBlocked();

        assertThat(client.readReply()).isEqualTo(expectedReply);
    }

    /** The MSET has more keys than the window admits, so it is still pending when the read is queued ahead of it. */
    @Test
    void writeThatFailsBehindARestartedReadLeavesTheQueue() throws Exception {
        client.send(encodeCommand("SET", "blocked", LARGE_VALUE));
        server.service.awaitRequests(3);
        server.service.releaseBlocked();
        assertThat(client.readReply()).isEqualTo("+OK");
        client.send("GET blocked\r\nMSET" + " querying 1".repeat(2000) + "\r\nPING\r\n");
        server.service.awaitRequests(5);
        Client filler = server.connect();
        filler.send("*3\r\n$4\r\nECHO\r\n$1300000\r\n" + "x".repeat(1_300_000));
        String fillerUsage = "(?s).*tot-mem=1\\d{6} .*";
        Client observer = server.connect();
        for (int attempt = 0; !observer.runInline("CLIENT LIST").matches(fillerUsage); attempt++) {
            assertThat(attempt).isLessThan(3000);
            Thread.sleep(10);
        }

        int requestCount = server.service.releaseBlockedAndGetRequestCount();
        server.service.failQueries();
        filler.socket.close();
        server.service.awaitRequests(requestCount + 1);
        server.service.releaseBlocked();

        assertThat(requestCount).isLessThan(2000);
        assertThat(client.readReply().length()).isEqualTo(LARGE_VALUE.length());
        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(client.readReply()).isEqualTo("+PONG");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CLUSTER SLOTS", "COMMAND", "TESSALINE %s"})
    void longReplyWithoutKeysWaitsForRoom(String command) throws Exception {
        try (TestServer node = new TestServer(TestServer.createSettings(1000, 2 << 20))) {
            node.startServing(new TestClusterView(30));
            String line = command.formatted("x".repeat(3000));
            String expectedReply = node.connect().runInline(line);
            node.connect().send(encodeCommand("SET", "blocked", "x".repeat(2_095_000)));
            node.service.awaitRequests(1);
            Client waiting = node.connect();
            waiting.send(line + "\r\nPING\r\n");
            Thread.sleep(200);

            node.service.releaseBlocked();

            assertThat(waiting.readReply()).isEqualTo(expectedReply);
            assertThat(waiting.readReply()).isEqualTo("+PONG");
        }
    }

    @Test
    void adminCommandWithoutRoomForItsReplyIsNotReportedAsUnapplied() throws Exception {
        try (TestServer node = new TestServer(TestServer.createSettings(1000, 2 << 20))) {
            node.startServing(new TestClusterView(3));
            node.connect().send(encodeCommand("SET", "blocked", "x".repeat(2_095_000)));
            node.service.awaitRequests(1);
            Client admin = node.connect();
            admin.send("TESSALINE " + "x".repeat(3000) + "\r\n");

            for (int step = 0; step < 1500 && !admin.hasReply(); step++) {
                node.advanceClock(Duration.ofSeconds(1));
                Thread.sleep(20);
            }

            assertThat(admin.readReply()).startsWith("-UNCERTAIN the command has run");
        }
    }

    @Test
    void resultsForAClosedConnectionReachNoOtherClient() throws Exception {
        Client closed = server.connect();
        String closedId = closed.runInline("CLIENT ID").substring(1);
        closed.send("SET blocked1 secret\r\nGET blocked1\r\nMGET blocked1 blocked1\r\n");
        server.service.awaitRequests(6);
        assertThat(client.runInline("CLIENT KILL ID " + closedId)).isEqualTo(":1");
        assertThat(closed.isClosedByServer()).isTrue();
        client.send("GET blocked2\r\nMGET blocked2 small\r\n");
        server.service.awaitRequests(9);

        server.service.releaseBlocked();

        assertThat(client.readReply() + client.readReply() + client.runInline("GET small"))
                .isEqualTo("$-1*[$-1, old]old");
    }

    @Test
    void reportsAProblemAtTheConnectionLimit() throws IOException {
        for (int count = 1; count < MAX_CONNECTION_COUNT; count++) {
            assertThat(server.server.findProblem("a1")).isEmpty();
            assertThat(server.connect().runInline("PING")).isEqualTo("+PONG");
        }

        assertThat(server.server.findProblem("a1")).map(Problem::kind).contains(ProblemKind.CLIENT_LIMIT_REACHED);
    }

    /** The sixth column of the kernel's table has the kind of timer, of which 2 is keepalive, and its hundredths of a second. */
    @Test
    void probesAnIdleConnectionWithinFiveMinutes() throws IOException {
        // It has no unacknowledged reply, whose timer the table would show instead. Connections are accepted in order.
        Client idleClient = server.connect();
        assertThat(server.connect().runInline("PING")).isEqualTo("+PONG");
        List<String> lines = new ArrayList<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            lines.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
        }
        String timer = lines.stream()
                .map(line -> line.trim().split(" +", -1))
                .filter(columns -> columns[1].endsWith(":%04X".formatted(server.address.getPort()))
                        && columns[2].endsWith(":%04X".formatted(idleClient.socket.getLocalPort())))
                .map(columns -> columns[5])
                .findFirst()
                .orElseThrow();

        assertThat(timer).startsWith("02:");
        assertThat(Long.parseLong(timer.substring(3), 16)).isLessThan(30_000);
    }

    @Test
    void givesUpAnUnacknowledgedReplyWithinTwoMinutes() {
        assertThat(TcpSockets.getUserTimeouts(server.address.getPort()))
                .as("the listener and the accepted socket")
                .hasSize(2)
                .allMatch(timeout -> timeout.isPositive() && timeout.toSeconds() <= 120);
    }

    @Test
    void stopDeliversTheRepliesOfAClientThatKeepsSending() throws Exception {
        Client reader = connectWithSmallReceiveBuffer();
        reader.send("GET large\r\nSET small new\r\n");
        server.service.awaitRequests(4);

        CompletableFuture<Void> drain = CompletableFuture.runAsync(() -> server.server.drain(Duration.ofSeconds(30)));
        assertThat(client.isClosedByServer()).isTrue();
        Thread.sleep(200);
        reader.send("PING\r\n");

        assertThat(reader.readReply().length()).isEqualTo(LARGE_VALUE.length());
        assertThat(reader.readReply()).isEqualTo("+OK");
        assertThat(drain).as("although the client stays connected").succeedsWithin(Duration.ofSeconds(20));
        reader.socket.close();
    }

    @Test
    @Tag("slow")
    void slowReaderIsNotClosedAndOnlyDelaysOthers() throws Exception {
        try (TestServer node = new TestServer(TestServer.createSettings(MAX_CONNECTION_COUNT, 16 << 20))) {
            node.startServing(new TestClusterView(3));
            Client reader = node.connect();
            String value = "x".repeat(7 << 20);
            reader.send(encodeCommand("SET", "large", value));
            assertThat(reader.readReply()).isEqualTo("+OK");
            reader.send("MGET large large\r\n");
            InputStream input = reader.socket.getInputStream();
            input.skipNBytes(1);
            Client other = node.connect();
            other.send("GET large\r\n");

            int readBytes = 1;
            for (int step = 0; step < 80; step++) {
                input.skipNBytes(16 << 10);
                readBytes += 16 << 10;
                Thread.sleep(100);
            }

            input.skipNBytes(2L * value.length() - readBytes);
            assertThat(other.readReply().length()).isEqualTo(value.length());
        }
    }

    @Test
    @Tag("slow")
    void unreadReplyLeavesRoomForALargeValue() throws Exception {
        try (TestServer node = new TestServer(TestServer.createSettings(MAX_CONNECTION_COUNT, 32 << 20))) {
            node.startServing(new TestClusterView(3));
            Client reader = node.connect();
            String value = "x".repeat(7_800_000);
            reader.send(encodeCommand("SET", "large", value));
            assertThat(reader.readReply()).isEqualTo("+OK");
            reader.send("MGET large large large large\r\n");
            reader.socket.getInputStream().skipNBytes(1);
            Client other = node.connect();
            other.send("GET large\r\n");

            // The reader frees no value of its reply within these steps, and is not closed as stalled.
            for (int step = 0; step < 50 && !other.hasReply(); step++) {
                reader.socket.getInputStream().skipNBytes(16 << 10);
                Thread.sleep(100);
            }

            assertThat(other.hasReply()).isTrue();
            assertThat(other.readReply().length()).isEqualTo(value.length());
        }
    }

    /** Each reply nearly fills the buffers, and each reader frees less than one value within the steps. */
    @Test
    @Tag("slow")
    void twoUnreadRepliesLeaveRoomForALargeValue() throws Exception {
        try (TestServer node = new TestServer(TestServer.createSettings(MAX_CONNECTION_COUNT, 32 << 20))) {
            node.startServing(new TestClusterView(3));
            Client other = node.connect();
            String value = "x".repeat(7_800_000);
            other.send(encodeCommand("SET", "large", value));
            other.readReply();
            List<InputStream> inputs = new ArrayList<>();
            for (int count = 0; count < 2; count++) {
                Client reader = node.connect();
                reader.send("MGET large large large large\r\n");
                inputs.add(reader.socket.getInputStream());
                inputs.getLast().skipNBytes(1);
            }
            other.send("GET large\r\n");

            for (int step = 0; step < 25 && !other.hasReply(); step++) {
                for (InputStream input : inputs) {
                    input.skipNBytes(16 << 10);
                }
                Thread.sleep(100);
            }

            assertThat(other.hasReply() ? other.readReply().length() : 0).isEqualTo(value.length());
        }
    }

    private Client connectWithSmallReceiveBuffer() throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(16 << 10);
        socket.connect(server.address);
        return new Client(socket);
    }

    @Test
    void servesEstablishedConnectionsDuringAHandshake() throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        BlockingTrustManager trustManager = new BlockingTrustManager();
        server.sslContext = SslContextBuilder.forServer(identity.toKeyManagerFactory())
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(trustManager)
                .build();
        var clientContext = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(identity.toKeyManagerFactory())
                .trustManager(identity.getCertificate())
                .build();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                var socket = clientContext
                        .context()
                        .getSocketFactory()
                        .createSocket(server.address.getAddress(), server.address.getPort())) {
            Future<String> reply = executor.submit(() -> new Client(socket).runInline("GET small"));
            trustManager.entered.join();
            try {
                assertThat(client.runInline("GET small")).isEqualTo("old");
            } finally {
                trustManager.released.complete(null);
            }
            assertThat(reply.get()).isEqualTo("old");
        }
    }

    /** Leaves less room than the large value needs, until the blocked requests are released. */
    private void fillBuffers() throws Exception {
        server.connect().send(encodeCommand("SET", "blocked", "x".repeat(1_400_000)));
        server.service.awaitRequests(3);
    }

    /** Stands for a slow step of a handshake. */
    private static final class BlockingTrustManager implements X509TrustManager {
        final CompletableFuture<Void> entered = new CompletableFuture<>();
        final CompletableFuture<Void> released = new CompletableFuture<>();

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) {
            entered.complete(null);
            released.join();
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) {
            throw new AssertionError("only a server uses this trust manager");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
