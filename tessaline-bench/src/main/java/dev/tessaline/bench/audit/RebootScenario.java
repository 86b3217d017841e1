package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.PrivateNetwork.Loss;
import dev.tessaline.bench.faults.PrivateNetwork.Partition;
import java.io.IOException;
import java.util.List;

/** Starts nodes without a proof of their disks, as after a reboot, while other replicas are down or cut off. */
final class RebootScenario {
    /** Longer than a target waits for an owner that does not vote. */
    private static final int TAKEOVER_SECONDS = 20;

    private final AuditedCluster audit;

    RebootScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        confirmCurrentDisks();
        rollBackRackBesideJoiner();
        takeOverFromRestoredOwner();
    }

    private void confirmCurrentDisks() throws IOException, InterruptedException {
        List<NodeProcess> rebooted = audit.getRack(0);
        List<NodeProcess> running = audit.cluster.getNodesExcept(audit.getRack(2));
        killAllAfterSecondRackMissedWrites();
        for (NodeProcess node : rebooted) {
            node.deleteDiskProof();
        }
        audit.startNodes(running);
        audit.expectRefused("a rebooted rack has one witness", running);
        for (NodeProcess node : rebooted) {
            audit.cluster
                    .startCommand(audit.getRack(1).getFirst(), "confirm-disk", node.getName())
                    .awaitSuccess(TIMEOUT);
        }
        for (NodeProcess node : running) {
            node.waitUntilReady(TIMEOUT);
        }
        audit.expectServed("its disks are confirmed", running, () -> sleepSeconds(4));
        audit.restoreCluster();
    }

    /** Neither a second restart nor the joiner's takeover may let the old copies vote with the rack that lags. */
    private void rollBackRackBesideJoiner() throws IOException, InterruptedException {
        List<NodeProcess> restored = audit.getRack(0);
        for (NodeProcess node : restored) {
            audit.testbed.takeDiskSnapshot(node);
        }
        killAllAfterSecondRackMissedWrites();
        for (NodeProcess node : restored) {
            audit.testbed.restoreDiskSnapshotWithoutProof(node);
        }
        audit.startNodes(restored);
        audit.startNodes(audit.getRack(1));
        NodeProcess joiner = audit.joinNode(0);
        audit.cluster.waitUntilMember(joiner, TIMEOUT);
        audit.killNodes(restored);
        audit.startNodes(restored);
        sleepSeconds(TAKEOVER_SECONDS);
        audit.expectRefused("a restored rack has one witness", audit.cluster.getNodesExcept(audit.getRack(2)));
        audit.restoreCluster();
    }

    /** The joiner reaches both witnesses and the owner only one. A witness rack reboots during the takeover. */
    private void takeOverFromRestoredOwner() throws IOException, InterruptedException {
        NodeProcess owner = audit.getRack(1).getFirst();
        audit.testbed.takeDiskSnapshot(owner);
        sleepSeconds(3);
        audit.killNodes(audit.cluster.getNodes());
        audit.testbed.restoreDiskSnapshotWithoutProof(owner);
        Partition partition =
                audit.testbed.getNetwork().createPartition(List.of(owner), audit.getRack(2), Loss.BOTH_WAYS);
        audit.startNodes(audit.cluster.getNodes());
        NodeProcess joiner = audit.joinNode(1);
        audit.waitUntilLogged(joiner, "started to rebuild");
        audit.killNodes(audit.getRack(0));
        for (NodeProcess node : audit.getRack(0)) {
            node.deleteDiskProof();
        }
        audit.startNodes(audit.getRack(0));
        sleepSeconds(10);
        audit.testbed.getNetwork().healPartition(partition);
    }

    private void killAllAfterSecondRackMissedWrites() throws IOException, InterruptedException {
        audit.killNodes(audit.getRack(1));
        sleepSeconds(5);
        audit.killNodes(audit.cluster.getNodes());
    }
}
