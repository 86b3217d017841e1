package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Scenarios that wipe, roll back, clone, corrupt and fill data directories. */
final class DiskScenarios {
    static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(10);

    private static final int FLIPPED_BYTES_PER_FILE = 8;

    private DiskScenarios() {}

    static void runDamage(AuditedCluster audit) throws IOException, InterruptedException {
        List<NodeProcess> nodes = audit.cluster.getNodes();
        audit.testbed.takeDiskSnapshot(nodes.get(1));
        damageNode(audit, nodes.get(0), "an empty disk", nodes.get(0)::deleteData);
        damageNode(audit, nodes.get(1), "an old copy", () -> audit.testbed.restoreDiskSnapshot(nodes.get(1)));
        damageNode(audit, nodes.get(2), "corrupt records", () -> flipBytes(getFile(nodes.get(2), "records")));
        damageNode(audit, nodes.get(3), "corrupt metadata", () -> flipBytes(getFile(nodes.get(3), "metadata")));
        damageNode(
                audit, nodes.get(4), "no tables", () -> FileUtils.forceDelete(getFile(nodes.get(4), "records/tables")));
        damageNode(audit, nodes.get(5), "a truncated log", () -> {
            try (RandomAccessFile log = new RandomAccessFile(getFile(nodes.get(5), "records/ring.log"), "rw")) {
                log.setLength(log.length() / 2);
            }
        });
        damageNode(
                audit, nodes.get(0), "no log", () -> FileUtils.forceDelete(getFile(nodes.get(0), "records/ring.log")));
        damageNode(audit, nodes.get(1), "no records", () -> FileUtils.forceDelete(getFile(nodes.get(1), "records")));
    }

    /** A node loses writes while the only other rack that has them is down. It must not vote with the third rack. */
    static void runRollbacks(AuditedCluster audit) throws IOException, InterruptedException {
        NodeProcess node = audit.cluster.getNode(0);
        loseRecentWrites(audit, node, "an empty disk", node::deleteData);
        audit.testbed.takeDiskSnapshot(node);
        loseRecentWrites(audit, node, "an old copy", () -> audit.testbed.restoreDiskSnapshot(node));

        audit.testbed.takeDiskSnapshot(node);
        loseRecentWrites(
                audit, node, "a snapshot after a reboot", () -> audit.testbed.restoreDiskSnapshotWithoutProof(node));
    }

    /** A clone starts beside a rack that is cut off. That side must refuse requests, and the clone must exit after the heal. */
    static void runClone(AuditedCluster audit) throws IOException, InterruptedException {
        NodeProcess original = audit.cluster.getNode(0);
        NodeProcess clone = audit.cluster.addClone(original);
        List<NodeProcess> minority =
                Stream.concat(audit.getRack(2).stream(), Stream.of(clone)).toList();
        List<NodeProcess> majority = audit.cluster.getNodesExcept(minority);
        PrivateNetwork network = audit.testbed.getNetwork();
        PrivateNetwork.Partition partition = network.createPartition(minority, majority, PrivateNetwork.Loss.BOTH_WAYS);
        audit.testbed.takeDiskSnapshot(original);
        audit.testbed.restoreDiskSnapshot(clone);
        clone.start();
        audit.cluster.waitUntilMember(clone, TIMEOUT);
        audit.expectServed("a clone of %s runs and exits".formatted(original), majority, () -> {
            audit.expectRefused("a rack reaches only a clone", minority);
            network.healPartition(partition);
            clone.awaitExit(TIMEOUT);
        });
        if (!Files.readString(clone.getLogFile()).contains("also runs at " + original.getAddress())) {
            audit.recording.addViolation("the clone did not name the address of its original");
        }
        audit.restoreCluster();
    }

    private static void loseRecentWrites(
            AuditedCluster audit, NodeProcess node, String description, AuditedCluster.Action damage)
            throws IOException, InterruptedException {
        audit.killNodes(audit.getRack(1));
        sleepSeconds(5);
        List<NodeProcess> current = audit.getRack(2);
        audit.killNodes(current);
        audit.killNodes(List.of(node));
        // Both racks restart at once, so that no proof lapses however slow the host is. The current one stays cut off.
        PrivateNetwork network = audit.testbed.getNetwork();
        PrivateNetwork.Partition partition =
                network.createPartition(current, audit.cluster.getNodesExcept(current), PrivateNetwork.Loss.BOTH_WAYS);
        audit.startNodes(audit.getRack(1));
        audit.startNodes(current);
        damage.run();
        audit.recording.logEvent(node + " returns with " + description);
        node.start();
        node.waitUntilListening(TIMEOUT);
        sleepSeconds(15);
        if (NodeHttp.isReady(node.getAddress())) {
            audit.recording.addViolation("%s is ready with %s and one witness".formatted(node, description));
        }
        network.healPartition(partition);
        audit.restoreCluster();
    }

