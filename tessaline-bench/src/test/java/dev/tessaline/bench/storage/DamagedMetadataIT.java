package dev.tessaline.bench.storage;

import static dev.tessaline.bench.operations.JedisConnections.openConnection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Harms the metadata of the only two nodes that hold some acknowledged writes. */
@Tag("slow")
class DamagedMetadataIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> KEYS =
            IntStream.range(0, 500).mapToObj(index -> "key:" + index).toList();

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private List<NodeProcess> victims;

    @BeforeEach
    void writeKeysToTwoNodes() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
        victims = cluster.getNodes().subList(0, 2);
        cluster.getNode(2).kill();
        try (Jedis client = openConnection(victims.getFirst())) {
            KEYS.forEach(key -> client.set(key, key));
        }
        NodeProcess.killAll(victims);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void restartsUnaidedAfterTornWrites() throws Exception {
        for (NodeProcess node : victims) {
            // The header and the start of a record, followed by zeros.
            Path log = findMetadataLog(node);
            Files.write(log, Arrays.copyOf(Arrays.copyOf(Files.readAllBytes(log), 30), 512), StandardOpenOption.APPEND);
        }
        cluster.startStoppedNodes();

        checkEveryKeyExists();
    }

    @Test
    void recoversEveryWriteAfterDamage() throws Exception {
        Path log = findMetadataLog(victims.getFirst());
        byte[] bytes = Files.readAllBytes(log);
        bytes[bytes.length / 2] ^= 1;
        Files.write(log, bytes);
        Files.writeString(victims.getLast().getDataDirectory().resolve("metadata/CURRENT"), "garbage");
        cluster.startStoppedNodes();

        for (NodeProcess node : victims) {
            cluster.waitUntilMember(node, TIMEOUT);
            assertThat(node.getLogFile()).content().containsPattern("corrupt data in .*metadata");
        }
        Polling.waitUntil(
                "every node answers",
                TIMEOUT,
                () -> cluster.startCommand(cluster.getNode(0), "recover", "--dry-run")
                                .process()
                                .waitFor()
                        == 0);
        cluster.startCommand(cluster.getNode(0), "recover", "--accept-data-loss")
                .awaitSuccess(TIMEOUT);

        checkEveryKeyExists();
    }

    private void checkEveryKeyExists() throws Exception {
        cluster.waitUntilSettled(TIMEOUT);
        try (Jedis client = openConnection(victims.getFirst())) {
            assertThat(KEYS).allSatisfy(key -> assertThat(client.get(key)).isEqualTo(key));
        }
    }

    private static Path findMetadataLog(NodeProcess node) throws IOException {
        try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("metadata"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .findAny()
                    .orElseThrow();
        }
    }
}
