package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.net.BindException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RespServerTest {
    private TestServer server;

    private Client startAndConnect(RespSettings settings) throws IOException {
        server = new TestServer(settings);
        server.startServing(new TestClusterView(3));
        return server.connect();
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void answersAPipelineThatIsSentWholeBeforeAnyReplyIsRead() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        String padding = "x".repeat(1000);
        int pairCount = 20_000;
        client.send(IntStream.range(0, pairCount)
                .mapToObj(index -> encodeCommand("SET", "key" + index % 7, index + padding)
                        + encodeCommand("GET", "key" + index % 7))
                .collect(Collectors.joining()));
        client.socket.shutdownOutput();
        for (int index = 0; index < pairCount; index++) {
            assertThat(client.readReply() + client.readReply()).isEqualTo("+OK" + index + padding);
        }
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void scanOfAHashTagReadsOnlyItsSlot() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        for (int index = 0; index < 100; index++) {
            client.runInline("SET depot:{%d}:vehicle value".formatted(index));
        }

        assertThat(client.runInline("SCAN 0 MATCH depot:{7}* COUNT 5")).isEqualTo("*[0, *[depot:{7}:vehicle]]");
        assertThat(client.runInline("SCAN 18446744073709551615 MATCH depot:{7}*"))
                .isEqualTo("*[0, *[]]");
        assertThat(client.runInline("SCAN 0 MATCH *{7}* COUNT 5")).doesNotStartWith("*[0,");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void scanIsCompleteForAClientThatReadsItsCursorAsADouble(int count) throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        List<String> keys = storeScannedKeys(client);

        assertThat(scanKeys(client, count, cursor -> Long.toString((long) Double.parseDouble(cursor))))
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void scanFromBeforeLevel6ContinuesAfterTheRaise() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        List<String> keys = storeScannedKeys(client);
        server.service.featureLevel = FeatureLevel.LEVEL_5;
        List<String> cursors = new ArrayList<>();

        List<String> found = scanKeys(client, 20, cursor -> {
            cursors.add(cursor);
            server.service.featureLevel = FeatureLevel.LEVEL_6;
            return cursor;
        });

        assertThat(found).containsExactlyInAnyOrderElementsOf(keys);
        // Release 0.7.0 continues at the token that has this distance from the start of the ring.
        assertThat(Long.parseUnsignedLong(cursors.getFirst()) ^ Long.MIN_VALUE)
                .isEqualTo(KeyTokens.computeToken(found.get(19).getBytes(StandardCharsets.UTF_8)) + 1);
    }

    @Test
    void serverBelowLevel6ReadsASmallCursorAsRelease7Does() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        client.runInline("SET vehicle value");
        server.service.featureLevel = FeatureLevel.LEVEL_5;

        assertThat(client.runInline("SCAN " + ((1L << 44) - 1))).isEqualTo("*[0, *[vehicle]]");
    }

    @Test
    @ExpectedToFail(
            value = "below level 6 a small cursor may be of release 0.7.0, so the scan starts again",
            withExceptions = AssertionError.class)
    void serverThatHasNotLearnedLevel6ContinuesAShortCursor() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        List<String> keys = storeScannedKeys(client);

        List<String> found = scanKeys(client, 20, cursor -> {
            server.service.featureLevel = FeatureLevel.LEVEL_5;
            return cursor;
        });

        assertThat(found).containsExactlyInAnyOrderElementsOf(keys);
    }

    private static List<String> storeScannedKeys(Client client) throws IOException {
        List<String> keys = IntStream.range(0, 200)
                .mapToObj(index -> (index % 2 == 0 ? "{depot}" : "key") + index)
                .toList();
        for (String key : keys) {
            client.runInline("SET %s value".formatted(key));
        }
        return keys;
    }

    private static List<String> scanKeys(Client client, int count, UnaryOperator<String> cursorCopier)
            throws IOException {
        List<String> keys = new ArrayList<>();
        String cursor = "0";
        for (int pageCount = 0; pageCount == 0 || (!cursor.equals("0") && pageCount < 1000); pageCount++) {
            List<String> words = Pattern.compile("[^*\\[\\], ]+")
                    .matcher(client.runInline("SCAN %s COUNT %d".formatted(cursor, count)))
                    .results()
                    .map(MatchResult::group)
                    .toList();
            cursor = cursorCopier.apply(words.getFirst());
            keys.addAll(words.subList(1, words.size()));
        }
        return keys;
    }

    @Test
    void protocolChangeAffectsOnlyLaterReplies() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("GET a\r\nHELLO 3\r\nGET a")).isEqualTo("$-1");
        assertThat(client.readReply()).startsWith("%[server, redis").contains("proto, :3");
        assertThat(client.readReply()).isEqualTo("_");
    }

    @Test
    void commandsAfterALargeMultiKeyCommandSeeAllOfIt() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        String pairs = IntStream.range(0, 3000)
                .mapToObj(index -> " k" + index + " v" + index)
                .collect(Collectors.joining());
        assertThat(client.runInline("MSET" + pairs + "\r\nMGET k2999 none k0\r\nDEL" + pairs + "\r\nEXISTS k2999"))
                .isEqualTo("+OK");
        assertThat(List.of(client.readReply(), client.readReply(), client.readReply()))
                .containsExactly("*[v2999, $-1, v0]", ":3000", ":0");
    }

    @Test
    void errorCodeSaysWhetherAWriteMayBeApplied() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SET NOQUORUM v"))
                .startsWith("-NOQUORUM ")
                .endsWith("this attempt was not applied");
        assertThat(client.runInline("SET UNCERTAIN v")).startsWith("-UNCERTAIN ");
        assertThat(client.runInline("MSET OVERLOADED v a v")).startsWith("-OVERLOADED ");
        assertThat(client.runInline("GET a")).isEqualTo("$-1");
        assertThat(client.runInline("MSET a v OVERLOADED v")).startsWith("-UNCERTAIN ");
        assertThat(client.runInline("MGET a NOQUORUM")).startsWith("-NOQUORUM ");
    }

    @Test
    void nestedMultiDoesNotAbortTheBlock() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        assertThat(client.runInline("MULTI")).isEqualTo("-ERR MULTI calls can not be nested");
        assertThat(client.runInline("EXEC")).isEqualTo("*[]");
    }

    @Test
    void refusesACursorWithAnythingButAsciiDigits() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SCAN " + "0".repeat(130) + "x")).isEqualTo("-ERR invalid cursor");
        // This is an Arabic-Indic zero in UTF-8.
        assertThat(client.runInline("SCAN \"\\xd9\\xa0\"")).isEqualTo("-ERR invalid cursor");
    }

    @Test
    void runsNoCommandOfABlockWithARefusedOne() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        Map<String, String> errorsByCommand = Map.of(
                "SET b 1",
                "must use a single key",
                "DEL a b",
                "must use a single key",
                "PING",
                "PING is not supported in a MULTI block",
                "SCAN 0",
                "SCAN is not supported in a MULTI block",
                "SETNEWER a 1 v",
                "SETNEWER is not supported in a MULTI block",
                "APPEND a " + "v".repeat(65_300),
                "must have at most 65536 bytes");
        for (Map.Entry<String, String> entry : errorsByCommand.entrySet()) {
            assertThat(client.runInline("MULTI")).isEqualTo("+OK");
            assertThat(client.runInline("SET a 1")).isEqualTo("+QUEUED");
            assertThat(client.runInline(entry.getKey())).startsWith("-ERR ").contains(entry.getValue());
            assertThat(client.runInline("EXEC")).startsWith("-EXECABORT ");
            assertThat(client.runInline("GET a")).isEqualTo("$-1");
        }
    }

    @Test
    void limitOfABlockCountsOnlyItsArguments() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        // Each command counts 128 + 2 * 32 + 5 bytes.
        for (int count = 0; count < 65_536 / 197; count++) {
            assertThat(client.runInline("INCR a")).isEqualTo("+QUEUED");
        }
        assertThat(client.runInline("INCR a")).endsWith("must have at most 65536 bytes, got 65601");
    }

    @Test
    void runsNoBlockWhoseWatchHasFailed() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("WATCH a b")).contains("must use a single key");
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        assertThat(client.runInline("SET a 1")).isEqualTo("+QUEUED");
        assertThat(client.runInline("EXEC")).startsWith("-EXECABORT ");

        assertThat(client.runInline("WATCH NOQUORUM")).startsWith("-NOQUORUM ");
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        assertThat(client.runInline("SET NOQUORUM 1")).isEqualTo("+QUEUED");
        assertThat(client.runInline("EXEC"))
                .isEqualTo("-EXECABORT Transaction discarded because its WATCH has failed.");
    }

    /** A pool hands the connection to its next user without UNWATCH. */
    @ParameterizedTest
    @ValueSource(strings = {"WATCH NOQUORUM", "WATCH b c"})
    void failedWatchAffectsNoLaterTransaction(String failingWatch) throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline(failingWatch)).startsWith("-");
        assertThat(client.runInline("WATCH a a")).isEqualTo("+OK");
        assertThat(runBlock(client, "a")).isEqualTo("*[+OK]");

        assertThat(client.runInline(failingWatch)).startsWith("-");
        server.advanceClock(Duration.ofSeconds(6));
        assertThat(runBlock(client, "a")).isEqualTo("*[+OK]");
    }

    @Test
    void failedWatchLastsForACallerThatReadsItsKey() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("WATCH NOQUORUM")).startsWith("-NOQUORUM ");
        assertThat(runBlock(client, "a")).isEqualTo("*[+OK]");

        assertThat(client.runInline("WATCH NOQUORUM")).startsWith("-NOQUORUM ");
        assertThat(client.runInline("GET NOQUORUM")).startsWith("-NOQUORUM ");
        server.advanceClock(Duration.ofSeconds(6));
        assertThat(runBlock(client, "NOQUORUM")).startsWith("-EXECABORT ");
    }

    private static String runBlock(Client client, String key) throws IOException {
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        assertThat(client.runInline("SET " + key + " 1")).isEqualTo("+QUEUED");
        return client.runInline("EXEC");
    }

    @Test
    void refusesAScriptAsAKnownCommand() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("EVAL x 0")).isEqualTo("-ERR EVAL is not supported");
        assertThat(client.runInline("EVALSHA x 1 a")).isEqualTo("-ERR EVALSHA is not supported");
    }

    @Test
    void parsesTheConditionsThatRedis7Lacks() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SET a 1 IFNE 1")).isEqualTo("+OK");
        assertThat(client.runInline("SET a 2 IFNE 1")).isEqualTo("$-1");
        assertThat(client.runInline("DELEX a IFEQ 2")).isEqualTo(":0");
        assertThat(client.runInline("DELEX a IFNE 1")).isEqualTo(":0");
        assertThat(client.runInline("DELEX a IFDEQ 1")).startsWith("-ERR the condition must be IFEQ or IFNE");
        assertThat(client.runInline("DELEX a IFEQ")).startsWith("-ERR wrong number of arguments");
        assertThat(client.runInline("DELEX a IFEQ 1")).isEqualTo(":1");
    }

    @Test
    void getDelOfAnAbsentKeyStoresATombstone() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);

        assertThat(client.runInline("GETDEL absent")).isEqualTo("$-1");

        assertThat(server.service.changeCount).hasValue(1);
    }

    @Test
    void keysBeyondItsBoundIsRefused() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        for (int command = 0; command < 10; command++) {
            String format = " " + command + ":%d v";
            assertThat(client.runInline(IntStream.range(0, 5100)
                            .mapToObj(format::formatted)
                            .collect(Collectors.joining("", "MSET", ""))))
                    .isEqualTo("+OK");
        }
        assertThat(client.runInline("KEYS none*")).startsWith("-ERR KEYS examines at most 50000 records");
        assertThat(client.runInline("KEYS {tag}*")).isEqualTo("*[]");
    }

    @Test
    void timeToLiveUsesTheTimeOfItsRead() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SET a v EX 10")).isEqualTo("+OK");

        server.clusterTimeUnknown = true;

        assertThat(client.runInline("PTTL a")).isEqualTo(":10000");
    }

    @Test
    void reportsExpiryAndEventTime() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SETNEWER a 1234 v EX 10")).isEqualTo("+OK");
        assertThat(client.runInline("GETRECORD a")).isEqualTo("*[v, :%d, :1234]", TestServer.NOW_MILLIS + 10_000);
        assertThat(client.runInline("PTTL a")).isEqualTo(":10000");
        assertThat(client.runInline("SET a w")).isEqualTo("+OK");
        assertThat(client.runInline("GETRECORD a")).isEqualTo("*[w, :-1, :-1]");
        assertThat(client.runInline("CONFIG GET max-event-*")).isEqualTo("*[max-event-time-lead-ms, 7000]");
        assertThat(client.runInline("TIME")).startsWith("*[%d, ".formatted(TestServer.NOW_MILLIS / 1000));
    }

    @Test
    void setWithAnEventTimeStoresAReport() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        for (String options : List.of("EVENTTIME 1234 EX 10", "px 10000 eventtime 1234")) {
            assertThat(client.runInline("SET a v " + options)).isEqualTo("+OK");
            assertThat(client.runInline("GETRECORD a")).isEqualTo("*[v, :%d, :1234]", TestServer.NOW_MILLIS + 10_000);
            assertThat(client.runInline("DEL a")).isEqualTo(":1");
        }
        assertThat(client.runInline("SET a v EVENTTIME")).isEqualTo("-ERR syntax error");
        assertThat(client.runInline("SET a v EVENTTIME now")).startsWith("-ERR value is not an integer");
        assertThat(client.runInline("SETNEWER a 1 v EVENTTIME 2")).isEqualTo("-ERR syntax error");
        assertThat(client.runInline("GET a")).isEqualTo("$-1");
    }

    @ParameterizedTest
    @CsvSource({
        "SET a v NX EVENTTIME 1, NX",
        "SET a v EVENTTIME 1 xx, XX",
        "SET a v IFEQ old EVENTTIME 1, IFEQ",
        "SETNEWER a 1 v GET, GET",
        "RESTOREREPORT a 1 v KEEPTTL, KEEPTTL"
    })
    void refusesAReportWithAConditionalOption(String command, String option) throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline(command))
                .startsWith("-ERR the option %s cannot be combined with an event time".formatted(option));
        assertThat(server.service.requestCount).hasValue(0);
    }

    /** Redis 7 lacks the option. The expected replies are those of Valkey. */
    @Test
    void setIfEqualComparesTheWholeValue() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("SET a v IFEQ ''")).isEqualTo("$-1");
        assertThat(client.runInline("SET a nx EX 10")).isEqualTo("+OK");
        assertThat(client.runInline("SET a v IFEQ n")).isEqualTo("$-1");
        assertThat(client.runInline("SET a v IFEQ NX GET")).isEqualTo("nx");
        assertThat(client.runInline("SET a get ifeq nx KEEPTTL")).isEqualTo("+OK");
        assertThat(client.runInline("TTL a")).isEqualTo(":10");
        assertThat(client.runInline("SET a last GET IFEQ get PX 500")).isEqualTo("get");
        for (String options : List.of("IFEQ", "IFEQ last NX", "XX IFEQ last", "IFEQ last IFEQ last")) {
            assertThat(client.runInline("SET a v " + options)).isEqualTo("-ERR syntax error");
        }
        assertThat(client.runInline("GETRECORD a")).isEqualTo("*[last, :%d, :-1]", TestServer.NOW_MILLIS + 500);
    }

    @ParameterizedTest
    @CsvSource({
        "append, 3",
        "incr, 2",
        "decr, 2",
        "incrby, 3",
        "decrby, 3",
        "setnx, 3",
        "getset, 3",
        "reseteventtime, 2"
    })
    void describesAConditionalCommandAsAWriteOfItsFirstArgument(String name, int arity) throws IOException {
        assertThat(startAndConnect(RespSettings.DEFAULT).runInline("COMMAND INFO " + name))
                .startsWith("*[*[%s, :%d, *[+write], :1, :1, :1, ".formatted(name, arity));
    }

    @Test
    void scanSeesEarlierPipelinedWrites() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("MSET car:1 v bus:1 v\r\nSCAN 0 MATCH c[a-c]?:*\r\nPING"))
                .isEqualTo("+OK");
        assertThat(client.readReply()).isEqualTo("*[0, *[car:1]]");
        assertThat(client.readReply()).isEqualTo("+PONG");
    }

    @Test
    void dataAndAdministrationNeedSeparatePasswords() throws IOException {
        Client client = startAndConnect(new RespSettings(
                () -> new Passwords(List.of(), List.of("data-password"), List.of("admin-password")),
                10,
                1 << 20,
                Duration.ofSeconds(1)));
        assertThat(client.runInline("GET a")).startsWith("-NOAUTH ");
        assertThat(client.runInline("TESSALINE status")).startsWith("-NOAUTH ");
        assertThat(client.runInline("AUTH admin data-password")).startsWith("-WRONGPASS ");
        assertThat(client.runInline("HELLO 2 AUTH default data-password")).startsWith("*[server");
        assertThat(client.runInline("GET a")).isEqualTo("$-1");
        assertThat(client.runInline("TESSALINE status")).startsWith("-NOPERM ");
        assertThat(client.runInline("AUTH admin admin-password")).isEqualTo("+OK");
        assertThat(client.runInline("TESSALINE status")).isEqualTo("status");
        assertThat(server.connect().runInline("*2\r\n$1000000"))
                .isEqualTo("-ERR Protocol error: unauthenticated bulk length");
    }

    @Test
    void refusesAKeyInTheFormOfAReservation() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        String key = "\0tessaline-reservation{" + "x".repeat(20);
        for (String command : List.of(
                encodeCommand("SET", key, "v"),
                encodeCommand("MSET", "a", "v", key, "v"),
                encodeCommand("INCR", key),
                encodeCommand("IMPORTRECORD", key, "", "v", "-1", "-1"))) {
            assertThat(client.runInline(command.stripTrailing())).endsWith("which is reserved");
        }
        assertThat(client.runInline(encodeCommand("GET", key).stripTrailing())).isEqualTo("$-1");
        assertThat(client.runInline(encodeCommand("DEL", key).stripTrailing())).isEqualTo(":0");
        assertThat(client.runInline(encodeCommand("SET", key + "x", "v").stripTrailing()))
                .isEqualTo("+OK");
    }

    @Test
    void refusesAnOversizedValueBeforeItArrivesAndKeepsTheConnection() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        String largest = "x".repeat(VersionedValue.MAX_VALUE_BYTES);
        assertThat(client.runInline("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$8388609"))
                .isEqualTo("-ERR value must be at most 8388608 bytes, got 8388609");
        assertThat(client.runInline(largest + "x\r\nGET " + "k".repeat(4097)))
                .isEqualTo("-ERR key must be at most 4096 bytes, got 4097");
        assertThat(client.runInline(encodeCommand("SET", "a", largest) + "GET a"))
                .isEqualTo("+OK");
        assertThat(client.readReply()).isEqualTo(largest);
    }

    @Test
    void refusesForGoodACommandThatCouldNeverFit() throws IOException {
        Client client = startAndConnect(TestServer.createSettings(10, 1 << 20));
        assertThat(client.runInline(encodeCommand("SET", "a", "x".repeat(100_000))))
                .isEqualTo("+OK");

        assertThat(client.runInline("MGET" + " a".repeat(100))).startsWith("-ERR reply must be at most 1048576 bytes");
        assertThat(client.runInline("INFO" + " a".repeat(2000)))
                .isEqualTo("-ERR 'info' must have at most 1024 arguments, got 2001");
        assertThat(client.runInline("MGET" + " a".repeat(9))).hasSizeGreaterThan(900_000);
    }

    @Test
    void closesAfterNestedInputOrHttp() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline("*1\r\n".repeat(100))).isEqualTo("-ERR Protocol error: expected '$', got '*'");
        assertThat(client.isClosedByServer()).isTrue();
        Client browser = server.connect();
        assertThat(browser.runInline("POST / HTTP/1.1\r\n\r\nSET a forged")).contains("HTTP");
        assertThat(browser.isClosedByServer()).isTrue();
        assertThat(server.connect().runInline("GET a")).isEqualTo("$-1");
    }

    @Test
    void quotedClientTextCannotForgeAReply() throws IOException {
        Client client = startAndConnect(RespSettings.DEFAULT);
        assertThat(client.runInline(encodeCommand("x\r\n+OK") + "PING")).startsWith("-ERR unknown command 'x  +OK'");
        assertThat(client.readReply()).isEqualTo("+PONG");
    }

    @Test
    @Tag("slow")
    void clientThatNeverReadsIsThrottledAndThenDisconnected() throws IOException {
        Client client = startAndConnect(TestServer.createSettings(10, 4 << 20));
        assertThat(client.runInline(encodeCommand("SET", "a", "x".repeat(100_000))))
                .isEqualTo("+OK");
        String reads = "GET a\r\n".repeat(10_000);
        // Refused input is discarded as fast as it arrives, so no amount of it is sure to outlast the stall checks.
        long endNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        assertThatThrownBy(() -> {
                    while (System.nanoTime() - endNanos < 0) {
                        client.send(reads);
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(server.service.requestCount).hasValueLessThan(500_000);
        assertThat(server.connect().runInline("GET a")).hasSize(100_000);
    }

    @Test
    void refusesConnectionsBeyondTheLimit() throws IOException {
        assertThat(startAndConnect(TestServer.createSettings(1, 1 << 20)).runInline("PING"))
                .isEqualTo("+PONG");
        assertThat(server.connect().readReply()).isEqualTo("-ERR max number of clients reached");
    }

    @Test
    void drainAnswersCommandsInProgress() throws Exception {
        Client client = startAndConnect(RespSettings.DEFAULT);
        Client idleClient = server.connect();
        assertThat(idleClient.runInline("PING")).isEqualTo("+PONG");
        client.send("SET blocked v\r\n");
        server.service.blockedRequestArrived.await();
        CompletableFuture<Void> drained = CompletableFuture.runAsync(() -> server.server.drain(Duration.ofSeconds(30)));
        assertThat(idleClient.isClosedByServer()).isTrue();
        assertThat(drained).isNotDone();
        server.service.releaseBlocked();
        assertThat(client.readReply()).isEqualTo("+OK");
        assertThat(client.isClosedByServer()).isTrue();
        drained.join();
    }

    @Test
    void drainAnswersCommandsThatHaveArrivedButNotStarted() throws Exception {
        int commandCount = 1100;
        Client client = startAndConnect(RespSettings.DEFAULT);
        Client idleClient = server.connect();
        client.send("SET blocked v\r\n" + "PING\r\n".repeat(commandCount));
        server.service.blockedRequestArrived.await();
        assertThat(idleClient.runInline("PING")).isEqualTo("+PONG");

        CompletableFuture<Void> drained = CompletableFuture.runAsync(() -> server.server.drain(Duration.ofSeconds(30)));
        assertThat(idleClient.isClosedByServer()).isTrue();
        server.service.releaseBlocked();

        assertThat(client.readReply()).isEqualTo("+OK");
        for (int index = 0; index < commandCount; index++) {
            assertThat(client.readReply()).isEqualTo("+PONG");
        }
        drained.join();
    }

    @Test
    void explainsThatTheNodeHasNoClusterYet() throws IOException {
        server = new TestServer(new RespSettings(() -> Passwords.NONE, 10, 1 << 20, Duration.ofMillis(50)));
        Client client = server.connect();
        for (String command : List.of("GET a", "SET a v", "DEL a", "SCAN 0", "CLUSTER SLOTS")) {
            assertThat(client.runInline(command)).startsWith("-NOTREADY ").contains("tessaline init");
        }
        assertThat(client.runInline("TESSALINE init")).isEqualTo("init");
        assertThatThrownBy(() -> server.server.bind(server.address))
                .isInstanceOf(BindException.class)
                .hasMessageContaining(":" + server.address.getPort());
    }

    @Test
    void slotHintsGiveNoSlotToANodeThatIsDownOrHoldsNothing() throws IOException {
        TestClusterView cluster = new TestClusterView(4);
        cluster.markDown(3);
        cluster.addMember(NodeState.JOINING);
        cluster.addMember(NodeState.LEAVING);
        server = new TestServer(RespSettings.DEFAULT);
        server.startServing(cluster);
        List<String> lines = server.connect().runInline("CLUSTER NODES").lines().toList();
        assertThat(lines).noneMatch(line -> line.contains(":10003@"));
        assertThat(listPortsWithSlots()).containsExactly("10000", "10001", "10002");
        assertThat(lines.getFirst())
                .containsPattern("^[0-9a-f]{40} 127.0.0.1:10000@8000 myself,master - 0 0 0 connected \\d");
    }

    @Test
    void slotHintsGiveNoSlotToAPeerWithoutAShare() throws IOException {
        TestClusterView cluster = new TestClusterView(3);
        server = new TestServer(RespSettings.DEFAULT);
        server.startServing(cluster);
        server.runOnControlLoop(() -> cluster.setSlotReport(1, SlotReport.of(0, RangeSet.EMPTY)));
        assertThat(listPortsWithSlots()).containsExactly("10000", "10002");
    }

    @Test
    void slotHintsOfANodeThatIsCutOffNameAllItsPeers() throws IOException {
        TestClusterView cluster = new TestClusterView(6);
        cluster.setSlotReport(0, SlotReport.of(0, RangeSet.EMPTY));
        server = new TestServer(RespSettings.DEFAULT);
        server.startServing(cluster);

        server.disconnectedPeers =
                Set.copyOf(cluster.getMembers().stream().map(Member::address).toList());
        assertThat(listPortsWithSlots()).containsExactly("10001", "10002", "10003", "10004", "10005");
    }

    private List<String> listPortsWithSlots() throws IOException {
        return server.connect()
                .runInline("CLUSTER NODES")
                .lines()
                .filter(line -> !line.endsWith("connected"))
                .map(line -> line.split("[:@]", -1)[1])
                .toList();
    }

    @Test
    void onlyCommandsThatWaitedBehindATimeoutHaveAShorterOne() throws Exception {
        Client client = startAndConnect(RespSettings.DEFAULT);
        client.send("MGET" + " blocked".repeat(1000) + "\r\nGET waiting\r\n");
        server.service.blockedRequestArrived.await();

        server.service.blockedFailure = RequestException.Kind.NOQUORUM;
        assertThat(server.connect().runInline("PING")).isEqualTo("+PONG");
        server.advanceClock(Duration.ofHours(1));
        long timeoutNanos = server.getTimeNanos();
        server.service.releaseBlocked();

        assertThat(client.readReply()).startsWith("-NOQUORUM ");
        assertThat(client.readReply() + client.runInline("GET later")).isEqualTo("$-1$-1");
        assertThat(server.service.deadlinesByKey.get("waiting")).isLessThan(timeoutNanos);
        assertThat(server.service.deadlinesByKey.get("later"))
                .isGreaterThan(
                        timeoutNanos + RespSettings.DEFAULT.requestTimeout().toNanos());
    }

    @Test
    void commandsWaitInOrderForANodeThatIsAboutToServe() throws IOException {
        server = new TestServer(new RespSettings(() -> Passwords.NONE, 10, 1 << 20, Duration.ofSeconds(20)));
        Client client = server.connect();
        assertThat(client.runInline("PING\r\nSET a 1\r\nSET a 2")).isEqualTo("+PONG");

        server.startServing(new TestClusterView(3));

        assertThat(client.runInline("GET a") + client.readReply() + client.readReply())
                .isEqualTo("+OK+OK2");
    }

    @Test
    void largeWritesWaitForMemoryAndAdmissionWhileSmallCommandsPass() throws Exception {
        Client blocker = startAndConnect(TestServer.createSettings(20, 2 << 20));
        String value = "x".repeat(512 << 10);
        blocker.send(encodeCommand("SET", "blocked", value));
        server.connect().send(encodeCommand("SET", "blocked too", value));
        server.service.awaitRequests(2);
        List<Future<String>> replies = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 10; index++) {
                Client client = server.connect();
                String pipeline = encodeCommand("SET", "key" + index, value) + "STRLEN key" + index;
                replies.add(executor.submit(() -> client.runInline(pipeline) + client.readReply()));
            }
            Client smallClient = server.connect();
            for (int index = 0; index < 200; index++) {
                assertThat(smallClient.runInline("EXISTS key" + index % 10)).isEqualTo(":0");
            }
            server.service.releaseBlocked();
        }
        assertThat(replies).map(Future::get).containsOnly("+OK:" + value.length());
    }

    @Test
    void slotHintsOmitAnUpNodeWhileItIsDisconnected() throws IOException {
        server = new TestServer(RespSettings.DEFAULT);
        server.startServing(new TestClusterView(3));
        TestServer.Client client = server.connect();

        server.disconnectedPeers = Set.of(new NodeAddress("127.0.0.1", 7001));
        assertThat(client.runInline("CLUSTER NODES")).contains(":10002@").doesNotContain(":10001@");

        server.disconnectedPeers = Set.of();
        assertThat(client.runInline("CLUSTER NODES")).contains(":10001@");
    }
}
