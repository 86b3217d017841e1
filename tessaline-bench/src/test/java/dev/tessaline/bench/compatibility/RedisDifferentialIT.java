package dev.tessaline.bench.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same commands to a three-node cluster and to a real redis-server, and compares the replies byte by byte. */
@Tag("external")
@Timeout(120)
class RedisDifferentialIT {
    private static final List<String> KEYS = List.of("a", "b", "{t}c", "\"\"", "\"\\x00\\xff\\r\\n\"");
    private static final List<String> ARGUMENTS =
            List.of("v", "\"\"", "EX", "px", "EXAT", "PXAT", "0", "-1", "007", "900000", "9223372036854775807", "1.5");
    private static final List<String> COMMANDS = List.of(
            "SET", "SET", "set", "SETEX", "PSETEX", "GET", "GET", "DEL", "UNLINK", "EXISTS", "MGET", "MSET", "STRLEN",
            "TYPE", "ECHO");
    private static final List<String> CONDITIONAL_COMMANDS = List.of(
            "SET KEY VALUE OPTION1 OPTION2",
            "SET KEY VALUE OPTION1",
            "SETNX KEY VALUE",
            "GETSET KEY VALUE",
            "APPEND KEY VALUE",
            "INCR KEY",
            "DECR KEY",
            "INCRBY KEY VALUE",
            "DECRBY KEY VALUE",
            "GET KEY",
            "DEL KEY",
            "UNLINK KEY conditional0",
            "MGET KEY conditional1");
    private static final List<String> TYPED_COMMANDS = List.of("""
            SET KEY VALUE OPTION1|SETNX KEY VALUE|GETSET KEY VALUE|APPEND KEY VALUE|INCRBY KEY VALUE|GET KEY|MGET KEY|\
            STRLEN KEY|GETDEL KEY|GETDEL KEY|GETEX KEY|GETEX KEY PERSIST|GETEX KEY PXAT 4000000000500|\
            GETRANGE KEY INDEX1 INDEX2|SETRANGE KEY INDEX1 VALUE|INCRBYFLOAT KEY VALUE|DEL KEY|DEL KEY|DEL KEY|\
            EXISTS KEY|TYPE KEY|PERSIST KEY|EXPIRETIME KEY|PEXPIRETIME KEY|EXPIRE KEY 0 CONDITION|\
            EXPIREAT KEY TIME CONDITION|PEXPIREAT KEY TIME500 CONDITION|HSET KEY FIELD1 VALUE|\
            HSET KEY FIELD1 VALUE FIELD2 1|HMSET KEY FIELD1 VALUE|HSETNX KEY FIELD1 VALUE|HDEL KEY FIELD1 FIELD2|\
            HINCRBY KEY FIELD1 VALUE|HINCRBYFLOAT KEY FIELD1 VALUE|HGET KEY FIELD1|HMGET KEY FIELD1 FIELD2|\
            HGETALL KEY|HKEYS KEY|HVALS KEY|HLEN KEY|HEXISTS KEY FIELD1|HSTRLEN KEY FIELD1|HSCAN KEY 0""".split("\\|"));
    private static final List<String> VALUES = List.of("1", "-7", "42", "0", "\"\"", "v", "9223372036854775807");
    private static final List<String> SET_OPTIONS = List.of("", "NX", "XX", "GET", "KEEPTTL", "EX 900000", "PXAT 1");

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static Process redisProcess;
    private RawClient tessaline;
    private RawClient redis;

