package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.resp.slots.AdvertisedPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The plain port and the cluster port of one node, through sockets. {@code RedirectorTest} has the rules in detail. */
@Tag("slow")
class RedirectTest {
    private static final String NULL_ARRAY = "*[]";
    private static final int SAMPLE_KEY_COUNT = 600;
    private final TestClusterView cluster = new TestClusterView(3);
    private TestServer node;
    private Client client;
    private List<String> keys;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestServer(RespSettings.DEFAULT);
        node.startServing(cluster);
        client = node.connectToClusterPort();
        keys = findLocalKeys(node);
    }

    @AfterEach
    void stopNode() throws IOException {
        node.close();
    }

    @Test
    void mapNamesTheClusterPortsOnceAllMembersHaveOne() throws IOException {
        node.ports = AdvertisedPorts.CLIENT_PORT;
        for (String command : List.of("CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES")) {
            assertThat(client.runInline(command)).contains(":7001").doesNotContain(":10001");
        }

        node.ports = AdvertisedPorts.TRANSITION;
        assertThat(client.runInline("CLUSTER NODES")).contains(":10001@8001 master ", ":7001@8001 slave ");
        node.ports = AdvertisedPorts.CLUSTER_PORT;

        for (String command : List.of("CLUSTER SHARDS", "CLUSTER NODES")) {
            assertThat(client.runInline(command)).contains(":10001").doesNotContain(":7001");
        }
        assertThat(client.runInline("CLUSTER SLOTS"))
                .containsPattern("127.0.0.1, :10001, \\w{40}], \\*\\[127.0.0.1, :7001, \\w{40}]]")
                .containsOnlyOnce(":7001, 0");
    }

    /** The plain connection sends exactly what a cluster client does. */
    @Test
    void redirectsOnlyOnTheClusterPortAndAppliesNoRedirectedWrite() throws IOException {
        Client plain = node.connect();
        Client optedOut = node.connectToClusterPort();
        assertThat(optedOut.runInline("CLIENT NO-REDIRECT ON")).isEqualTo("+OK");
        for (String key : keys) {
            assertThat(plain.runInline("SET " + key + " served")).isEqualTo("+OK");
        }

        setShare(0);

        for (String key : keys) {
            assertThat(client.runInline("SET " + key + " redirected"))
                    .matches("-MOVED " + computeSlot(key) + " 127.0.0.1:1000[12]");
            assertThat(plain.runInline("GET " + key)).isEqualTo("served");
            assertThat(optedOut.runInline("GET " + key)).isEqualTo("served");
        }
    }

    @Test
    void pushesTheSlotsThatAnIdleSubscriberMustSendElsewhere() throws IOException {
        Client plain = node.connect();
        for (Client connection : List.of(client, plain)) {
            connection.runInline("HELLO 3");
            assertThat(connection.runInline("CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none"))
                    .isEqualTo("+OK");
        }
        Client resp2 = node.connectToClusterPort();
        assertThat(resp2.runInline("CLIENT MAINT_NOTIFICATIONS ON")).isEqualTo("+OK");
        Map<String, BitSet> formerSlots = fetchSlotsByEndpoint(node);

        node.runOnControlLoop(() -> cluster.addMember(NodeState.NORMAL));
        String message = client.readReply();

        assertThat(message).matches(">\\[SMIGRATED, :\\d+, .*");
        Map<String, BitSet> expectedSlots = fetchSlotsByEndpoint(node);
        expectedSlots.remove("127.0.0.1:10000");
        expectedSlots.values().forEach(slots -> slots.and(formerSlots.get("127.0.0.1:10000")));
        expectedSlots.values().removeIf(BitSet::isEmpty);
        assertThat(Pattern.compile("\\[127.0.0.1:10000, ([\\d.:]+), ([\\d,-]+)]")
                        .matcher(message)
                        .results()
                        .collect(Collectors.toMap(move -> move.group(1), move -> parseRanges(move.group(2), ","))))
                .isNotEmpty()
                .isEqualTo(expectedSlots);
        for (Client connection : List.of(client, plain, resp2)) {
            assertThat(connection.runInline("PING")).isEqualTo("+PONG");
        }
    }

    @Test
    void stoppingNodePushesItsSlotsToAnIdleSubscriber() throws Exception {
        client.runInline("HELLO 3");
        assertThat(client.runInline("CLIENT MAINT_NOTIFICATIONS ON")).isEqualTo("+OK");

        node.server.redirectClusterClients(false);
        node.server.drain(Duration.ofSeconds(1));

        assertThat(client.readReply()).startsWith(">[SMIGRATED, ").contains(":10001, ", ":10002, ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MSET %s 2 %s 2", "DEL %s %s", "MGET %s %s"})
    void commandOnSeveralSlotsIsRefusedInThePipelineOfARedirect(String template) throws IOException {
        Client plain = node.connect();
        assertThat(plain.runInline("MSET %s 0 %s 0".formatted(keys.get(0), keys.get(1))))
                .isEqualTo("+OK");
        setShare(0);

        client.send("GET " + keys.get(0) + "\r\n" + template.formatted(keys.get(1), keys.get(0)) + "\r\n");

        assertThat(client.readReply()).startsWith("-MOVED ");
        assertThat(client.readReply()).startsWith("-NOTREADY ");
        assertThat(plain.runInline("MGET %s %s".formatted(keys.get(0), keys.get(1))))
                .isEqualTo("*[0, 0]");
    }

    /** The failure stands for an earlier fault, such as a pause. A node with a slow disk still serves all commands. */
    @Test
    void onlyAFailureSinceTheNodeGaveUpItsShareRedirectsAClientWithCommandsOnSeveralSlots() throws IOException {
        String failingRead = "MGET NOQUORUM " + keys.get(0);
        String pipeline = "GET %s\r\nEXISTS %s %s".formatted(keys.get(0), keys.get(0), keys.get(1));
        assertThat(client.runInline(failingRead)).startsWith("-NOQUORUM ");

        setShare(0);

        assertThat(client.runInline(pipeline)).isEqualTo("$-1");
        assertThat(client.readReply()).isEqualTo(":0");
        assertThat(client.runInline(failingRead)).startsWith("-NOQUORUM ");
        assertThat(client.runInline("GET " + keys.get(0))).startsWith("-MOVED ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"jedis", "node-redis"})
    void servesAPipelineOfALibraryThatThrowsOnARedirect(String library) throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME " + library)).isEqualTo("+OK");
        String key = shedLoad();

        for (int seconds = 0; seconds < 15; seconds++) {
            assertThat(client.runInline("EXISTS {%s}1\r\nEXISTS {%s}2".formatted(key, key)) + client.readReply())
                    .isEqualTo(":0:0");
            node.advanceClock(Duration.ofSeconds(1));
        }
    }

    /** A client that writes only large values has to learn the new map too. */
    @Test
    void redirectsASingleLargeCommandOfNodeRedis() throws IOException {
        assertThat(client.runInline("CLIENT SETINFO LIB-NAME node-redis")).isEqualTo("+OK");
        String command = TestServer.encodeCommand("SET", shedLoad(), "x".repeat(20_000));
        client.send(command);
        assertThat(client.readReply()).isEqualTo("+OK");
        node.advanceClock(Duration.ofSeconds(1));

        client.send(command);

        assertThat(client.readReply()).startsWith("-MOVED ");
    }

    @Test
    void servesAReadWhileALaterCommandIsArriving() throws IOException {
        String read = "EXISTS " + shedLoad();

        assertThat(client.runInline(read + "\r\n*3")).isEqualTo(":0");
        assertThat(node.connectToClusterPort().runInline(read)).startsWith("-MOVED ");
    }

    @Test
    void servesAConnectionOnlyWhileItReliesOnPipelineOrder() throws IOException {
        String key = shedLoad();

        assertThat(client.runInline("GET %s\r\nSET %s 1".formatted(key, key)) + client.readReply())
                .isEqualTo("$-1+OK");
        assertThat(client.runInline("GET " + key)).isEqualTo("1");
        node.advanceClock(Duration.ofSeconds(11));

        assertThat(client.runInline("GET " + key)).startsWith("-MOVED ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET %s", "MGET %s", "EXISTS %s", "SET %s 2", "DEL %s"})
    void laterCommandsOfEveryKeyOfARedirectedReadFollowIt(String template) throws IOException {
        String key = shedLoad();
        String secondKey = "{" + key + "}:second";
        String redirect = client.runInline("MGET %s %s".formatted(key, secondKey));

        assertThat(redirect).startsWith("-MOVED ");
        assertThat(client.runInline(template.formatted(key) + "\r\n" + template.formatted(secondKey)))
                .isEqualTo(redirect);
        assertThat(client.readReply()).isEqualTo(redirect);
    }

    /** A plain connection stands for the target. */
    @Test
    void writeOfASlotThatHasReturnedRunsAfterTheRedirectedOne() throws Exception {
        String key = keys.getFirst();
        setShare(0);
        node.stopClock();
        assertThat(client.runInline("SET " + key + " 1")).startsWith("-MOVED ");
        node.runOnControlLoop(() -> cluster.setSlotReport(0, new SlotReport(SlotReport.FULL_SHARE, List.of())));
        assertThat(findLocalKeys(node)).contains(key);
        node.advanceClock(Duration.ofMillis(900));

        client.send("SET " + key + " 2\r\n");
        Thread.sleep(200);
        Client target = node.connect();
        assertThat(target.runInline("SET " + key + " 1")).isEqualTo("+OK");
        node.advanceClock(Duration.ofSeconds(1));

        assertThat(client.readReply()).isEqualTo("+OK");
        assertThat(target.runInline("GET " + key)).isEqualTo("2");
    }

    /** Acts as ioredis does: it changes its map at the first redirect. A plain connection stands for the target. */
    @Test
    @ExpectedToFail("a library sends a new write ahead of one whose redirect it has not read yet")
    void newWriteFollowsTheRedirectedOnes() throws IOException {
        String key = keys.getFirst();
        Client target = node.connect();
        setShare(0);
        client.runInline("GET " + key);
        client.send("SET " + key + " 1\r\n");

        target.runInline("SET " + key + " 2");
        if (client.readReply().startsWith("-MOVED ")) {
            target.runInline("SET " + key + " 1");
        }

        assertThat(target.runInline("GET " + key)).isEqualTo("2");
    }

    /** The redirected write is still unread, and the client will repeat it at the former target. */
    @Test
    void laterWriteFollowsARedirectThatStaysUnread() throws Exception {
        String key = keys.getFirst();
        setShare(0);
        node.stopClock();
        assertThat(client.runInline("SET " + key + " 1")).startsWith("-MOVED ");
        setShare(SlotReport.FULL_SHARE);

        client.send("SET " + key + " 2\r\n");
        Thread.sleep(200);
        Client target = node.connect();
        assertThat(target.runInline("SET " + key + " 1")).isEqualTo("+OK");
        node.advanceClock(Duration.ofSeconds(1));

        assertThat(client.readReply()).isEqualTo("+OK");
        assertThat(target.runInline("GET " + key)).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redirectsNoCommandBetweenWatchAndExec(boolean stops) throws Exception {
        String key = keys.getFirst();
        assertThat(client.runInline("WATCH " + key)).isEqualTo("+OK");
        Future<?> drain = stops ? startDrain(node, false) : null;
        if (stops) {
            awaitRedirectOf(key);
        } else {
            setShare(0);
        }

        assertThat(client.runInline("GET " + key)).isEqualTo("$-1");
        assertThat(client.runInline("GET " + keys.get(1))).isEqualTo("$-1");
        assertThat(node.connect().runInline("SET " + key + " concurrent")).isEqualTo("+OK");
        assertThat(runBlock(key)).containsExactly("+OK", "+QUEUED", NULL_ARRAY);
        assertThat(client.runInline("WATCH " + key)).startsWith("-MOVED ");
        if (stops) {
            assertThat(drain).succeedsWithin(Duration.ofSeconds(10));
        }
    }

    /** A periodic reload would otherwise move the slot during one of the next transactions. */
    @Test
    void redirectsAWatchSoonAfterAJoinAndAbortsTheBlockBehindIt() throws IOException {
        for (String key : keys) {
            assertThat(client.runInline("WATCH " + key)).isEqualTo("+OK");
            assertThat(runBlock(key)).containsExactly("+OK", "+QUEUED", "*[+OK]");
        }
        node.runOnControlLoop(() -> cluster.addMember(NodeState.NORMAL));
        List<String> keptKeys = findLocalKeys(node);
        String key = keys.stream()
                .filter(candidate -> !keptKeys.contains(candidate))
                .findFirst()
                .orElseThrow();

        assertThat(client.runInline("WATCH " + key)).startsWith("-MOVED ");

        assertThat(runBlock(key).getLast()).startsWith("-EXECABORT ");
        assertThat(client.runInline("WATCH " + keptKeys.getFirst())).isEqualTo("+OK");
        assertThat(runBlock(keptKeys.getFirst())).containsExactly("+OK", "+QUEUED", "*[+OK]");
    }

    /** ioredis would repeat the whole pipeline, with the block that has run. */
    @Test
    void redirectsNoCommandBehindABlockThatRuns() throws Exception {
        node.server.redirectClusterClients(false);

        client.send("MULTI\r\nSET %s 1\r\nEXEC\r\nGET %s\r\n".formatted(keys.get(0), keys.get(1)));

        assertThat(List.of(client.readReply(), client.readReply(), client.readReply(), client.readReply()))
                .containsExactly("+OK", "+QUEUED", "*[+OK]", "$-1");
    }

    @Test
    void runsNoBlockBehindARedirectedCommand() throws IOException {
        String movedKey = shedLoad();
        String keptKey = findLocalKeys(node).getFirst();
        assertThat(client.runInline("GET " + movedKey)).startsWith("-MOVED ");

        client.send("GET %s\r\nMULTI\r\nSET %s 1\r\nEXEC\r\n".formatted(movedKey, keptKey));

        assertThat(List.of(client.readReply(), client.readReply(), client.readReply(), client.readReply()))
                .map(reply -> reply.split(" ", -1)[0])
                .containsExactly("-MOVED", "+OK", "-NOTREADY", "-EXECABORT");
    }

    @Test
    void redirectsNoBlockWhoseCommandsAreAwaitedOneByOne() throws IOException {
        setShare(0);

        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        assertThat(client.runInline("SET " + keys.getFirst() + " 1")).isEqualTo("+QUEUED");
        assertThat(client.runInline("EXEC")).isEqualTo("*[+OK]");
        assertThat(runBlock(keys.getFirst()).get(1)).startsWith("-MOVED ");
    }

    /** phpredis sends it, and after an error returns each reply for the next command. */
    @Test
    void acceptsOneDiscardAfterAFailedExec() throws IOException {
        assertThat(runBlock("NOQUORUM").getLast()).startsWith("-NOQUORUM ");

        assertThat(client.runInline("DISCARD")).isEqualTo("+OK");
        assertThat(client.runInline("DISCARD")).isEqualTo("-ERR DISCARD without MULTI");
    }

    /** Lettuce runs a transaction on the connection of one node, where a redirect is an error. */
    @Test
    void servesTheWatchOfALibraryThatKeepsItsConnection() throws IOException {
        client.runInline("CLIENT SETINFO LIB-NAME Lettuce");
        node.runOnControlLoop(() -> cluster.addMember(NodeState.NORMAL));
        fetchSlotsByEndpoint(node);

        for (String key : keys) {
            node.advanceClock(Duration.ofMillis(200));
            assertThat(client.runInline("WATCH " + key)).isEqualTo("+OK");
            assertThat(runBlock(key)).containsExactly("+OK", "+QUEUED", "*[+OK]");
        }
    }

    @Test
    void repeatedWatchFailsInsteadOfMovingToANodeWithoutTheFirst() throws IOException {
        String key = keys.getFirst();
        assertThat(client.runInline("WATCH " + key)).isEqualTo("+OK");
        setShare(0);

        assertThat(client.runInline("WATCH " + key)).startsWith("-NOTREADY ");

        assertThat(runBlock(key).getLast()).startsWith("-EXECABORT ");
        assertThat(client.runInline("WATCH " + key)).startsWith("-MOVED ");
    }

    /** The peers already send its slots elsewhere, while the node has not begun to redirect. */
    @Test
    void redirectsAWatchThatFollowsTheAnnouncementOfAStop() throws Exception {
        Future<?> drain = startDrain(node, false);
        Thread.sleep(200);

        assertThat(client.runInline("WATCH " + keys.getFirst())).startsWith("-MOVED ");
        assertThat(drain).succeedsWithin(Duration.ofSeconds(10));
    }

    @Test
    void stoppingNodeWaitsForAnIdleWatch() throws Exception {
        assertThat(client.runInline("WATCH " + keys.getFirst())).isEqualTo("+OK");

        Future<?> drain = startDrain(node, false);
        Thread.sleep(Duration.ofMillis(2500));

        assertThat(drain).isNotDone();
        assertThat(runBlock(keys.getFirst())).containsExactly("+OK", "+QUEUED", "*[+OK]");
        assertThat(drain).succeedsWithin(Duration.ofSeconds(5));
    }

    @Test
    void pushesTheMapOnlyAfterAWatchHasEnded() throws IOException {
        client.runInline("HELLO 3");
        assertThat(client.runInline("CLIENT MAINT_NOTIFICATIONS ON")).isEqualTo("+OK");
        assertThat(client.runInline("WATCH " + keys.getFirst())).isEqualTo("+OK");

        setShare(0);
        fetchSlotsByEndpoint(node);

        assertThat(runBlock(keys.getFirst())).containsExactly("+OK", "+QUEUED", "*[+OK]");
        assertThat(client.readReply()).startsWith(">[SMIGRATED, ");
    }

    /** Spring routes by a fresh map, but takes its connections from the pools of Jedis, which follow an older one. */
    @Test
    @ExpectedToFail("a Jedis client that misroutes less than a command per 3 s never reloads its map")
    void redirectsALightlyLoadedJedisClientAfterAJoin() throws IOException {
        client.runInline("CLIENT SETINFO LIB-NAME jedis");
        node.runOnControlLoop(() -> cluster.addMember(NodeState.NORMAL));
        List<String> keptKeys = findLocalKeys(node);
        String key = keys.stream()
                .filter(candidate -> !keptKeys.contains(candidate))
                .findFirst()
                .orElseThrow();
        for (int count = 0; count < 15; count++) {
            client.runInline("GET " + key);
            node.advanceClock(Duration.ofSeconds(4));
        }

        assertThat(client.runInline("GET " + key)).startsWith("-MOVED ");
    }

    /** The test's service fails this key for lack of a quorum. */
    @Test
    @ExpectedToFail("phpredis returns false for this code of Redis Sentinel, as for an absent key")
    void failsAReadWithACodeForWhichPhpredisThrows() throws IOException {
        assertThat(node.connect().runInline("GET NOQUORUM")).startsWith("-").doesNotStartWith("-NOQUORUM");
    }

    /** Acts as ioredis does after a periodic reload. A second connection stands for the new node of the slot. */
    @Test
    @ExpectedToFail("a library that reloads its map between WATCH and EXEC runs the block without the watch")
    void blockFailsAfterItsLibraryHasMovedItToAnotherConnection() throws IOException {
        String key = keys.getFirst();
        client.runInline("WATCH " + key);
        node.connect().runInline("SET " + key + " concurrent");

        client = node.connectToClusterPort();

        assertThat(runBlock(key).getLast()).isEqualTo(NULL_ARRAY);
    }

    /** node-redis sends nothing after a command of 16 KiB until its socket has drained. It usually subscribes instead. */
    @Test
    @ExpectedToFail(value = "the first command looks like a plain call", withExceptions = AssertionError.class)
    void neverRedirectsAnExplicitPipelineOfNodeRedisThatArrivesInParts() throws Exception {
        client.runInline("CLIENT SETINFO LIB-NAME node-redis");
        node.server.redirectClusterClients(false);

        client.send(TestServer.encodeCommand("SET", keys.getFirst(), "x".repeat(20_000)));

        assertThat(client.readReply()).isEqualTo("+OK");
    }

    @Test
    void stoppingNodeRedirectsTheWritesOfClusterClientsOnly() throws Exception {
        Client sequential = node.connectToClusterPort();
        String write = "SET " + keys.getFirst() + " 1";

        node.server.redirectClusterClients(false);

        for (String key : keys) {
            assertThat(sequential.runInline("SET " + key + " 1")).startsWith("-MOVED ");
        }
        assertThat(sequential.runInline(write + "\r\n" + write)).startsWith("-MOVED ");
        assertThat(sequential.readReply()).startsWith("-MOVED ");
        assertThat(client.runInline(write + "\r\n" + write) + client.readReply())
                .isEqualTo("+OK+OK");
        node.advanceClock(Duration.ofSeconds(1));
        assertThat(client.runInline(write + "\r\n" + write)).startsWith("-MOVED ");
        assertThat(client.readReply()).startsWith("-MOVED ");
        assertThat(node.connect().runInline(write)).isEqualTo("+OK");
    }

    /** A redirected write would fail the next command on several slots that has its key. */
    @Test
    void stoppingNodeAwaitsThePeriodicReloadOfAClientThatPipelinesCommandsOnSeveralSlots() throws Exception {
        String pipeline = "EXISTS %s %s\r\nSET %s 1".formatted(keys.get(0), keys.get(1), keys.get(2));
        long startNanos = System.nanoTime();
        Future<?> drain = startDrain(node, false);

        do {
            Thread.sleep(20);
            assertThat(drain).isNotDone();
            assertThat(client.runInline(pipeline)).isEqualTo(":0");
        } while (client.readReply().equals("+OK"));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
        assertThat(client.runInline("GET " + keys.get(2))).startsWith("-MOVED ");
        assertThat(drain).succeedsWithin(Duration.ofSeconds(5));
    }

    @Test
    void leaverWaitsUntilAnIdleClusterClientDisconnects() throws Exception {
        assertThat(node.connect().runInline("GET " + keys.getFirst())).isEqualTo("$-1");

        Future<?> drain = startDrain(node, true);
        Thread.sleep(Duration.ofSeconds(3));

        assertThat(drain).isNotDone();
        assertThat(client.runInline("GET " + keys.getFirst())).startsWith("-MOVED ");
        client.socket.close();
        assertThat(drain).succeedsWithin(Duration.ofSeconds(3));
    }

    @Test
    void restartDoesNotWaitForAnIdleClusterClient() throws Exception {
        client.runInline("PING");

        assertThat(startDrain(node, false)).succeedsWithin(Duration.ofSeconds(5));
    }

    @Test
    @ExpectedToFail(
            "a cluster client without a subscription that is idle during a stop learns of it only from a closed connection")
    void idleClusterClientIsRedirectedAfterAStop() throws Exception {

        node.server.redirectClusterClients(false);
        node.server.drain(Duration.ofSeconds(1));

        assertThat(client.runInline("GET " + keys.getFirst())).startsWith("-MOVED ");
    }

    /** Pipelines a block that sets {@code key}, and returns its three replies. */
    private List<String> runBlock(String key) throws IOException {
        return List.of(
                client.runInline("MULTI\r\nSET %s derived\r\nEXEC".formatted(key)),
                client.readReply(),
                client.readReply());
    }

    private void awaitRedirectOf(String key) throws Exception {
        Client observer = node.connectToClusterPort();
        while (!observer.runInline("GET " + key).startsWith("-MOVED ")) {
            Thread.sleep(20);
        }
    }

    /** Changes the share of the node, and lets its map settle. */
    private void setShare(int share) throws IOException {
        node.runOnControlLoop(() -> cluster.setSlotReport(0, new SlotReport(share, List.of())));
        fetchSlotsByEndpoint(node);
        node.advanceClock(Duration.ofSeconds(5));
    }

    /** Halves the share of the node, stops its clock, and returns a key that it has given up. */
    private String shedLoad() throws IOException {
        setShare(SlotReport.FULL_SHARE / 2);
        node.stopClock();
        List<String> keptKeys = findLocalKeys(node);
        return keys.stream().filter(key -> !keptKeys.contains(key)).findFirst().orElseThrow();
    }

    private static Future<?> startDrain(TestServer node, boolean awaitIdleClients) {
        var drain = new FutureTask<>(() -> {
            node.server.redirectClusterClients(awaitIdleClients);
            return null;
        });
        Thread.ofVirtual().start(drain);
        return drain;
    }

    static List<String> findLocalKeys(TestServer node) throws IOException {
        BitSet slots = fetchSlotsByEndpoint(node).get("127.0.0.1:10000");
        return IntStream.range(0, SAMPLE_KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .filter(key -> slots.get(computeSlot(key)))
                .toList();
    }

    private static Map<String, BitSet> fetchSlotsByEndpoint(TestServer node) throws IOException {
        return node.connect()
                .runInline("CLUSTER NODES")
                .lines()
                .collect(Collectors.toMap(
                        line -> line.split("[ @]", -1)[1],
                        line -> parseRanges(line.replaceFirst(".* connected ?", ""), " ")));
    }

    private static BitSet parseRanges(String ranges, String separator) {
        BitSet slots = new BitSet();
        for (String run : ranges.isEmpty() ? new String[0] : ranges.split(separator, -1)) {
            String[] bounds = run.split("-", -1);
            slots.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
        return slots;
    }

    private static int computeSlot(String key) {
        return KeyTokens.getSlot(Key.of(key).getToken());
    }
}
