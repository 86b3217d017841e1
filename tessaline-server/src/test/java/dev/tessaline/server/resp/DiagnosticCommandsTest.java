package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code SLOWLOG}, {@code TOPKEYS} and the administrative subcommands of {@code CLIENT}. */
class DiagnosticCommandsTest {
    private TestServer server;
    private Client admin;
    private Client client;

    @BeforeEach
    void startServer() throws IOException {
        Passwords passwords =
                new Passwords(List.of("reader-secret"), List.of("client-secret"), List.of("admin-secret"));
        server = new TestServer(new RespSettings(() -> passwords, 100, 192 << 20, Duration.ofMinutes(1)));
        server.startServing(new TestClusterView(3));
        admin = connectClient("AUTH admin admin-secret");
        client = connectClient("HELLO 2 AUTH default client-secret SETNAME ingest");
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void commandsNeedTheAdminPassword() throws IOException {
        Client reader = connectClient("AUTH reader-secret");
        Client anonymous = server.connect();
        for (String command : List.of(
                "SLOWLOG GET",
                "SLOWLOG LEN",
                "SLOWLOG RESET",
                "CLIENT LIST",
                "CLIENT INFO",
                "CLIENT KILL ID 1",
                "TOPKEYS 1")) {
            assertThat(client.runInline(command)).startsWith("-NOPERM");
            assertThat(reader.runInline(command)).startsWith("-NOPERM");
            assertThat(anonymous.runInline(command)).startsWith("-NOAUTH");
        }
    }

    @Test
    void dbSizeIsTheNodesShareOnlyForALibraryThatAddsUpTheNodes() throws IOException {
        assertThat(client.runInline("DBSIZE")).isEqualTo(":1000");

        client.runInline("CLIENT SETINFO LIB-NAME go-redis(,go1.24.0)");

        assertThat(client.runInline("DBSIZE")).isEqualTo(":100");
    }

    @Test
    void slowLogHoldsKeysAndNoOtherArgument() throws IOException {
        runSlowPipeline(
                "SETEX a 60 secret\nMSET b secret c secret\nAUTH client-secret\nHELLO 2 AUTH admin admin-secret\n"
                        + "ECHO secret\nsecret\nDEL" + (" " + "k".repeat(130)).repeat(40) + "\nTESSALINE secret\n");

        String entries = admin.runInline("SLOWLOG GET");
        assertThat(entries)
                .doesNotContain("secret")
                .contains("*[SETEX, a, (redacted), (redacted)]", "*[MSET, b, (redacted), c, (redacted)]")
                .contains("k... (2 more bytes), ... (10 more arguments)]")
                .containsPattern("\\[:0, :1700000000, :\\d{7,8}, ")
                .endsWith("*[GET, blocked], " + getClientAddress() + ", ingest]]");
    }

    @Test
    void slowLogKeepsTheLatestEntriesUntilItIsReset() throws IOException {
        runSlowPipeline("GET a\n".repeat(200));

        assertThat(admin.runInline("SLOWLOG LEN")).isEqualTo(":" + SlowLog.MAX_ENTRY_COUNT);
        assertThat(admin.runInline("SLOWLOG GET 1")).startsWith("*[*[:200,").containsOnlyOnce("GET");
        assertThat(admin.runInline("SLOWLOG GET -1")).contains("[:73,").doesNotContain("[:72,");
        assertThat(admin.runInline("SLOWLOG RESET")).isEqualTo("+OK");
        assertThat(admin.runInline("SLOWLOG GET")).isEqualTo("*[]");
    }

    @Test
    void clientListDescribesEachConnection() throws IOException {
        assertThat(admin.runInline("CLIENT LIST")).hasLineCount(2);
        assertThat(admin.runInline("CLIENT LIST TYPE pubsub")).isEmpty();
        assertThat(admin.runInline("CLIENT LIST ID 2 9"))
                .startsWith("id=2 addr=" + getClientAddress() + " ")
                .contains(" name=ingest ")
                .endsWith(" cmd=hello user=default redir=-1 resp=2\n");
        assertThat(admin.runInline("CLIENT INFO")).startsWith("id=1 ").contains(" user=admin ");
    }

    @ParameterizedTest
    @CsvSource({
        "ID 2, :1",
        "ADDR <address>, :1",
        "USER default, :1",
        "TYPE normal, :1",
        "MAXAGE 3600, :1",
        "<address>, +OK"
    })
    void clientKillClosesTheSelectedConnection(String filter, String expectedReply) throws IOException {
        server.advanceClock(Duration.ofHours(1));

        assertThat(admin.runInline("CLIENT KILL " + filter.replace("<address>", getClientAddress())))
                .isEqualTo(expectedReply);
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(admin.runInline("CLIENT LIST")).hasLineCount(1);
    }

    @Test
    void clientKillClosesNothingUnlessEveryFilterIsValidAndMatches() throws IOException {
        for (String filter : List.of("USER admin", "MAXAGE 3600", "TYPE pubsub", "LADDR 127.0.0.1:1")) {
            assertThat(admin.runInline("CLIENT KILL ID 2 " + filter)).isEqualTo(":0");
        }
        for (String filter : List.of("USER other", "MAXAGE 0", "TYPE other", "SKIPME other", "ADDR")) {
            assertThat(admin.runInline("CLIENT KILL ID 2 " + filter)).startsWith("-ERR");
        }
        assertThat(client.runInline("PING")).isEqualTo("+PONG");
    }

    @Test
    void clientThatKillsItselfGetsTheReplyAndRunsNoLaterCommand() throws IOException {
        assertThat(admin.runInline("CLIENT KILL USER admin SKIPME no\r\nSET key value"))
                .isEqualTo(":1");
        assertThat(admin.isClosedByServer()).isTrue();
        assertThat(server.service.requestCount).hasValue(0);
    }

    @Test
    void topKeysChecksItsDurationAndReleasesItsPermit() throws IOException {
        assertThat(admin.runInline("TOPKEYS 20001")).isEqualTo("-ERR duration_ms must be in [1, 20000], got 20001");
        client.runInline("GET earlier");
        for (int index = 0; index < 10; index++) {
            assertThat(admin.runInline("TOPKEYS 1")).isEqualTo("*[*[0.0, 0.0], *[]]");
        }
    }

    @Test
    void topKeysCountsAConditionalCommandAsAWrite() throws IOException {
        admin.send("TOPKEYS 200\r\n");
        while (!admin.hasReply()) {
            assertThat(client.runInline("INCR counter")).startsWith(":");
        }
        assertThat(admin.readReply()).matches("\\*\\[\\*\\[0\\.0, [1-9].*counter, :-?\\d+, \\*\\[0\\.0, [1-9].*");
    }

    /** Runs {@code commands} behind a read that takes one second. */
    private void runSlowPipeline(String commands) throws IOException {
        client.send("GET blocked\n" + commands);
        long replyCount = commands.lines().count() + 1;
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!admin.runInline("CLIENT LIST ID 2").contains(" oll=" + replyCount + " ")) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left to dispatch the pipeline")
                    .isPositive();
        }
        server.advanceClock(Duration.ofSeconds(1));
        server.service.releaseBlocked();
        for (long index = 0; index < replyCount; index++) {
            client.readReply();
        }
    }

    private Client connectClient(String handshake) throws IOException {
        Client connection = server.connect();
        assertThat(connection.runInline(handshake)).doesNotStartWith("-");
        return connection;
    }

    private String getClientAddress() {
        return "127.0.0.1:" + client.socket.getLocalPort();
    }
}
