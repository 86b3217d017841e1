package dev.tessaline.bench.storage;

import static dev.tessaline.bench.operations.JedisConnections.openConnection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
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
    private static final String CLUSTER_LINE_PATTERN = "cluster [0-9a-f]{16}\n";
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
        waitUntilEveryNodeAnswers();
        cluster.startCommand(cluster.getNode(0), "recover", "--accept-data-loss")
                .awaitSuccess(TIMEOUT);

        checkEveryKeyExists();
    }

    @Test
    void recoveryNeedsAFlagForRecordsWithoutAClusterId() throws Exception {
        deleteMetadata(victims.getFirst(), "");
        deleteMetadata(victims.getLast(), "$0");
        cluster.startStoppedNodes();
        waitUntilEveryNodeAnswers();

        AdminCommand refused = cluster.startCommand(cluster.getNode(0), "recover", "--accept-data-loss");
        assertThat(refused.awaitExit(TIMEOUT)).isOne();
        assertThat(refused.readOutput())
                .contains("the records of %s name no cluster"
                        .formatted(victims.getFirst().getName()));
        cluster.startCommand(cluster.getNode(0), "recover", "--accept-data-loss", "--accept-unidentified-copies")
                .awaitSuccess(TIMEOUT);

        checkEveryKeyExists();
    }

    @Test
    void nodeWithTheRecordsOfAnotherClusterExits() throws Exception {
        deleteMetadata(victims.getFirst(), "cluster 000000000000002a\n");
        cluster.startStoppedNodes();

        assertThat(victims.getFirst().awaitExit(TIMEOUT)).isEqualTo(2);
        assertThat(victims.getFirst().getLogFile()).content().contains("belongs to another cluster");
    }

    @Test
    void recoveryFailsIfItsSourceReturnsWithoutItsVolume() throws Exception {
        NodeProcess source = victims.getFirst();
        victims.getLast().deleteData();
        cluster.getNode(2).deleteData();
        cluster.startStoppedNodes();
        waitUntilEveryNodeAnswers();
        AdminCommand command = cluster.startCommand(cluster.getNode(2), "recover", "--accept-data-loss");
        Polling.waitUntil(
                "the command has its plan", TIMEOUT, () -> command.readOutput().contains("are unavailable"));

        source.kill();
        Path volume = Files.move(source.getDataDirectory(), directory.resolve("volume"));
        source.start();
        assertThat(command.awaitExit(TIMEOUT)).isOne();
        assertThat(command.readOutput()).contains(source.getName() + " restarted after this command began");

        source.kill();
        source.deleteData();
        Files.move(volume, source.getDataDirectory());
        source.start();
        waitUntilEveryNodeAnswers();
        cluster.startCommand(source, "recover", "--accept-data-loss").awaitSuccess(TIMEOUT);
        checkEveryKeyExists();
    }

    /** Also replaces the line with the cluster id in the records' {@code EPOCHS} by the regular expression's {@code replacement}. */
    private static void deleteMetadata(NodeProcess node, String replacement) throws IOException {
        Path dataDirectory = node.getDataDirectory();
        Files.move(dataDirectory.resolve("metadata"), dataDirectory.resolveSibling(node.getName() + "-metadata"));
        Path epochFile = dataDirectory.resolve("records/EPOCHS");
        String text = Files.readString(epochFile);
        assertThat(text).containsPattern(CLUSTER_LINE_PATTERN);
        Files.writeString(epochFile, text.replaceAll(CLUSTER_LINE_PATTERN, replacement));
    }

    private void waitUntilEveryNodeAnswers() throws Exception {
        Polling.waitUntil(
                "every node answers",
                TIMEOUT,
                () -> cluster.startCommand(cluster.getNode(0), "recover", "--dry-run")
                                .process()
                                .waitFor()
                        == 0);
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
