package dev.tessaline.bench.storage;

import static dev.tessaline.bench.operations.JedisConnections.openConnection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Joiners whose volumes fill while they receive ranges. Needs root, to mount the volumes. */
@Tag("external")
class FullReceiverIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Longer than the wait for a pending node, after which its handoff is aborted. */
    private static final Duration ABORT_DELAY = Duration.ofSeconds(8);

    private static final int KEY_COUNT = 600;

    @TempDir
    Path directory;

    private final List<SmallVolume> volumes = new ArrayList<>();
    private LocalCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.start(
                ClusterSettings.createSmall(directory).withStartArguments("--stream-rate=1m", "--tokens=4"), 3);
        try (Jedis client = openConnection(cluster.getNode(0))) {
            for (int index = 0; index < KEY_COUNT; index++) {
                client.set("key:" + index, createValue(index));
            }
        }
    }

    @AfterEach
    void stopCluster() throws Exception {
        try (var _ = cluster) {
            for (SmallVolume volume : volumes) {
                volume.unmount();
            }
        }
    }

    @Test
    void fullJoinersCostNoRequestAndFinishOnceTheyHaveSpace() throws Exception {
        NodeProcess firstJoiner = joinAndFillVolume("r1");
        NodeProcess secondJoiner = joinAndFillVolume("r2");
        Thread.sleep(ABORT_DELAY);
        double handoffCount = countStartedHandoffs();
        checkEveryKeyIsServed();

        cluster.getNode(2).kill();
        checkEveryKeyIsServed();
        assertThat(countStartedHandoffs()).isEqualTo(handoffCount);
        assertThat(NodeHttp.fetchBody(cluster.getNode(0).getAddress(), "/status")
                        .orElseThrow())
                .contains("the disk of %s refuses writes".formatted(firstJoiner.getName()))
                .contains("the disk of %s refuses writes".formatted(secondJoiner.getName()));

        for (SmallVolume volume : volumes) {
            volume.freeSpace();
        }
        cluster.startStoppedNodes();
        cluster.waitUntilSettled(TIMEOUT);
        checkEveryKeyIsServed();
    }

    private NodeProcess joinAndFillVolume(String rack) throws Exception {
        NodeProcess joiner = cluster.addNode(rack);
        volumes.add(new SmallVolume(joiner.getDataDirectory()));
        NodeProcess owner = cluster.getRackNodes(rack).getFirst();
        joiner.start();
        Polling.waitUntil(owner + " starts a handoff", TIMEOUT, () -> countStartedHandoffs(owner) > 0);
        volumes.getLast().fill();
        return joiner;
    }

    private double countStartedHandoffs() throws InterruptedException {
        return countStartedHandoffs(cluster.getNode(0)) + countStartedHandoffs(cluster.getNode(1));
    }

    private static double countStartedHandoffs(NodeProcess owner) throws InterruptedException {
        return NodeHttp.fetchSeries(owner.getAddress(), "ownership_events_total{event=\"handoff_started\"}");
    }

    private void checkEveryKeyIsServed() {
        try (Jedis client = openConnection(cluster.getNode(0))) {
            for (int index = 0; index < KEY_COUNT; index++) {
                String value = createValue(index);
                assertThat(client.get("key:" + index)).isEqualTo(value);
                assertThat(client.set("key:" + index, value)).isEqualTo("OK");
            }
        }
    }

    /** Returns 16 KB, so that no range has arrived when a volume is filled. */
    private static String createValue(int seed) {
        byte[] bytes = new byte[12_000];
        new SplittableRandom(seed).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
