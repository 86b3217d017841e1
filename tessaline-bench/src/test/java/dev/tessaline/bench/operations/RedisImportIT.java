package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.server.client.RedisConnection;
import dev.tessaline.server.client.RedisSource;
import dev.tessaline.server.client.RedisTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.args.ClientPauseMode;
import redis.clients.jedis.params.SetParams;

/** Moves the data of real Redis and Valkey servers into a cluster. */
@Tag("external")
@Timeout(180)
class RedisImportIT {
    private static final String REDIS = "redis-server";
    private static final String VALKEY = System.getProperty("user.home") + "/.cache/valkey/bin/valkey-server";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** It returns no port twice, so a port can name the directory and the keys of a server. */
    private static final LoopbackHosts PORT_SOURCE = new LoopbackHosts(0);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static String host;
    private static Jedis target;

    private final List<Process> servers = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory.resolve("cluster")), 3);
        host = formatHostFlag(cluster.getNode(0));
        target = new Jedis(
                cluster.getNode(0).getAddress().host(),
                cluster.getNode(0).getAddress().port(),
                10_000);
    }

    @AfterAll
    static void stopCluster() {
        target.close();
        cluster.close();
    }

    @AfterEach
    void stopServers() throws InterruptedException {
        for (Process server : servers) {
            server.destroyForcibly().waitFor();
        }
    }

    static List<String> listPrograms() {
        return List.of(REDIS, VALKEY);
    }

    @ParameterizedTest
    @MethodSource("listPrograms")
    void copiesStringsAndHashesAndNamesTheRest(String program) throws Exception {
        int port = startServer(program, "--requirepass", "secret");
        String prefix = "p" + port + ":";
        byte[] binaryKey = (prefix + "\r\n\0").getBytes(UTF_8);
        byte[] largeValue = new byte[8 << 20];
        largeValue[5] = -1;
        try (var source = new Jedis("127.0.0.1", port)) {
            source.auth("secret");
            source.set(binaryKey, largeValue);
            source.set(prefix + "empty", "");
            source.set(prefix + "session", "ada", SetParams.setParams().ex(1000));
            source.hset(prefix + "vehicle", Map.of("driver", "Zoë", "", ""));
            source.expire(prefix + "vehicle", 2000);
            source.rpush(prefix + "queue", "order");
            source.select(1);
            source.set(prefix + "other", "v");
            source.select(0);
            Object[] command = {"import-redis", "--source=127.0.0.1:" + port, "--source-password=secret", host};

            ProgramResult result = runTessaline(command);

            result.assertSuccess();
            assertThat(result.output()).isEqualTo("{\"key\":\"" + prefix + "queue\",\"skipped\":\"its type is list\"}");
            assertThat(result.errors()).contains("Imported 4 keys", "skipped 1 of type list", "database 1 ");
            assertThat(target.get(binaryKey)).isEqualTo(largeValue);
            assertThat(target.get(prefix + "empty")).isEmpty();
            assertThat(target.ttl(prefix + "empty")).isEqualTo(-1);
            assertThat(target.get(prefix + "session")).isEqualTo("ada");
            assertThat(target.ttl(prefix + "session")).isBetween(800L, 1000L);
            assertThat(target.hgetAll(prefix + "vehicle")).isEqualTo(Map.of("driver", "Zoë", "", ""));
            assertThat(target.ttl(prefix + "vehicle")).isBetween(1800L, 2000L);
            assertThat(target.exists(prefix + "queue", prefix + "other")).isZero();

            source.hdel(prefix + "vehicle", "");
            source.persist(prefix + "vehicle");
            source.append(binaryKey, new byte[1]);
            source.hset(
                    prefix + "wide",
                    IntStream.range(0, 4097).boxed().collect(Collectors.toMap(String::valueOf, String::valueOf)));
            source.set(prefix + "k".repeat(4096), "v");

            result = runTessaline(command);

            result.assertFailure(1, "skipped 3 beyond a limit");
            assertThat(result.output())
                    .contains("got 8388609", "at most 4096 fields, got 4097", "a key must have at most 4096");
            assertThat(target.hgetAll(prefix + "vehicle")).isEqualTo(Map.of("driver", "Zoë"));
            assertThat(target.ttl(prefix + "vehicle")).isEqualTo(-1);
        }
        runTessaline("import-redis", "--source=127.0.0.1:" + port, host).assertFailure(1, "--source-password");
    }

    @Test
    void doesNotMakeAnExpiringFieldPermanent() throws Exception {
        int port = startServer(VALKEY);
        try (var source = new Jedis("127.0.0.1", port)) {
            source.hset("tokens", Map.of("expiring", "1", "permanent", "2"));
            source.hexpire("tokens", 1000, "expiring");
        }

        ProgramResult result = runTessaline("import-redis", "--source=127.0.0.1:" + port, host);

        result.assertFailure(1, "skipped 1 beyond a limit");
        assertThat(result.output()).contains("tokens", "no expiry");
        assertThat(target.exists("tokens")).isFalse();
    }

    @Test
    void copiesEveryPrimaryOfAClusterUnlessSlotsAreMoving() throws Exception {
        List<Integer> ports = new ArrayList<>();
        List<Object> create = new ArrayList<>(List.of("redis-cli", "--cluster-yes", "--cluster", "create"));
        for (int index = 0; index < 3; index++) {
            ports.add(startServer(REDIS, "--cluster-enabled", "yes", "--cluster-port", findFreePort() + ""));
            create.add("127.0.0.1:" + ports.getLast());
        }
        runProgram(create.toArray()).assertSuccess();
        for (int port : ports) {
            try (var source = new Jedis("127.0.0.1", port)) {
                Polling.waitUntil(
                        "the cluster serves",
                        TIMEOUT,
                        () -> source.clusterInfo().contains("cluster_state:ok"));
                // Each server redirects the keys of the others.
                try (Pipeline pipeline = source.pipelined()) {
                    IntStream.range(0, 5000).forEach(index -> pipeline.set("sharded:" + index, "v" + index));
                }
            }
        }
        Object[] command = {"import-redis", "--source=127.0.0.1:" + ports.getFirst(), host};

        assertThat(runTessaline(command).errors()).contains("Imported 5,000 keys");

        assertThat(target.mget(IntStream.range(0, 5000)
                        .mapToObj(index -> "sharded:" + index)
                        .toArray(String[]::new)))
                .isEqualTo(
                        IntStream.range(0, 5000).mapToObj(index -> "v" + index).toList());
        try (var first = new Jedis("127.0.0.1", ports.getFirst());
                var last = new Jedis("127.0.0.1", ports.getLast())) {
            checkOrphanIsSkipped(first, last, command);
            checkReturnedSlotIsNoticed(first, last, ports.getFirst());
            last.clusterSetSlotImporting(0, first.clusterMyId());
        }
        runTessaline(command).assertFailure(1, "the source is moving slots");
    }

    private static void checkOrphanIsSkipped(Jedis owner, Jedis other, Object[] command) throws Exception {
        int slot = (int) owner.clusterKeySlot("b");
        owner.set("b", "owned");
        other.clusterSetSlotImporting(slot, owner.clusterMyId());
        other.asking();
        other.set("b", "orphan");
        other.clusterSetSlotStable(slot);

        ProgramResult result = runTessaline(command);

        result.assertSuccess();
        assertThat(result.output()).contains("\"b\"", "does not own its slot");
        assertThat(target.get("b")).isEqualTo("owned");
    }

    private static void checkReturnedSlotIsNoticed(Jedis owner, Jedis other, int port) throws Exception {
        var source = new RedisSource("127.0.0.1:" + port, null, null, null, 0, "*");
        int slot = IntStream.range(1, 5000)
                .filter(index -> owner.clusterCountKeysInSlot(index) == 0)
                .findFirst()
                .orElseThrow();
        try (var seed = new RedisConnection(source, source.address())) {
            RedisTopology before = RedisTopology.fetchTopology(source, seed);
            for (List<Jedis> move : List.of(List.of(owner, other), List.of(other, owner))) {
                String receiverId = move.getLast().clusterMyId();
                move.getLast().clusterSetSlotImporting(slot, move.getFirst().clusterMyId());
                move.reversed().forEach(server -> server.clusterSetSlotNode(slot, receiverId));
                Polling.waitUntil(
                        "both servers know the epoch",
                        TIMEOUT,
                        () -> findCurrentEpoch(owner).equals(findCurrentEpoch(other)));
            }
            RedisTopology after = RedisTopology.fetchTopology(source, seed);

            assertThatThrownBy(() -> before.checkUnchanged(after)).hasMessageContaining("some keys may be missing");
        }
    }

    private static List<String> findCurrentEpoch(Jedis server) {
        return server.clusterInfo()
                .lines()
                .filter(line -> line.startsWith("cluster_current_epoch"))
                .toList();
    }

    @Test
    void replaysAnAppendOnlyFile() throws Exception {
        int port = startServer(REDIS, "--appendonly", "yes", "--aof-use-rdb-preamble", "no", "--appendfsync", "always");
        try (var source = new Jedis("127.0.0.1", port)) {
            source.set("aof:session", "ada", SetParams.setParams().ex(1000));
            source.incrBy("aof:counter", 40);
            source.incrByFloat("aof:counter", 2.5);
            source.hset("aof:vehicle", Map.of("speed", "52", "driver", "ada"));
            source.hincrByFloat("aof:vehicle", "speed", 0.5);
            source.hdel("aof:vehicle", "driver");
            source.expire("aof:vehicle", 2000);
            source.set("aof:deleted", "v");
            source.getDel("aof:deleted");
        }
        Path files = directory.resolve("server" + port).resolve("appendonlydir");

        runProgram(
                        "sh",
                        "-c",
                        "cat \"$0\"/*.aof | redis-cli -h $1 -p $2 --pipe",
                        files,
                        cluster.getNode(0).getAddress().host(),
                        cluster.getNode(0).getAddress().port())
                .assertSuccess();

        assertThat(target.mget("aof:session", "aof:counter", "aof:deleted")).containsExactly("ada", "42.5", null);
        assertThat(target.hgetAll("aof:vehicle")).isEqualTo(Map.of("speed", "52.5"));
        assertThat(target.ttl("aof:session")).isBetween(800L, 1000L);
        assertThat(target.ttl("aof:vehicle")).isBetween(1800L, 2000L);
    }

    @Test
    void appendOnlyFileThatIsLoadedAsTheManualSaysKeepsRenewedKeys() throws Exception {
        int port = startServer(REDIS, "--appendonly", "yes", "--aof-use-rdb-preamble", "no", "--appendfsync", "always");
        try (var source = new Jedis("127.0.0.1", port)) {
            Transaction transaction = source.multi();
            transaction.set("renewed:session", "ada", SetParams.setParams().px(300));
            transaction.expire("renewed:session", 1000);
            transaction.set("renewed:order", "paid", SetParams.setParams().px(300));
            transaction.persist("renewed:order");
            transaction.exec();
        }
        servers.removeLast().destroyForcibly().waitFor();
        Thread.sleep(300);
        Matcher procedure = Pattern.compile("```sh\n(redis-server --dir.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/operations.md")));
        assertThat(procedure.find()).isTrue();
        String script = procedure
                .group(1)
                .replace("redis-copy", directory.resolve("server" + port).toString())
                .replace("6390", Integer.toString(findFreePort()))
                .replace("tessaline import-redis", Commands.getLauncher() + " import-redis")
                .replace("--host node-1:7379", host);

        runProgram("sh", "-c", script).assertSuccess();

        assertThat(target.mget("renewed:session", "renewed:order")).containsExactly("ada", "paid");
        assertThat(target.ttl("renewed:session")).isBetween(800L, 1000L);
    }

    @Test
    void reportsThatQueuedDuringTheCopyReplaceTheCopiedValues() throws Exception {
        int port = startServer(REDIS);
        try (var source = new Jedis("127.0.0.1", port)) {
            source.set("queued:string", "moving");
            source.hset("queued:hash", Map.of("state", "moving", "driver", "ada"));
        }
        String eventTime = Long.toString(System.currentTimeMillis() - 10_000);
        for (int runCount = 0; runCount < 2; runCount++) {
            importFrom(port).assertSuccess();
        }

        target.sendCommand(() -> "SETNEWER".getBytes(UTF_8), "queued:string", eventTime, "parked");
        target.sendCommand(() -> "HSETNEWER".getBytes(UTF_8), "queued:hash", eventTime, "state", "parked", "fuel", "9");

        assertThat(target.get("queued:string")).isEqualTo("parked");
        assertThat(target.hgetAll("queued:hash")).isEqualTo(Map.of("state", "parked", "driver", "ada", "fuel", "9"));
    }

    @Test
    void readsAReplicaOnlyWhileItHasTheWritesOfItsPrimary() throws Exception {
        int primaryPort = startServer(REDIS, "--repl-diskless-sync-delay", "0");
        int replicaPort = startServer(REDIS, "--replicaof", "127.0.0.1", primaryPort + "");
        try (var primary = new Jedis("127.0.0.1", primaryPort);
                var replica = new Jedis("127.0.0.1", replicaPort)) {
            primary.set("replicated", "first");
            Polling.waitUntil("the replica has the key", TIMEOUT, () -> replica.exists("replicated"));
            importFrom(replicaPort).assertSuccess();
            assertThat(target.get("replicated")).isEqualTo("first");

            // The replica applies nothing during this pause, and its link stays up.
            replica.clientPause(60_000, ClientPauseMode.WRITE);
            primary.set("replicated", "second");
            importFrom(replicaPort).assertFailure(1, "still lacks its writes");
            replica.clientUnpause();

            replica.replicaof("127.0.0.1", findFreePort());
            importFrom(replicaPort).assertFailure(1, "has no link to it");
        }
    }

    @Test
    void copiesASourceThatHasReachedItsMemoryLimit() throws Exception {
        int port = startServer(REDIS);
        try (var source = new Jedis("127.0.0.1", port)) {
            source.set("full:session", "ada", SetParams.setParams().ex(1000));
            source.configSet("maxmemory", "1");
        }

        importFrom(port).assertSuccess();

        assertThat(target.ttl("full:session")).isBetween(800L, 1000L);
    }

    @Test
    void makesAFullCacheEvictNoKey() throws Exception {
        int port = startServer(REDIS, "--maxmemory-policy", "allkeys-lru");
        try (var source = new Jedis("127.0.0.1", port)) {
            IntStream.range(0, 900).forEach(index -> source.set("cached:" + index, "v".repeat(8000)));
            Matcher usedBytes = Pattern.compile("used_memory:(\\d+)").matcher(source.info("memory"));
            assertThat(usedBytes.find()).isTrue();
            source.configSet("maxmemory", Long.toString(Long.parseLong(usedBytes.group(1)) + (1 << 19)));
            importFrom(port).assertFailure(1, "reading it would make it evict keys");
            source.configSet("maxmemory", Long.toString(Long.parseLong(usedBytes.group(1)) + (3 << 19)));

            assertThat(importFrom(port).errors()).contains("Imported 900 keys");

            assertThat(source.dbSize()).isEqualTo(900);
        }
    }

    @Test
    void skipsAHashWhoseFieldsHaveAllExpired() throws Exception {
        int port = startServer(VALKEY, "--enable-debug-command", "yes");
        try (var source = new Jedis("127.0.0.1", port)) {
            source.sendCommand(() -> "DEBUG".getBytes(UTF_8), "SET-ACTIVE-EXPIRE", "0");
            source.set("unreclaimed:string", "v");
            source.hset("unreclaimed:hash", "field", "v");
            source.hpexpire("unreclaimed:hash", 1, "field");
        }

        importFrom(port).assertSuccess();

        assertThat(target.exists("unreclaimed:string", "unreclaimed:hash")).isOne();
    }

    @Test
    void copiesAHashThatHasShrunk() throws Exception {
        int port = startServer(REDIS);
        try (var source = new Jedis("127.0.0.1", port, 30_000)) {
            // While a snapshot is being written, the server does not shrink its tables.
            source.eval("for i = 1, 1100000 do redis.call('HSET', 'shrunk', i, 'v') end");
            source.configSet("rdb-key-save-delay", "20000000");
            source.bgsave();
            source.eval("for i = 2, 1100000 do redis.call('HDEL', 'shrunk', i) end");
            assertThat(source.memoryUsage("shrunk")).isGreaterThan(8 << 20);

            importFrom(port).assertSuccess();
            source.flushAll();
        }

        assertThat(target.hgetAll("shrunk")).isEqualTo(Map.of("1", "v"));
    }

    @Test
    void refusesASourceWhoseEventTimesItWouldLose() throws Exception {
        runTessaline("import-redis", "--source=" + cluster.getNode(1).getAddress(), host)
                .assertFailure(1, "use export and import");
    }

    @Test
    void doesNotPrintThePasswordOfAnAddress() throws Exception {
        ProgramResult result = runTessaline("import-redis", "--source=redis://:secret@127.0.0.1:1", host);

        result.assertFailure(2, "--source must be HOST:PORT");
        assertThat(result.errors()).doesNotContain("secret@");
    }

    private static ProgramResult importFrom(int port) throws Exception {
        return runTessaline("import-redis", "--source=127.0.0.1:" + port, host);
    }

    private int startServer(String program, String... arguments) throws Exception {
        int port = findFreePort();
        Path serverDirectory = Files.createDirectory(directory.resolve("server" + port));
        Path log = serverDirectory.resolve("log");
        List<String> command =
                new ArrayList<>(List.of(program, "--bind", "127.0.0.1", "--port", port + "", "--save", ""));
        command.addAll(List.of(arguments));
        servers.add(new ProcessBuilder(command)
                .directory(serverDirectory.toFile())
                .redirectOutput(log.toFile())
                .start());
        Polling.waitUntil(
                program + " listens", TIMEOUT, () -> Files.readString(log).contains("Ready to accept"));
        return port;
    }

    private static int findFreePort() throws IOException {
        return PORT_SOURCE.createHost(0).address().port();
    }
}
