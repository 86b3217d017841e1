package dev.tessaline.bench.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

/**
 * Starts a cluster from data directories and backups that an earlier version wrote. Never regenerate an archive to make this test pass:
 * a new format adds an archive, and must still open the old ones.
 */
@Tag("slow")
class StoredFormatIT {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"format-1.zip, 0", "format-2.zip, 32", "format-3.zip, 32", "format-4.zip, 32"})
    void servesTheStoredData(String archiveName, int loadedKeyCount) throws Exception {
        extractArchive(archiveName);
        // The stored member tables name a host that no longer exists; an empty hosts file keeps its lookup off the
        // network.
        String javaOptions =
                "-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts"));
        var settings = new ClusterSettings(directory, "256m", List.of(), List.of(), javaOptions);
        try (var cluster = new LocalCluster(settings, new LoopbackHosts(0))) {
            for (String rack : LocalCluster.RACKS) {
                cluster.addNode(rack);
            }
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(LocalCluster.START_TIMEOUT);

            NodeAddress address = cluster.getNode(0).getAddress();
            try (var client = new Jedis(address.host(), address.port())) {
                checkKeys(client, "log");
                checkKeys(client, "tables");
                checkLoadedKeys(client, loadedKeyCount);
                assertThat(client.get("overwritten")).isEqualTo("new");
            }
            assertThat(cluster.getNodes())
                    .noneMatch(node -> Files.exists(node.getDataDirectory().resolve("damaged")));
        }
    }

    /** Release 0.4.0 wrote these two backups, of which the second reuses files of the first. */
    @Test
    void restoresTheStoredBackup() throws Exception {
        extractArchive("backup-1.zip");
        try (var cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + directory.resolve("backup"))
                    .awaitSuccess(LocalCluster.START_TIMEOUT);

            NodeAddress address = cluster.getNode(0).getAddress();
            try (var client = new Jedis(address.host(), address.port())) {
                for (String key : List.of("backup:event", "backup:deleted")) {
                    client.sendCommand(() -> "SETNEWER".getBytes(UTF_8), key, "1699999999999", "outdated");
                }
                checkKeys(client, "backup");
                assertThat(client.get("overwritten")).isEqualTo("new");
            }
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
}
