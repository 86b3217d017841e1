package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that have waited, in the node or in its sockets, for longer than the request timeout. */
class LateCommandTest {
    private static final Duration TIMEOUT = RespSettings.DEFAULT.requestTimeout();

    private TestServer server;
    private Client client;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(TestServer.createSettings(10, 2 << 20));
        server.startServing(new TestClusterView(3));
        client = server.connect();
        assertThat(client.runInline("SET key new")).isEqualTo("+OK");
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET key old", "DEL key", "MSET key old other old"})
    void resumedNodeRunsNoWriteWhoseClientHasGivenUp(String command) throws IOException {
        Client connected = server.connect();
        assertThat(connected.runInline("PING")).isEqualTo("+PONG");
        CompletableFuture<Void> pause = server.pauseDataLoop();
        List<Client> closedClients = List.of(connected, server.connect());
        for (Client closed : closedClients) {
            closed.send(command + "\r\n");
            closed.socket.shutdownOutput();
        }
        client.send("SET awaited value\r\n");

        server.advanceClock(TIMEOUT.multipliedBy(2));
        server.stopClock();
        pause.complete(null);

        for (Client closed : closedClients) {
            assertThat(closed.readReply()).startsWith("-OVERLOADED ");
        }
        assertThat(client.readReply() + client.runInline("GET key")).isEqualTo("+OKnew");
    }

    @Test
    void runsNoWriteThatAPartitionHasHeldUntilItsClientGaveUp() throws Exception {
        // The loop runs throughout, and only this connection is silent.
        server.stopClock();
        Client other = server.connect();
        for (int step = 0; step < 10; step++) {
            server.advanceClock(Duration.ofMillis(400));
            assertThat(other.runInline("PING")).isEqualTo("+PONG");
        }

        CompletableFuture<Void> pause = server.pauseDataLoop();
        client.send("SET key old\r\n");
        client.socket.shutdownOutput();
        other.send("SET prompt value\r\n");
        other.socket.shutdownOutput();
        pause.complete(null);

        assertThat(client.readReply()).startsWith("-OVERLOADED ");
        assertThat(other.readReply()).isEqualTo("+OK");
        assertThat(server.connect().runInline("GET key")).isEqualTo("new");
    }

    /** Acts as a library does that has lost the reply to a write. */
    @Test
    @ExpectedToFail("a resent write is applied again, and undoes a write that came in between")
    void resentWriteTakesEffectOnce() throws Exception {
        Client lost = server.connect();
        lost.send("SET key first\r\n");
        server.service.awaitRequests(2);
        lost.socket.close();
        assertThat(client.runInline("GET key") + client.runInline("SET key second"))
                .isEqualTo("first+OK");

        assertThat(server.connect().runInline("SET key first")).isEqualTo("+OK");

        assertThat(client.runInline("GET key")).isEqualTo("second");
    }

    @Test
    @ExpectedToFail("a client that has only shut down its output is taken for one that has given up")
    void servesTheLateWriteOfAClientThatStillReads() throws Exception {
        CompletableFuture<Void> pause = server.pauseDataLoop();
        client.send("SET key value\r\n");
        client.socket.shutdownOutput();
        server.advanceClock(TIMEOUT.multipliedBy(2));
        server.stopClock();
        pause.complete(null);

        assertThat(client.readReply()).isEqualTo("+OK");
    }

    @Test
    void waitForMemoryCountsWithoutAQuorumAlsoForInputInTheSocket() throws Exception {
        server.stopClock();
        server.connect().send(encodeCommand("SET", "blocked", "x".repeat(1_900_000)));
        server.service.awaitRequests(2);
        server.service.outageStartNanos = server.getTimeNanos();
        String write = encodeCommand("SET", "key", "x".repeat(300_000));
        // The node suspends reading in the task in which it answers the PING.
        client.send("PING\r\n" + write.substring(0, 3000));
        var sender = new FutureTask<>(() -> {
            client.send(write.substring(3000) + write.repeat(2));
            return null;
        });
        Thread.ofVirtual().start(sender);
        assertThat(client.readReply()).isEqualTo("+PONG");
        server.pauseDataLoop().complete(null);

        server.advanceClock(TIMEOUT);

        for (int count = 0; count < 3; count++) {
            assertThat(client.readReply()).startsWith("-OVERLOADED ");
        }
        sender.get();
    }

    @Test
    void pipelineAddsNothingToTheBacklogOfAKey() throws Exception {
        server.service.backlogged = true;
        client.send("GET blocked1\r\nGET blocked2\r\n");
        server.service.awaitRequests(2);

        assertThat(server.connect().runInline("GET key")).isEqualTo("new");

        assertThat(server.service.deadlinesByKey).doesNotContainKey("blocked2");
    }
}
