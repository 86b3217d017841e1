package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster clients whose slot map predates a join. The tests share a server, because its map takes seconds to settle. */
@Tag("slow")
class RedirectTest {
    private static final int SAMPLE_KEY_COUNT = 600;
    private static TestServer server;
    private static List<String> keptKeys;
    private static String movedKey;
    private static String foreignKey;
    private Client client;

    @BeforeAll
    static void joinNode() throws Exception {
        TestClusterView cluster = new TestClusterView(3);
        server = new TestServer(RespSettings.DEFAULT);
        server.startServing(cluster);
        List<String> formerKeys = findLocalKeys(server);
        server.runOnControlLoop(() -> cluster.addMember(NodeState.NORMAL));
        keptKeys = findLocalKeys(server).stream().filter(formerKeys::contains).toList();
        movedKey = formerKeys.stream()
                .filter(key -> !keptKeys.contains(key))
                .findFirst()
                .orElseThrow();
        List<String> presentKeys = findLocalKeys(server);
        foreignKey = IntStream.range(0, SAMPLE_KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .filter(key -> !formerKeys.contains(key) && !presentKeys.contains(key))
                .findFirst()
                .orElseThrow();
        waitUntilRedirected(connectClusterClient(server, keptKeys), "GET " + movedKey);
        server.stopClock();
    }

    @AfterAll
    static void stopServer() throws IOException {
        server.close();
    }

    @BeforeEach
    void connect() throws IOException {
        client = connectClusterClient(server, keptKeys);
    }

    @Test
    void prefersAReadToAWrite() throws IOException {
        assertThat(client.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
        assertThat(client.runInline("DEL " + movedKey)).isEqualTo(":1");
        assertThat(client.runInline("MGET " + movedKey)).startsWith("-MOVED ");
    }

    @Test
    void redirectsAClientThatOnlyWritesWithoutApplyingTheWrite() throws IOException {
        assertThat(client.runInline("SET " + movedKey + " served")).isEqualTo("+OK");
        server.advanceClock(Duration.ofSeconds(1));

        assertThat(client.runInline("SET " + movedKey + " redirected")).startsWith("-MOVED ");
        assertThat(server.connect().runInline("GET " + movedKey)).isEqualTo("served");
    }

    @Test
    void runsNoLaterCommandOfARedirectedSlot() throws IOException {
        assertThat(client.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
        assertThat(client.runInline("GET " + movedKey + "\r\nGET " + movedKey)).isEqualTo("1");
        assertThat(client.readReply()).startsWith("-MOVED ");

        assertThat(client.runInline("SET " + movedKey + " 2\r\nSET " + movedKey + " 3"))
                .startsWith("-MOVED ");
        assertThat(client.readReply()).startsWith("-MOVED ");
        assertThat(server.connect().runInline("GET " + movedKey)).isEqualTo("1");
    }

    @Test
    void servesARedirectedCommandThatComesBackUnlessAnotherOneFollowedIt() throws IOException {
        assertThat(client.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
        server.advanceClock(Duration.ofSeconds(1));
        assertThat(client.runInline("SET " + movedKey + " 2")).startsWith("-MOVED ");
        // A pipeline of redis-py takes the target only from the second redirect.
        assertThat(client.runInline("SET " + movedKey + " 2")).startsWith("-MOVED ");
        assertThat(client.runInline("SET " + movedKey + " 2")).isEqualTo("+OK");

        assertThat(client.runInline("SET " + movedKey + " 3")).startsWith("-MOVED ");
        assertThat(client.runInline("SET " + movedKey + " 2")).startsWith("-MOVED ");
    }

    @ParameterizedTest
    @CsvSource({"GET,GET", "EXISTS,GET", "GET,MGET", "MGET,GET"})
    void runsNoLaterReadOfARedirectedRead(String firstCommand, String laterCommand) throws IOException {
        assertThat(client.runInline("MGET " + movedKey + "\r\nPING")).startsWith("*");
        assertThat(client.readReply()).isEqualTo("+PONG");
        server.advanceClock(Duration.ofSeconds(1));

        client.send("%s %s\r\n".formatted(firstCommand, movedKey)
                + "%s %s\r\n".formatted(laterCommand, movedKey).repeat(4));

        for (int index = 0; index < 5; index++) {
            assertThat(client.readReply()).as("reply %d", index).startsWith("-MOVED ");
        }
    }

    @Test
    void servesARedirectedReadThatComesBackTwice() throws IOException {
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith(":");
    }

    @Test
    void servesEveryCommandOfASynchronousClientThatComesBackTwice() throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME redis-py")).isEqualTo("+OK");
        assertThat(client.runInline("MGET " + movedKey)).startsWith("-MOVED ");

        assertThat(client.runInline("SET " + movedKey + " 1")).startsWith("-MOVED ");
        assertThat(client.runInline("SET " + movedKey + " 1")).startsWith("-MOVED ");
        assertThat(client.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
    }

    /** Acts as ioredis does: it changes its map at the first redirect. A plain connection stands for the target. */
    @Test
    @ExpectedToFail("a library sends a new write ahead of one whose redirect it has not read yet")
    void newWriteFollowsTheRedirectedOnes() throws IOException {
        Client target = server.connect();
        assertThat(client.runInline("MGET " + movedKey)).startsWith("-MOVED ");
        client.send("SET " + movedKey + " 1\r\n");

        assertThat(target.runInline("SET " + movedKey + " 2")).isEqualTo("+OK");
        if (client.readReply().startsWith("-MOVED ")) {
            assertThat(target.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
        }

        assertThat(target.runInline("GET " + movedKey)).isEqualTo("2");
    }

    /** The node cannot tell these repetitions from new commands that were sent before the redirects were read. */
    @Test
    @ExpectedToFail("an asynchronous client's different commands of one slot bounce between nodes whose maps differ")
    void servesTwoCommandsOfOneSlotThatKeepComingBack() throws IOException {
        assertThat(client.runInline("MGET " + movedKey)).startsWith("-MOVED ");
        List<String> replies = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            replies.add(client.runInline("SET " + movedKey + " 1\r\nSET " + movedKey + " 2"));
            replies.add(client.readReply());
        }

        assertThat(replies).contains("+OK");
    }

    /** The redirected write is still unread, and the client will repeat it at the former target. */
    @Test
    @ExpectedToFail("a write overtakes a redirected one that its client has not read for over a second")
    void laterWriteFollowsARedirectThatStaysUnread() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            TestClusterView cluster = new TestClusterView(3);
            node.startServing(cluster);
            List<String> keys = findLocalKeys(node);
            String key = findForeignKey(keys);
            waitUntilRedirected(connectClusterClient(node, keys), "GET " + key);
            Client writer = connectClusterClient(node, keys);
            waitUntilRedirected(writer, "GET " + key);
            assertThat(writer.runInline("SET " + key + " 1")).startsWith("-MOVED ");

            node.runOnControlLoop(() -> IntStream.of(1, 2).forEach(index -> cluster.setMissedPollCount(index, 3)));
            assertThat(findLocalKeys(node)).contains(key);
            node.advanceClock(Duration.ofSeconds(2));

            assertThat(writer.runInline("SET " + key + " 2")).startsWith("-");
        }
    }

    @Test
    void neverRedirectsAPlainClientThatRepeatsLocalKeysAfterAFailure() throws IOException {
        Client plain = server.connect();
        assertThat(plain.runInline("EXISTS " + foreignKey)).startsWith(":");
        assertThat(plain.runInline("GET NOQUORUM")).startsWith("-NOQUORUM ");

        for (String key : keptKeys) {
            assertThat(plain.runInline("EXISTS " + key)).startsWith(":");
        }

        assertThat(plain.runInline("EXISTS " + foreignKey)).startsWith(":");
    }

    @Test
    void runsNoWriteOfAnyKeyOfARedirectedRead() throws IOException {
        String secondKey = "{" + movedKey + "}:second";
        assertThat(client.runInline("MGET " + movedKey + " " + secondKey)).startsWith("-MOVED ");

        assertThat(client.runInline("SET " + secondKey + " later")).startsWith("-MOVED ");
    }

    /** A redirect of the command would let the later write overtake it, or send a local slot away. */
    @ParameterizedTest
    @ValueSource(strings = {"MSET %s 1 %s 1", "DEL %s %s", "MGET %s %s"})
    void laterWriteOfAnotherSlotFollowsACommandOnSeveralSlots(String command) throws IOException {
        String otherKey = keptKeys.getLast();
        assertThat(client.runInline("MGET " + movedKey)).startsWith("-MOVED ");
        assertThat(client.runInline(command.formatted(movedKey, otherKey))).doesNotStartWith("-");

        assertThat(client.runInline("SET " + otherKey + " 2")).isEqualTo("+OK");
        assertThat(server.connect().runInline("GET " + otherKey)).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MSET %s 2 %s 2", "DEL %s %s", "MGET %s %s"})
    void commandOnSeveralSlotsDoesNotOvertakeARedirectedWriteOfAnyOfThem(String template) throws IOException {
        String otherKey = keptKeys.getLast();
        String command = template.formatted(otherKey, movedKey);
        Client plain = server.connect();
        assertThat(plain.runInline("MSET %s 0 %s 0".formatted(otherKey, movedKey)))
                .isEqualTo("+OK");
        assertThat(client.runInline("GET " + movedKey)).startsWith("-MOVED ");
        assertThat(client.runInline("SET " + movedKey + " 1")).startsWith("-MOVED ");

        assertThat(client.runInline(command)).startsWith("-NOTREADY ");
        assertThat(plain.runInline("GET " + otherKey)).isEqualTo("0");
        assertThat(plain.runInline("GET " + movedKey)).isEqualTo("0");

        server.advanceClock(Duration.ofSeconds(1));
        assertThat(client.runInline(command)).doesNotStartWith("-");
    }

    @Test
    void commandOnSeveralSlotsKeepsTheTargetOfEachRedirectedSlot() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            SplitRedirects split = redirectToTwoNodes(node);

            assertThat(split.writer().runInline("MGET " + String.join(" ", split.pair())))
                    .startsWith("-NOTREADY ");

            for (String key : split.pair()) {
                assertThat(split.writer().runInline("SET " + key + " 2"))
                        .isEqualTo(split.redirectsByKey().get(key));
            }
        }
    }

    /** Neither target can order the command after both earlier writes. */
    @Test
    void commandOnSlotsWithDifferentTargetsIsRefused() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            SplitRedirects split = redirectToTwoNodes(node);

            assertThat(split.writer().runInline("DEL " + String.join(" ", split.pair())))
                    .startsWith("-NOTREADY ");
        }
    }

    /** The two keys of {@code pair} have redirects to different nodes. */
    private record SplitRedirects(Client writer, List<String> pair, Map<String, String> redirectsByKey) {}

    private SplitRedirects redirectToTwoNodes(TestServer node) throws Exception {
        node.startServing(new TestClusterView(3));
        List<String> keys = findLocalKeys(node);
        Client writer = connectClusterClient(node, keys);
        node.server.handOverClients(false);
        node.stopClock();
        Map<String, String> keysByTarget = new TreeMap<>();
        Map<String, String> redirectsByKey = new HashMap<>();
        for (String key : keys) {
            String redirect = writer.runInline("SET " + key + " 1");
            assertThat(redirect).startsWith("-MOVED ");
            keysByTarget.put(redirect.substring(redirect.lastIndexOf(' ')), key);
            redirectsByKey.put(key, redirect);
        }
        assertThat(keysByTarget).hasSize(2);
        return new SplitRedirects(writer, List.copyOf(keysByTarget.values()), redirectsByKey);
    }

    @Test
    void commandOnSeveralSlotsStartsNoRedirectAtANodeWithSlots() throws IOException {
        assertThat(client.runInline("EXISTS %s %s".formatted(movedKey, keptKeys.getLast())))
                .startsWith(":");
    }

    @Test
    void servesAReadThatAWriteOfItsKeyFollows() throws IOException {
        assertThat(client.runInline("SET " + movedKey + " 1")).isEqualTo("+OK");
        assertThat(client.runInline("GET " + movedKey + "\r\nSET " + movedKey + " 2"))
                .isEqualTo("1");
        assertThat(client.readReply()).isEqualTo("+OK");
    }

    @Test
    void servesAReadWhileALaterCommandIsArriving() throws IOException {
        assertThat(client.runInline("EXISTS " + movedKey + "\r\n*3")).startsWith(":");
    }

    @Test
    void servesOtherSlotsWhileTheClientReloadsItsMap() throws IOException {
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
        assertThat(client.runInline("EXISTS " + foreignKey)).startsWith(":");

        server.advanceClock(Duration.ofSeconds(1));

        assertThat(client.runInline("EXISTS " + foreignKey)).startsWith("-MOVED ");
    }

    @Test
    void redirectsEveryMisroutedCommandOfAClientThatRetriesAtTheSameNode() throws IOException {
        assertThat(client.runInline("EXISTS %s\r\nEXISTS %s".formatted(keptKeys.getFirst(), movedKey)))
                .startsWith(":");
        assertThat(client.readReply()).startsWith("-MOVED ");

        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");

        assertThat(client.runInline("EXISTS " + foreignKey)).startsWith("-MOVED ");
    }

    @Test
    void neverRedirectsAPipelineOfJedis() throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME jedis")).isEqualTo("+OK");

        assertThat(client.runInline("EXISTS " + movedKey + "\r\nEXISTS " + foreignKey))
                .startsWith(":");
        assertThat(client.readReply()).startsWith(":");
    }

    @Test
    void redirectsJedisOnlyOnceItHasMissedItsPeriodicReload() throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME jedis")).isEqualTo("+OK");

        assertThat(client.runInline("EXISTS " + movedKey)).startsWith(":");
        server.advanceClock(Duration.ofSeconds(6));
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith(":");

        server.advanceClock(Duration.ofSeconds(6));
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
    }

    @Test
    void neverRedirectsAnExplicitPipelineOfNodeRedis() throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME node-redis")).isEqualTo("+OK");

        assertThat(client.runInline("EXISTS {%s}1\r\nEXISTS {%s}2".formatted(movedKey, movedKey)))
                .startsWith(":");
        assertThat(client.readReply()).startsWith(":");

        assertThat(client.runInline("EXISTS %s\r\nEXISTS %s".formatted(keptKeys.getFirst(), movedKey)))
                .startsWith(":");
        assertThat(client.readReply()).startsWith("-MOVED ");
    }

    /** node-redis sends nothing after a command of 16 KiB until its socket has drained. */
    @Test
    @ExpectedToFail(value = "the first command looks like a plain call", withExceptions = AssertionError.class)
    void neverRedirectsAnExplicitPipelineOfNodeRedisThatArrivesInParts() throws Exception {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME node-redis")).isEqualTo("+OK");
        String value = "x".repeat(20_000);
        int requestCount = server.service.requestCount.get();
        client.send(TestServer.encodeCommand("SET", "blocked{%s}".formatted(keptKeys.getFirst()), value));
        server.service.awaitRequests(requestCount + 1);
        client.send(TestServer.encodeCommand("SET", "{%s}2".formatted(keptKeys.getFirst()), value));
        server.service.awaitRequests(requestCount + 2);
        server.service.releaseBlocked();
        assertThat(client.readReply() + client.readReply()).isEqualTo("+OK+OK");

        for (int count = 0; count < 3; count++) {
            server.advanceClock(Duration.ofSeconds(1));
            client.send(TestServer.encodeCommand("SET", movedKey, value));
            assertThat(client.readReply()).isEqualTo("+OK");
        }

        assertThat(client.runInline("EXISTS " + keptKeys.getFirst())).startsWith(":");
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
    }

    /** A client that writes only large values has to learn the new map too. */
    @Test
    void redirectsASingleLargeCommandOfNodeRedis() throws Exception {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME node-redis")).isEqualTo("+OK");
        String command = TestServer.encodeCommand("SET", movedKey, "x".repeat(20_000));
        client.send(command);
        client.readReply();
        server.advanceClock(Duration.ofSeconds(1));

        client.send(command);

        assertThat(client.readReply()).startsWith("-MOVED ");
    }

    @Test
    void doesNotRedirectAConnectionWhileItReliesOnPipelineOrder() throws IOException {
        String key = keptKeys.getFirst();
        assertThat(client.runInline("SET " + key + " 1\r\nSET " + key + " 2") + client.readReply())
                .isEqualTo("+OK+OK");
        assertThat(client.runInline("EXISTS " + movedKey)).startsWith(":");

        server.advanceClock(Duration.ofMinutes(1));

        assertThat(client.runInline("EXISTS " + movedKey)).startsWith("-MOVED ");
    }

    @Test
    void redirectsAPipeliningClientThatHasStoppedFollowingItsMap() throws IOException {
        assertThat(client.runInline("SET " + foreignKey + " 1\r\nSET " + foreignKey + " 2"))
                .isEqualTo("+OK");
        assertThat(client.readReply()).startsWith("-MOVED ");
    }

    @Test
    void stoppingNodeRedirectsTheWritesOfClusterClientsOnly() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            node.startServing(new TestClusterView(3));
            List<String> keys = findLocalKeys(node);
            Client sequential = connectClusterClient(node, keys);
            Client pipelining = connectClusterClient(node, keys);
            String write = "SET " + keys.getFirst() + " 1";

            node.server.handOverClients(false);

            for (String key : keys) {
                assertThat(sequential.runInline("SET " + key + " 1")).startsWith("-MOVED ");
            }
            assertThat(sequential.runInline(write + "\r\n" + write)).startsWith("-MOVED ");
            assertThat(sequential.readReply()).startsWith("-MOVED ");
            assertThat(pipelining.runInline(write + "\r\n" + write)).isEqualTo("+OK");
            assertThat(pipelining.readReply()).startsWith("-MOVED ");
            assertThat(node.connect().runInline(write)).isEqualTo("+OK");
        }
    }

    /** A redirected write would fail the next command on several slots that has its key. */
    @Test
    void stoppingNodeAwaitsThePeriodicReloadOfAClientThatPipelinesCommandsOnSeveralSlots() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            node.startServing(new TestClusterView(3));
            List<String> keys = findLocalKeys(node);
            Client pipelining = connectClusterClient(node, keys);
            String pipeline = "EXISTS %s %s\r\nSET %s 1".formatted(keys.get(0), keys.get(1), keys.get(2));
            long startNanos = System.nanoTime();
            Future<?> handover = startHandover(node, false);

            do {
                Thread.sleep(20);
                assertThat(handover).isNotDone();
                assertThat(pipelining.runInline(pipeline)).isEqualTo(":0");
            } while (pipelining.readReply().equals("+OK"));

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
            assertThat(pipelining.runInline("GET " + keys.get(2))).startsWith("-MOVED ");
            assertThat(handover).succeedsWithin(Duration.ofSeconds(5));
        }
    }

    @Test
    void leaverWaitsUntilAnIdleClusterClientDisconnects() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            node.startServing(new TestClusterView(3));
            List<String> keys = findLocalKeys(node);
            Client idleClient = connectClusterClient(node, keys);
            assertThat(node.connect().runInline("GET " + findForeignKey(keys))).isEqualTo("$-1");

            Future<?> handover = startHandover(node, true);
            Thread.sleep(Duration.ofSeconds(3));

            assertThat(handover).isNotDone();
            assertThat(idleClient.runInline("GET " + keys.getFirst())).startsWith("-MOVED ");
            idleClient.socket.close();
            assertThat(handover).succeedsWithin(Duration.ofSeconds(3));
        }
    }

    @Test
    void restartDoesNotWaitForAnIdleClusterClient() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            node.startServing(new TestClusterView(3));
            connectClusterClient(node, findLocalKeys(node));

            assertThat(startHandover(node, false)).succeedsWithin(Duration.ofSeconds(5));
        }
    }

    @Test
    @ExpectedToFail("a cluster client that is idle during a stop learns of it only from a closed connection")
    void idleClusterClientIsRedirectedAfterAStop() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            node.startServing(new TestClusterView(3));
            List<String> keys = findLocalKeys(node);
            Client idleClient = connectClusterClient(node, keys);

            node.server.handOverClients(false);
            node.server.drain(Duration.ofSeconds(1));

            assertThat(idleClient.runInline("GET " + keys.getFirst())).startsWith("-MOVED ");
        }
    }

    @Test
    void sendsNoClientBackToAPeerThatMayBeCutOff() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            TestClusterView cluster = new TestClusterView(3);
            node.startServing(cluster);
            List<String> keys = findLocalKeys(node);
            Client probe = connectClusterClient(node, keys);
            String read = "GET " + findForeignKey(keys);
            waitUntilRedirected(probe, read);

            node.runOnControlLoop(() -> IntStream.of(1, 2).forEach(index -> cluster.setMissedPollCount(index, 1)));
            assertThat(findLocalKeys(node)).isEqualTo(keys);
            node.advanceClock(Duration.ofMinutes(1));
            assertThat(probe.runInline(read)).isEqualTo("$-1");

            node.runOnControlLoop(() -> cluster.setMissedPollCount(1, 3));
            assertThat(node.connect().runInline("CLUSTER NODES"))
                    .contains(":7002@")
                    .doesNotContain(":7001@");
        }
    }

    @Test
    @ExpectedToFail("a cut-off node never redirects a cluster client that uses few slots")
    void cutOffNodeRedirectsAFailingConnectionWithFewKeys() throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            TestClusterView cluster = new TestClusterView(3);
            node.startServing(cluster);
            String tag = findLocalKeys(node).getFirst();
            Client stranded = connectClusterClient(node, List.of(tag, tag, tag));
            node.runOnControlLoop(() -> cluster.setSlotReport(0, new SlotReport(0, List.of())));

            List<String> replies = new ArrayList<>();
            for (int count = 0; count < 50; count++) {
                replies.add(stranded.runInline("GET NOQUORUM{" + tag + "}"));
                Thread.sleep(100);
            }
            assertThat(replies).anyMatch(reply -> reply.startsWith("-MOVED "));

            node.runOnControlLoop(() -> cluster.setSlotReport(0, new SlotReport(SlotReport.FULL_SHARE, List.of())));
            List<String> keys = findLocalKeys(node);
            assertThat(stranded.runInline("GET " + findForeignKey(keys))).isEqualTo("$-1");
        }
    }

    /** redis-py reloads its map when a command loses its connection. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffNodeDisconnectsAFailingConnectionOfRedisPyWithFewKeys(boolean hasPendingReply) throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            TestClusterView cluster = new TestClusterView(3);
            node.startServing(cluster);
            List<String> keys = findLocalKeys(node);
            String tag = keys.getFirst();
            Client probe = connectClusterClient(node, keys);
            Client stranded = node.connect();
            Client plain = node.connect();
            for (Client connection : List.of(stranded, plain)) {
                assertThat(connection.runInline("CLIENT SETINFO LIB-NAME redis-py"))
                        .isEqualTo("+OK");
                assertThat(connection.runInline("GET NOQUORUM{" + tag + "}")).startsWith("-NOQUORUM ");
            }
            assertThat(plain.runInline("GET " + findForeignKey(keys))).isEqualTo("$-1");
            assertThat(stranded.runInline("GET " + tag)).isEqualTo("$-1");
            node.runOnControlLoop(() -> cluster.setSlotReport(0, new SlotReport(0, List.of())));
            waitUntilRedirected(probe, "GET " + tag);

            stranded.send((hasPendingReply ? "PING\r\n" : "") + "SET " + tag + " value\r\n");

            if (hasPendingReply) {
                assertThat(stranded.readReply()).isEqualTo("+PONG");
            }
            assertThat(stranded.isClosedByServer()).isTrue();
            assertThat(plain.runInline("GET " + tag)).isEqualTo("$-1");
        }
    }

    /** One missed poll leaves the target in the map, and three give the slot to this node. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void runsNoLaterWriteUntilTheRedirectedOneComesBack(int missedPollCount) throws Exception {
        try (TestServer node = new TestServer(RespSettings.DEFAULT)) {
            TestClusterView cluster = new TestClusterView(3);
            node.startServing(cluster);
            List<String> keys = findLocalKeys(node);
            String key = findForeignKey(keys);
            waitUntilRedirected(connectClusterClient(node, keys), "GET " + key);
            node.stopClock();
            Client writer = connectClusterClient(node, keys);
            Client slowWriter = connectClusterClient(node, keys);
            String redirect = writer.runInline("GET " + key);
            assertThat(redirect).startsWith("-MOVED ");
            assertThat(writer.runInline("SET " + key + " 1")).isEqualTo(redirect);
            assertThat(slowWriter.runInline("GET " + key)).isEqualTo(redirect);

            node.runOnControlLoop(
                    () -> IntStream.of(1, 2).forEach(index -> cluster.setMissedPollCount(index, missedPollCount)));
            assertThat(findLocalKeys(node).contains(key)).isEqualTo(missedPollCount == 3);
            String expectedError = missedPollCount == 3 ? "-NOTREADY " : redirect;
            assertThat(writer.runInline("SET " + key + " 2")).startsWith(expectedError);
            assertThat(slowWriter.runInline("SET " + key + " 3")).startsWith(expectedError);
            assertThat(node.connect().runInline("GET " + key)).isEqualTo("$-1");

            assertThat(writer.runInline("SET " + key + " 1")).isEqualTo("+OK");
            assertThat(writer.runInline("SET " + key + " 2")).isEqualTo("+OK");
            node.advanceClock(Duration.ofSeconds(2));
            assertThat(slowWriter.runInline("SET " + key + " 4")).isEqualTo("+OK");
        }
    }

    private static Future<?> startHandover(TestServer node, boolean awaitIdleClients) {
        var handover = new FutureTask<>(() -> {
            node.server.handOverClients(awaitIdleClients);
            return null;
        });
        Thread.ofVirtual().start(handover);
        return handover;
    }

    private static String findForeignKey(List<String> localKeys) {
        return IntStream.range(0, SAMPLE_KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .filter(key -> !localKeys.contains(key))
                .findFirst()
                .orElseThrow();
    }

    private static void waitUntilRedirected(Client probe, String command) throws Exception {
        for (int pollCount = 0; !probe.runInline(command).startsWith("-MOVED "); pollCount++) {
            assertThat(pollCount).isLessThan(300);
            Thread.sleep(100);
        }
    }

    static Client connectClusterClient(TestServer node, List<String> localKeys) throws IOException {
        Client newClient = node.connect();
        for (String key : localKeys) {
            newClient.runInline("GET " + key);
        }
        return newClient;
    }

    static List<String> findLocalKeys(TestServer node) throws IOException {
        String localLine = node.connect()
                .runInline("CLUSTER NODES")
                .lines()
                .filter(line -> line.contains("myself"))
                .findFirst()
                .orElseThrow();
        BitSet slots = new BitSet();
        for (String run : localLine.replaceFirst(".* connected ", "").split(" ", -1)) {
            String[] bounds = run.split("-", -1);
            slots.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
        return IntStream.range(0, SAMPLE_KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .filter(key -> slots.get(KeyTokens.getSlot(Key.of(key).getToken())))
                .toList();
    }
}
