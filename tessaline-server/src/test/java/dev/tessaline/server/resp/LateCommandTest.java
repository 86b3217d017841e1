package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.system.TcpSockets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that have waited, in the node or in its sockets, for longer than the request timeout. */
class LateCommandTest {
    private static final Duration TIMEOUT = RespSettings.DEFAULT.requestTimeout();
    private static final int TCP_DEFER_ACCEPT = 9;

    private TestServer server;
    private Client client;
    private Client observer;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(TestServer.createSettings(10, 2 << 20));
        server.startServing(new TestClusterView(3));
        client = server.connect();
        observer = server.connect();
        assertThat(client.runInline("SET key new")).isEqualTo("+OK");
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET key old", "DEL key", "MSET key old other old", "SET key old XX", "APPEND key old"})
    void resumedNodeRunsNoWriteThatIsCancelled(String command) throws IOException {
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

    /** The control loop accepts connections. The kernel dates them, so this test waits in real time. */
    @Test
    @Tag("slow")
    void runsNoAbandonedWriteOfAConnectionThatWasAcceptedLate() throws Exception {
        List<Client> waiting = new ArrayList<>();
        server.runOnControlLoop(() -> assertThatCode(() -> {
                    waiting.addAll(List.of(server.connect(), server.connect()));
                    waiting.getFirst().send("SET key old\r\n");
                    waiting.getLast().send("SET awaited value\r\n");
                    Thread.sleep(TIMEOUT.plusMillis(200));
                    waiting.getFirst().socket.shutdownOutput();
                })
                .doesNotThrowAnyException());

        assertThat(waiting.getFirst().readReply()).startsWith("-OVERLOADED ");
        assertThat(waiting.getLast().readReply() + client.runInline("GET key")).isEqualTo("+OKnew");
    }

    /**
     * With TCP_DEFER_ACCEPT, the listener drops the last packet of the handshake, as a partition does. It repeats its SYN-ACK only once
     * {@code deferSeconds} have passed. The kernel dates the handshake, so this test waits in real time.
     */
    @ParameterizedTest
    @Tag("slow")
    @ValueSource(ints = {2, 60})
    void runsNoAbandonedWriteOfAConnectionWhoseHandshakeWasDelayed(int deferSeconds) throws Exception {
        TcpSockets.setOption(server.address.getPort(), TCP_DEFER_ACCEPT, deferSeconds);
        Client abandoned = server.connect();
        Client awaiting = server.connect();
        // The SYN-ACK is repeated after 3 s, and a longer wait would count as a delay of the accept.
        Thread.sleep(3200);

        server.runOnControlLoop(() -> assertThatCode(() -> {
                    abandoned.send("SET key old\r\n");
                    abandoned.socket.shutdownOutput();
                    awaiting.send("SET awaited value\r\n");
                })
                .doesNotThrowAnyException());

        assertThat(abandoned.readReply()).startsWith("-OVERLOADED ");
        assertThat(awaiting.readReply() + client.runInline("GET key")).isEqualTo("+OKnew");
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

    /** The commands take longer to arrive than the backlog of a silence otherwise does, and the close directly follows them. */
    @ParameterizedTest
    @CsvSource({"SET,4000,500", "MSET,4000,500", "SET,4000,800", "SET,0,2000"})
    void runsNoAbandonedWriteThatArrivesSlowly(String commandName, int silenceMillis, int transferMillis)
            throws Exception {
        server.stopClock();
        String write = commandName.equals("SET")
                ? encodeCommand("SET", "key", "old")
                : encodeCommand("MSET", "key", "old", "other", "old");
        for (int step = 0; step < 2; step++) {
            advanceClockWithoutPause(Duration.ofMillis(silenceMillis / 2));
        }
        client.send(write.substring(0, 10));
        waitForDataLoop();
        advanceClockWithoutPause(Duration.ofMillis(transferMillis));

        sendAndShutDownOutput(write.substring(10) + "DEL key\r\n");

        assertThat(client.readReply()).startsWith("-OVERLOADED ");
        assertThat(client.readReply()).startsWith("-OVERLOADED ");
        assertThat(observer.runInline("GET key")).isEqualTo("new");
    }

    /** A proxy forwards the rest of the write although its client has closed the connection before the first reply. */
    @Test
    void replyToAnEarlierCommandDoesNotResetTheAgeOfAPartialWrite() throws Exception {
        server.stopClock();
        advanceClockWithoutPause(Duration.ofMillis(2400));
        client.send("PING\r\nSET key");
        assertThat(client.readReply()).isEqualTo("+PONG");
        advanceClockWithoutPause(Duration.ofMillis(500));

        sendAndShutDownOutput(" old\r\n");

        assertThat(client.readReply()).startsWith("-OVERLOADED ");
    }

    @Test
    void servesAHalfClosingClientWhoseBlocksEndInsideACommand() throws Exception {
        server.stopClock();
        client.send("SET key");
        for (int index = 0; index < 4; index++) {
            waitForDataLoop();
            advanceClockWithoutPause(Duration.ofMillis(800));
            client.send(" value\r\nSET key");
            assertThat(client.readReply()).isEqualTo("+OK");
        }
        advanceClockWithoutPause(Duration.ofMillis(800));

        sendAndShutDownOutput(" value\r\nSET key last\r\n");

        assertThat(client.readReply() + client.readReply()).isEqualTo("+OK+OK");
    }

    /** The write has started in time, and the reply to its query is handled before the end of the stream is read. */
    @ParameterizedTest
    @ValueSource(strings = {"SET querying old", "MSET querying old querying2 old"})
    void runningWriteTakesNoVersionOnceTheCloseIsInTheSocket(String command) throws Exception {
        server.stopClock();
        client.send(command + "\r\n");
        server.service.awaitRequests(2);
        waitForDataLoop();
        CompletableFuture<Void> pause = server.pauseDataLoop(() -> server.service.finishQueries(server.getTimeNanos()));
        server.advanceClock(TIMEOUT.plusMillis(700));
        client.socket.shutdownOutput();
        pause.complete(null);

        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(server.connect().runInline("GET querying")).isEqualTo("$-1");
    }

    /** The monotonic clock does not show the pause. The query does, and cluster time then steps ahead. */
    @Test
    void pauseThatStopsAllClocksCountsTowardsTheAgeOfAWrite() throws Exception {
        server.stopClock();
        Client waiting = server.connect();
        waiting.send("SET querying1 value\r\n");
        client.send("SET querying2 old\r\n");
        client.socket.shutdownOutput();
        server.service.awaitRequests(3);
        waitForDataLoop();

        server.pauseDataLoop(() -> {
                    server.clusterTimeStepMicros = 5_000_000;
                    server.service.finishQueries(server.getTimeNanos());
                })
                .complete(null);

        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(waiting.readReply()).isEqualTo("+OK");
    }

    /** Neither the time in the network nor that in the node exceeds the request timeout, but their sum exceeds the client's. */
    @ParameterizedTest
    @ValueSource(strings = {"GET key", "GET blocked"})
    void timeInAShortPartitionCountsTowardsTheAgeOfAWrite(String earlierCommand) throws Exception {
        server.stopClock();
        client.send(earlierCommand + "\r\n");
        server.service.awaitRequests(2);
        waitForDataLoop();
        advanceClockWithoutPause(Duration.ofMillis(1600));
        client.send("SET querying old\r\n");
        server.service.awaitRequests(3);
        advanceClockWithoutPause(Duration.ofMillis(1200));
        client.socket.shutdownOutput();

        server.pauseDataLoop(() -> server.service.finishQueries(server.getTimeNanos()))
                .complete(null);
        server.service.releaseBlocked();

        assertThat(client.readReply()).doesNotStartWith("-");
        assertThat(client.readReply()).startsWith("-NOQUORUM ");
    }

    /** After a retransmission, the client's kernel sends its close only once the write is acknowledged. */
    @Test
    void acknowledgesALateWriteBeforeItRuns() throws Exception {
        // Linux delays acknowledgements on a connection that alternates requests and replies.
        for (int count = 0; count < 50; count++) {
            assertThat(client.runInline("PING")).isEqualTo("+PONG");
        }
        assertThat(TcpSockets.hasUnacknowledgedOutput(client.socket.getLocalPort()))
                .isFalse();
        server.advanceClock(TIMEOUT.multipliedBy(2));

        client.send("SET blocked old\r\n");
        server.service.awaitRequests(2);

        assertThat(TcpSockets.hasUnacknowledgedOutput(client.socket.getLocalPort()))
                .isFalse();
    }

    @Test
    void servesALongBatchOfAClientThatHasShutDownItsOutput() throws Exception {
        int writeCount = 30;
        startSequentialWrites(writeCount);
        client.socket.shutdownOutput();

        for (int index = 0; index < writeCount; index++) {
            // By the 20th reply, the client has evidently not closed its socket.
            assertThat(finishWrite(index, index == 20 ? TIMEOUT : Duration.ofMillis(200)))
                    .as("reply %d", index)
                    .isEqualTo("+OK");
        }
    }

    /** Behind a proxy, the first reply after a stall causes no reset although the client has closed its socket. */
    @Test
    void earlierRepliesDoNotShowThatAClientStillReadsAfterAStall() throws Exception {
        startSequentialWrites(12);
        for (int index = 0; index < 10; index++) {
            assertThat(finishWrite(index, Duration.ofMillis(200))).isEqualTo("+OK");
        }
        server.service.awaitRequests(12);
        client.socket.shutdownOutput();

        assertThat(finishWrite(10, Duration.ofMillis(800))).isEqualTo("+OK");

        assertThat(client.readReply()).startsWith("-OVERLOADED ");
    }

    @ParameterizedTest
    @CsvSource({"0,+OK", "10,-UNCERTAIN"})
    void longCommandContinuesOnlyIfTheInputEndedBeforeTheClientCouldTimeOut(int closeStep, String expectedReply)
            throws Exception {
        server.stopClock();
        // The window admits about 500 keys per step.
        client.send(encodeCommand(
                Stream.concat(Stream.of("MSET"), IntStream.range(0, 20_000).mapToObj(index -> "blocked" + index))
                        .toArray(String[]::new)));
        server.service.awaitRequests(2);

        for (int step = 0; !client.hasReply(); step++) {
            if (step == closeStep) {
                client.socket.shutdownOutput();
            }
            waitForDataLoop();
            server.advanceClock(Duration.ofMillis(250));
            waitForRequestOrReply(server.service.releaseBlockedAndGetRequestCount() + 1);
        }

        assertThat(client.readReply()).startsWith(expectedReply);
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
    @ExpectedToFail("after a pause, a client that has only shut down its output is taken for one that has given up")
    void servesTheLateWriteOfAClientThatStillReads() throws Exception {
        CompletableFuture<Void> pause = server.pauseDataLoop();
        client.send("SET key value\r\n");
        client.socket.shutdownOutput();
        server.advanceClock(TIMEOUT.multipliedBy(2));
        server.stopClock();
        pause.complete(null);

        assertThat(client.readReply()).isEqualTo("+OK");
    }

    /** The clock stops at the timeout, so a command with any later deadline is never answered. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void withoutAQuorumEveryPipelineFailsWithinOneTimeout(int seed) throws Exception {
        var random = new SplittableRandom(seed);
        List<String> commands = List.of(
                "GET k", "SET k v", "DEL k", "MGET k l m", "MSET k v l v", "SETNEWER k 1 v", "RESTOREREPORT k 1 v");
        int commandCount = 150;
        server.stopClock();
        server.service.loseQuorum(server);
        server.service.backlogged = random.nextBoolean();
        List<Client> clients = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            clients.add(server.connect());
            assertThat(clients.getLast().runInline("PING")).isEqualTo("+PONG");
            // It fits in the node's first read, so all of it arrives at the stopped time.
            clients.getLast()
                    .send(random.ints(commandCount, 0, commands.size())
                            .mapToObj(choice -> commands.get(choice) + "\r\n")
                            .collect(Collectors.joining()));
        }
        waitForDataLoop();

        advanceClockWithoutPause(TIMEOUT);

        for (Client pipelining : clients) {
            for (int index = 0; index < commandCount; index++) {
                assertThat(pipelining.readReply()).startsWith("-NOQUORUM ");
            }
        }
    }

    @Test
    void readIsServedBehindAWriteThatTimesOutWhileOnlyStoresFail() throws Exception {
        server.stopClock();
        server.service.loseQuorum(server);
        server.service.failsOnlyStores = true;
        server.service.backlogged = true;
        client.send("SET written value\r\nGET key\r\n");
        waitForDataLoop();

        advanceClockWithoutPause(TIMEOUT);

        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(client.readReply()).isEqualTo("new");
    }

    @Test
    @ExpectedToFail(
            value = "the node reads at most 1 MiB ahead, and so misses a close behind more input",
            withExceptions = AssertionError.class)
    void runsNoAbandonedWriteAtTheStartOfALargePipeline() throws Exception {
        CompletableFuture<Void> pause = server.pauseDataLoop();
        client.send("SET key old\r\n");
        Thread.ofVirtual().start(new FutureTask<>(() -> {
            client.send("PING\r\n".repeat(4 << 20));
            client.socket.shutdownOutput();
            return null;
        }));

        server.advanceClock(TIMEOUT.multipliedBy(2));
        pause.complete(null);

        assertThat(client.readReply()).startsWith("-OVERLOADED ");
    }

    /** Acts as a client with a timeout per command, which has given up on the later ones. The node cannot tell it from a bulk load. */
    @Test
    @ExpectedToFail(
            "a command that waits behind served ones gets no reply by its client's timeout, and still runs afterwards")
    void overloadedNodeRefusesACommandThatHasWaitedBeyondTheTimeout() throws Exception {
        int writeCount = 15;
        startSequentialWrites(writeCount);
        for (int index = 0; index < writeCount - 1; index++) {
            finishWrite(index, Duration.ofMillis(200));
        }

        assertThat(finishWrite(writeCount - 1, Duration.ZERO)).startsWith("-OVERLOADED ");
    }

    @Test
    void secondSuspensionDoesNotPostponeTheDeadlineOfInputFromTheFirst() throws Exception {
        server.stopClock();
        long sendNanos = server.getTimeNanos();
        server.service.outageStartNanos = sendNanos;
        server.service.backlogged = true;
        client.send("GET blocked\r\n".repeat(3) + "PING\r\n".repeat(1000) + "GET last\r\n");

        for (int index = 0; index < 3; index++) {
            // The node suspends reading as it starts this read, and reads ahead once its parser has stood still.
            server.service.awaitRequests(index + 2);
            waitForDataLoop();
            advanceClockWithoutPause(Duration.ofMillis(120));
            Thread.sleep(index < 2 ? 350 : 0);
            advanceClockWithoutPause(Duration.ofMillis(360));
            server.service.releaseBlocked();
        }

        server.service.awaitRequests(5);
        waitForDataLoop();
        assertThat(server.service.deadlinesByKey.get("last") - sendNanos).isEqualTo(TIMEOUT.toNanos());
    }

    /** If the ECHO went on waiting, the GET behind it would miss its deadline. */
    @Test
    void longEchoThatWaitsForMemoryFailsWithItsPipelineOnlyWithoutAQuorum() throws Exception {
        server.stopClock();
        server.connect().send(encodeCommand("SET", "blocked", "x".repeat(2_095_000)));
        server.service.awaitRequests(2);
        client.send("PING\r\nECHO " + "x".repeat(5000) + "\r\nGET NOQUORUM\r\n");
        assertThat(client.readReply()).isEqualTo("+PONG");
        server.advanceClock(TIMEOUT);
        Thread.sleep(200);
        assertThat(client.hasReply()).isFalse();

        server.service.outageStartNanos = server.getTimeNanos();
        server.advanceClock(TIMEOUT);

        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(client.readReply()).startsWith("-NOQUORUM ");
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
            assertThat(client.readReply()).startsWith("-NOQUORUM ");
        }
        sender.get();
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET %s", "MSET %s value other value", "EXISTS %s", "RESTOREREPORT %s 1 value"})
    void pipelineAddsNothingToTheBacklogOfAKey(String command) throws Exception {
        server.service.backlogged = true;
        client.send("GET blocked1\r\n" + command.formatted("blocked2") + "\r\n");
        server.service.awaitRequests(2);

        assertThat(server.connect().runInline("GET key")).isEqualTo("new");

        assertThat(server.service.deadlinesByKey).doesNotContainKey("blocked2");
    }

    /** The end of the stream is in the socket before the node reads {@code input}. */
    private void sendAndShutDownOutput(String input) throws IOException {
        CompletableFuture<Void> pause = server.pauseDataLoop();
        client.send(input);
        client.socket.shutdownOutput();
        pause.complete(null);
    }

    /** Sends writes of which each starts only when its predecessor has finished. */
    private void startSequentialWrites(int writeCount) throws IOException {
        server.stopClock();
        server.service.backlogged = true;
        client.send("SET blocked value\r\n".repeat(writeCount));
    }

    /** Returns the reply of the sequential write with {@code index}, which takes {@code duration}. */
    private String finishWrite(int index, Duration duration) throws Exception {
        waitForRequestOrReply(index + 2);
        server.advanceClock(duration);
        server.service.releaseBlocked();
        return client.readReply();
    }

    private void waitForRequestOrReply(int requestCount) throws Exception {
        for (int attempt = 0; server.service.requestCount.get() < requestCount && !client.hasReply(); attempt++) {
            assertThat(attempt).as("attempts to see %d requests", requestCount).isLessThan(30_000);
            Thread.sleep(1);
        }
    }

    private void advanceClockWithoutPause(Duration duration) throws IOException {
        for (int step = 0; step < 4; step++) {
            server.advanceClock(duration.dividedBy(4));
            waitForDataLoop();
        }
    }

    /** Returns once the loop has polled its sockets, and has run the work that their input caused. */
    private void waitForDataLoop() throws IOException {
        for (int count = 0; count < 2; count++) {
            assertThat(observer.runInline("PING")).isEqualTo("+PONG");
        }
    }
}
