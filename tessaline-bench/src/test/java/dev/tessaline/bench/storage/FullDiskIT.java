package dev.tessaline.bench.storage;

import static dev.tessaline.bench.operations.JedisConnections.openConnection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Runs the operator's commands on a node whose volume is full, and mounted noexec. Needs root, to mount it. */
@Tag("external")
class FullDiskIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> KEYS =
            IntStream.range(0, 1000).mapToObj(index -> "key:" + index).toList();

    @TempDir
    Path directory;

    private SmallVolume volume;
    private LocalCluster cluster;
    private NodeProcess fullNode;
    private NodeProcess observer;

    @BeforeEach
    void startClusterAndFillOneDisk() throws Exception {
        volume = new SmallVolume(directory.resolve("n1"));
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory).withStartArguments("--tokens=32"), 3);
        fullNode = cluster.getNode(0);
        observer = cluster.getNode(1);
        writeKeys("old");
        volume.fill();
        Polling.waitUntil(
                "status reports reduced redundancy",
                TIMEOUT,
                () -> NodeHttp.fetchStatus(observer.getAddress())
                        .filter(status -> status.underReplicatedRanges() > 0 && status.unavailableRanges() == 0)
                        .isPresent());
        writeKeys("new");
    }

    @AfterEach
    void stopCluster() throws Exception {
        try (var _ = cluster) {
            volume.unmount();
        }
    }

    @Test
    void handsRangesToAJoinerAndAcceptsLeaveCancelAndRemove() throws Exception {
        NodeProcess joiner = joinRackOfFullNode();

        cluster.retireNode(joiner);
        cluster.waitUntilDown(fullNode, joiner, TIMEOUT);

        startOnFullDisk("leave");
        waitUntilState(fullNode, "LEAVING");
        startOnFullDisk("cancel").awaitSuccess(TIMEOUT);
        AdminCommand remove = startOnFullDisk("remove", joiner.getName());
        waitUntilState(joiner, "REMOVED");
        volume.freeSpace();

        remove.awaitSuccess(TIMEOUT);
        checkEveryKeyIsCurrent();
    }

    /** The restarted node cannot store the writes that it missed, so it never votes again. */
    @Test
    void restartsAndLeaves() throws Exception {
        fullNode.kill();
        volume.fill();
        fullNode.start();
        cluster.waitUntilMember(fullNode, TIMEOUT);
        joinRackOfFullNode();

        startOnFullDisk("leave").awaitSuccess(TIMEOUT);

        assertThat(fullNode.awaitExit(TIMEOUT)).isZero();
        cluster.retireNode(fullNode);
        checkEveryKeyIsCurrent();
    }

    private NodeProcess joinRackOfFullNode() throws Exception {
        NodeProcess joiner = cluster.addNode(fullNode.getRack());
        joiner.start();
        waitUntilState(joiner, "NORMAL");
        return joiner;
    }

    private void waitUntilState(NodeProcess node, String expectedState) throws Exception {
        Polling.waitUntil(
                node + " is " + expectedState,
                TIMEOUT,
                () -> NodeHttp.fetchStatus(fullNode.getAddress())
                        .map(status -> status.findNode(node.getName())
                                .map(ClusterStatus.NodeStatus::state)
                                .orElse("REMOVED"))
                        .filter(expectedState::equals)
                        .isPresent());
    }

    private AdminCommand startOnFullDisk(String... arguments) throws IOException {
        volume.fill();
        return cluster.startCommand(fullNode, arguments);
    }

    private void writeKeys(String value) {
        try (Jedis client = openConnection(observer)) {
            KEYS.forEach(key -> client.set(key, value));
        }
    }

    private void checkEveryKeyIsCurrent() throws Exception {
        cluster.waitUntilSettled(TIMEOUT);
        try (Jedis client = openConnection(observer)) {
            assertThat(KEYS).allSatisfy(key -> assertThat(client.get(key)).isEqualTo("new"));
        }
        assertThat(fullNode.getLogFile()).content().contains("is full").doesNotContain("No space left");
    }
}