    /** Moves two racks to small disks, and fills them in turn. */
    static void runFullDisks(AuditedCluster audit) throws IOException, InterruptedException {
        List<NodeProcess> nodes = audit.cluster.getNodesExcept(audit.getRack(2));
        moveToSmallDisks(audit, audit.getRack(0));
        moveToSmallDisks(audit, audit.getRack(1));
        audit.expectServed("the disks of one rack are full", audit.cluster.getNodes(), () -> {
            fillDisks(audit.getRack(0));
            sleepSeconds(30);
        });
        fillDisks(audit.getRack(1));
        sleepSeconds(30);
        audit.recording.logEvent(
                "storage failures with two racks full: " + audit.sumMetric("replica_storage_failures_total"));
        audit.killNodes(audit.getRack(0));
        freeDisks(nodes);
        audit.restoreCluster();
        sleepSeconds(10);
        audit.killNodes(audit.getRack(2));
        audit.expectServed("only the racks that were full are up", nodes, () -> sleepSeconds(5));
    }

    /** Clocks differ and jump throughout. Disks from before the deletes return after their tombstones are purged. */
    static void runPurges(AuditedCluster audit) throws IOException, InterruptedException {
        List<NodeProcess> nodes = audit.cluster.getNodes();
        audit.testbed.takeDiskSnapshot(nodes.get(0));
        audit.testbed.takeDiskSnapshot(nodes.get(1));
        audit.killNodes(List.of(nodes.get(2)));
        for (int round = 0; round < 10; round++) {
            for (int index = 0; index < nodes.size(); index++) {
                Duration offset = MAX_CLOCK_OFFSET.multipliedBy((index + round) % 3 - 1L);
                audit.setClockOffset(nodes.get(index), offset);
            }
            sleepSeconds(10);
        }
        waitForPurge(audit);
        audit.restoreCluster();
        for (NodeProcess node : nodes.subList(0, 2)) {
            waitForPurge(audit);
            damageNode(audit, node, "a copy from before the purges", () -> audit.testbed.restoreDiskSnapshot(node));
        }
    }

    private static void waitForPurge(AuditedCluster audit) throws IOException, InterruptedException {
        long purgedCount = audit.sumMetric("purged_tombstones_total");
        Polling.waitUntil(
                "tombstones are purged", TIMEOUT, () -> audit.sumMetric("purged_tombstones_total") > purgedCount);
        audit.recording.logEvent(
                "tombstones purged by the running nodes: " + audit.sumMetric("purged_tombstones_total"));
    }

    private static void damageNode(
            AuditedCluster audit, NodeProcess node, String description, AuditedCluster.Action damage)
            throws IOException, InterruptedException {
        audit.expectServed(node + " returns with " + description, audit.cluster.getNodesExcept(List.of(node)), () -> {
            sleepSeconds(3);
            audit.killNodes(List.of(node));
            damage.run();
            audit.restoreCluster();
        });
    }

    static void moveToSmallDisks(AuditedCluster audit, List<NodeProcess> rack)
            throws IOException, InterruptedException {
        audit.killNodes(rack);
        for (NodeProcess node : rack) {
            audit.mountSmallDisk(node);
        }
        audit.restoreCluster();
    }

    static void freeDisks(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            FileUtils.forceDelete(getFile(node, "filler"));
        }
    }

    static void fillDisks(List<NodeProcess> nodes) throws IOException, InterruptedException {
        for (NodeProcess node : nodes) {
            Path filler = getFile(node, "filler").toPath();
            Commands.run("sh", "-c", "! cat /dev/zero > \"$0\"", filler.toString());
            System.out.printf(
                    "%s has %d bytes free%n", node, Files.getFileStore(filler).getUsableSpace());
        }
    }

    private static void flipBytes(File directory) throws IOException {
        for (File file : FileUtils.listFiles(directory, null, true)) {
            try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
                long stride = content.length() / FLIPPED_BYTES_PER_FILE + 1;
                for (long offset = stride / 2; offset < content.length(); offset += stride) {
                    content.seek(offset);
                    int original = content.read();
                    content.seek(offset);
                    content.write(~original);
                }
            }
        }
    }

    private static File getFile(NodeProcess node, String relativePath) {
        return node.getDataDirectory().resolve(relativePath).toFile();
    }
}
