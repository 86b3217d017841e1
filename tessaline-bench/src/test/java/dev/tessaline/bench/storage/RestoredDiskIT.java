package dev.tessaline.bench.storage;

import static dev.tessaline.bench.operations.JedisConnections.openConnection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Restores, clones and reboots with default settings, while the other copy of the latest writes is unreachable. */
@Tag("slow")
class RestoredDiskIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** Longer than a restarted node waits for its second witness. */
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(4);

    private static final String[] KEYS =
            IntStream.range(0, 200).mapToObj(index -> "key:" + index).toArray(String[]::new);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredDiskServesNoOldValueInEitherOrderOfStarts(boolean rebooted) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            NodeProcess restored = cluster.getNode(0);
            NodeProcess lagging = cluster.getNode(2);
            for (List<NodeProcess> order : List.of(List.of(restored, lagging), List.of(lagging, restored))) {
                String data = restored.getDataDirectory().toString();
                String backup = directory.resolve("backup-" + order.getFirst()).toString();
                lagging.kill();
                restored.pause();
                Commands.run("cp", "-a", data, backup);
                restored.resume();
                writeKeys(restored, order.toString());
                NodeProcess.killAll(cluster.getNodes());
                if (rebooted) {
                    restored.deleteDiskProof();
                    restored.deleteData();
                }
                Commands.run("cp", "-a", backup + "/.", data);

                for (NodeProcess node : order) {
                    node.start();
                    cluster.waitUntilMember(node, TIMEOUT);
                }
                assertReadsAreRefused(lagging);

                cluster.startStoppedNodes();
                cluster.waitUntilSettled(TIMEOUT);
                assertThat(readKeys(restored)).containsOnly(order.toString());
            }
        }
    }

    @Test
    void killedProcessServesWithOneWitnessAndRebootedOneAfterConfirmation() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            NodeProcess node = cluster.getNode(0);
            NodeProcess witness = cluster.getNode(1);
            cluster.getNode(2).kill();
            writeKeys(node, "value");
            node.kill();
            node.start();
            node.waitUntilReady(TIMEOUT);
            assertThat(readKeys(node)).containsOnly("value");

            node.kill();
            node.deleteDiskProof();
            node.start();
            String command = "tessaline confirm-disk n1 --host " + node.getAddress();
            Polling.waitUntil(
                    "the log gives the command",
                    TIMEOUT,
                    () -> Files.readString(node.getLogFile()).contains(command));
            Polling.waitUntil(
                    "status gives the command once the restart is blocked",
                    TIMEOUT,
                    () -> runCommand(cluster, witness, "status").contains(command));
            assertThat(runCommand(cluster, witness, "confirm-disk", "n1", "n9")).contains("no member is named 'n9'");
            assertThatThrownBy(() -> readKeys(witness)).hasMessageContaining("NOQUORUM");

            assertThat(cluster.startCommand(witness, "confirm-disk", "n1", "n2").awaitSuccess(TIMEOUT))
                    .contains("n1 is confirmed", "n2 needs no confirmation");
            assertThat(readKeys(node)).containsOnly("value");
        }
    }

    @Test
    void snapshotServesNoOldValueOnTheMachineThatItsVolumeLeft() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            NodeProcess moved = cluster.getNode(0);
            NodeProcess witness = cluster.getNode(1);
            NodeProcess lagging = cluster.getNode(2);
            writeKeys(moved, "old");
            // A killed node would lose its own proof meanwhile, and refuse the reads whatever the snapshot does.
            lagging.pause();
            moved.terminate();

            // A proof belongs to a real path, so another path stands for another machine.
            Path data = moved.getDataDirectory();
            Path snapshot = directory.resolve("snapshot");
            Commands.run("cp", "-a", data.toString(), snapshot.toString());
            Files.createSymbolicLink(data, Files.move(data, directory.resolve("moved")));
            moved.start();
            cluster.waitUntilMember(moved, TIMEOUT);
            cluster.startCommand(moved, "confirm-disk", moved.getName()).awaitSuccess(TIMEOUT);
            writeKeys(moved, "new");

            NodeProcess.killAll(List.of(moved, witness));
            Files.delete(data);
            Files.move(snapshot, data);
            moved.start();
            lagging.resume();
            cluster.waitUntilMember(moved, TIMEOUT);
            // A trusted snapshot would vote after a few seconds.
            for (int count = 0; count < 3; count++) {
                assertReadsAreRefused(lagging);
            }

            witness.start();
            cluster.waitUntilMember(witness, TIMEOUT);
            // The snapshot is rebuilt, and on a slow host the witness was stopped for longer than a proof lasts.
            cluster.startCommand(witness, "confirm-disk", witness.getName()).awaitSuccess(TIMEOUT);
            cluster.waitUntilSettled(TIMEOUT);
            assertThat(readKeys(lagging)).containsOnly("new");
        }
    }

    @Test
    @Tag("external")
    void cloneInTheMinorityServesNothingAndExits() throws Exception {
        assertThat(Commands.run(
                        Commands.getLauncher(),
                        "bench",
                        "audit",
                        "--scenario=clone",
                        "--bulk-keys=5000",
                        "--directory=" + directory))
                .contains("refused in time while a rack reaches only a clone");
    }

    private static String runCommand(LocalCluster cluster, NodeProcess node, String... arguments)
            throws IOException, InterruptedException {
        AdminCommand command = cluster.startCommand(node, arguments);
        command.awaitExit(TIMEOUT);
        return command.readOutput();
    }

    private static void assertReadsAreRefused(NodeProcess node) {
        long endNanos = System.nanoTime() + REFUSAL_DURATION.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            assertThatThrownBy(() -> readKeys(node)).hasMessageContaining("NOQUORUM");
        }
    }

    private static void writeKeys(NodeProcess node, String value) {
        try (Jedis client = openConnection(node, TIMEOUT)) {
            Stream.of(KEYS).forEach(key -> client.set(key, value));
        }
    }

    private static List<String> readKeys(NodeProcess node) {
        try (Jedis client = openConnection(node, TIMEOUT)) {
            return client.mget(KEYS);
        }
    }
}