    @BeforeAll
    static void startServers() throws Exception {
        redisProcess = new ProcessBuilder("redis-server", "--port", "0", "--unixsocket", "redis.sock", "--save", "")
                .directory(directory.toFile())
                .redirectOutput(directory.resolve("redis.log").toFile())
                .start();
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory.resolve("cluster")), 3);
        Polling.waitUntil(
                "redis-server listens", Duration.ofSeconds(30), () -> Files.exists(directory.resolve("redis.sock")));
    }

    @AfterAll
    static void stopServers() throws InterruptedException {
        redisProcess.destroyForcibly().waitFor();
        cluster.close();
    }

    @BeforeEach
    void connect() throws IOException {
        NodeAddress address = cluster.getNode(0).getAddress();
        tessaline = new RawClient(new InetSocketAddress(address.host(), address.port()));
        redis = new RawClient(UnixDomainSocketAddress.of(directory.resolve("redis.sock")));
    }

    @AfterEach
    void disconnect() throws IOException {
        tessaline.channel.close();
        redis.channel.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void scriptedCommandsGetIdenticalReplies(int protocolVersion) throws IOException {
        try (InputStream script = getClass().getResourceAsStream("/differential-commands.txt")) {
            compareReplies(
                    protocolVersion,
                    new String(script.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                            .map(line -> line.replace(" ; ", "\r\n"))
                            .toList());
        }
    }

    @Test
    void scriptedCommandsGetIdenticalRepliesThroughAProxy() throws Exception {
        NodeProcess proxy = cluster.addProxy("r1");
        proxy.setOption("--max-warm-up-ms", "0");
        proxy.start();
        proxy.waitUntilReady(Duration.ofSeconds(60));
        tessaline.channel.close();
        NodeAddress address = proxy.getAddress();
        tessaline = new RawClient(new InetSocketAddress(address.host(), address.port()));

        scriptedCommandsGetIdenticalReplies(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void randomPipelinesGetIdenticalReplies(int protocolVersion) throws IOException {
        SplittableRandom random = new SplittableRandom(protocolVersion);
        Supplier<String> pipelines =
                () -> Stream.generate(() -> createCommand(random)).limit(25).collect(Collectors.joining("\r\n"));
        compareReplies(protocolVersion, Stream.generate(pipelines).limit(400).toList());
    }

    /** Few keys and mostly valid commands, so that the pipelines fold long sequences of one key into a proposal. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void randomConditionalPipelinesGetIdenticalReplies(int protocolVersion) throws IOException {
        SplittableRandom random = new SplittableRandom(protocolVersion);
        Supplier<String> commands = () -> pickElement(random, CONDITIONAL_COMMANDS)
                .replace("KEY", "conditional" + random.nextInt(2))
                .replace("VALUE", pickElement(random, VALUES))
                .replace("OPTION1", pickElement(random, SET_OPTIONS))
                .replace("OPTION2", pickElement(random, SET_OPTIONS));
        Supplier<String> pipelines = () -> Stream.generate(commands).limit(40).collect(Collectors.joining("\r\n"));
        compareReplies(protocolVersion, Stream.generate(pipelines).limit(200).toList());
    }

    /** Strings and hashes replace each other under the same keys. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void randomTypedPipelinesGetIdenticalReplies(int protocolVersion) throws IOException {
        SplittableRandom random = new SplittableRandom(protocolVersion);
        Supplier<String> pipelines =
                () -> Stream.generate(() -> createTypedCommand(random, "typed" + random.nextInt(2)))
                        .limit(40)
                        .collect(Collectors.joining("\r\n"));
        compareReplies(protocolVersion, Stream.generate(pipelines).limit(200).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void randomTransactionsGetIdenticalReplies(int protocolVersion) throws IOException {
        SplittableRandom random = new SplittableRandom(protocolVersion);
        List<String> prefixes = List.of("", "", "WATCH block\r\n", "WATCH block\r\nSET block 1\r\n");
        Supplier<String> blocks = () -> Stream.generate(() -> createTypedCommand(random, "block"))
                .limit(1 + random.nextInt(8))
                .collect(Collectors.joining("\r\n", pickElement(random, prefixes) + "MULTI\r\n", "\r\nEXEC"));
        Supplier<String> pipelines = () -> Stream.generate(blocks).limit(3).collect(Collectors.joining("\r\n"));
        compareReplies(protocolVersion, Stream.generate(pipelines).limit(100).toList());
    }

    @Test
    void blockReadsFieldsOfALargeHash() throws IOException {
        String value = "v".repeat(50_000);
        compareReplies(
                2,
                List.of(
                        "DEL large\r\nHSET large small 1 first " + value,
                        "HSET large second " + value,
                        String.join(
                                "\r\n",
                                "MULTI",
                                "HGET large small",
                                "HINCRBY large small 1",
                                "HMGET large small absent",
                                "HEXISTS large absent",
                                "HSTRLEN large first",
                                "TTL large",
                                "TYPE large",
                                "EXISTS large",
                                "HLEN large",
                                "EXEC")));
    }

    /** The expected digits are those of x86, on which a long double has 64 significant bits. */
    @Test
    @EnabledOnOs(architectures = "amd64")
    void randomFloatsHaveIdenticalRoundingErrors() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Supplier<String> commands = () -> "INCRBYFLOAT float %d.%de%d"
                .formatted(random.nextInt(-999, 999), random.nextLong(Long.MAX_VALUE), random.nextInt(-20, 20));
        Supplier<String> pipelines =
                () -> Stream.generate(commands).limit(4).collect(Collectors.joining("\r\n", "DEL float\r\n", ""));
        compareReplies(2, Stream.generate(pipelines).limit(300).toList());
    }

    @Test
    void scanFindsTheSameKeys() throws IOException {
        compareReplies(
                2,
                List.of(IntStream.range(0, 300)
                        .mapToObj(index -> " s:" + index + " v")
                        .collect(Collectors.joining("", "MSET s:* v s:[ v", ""))));
        for (String pattern : List.of(
                "s:*", "s:1?", "s:*[0-2]", "s:[^12]*", "s:[3-1]", "s:\\*", "s:[[]", "s:[12", "s:*0*0", "s:none")) {
            assertThat(tessaline.scanKeys(pattern)).as(pattern).isEqualTo(redis.scanKeys(pattern));
        }
    }

    private static String createCommand(SplittableRandom random) {
        StringBuilder command = new StringBuilder(pickElement(random, COMMANDS) + " " + pickElement(random, KEYS));
        for (int count = random.nextInt(4); count > 0; count--) {
            command.append(' ').append(pickElement(random, random.nextInt(4) == 0 ? KEYS : ARGUMENTS));
        }
        return command.toString();
    }

    private static String createTypedCommand(SplittableRandom random, String key) {
        return pickElement(random, TYPED_COMMANDS)
                .replace("KEY ", key + " ")
                .replaceFirst(" KEY$", " " + key)
                .replace("VALUE", pickElement(random, VALUES))
                .replace("OPTION1", pickElement(random, List.of("", "NX", "XX", "GET", "KEEPTTL", "PXAT 1")))
                .replace("CONDITION", pickElement(random, List.of("", "NX", "XX", "GT", "LT", "XX LT")))
                .replace(" TIME", " " + (4_000_000_000L + random.nextInt(3)))
                .replace("INDEX1", Integer.toString(random.nextInt(-4, 5)))
                .replace("INDEX2", Integer.toString(random.nextInt(-4, 5)))
                .replace("FIELD1", "f" + random.nextInt(3))
                .replace("FIELD2", "f" + random.nextInt(3));
    }

    private static String pickElement(SplittableRandom random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void compareReplies(int protocolVersion, List<String> commands) throws IOException {
        tessaline.runCommands("HELLO " + protocolVersion);
        redis.runCommands("HELLO " + protocolVersion);
        SoftAssertions assertions = new SoftAssertions();
        for (String command : commands) {
            assertions
                    .assertThat(tessaline.runCommands(command))
                    .as("%s", command)
                    .isEqualTo(redis.runCommands(command));
        }
        assertions.assertAll();
    }

    private static final class RawClient {
        private static final String END_MARKER = "$10\r\nend-marker\r\n";

        final SocketChannel channel;
        private final InputStream input;

        RawClient(SocketAddress address) throws IOException {
            channel = SocketChannel.open(address);
            input = new BufferedInputStream(Channels.newInputStream(channel));
        }

        /** Sends inline commands and returns the bytes of their replies. */
        String runCommands(String commands) throws IOException {
            channel.write(StandardCharsets.UTF_8.encode(commands + "\r\nECHO end-marker\r\n"));
            StringBuilder replies = new StringBuilder();
            while (replies.indexOf(END_MARKER, replies.length() - END_MARKER.length()) < 0) {
                int next = input.read();
                assertThat(next).as("end of stream after %s", replies).isNotNegative();
                replies.append((char) next);
            }
            return replies.substring(0, replies.length() - END_MARKER.length());
        }

        Set<String> scanKeys(String pattern) throws IOException {
            Set<String> keys = new TreeSet<>();
            String cursor = "0";
            do {
                List<String> strings = runCommands("SCAN %s MATCH '%s' COUNT 50".formatted(cursor, pattern))
                        .lines()
                        .filter(line -> !line.startsWith("*") && !line.startsWith("$"))
                        .toList();
                cursor = strings.getFirst();
                keys.addAll(strings.subList(1, strings.size()));
            } while (!cursor.equals("0"));
            return keys;
        }
    }
}
