package dev.tessaline.bench.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Starts a cluster from data directories and backups that an earlier version wrote. Never regenerate an archive to make this test pass:
 * a new format adds an archive, and must still open the old ones.
 */
@Tag("slow")
class StoredFormatIT {
    /** That of the stored reports. */
    private static final long EVENT_TIME_MILLIS = 1_700_000_000_000L;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "format-1.zip, 0",
        "format-2.zip, 32",
        "format-3.zip, 32",
        "format-4.zip, 32",
        "format-5.zip, 32",
        "format-6.zip, 32"
    })
    void servesTheStoredDataAfterAFullStopUpgrade(String archiveName, int loadedKeyCount) throws Exception {
        try (LocalCluster cluster = startStoredCluster(archiveName)) {
            try (Jedis client = connect(cluster)) {
                checkKeys(client, "log");
                checkKeys(client, "tables");
                checkLoadedKeys(client, loadedKeyCount);
                assertThat(client.get("overwritten")).isEqualTo("new");
                for (String key : List.of("log:large", "tables:large")) {
                    assertThat(client.append(key, "!")).isEqualTo(10_001);
                }
            }

            NodeProcess.killAll(cluster.getNodes());
            startNodes(cluster);

            try (Jedis client = connect(cluster)) {
                assertThat(client.mget("log:large", "tables:large")).containsOnly("x".repeat(10_000) + "!");
            }
            assertThat(cluster.getNodes())
                    .noneMatch(node -> Files.exists(node.getDataDirectory().resolve("damaged")));
        }
    }

    @Test
    void keepsTheWritesOfTheJobsOfRelease6() throws Exception {
        try (LocalCluster cluster = startStoredCluster("format-5.zip");
                Jedis client = connect(cluster)) {
            checkWritesOfRelease6(client);
        }
    }

    /** Release 0.4.0 wrote these two backups, of which the second reuses files of the first. */
    @Test
    void restoresTheStoredBackup() throws Exception {
        try (LocalCluster cluster = restoreBackup("backup-1.zip");
                Jedis client = connect(cluster)) {
            for (String key : List.of("backup:event", "backup:deleted")) {
                sendReport(client, key, EVENT_TIME_MILLIS - 1, "outdated");
            }
            checkKeys(client, "backup");
            assertThat(client.get("overwritten")).isEqualTo("new");
        }
    }

    /** This is a backup of the cluster in {@code format-5.zip}. */
    @Test
    void restoresTheStoredBackupOfRelease6() throws Exception {
        try (LocalCluster cluster = restoreBackup("backup-1-of-0.6.0.zip");
                Jedis client = connect(cluster)) {
            checkKeys(client, "log");
            checkKeys(client, "tables");
            checkLoadedKeys(client, 32);
            checkWritesOfRelease6(client);
        }
    }

    @Test
    void keepsTheHashesAndConditionalWritesOfRelease7() throws Exception {
        try (LocalCluster cluster = startStoredCluster("format-6.zip");
                Jedis client = connect(cluster)) {
            checkWritesOfRelease7(client);
        }
    }

    /** This is a backup of the cluster in {@code format-6.zip}. */
    @Test
    void restoresTheStoredBackupOfRelease7() throws Exception {
        try (LocalCluster cluster = restoreBackup("backup-2-of-0.7.0.zip");
                Jedis client = connect(cluster)) {
            checkKeys(client, "log");
            checkKeys(client, "tables");
            checkLoadedKeys(client, 32);
            checkWritesOfRelease7(client);
        }
    }

    private LocalCluster startStoredCluster(String archiveName) throws Exception {
        extractArchive(archiveName);
        // The stored member tables name a host that no longer exists; an empty hosts file keeps its lookup off the
        // network.
        String javaOptions =
                "-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts"));
        var cluster = new LocalCluster(
                new ClusterSettings(directory, "256m", List.of(), List.of(), javaOptions), new LoopbackHosts(0));
        try {
            for (String rack : LocalCluster.RACKS) {
                cluster.addNode(rack);
            }
            startNodes(cluster);
            return cluster;
        } catch (Exception e) {
            cluster.close();
            throw e;
        }
    }

    private static void startNodes(LocalCluster cluster) throws Exception {
        cluster.startStoppedNodes();
        cluster.waitUntilSettled(LocalCluster.START_TIMEOUT);
        for (NodeProcess node : cluster.getNodes()) {
            Polling.waitUntil(
                    node + " is at the latest level",
                    LocalCluster.START_TIMEOUT,
                    () -> Files.readString(node.getLogFile()).contains("feature level 6, which is now active"));
            assertThat(node.getDataDirectory().resolve("FORMAT")).hasContent("tessaline-data 7");
        }
    }

    private LocalCluster restoreBackup(String archiveName) throws Exception {
        extractArchive(archiveName);
        var cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
        try {
            cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + directory.resolve("backup"))
                    .awaitSuccess(LocalCluster.START_TIMEOUT);
            return cluster;
        } catch (Exception e) {
            cluster.close();
            throw e;
        }
    }

    private void extractArchive(String name) throws Exception {
        try (FileSystem archive = FileSystems.newFileSystem(
                        Path.of(getClass().getResource(name).toURI()));
                Stream<Path> entries = Files.walk(archive.getPath("/"))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, Path.of(directory.toString(), entry.toString()));
            }
        }
    }

    /** {@code prefix} says where the archive holds these keys. */
    private static void checkKeys(Jedis client, String prefix) {
        assertThat(client.get(prefix + ":small")).isEqualTo(prefix + " value");
        assertThat(client.get(prefix + ":large")).isEqualTo("x".repeat(10_000));
        assertThat(client.get(prefix + ":empty")).isEmpty();
        assertThat(client.get(prefix + ":event")).isEqualTo("reported");
        assertThat(client.get(prefix + ":deleted")).isNull();
        assertThat(client.ttl(prefix + ":expiring")).isPositive();
    }

    /** These keys moved away and back, so they are in ingested tables, and the log still has the erasure of their ranges. */
    private static void checkLoadedKeys(Jedis client, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            assertThat(client.get("{%d}loaded:%d".formatted(index / 2, index % 2)))
                    .isEqualTo("y".repeat(270_000));
        }
    }

    /** The archives of 0.6.0 also hold its hidden records, some of them of an import that was killed. */
    private static void checkWritesOfRelease6(Jedis client) {
        for (String prefix : List.of("log", "tables")) {
            checkOrderOfReports(client, prefix);
            assertThat(client.get(prefix + ":imported")).isEqualTo("imported");
            assertThat(client.get(prefix + ":matched")).isEqualTo("good");
            assertThat(client.get(prefix + ":expired")).isNull();
            assertThat(runCommand(client, "GETRECORD", prefix + ":expiring-report"))
                    .isEqualTo(List.of("reported", 7_258_118_400_000L, EVENT_TIME_MILLIS));
        }
        checkFutureKeys(client);
        Set<String> keys = scanKeys(client);
        assertThat(keys).noneMatch(key -> key.contains("tessaline-reservation"));
        assertThat(keys).filteredOn(key -> key.startsWith("interrupted:")).hasSize(640);
    }

    private static void checkWritesOfRelease7(Jedis client) {
        for (String prefix : List.of("log", "tables")) {
            assertThat(client.incr(prefix + ":counter")).isEqualTo(4);
            assertThat(client.get(prefix + ":lock")).isEqualTo("first");
            assertThat(client.get(prefix + ":transaction")).isEqualTo("ab");
            assertThat(client.get(prefix + ":imported")).isEqualTo("imported");
            assertThat(client.pexpireTime(prefix + ":renewed")).isEqualTo(7_258_118_400_000L);
            assertThat(client.get(prefix + ":renewed")).isEqualTo("z".repeat(10_000));
            assertThat(client.hgetAll(prefix + ":hash")).isEqualTo(Map.of("kept", "1"));

            String key = prefix + ":sensors";
            runCommand(
                    client,
                    "HSETNEWER",
                    key,
                    Long.toString(EVENT_TIME_MILLIS + 1),
                    "old",
                    "x",
                    "new",
                    "x",
                    "deleted",
                    "x");
            assertThat(client.hgetAll(key)).isEqualTo(Map.of("old", "x", "new", "later"));
        }
    }

    /** Each of these reports was written over an earlier or a later one, by RESTOREREPORT, import or restore. */
    private static void checkOrderOfReports(Jedis client, String prefix) {
        sendReport(client, prefix + ":deleted-report", EVENT_TIME_MILLIS + 1, "from before the DEL");
        assertThat(client.get(prefix + ":deleted-report")).isNull();
        Map.of(":restored", "restored", ":imported-report", "imported", ":matched-report", "good")
                .forEach((suffix, value) -> {
                    sendReport(client, prefix + suffix, EVENT_TIME_MILLIS - 1, "outdated");
                    assertThat(runCommand(client, "GETRECORD", prefix + suffix))
                            .isEqualTo(List.of(value, -1L, EVENT_TIME_MILLIS));
                });
    }

    /** These were written while all clocks were in 2096. The last two were then reset and set. */
    private static void checkFutureKeys(Jedis client) {
        assertThat(client.get("future:plain")).isEqualTo("from the future");
        Map.of("future:report", "from the future", "future:reset", "reset", "future:overwritten", "set")
                .forEach((key, value) -> {
                    assertThatThrownBy(() -> sendReport(client, key, System.currentTimeMillis(), "refused"))
                            .hasMessageContaining("RESETEVENTTIME");
                    assertThat(client.get(key)).isEqualTo(value);

                    runCommand(client, "RESETEVENTTIME", key);
                    sendReport(client, key, System.currentTimeMillis() + 5000, "present");

                    assertThat(client.get(key)).isEqualTo("present");
                });
    }

    private static Set<String> scanKeys(Jedis client) {
        Set<String> keys = new HashSet<>();
        String cursor = ScanParams.SCAN_POINTER_START;
        do {
            ScanResult<String> page = client.scan(cursor, new ScanParams().count(1000));
            keys.addAll(page.getResult());
            cursor = page.getCursor();
        } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
        return keys;
    }

    private static void sendReport(Jedis client, String key, long eventTimeMillis, String value) {
        runCommand(client, "SETNEWER", key, Long.toString(eventTimeMillis), value);
    }

    private static Object runCommand(Jedis client, String name, String... arguments) {
        return SafeEncoder.encodeObject(client.sendCommand(() -> name.getBytes(UTF_8), arguments));
    }

    private static Jedis connect(LocalCluster cluster) {
        NodeAddress address = cluster.getNode(0).getAddress();
        return new Jedis(address.host(), address.port());
    }
}
