package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork.Loss;
import dev.tessaline.bench.faults.PrivateNetwork.Partition;
import java.io.IOException;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;

/** Starts nodes without a proof of their disks, as after a reboot, while other replicas are down or cut off. */
final class RebootScenario {
    /** Longer than a target waits for an owner that does not vote. */
    private static final int TAKEOVER_SECONDS = 20;

    private final AuditedCluster audit;

    RebootScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        joinBesideRebootedOwner();
        rebootBesideDeadRack();
        rebootBesideWipedRack();
        rollBackRackBesideJoiner();
        takeOverFromFullOwners();
    }

    /** A witness rack reboots during the takeover. The disks are tmpfs, so this step comes after those that replace directories. */
    private void takeOverFromFullOwners() throws IOException, InterruptedException {
        List<NodeProcess> owners = audit.getRack(2);
        DiskScenarios.moveToSmallDisks(audit, owners);
        DiskScenarios.fillDisks(owners);
        sleepSeconds(5);
        audit.killNodes(owners);
        audit.startNodes(owners);
        NodeProcess joiner = audit.joinNode(2);
        audit.cluster.waitUntilMember(joiner, TIMEOUT);
        Polling.waitUntil(joiner + " starts a takeover", TIMEOUT, () -> countTakeovers(joiner) > 0);
        rebootNodes(audit.getRack(0));
        sleepSeconds(10);
        DiskScenarios.freeDisks(owners);
        audit.restoreCluster();
    }

    private void rebootBesideDeadRack() throws IOException, InterruptedException {
        killAllAfterSecondRackMissedWrites();
        audit.startNodes(audit.getRack(1));
        rebootNodes(audit.getRack(0));
        confirmFirstRack(audit.cluster.getNodesExcept(audit.getRack(2)));
    }

    /** The rebuild and the restart wait for each other. */
    private void rebootBesideWipedRack() throws IOException, InterruptedException {
        audit.killNodes(audit.getRack(1));
        IOConsumer.forEach(audit.getRack(1), NodeProcess::deleteData);
        rebootNodes(audit.getRack(0));
        audit.startNodes(audit.getRack(1));
        confirmFirstRack(audit.cluster.getNodes());
    }

    private void confirmFirstRack(List<NodeProcess> running) throws IOException, InterruptedException {
        NodeProcess contact = running.getLast();
        audit.expectRefused("a rebooted rack has one witness", running);
        AdminCommand status = audit.cluster.startCommand(contact, "status");
        status.awaitExit(TIMEOUT);
        if (!status.readOutput().contains("tessaline confirm-disk")) {
            audit.recording.addViolation("status does not give the command confirm-disk: see " + status.logFile());
        }
        for (NodeProcess node : audit.getRack(0)) {
            audit.cluster.startCommand(contact, "confirm-disk", node.getName()).awaitSuccess(TIMEOUT);
        }
        for (NodeProcess node : running) {
            node.waitUntilReady(TIMEOUT);
        }
        audit.expectServed("its disks are confirmed", running, () -> sleepSeconds(4));
        audit.restoreCluster();
    }

    /** Neither a second restart nor a joiner may let the old copies vote with the rack that lags. */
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

    /** The joiner reaches both witnesses and the owner only one. It must wait for the owner, while a witness rack reboots. */
    private void joinBesideRebootedOwner() throws IOException, InterruptedException {
        List<NodeProcess> owners = audit.getRack(1);
        Partition partition = audit.testbed.getNetwork().createPartition(owners, audit.getRack(2), Loss.BOTH_WAYS);
        rebootNodes(owners);
        NodeProcess joiner = audit.joinNode(1);
        audit.cluster.waitUntilMember(joiner, TIMEOUT);
        sleepSeconds(TAKEOVER_SECONDS);
        if (countTakeovers(joiner) > 0) {
            throw new IllegalStateException("%s took over from an owner whose disk is not full".formatted(joiner));
        }
        rebootNodes(audit.getRack(0));
        sleepSeconds(10);
        audit.testbed.getNetwork().healPartition(partition);
        audit.restoreCluster();
    }

    private static double countTakeovers(NodeProcess node) throws InterruptedException {
        return NodeHttp.fetchSeries(node.getAddress(), "ownership_events_total{event=\"takeover_started\"}");
    }

    private void rebootNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
        audit.killNodes(nodes);
        IOConsumer.forEach(nodes, NodeProcess::deleteDiskProof);
        audit.startNodes(nodes);
    }

    private void killAllAfterSecondRackMissedWrites() throws IOException, InterruptedException {
        audit.killNodes(audit.getRack(1));
        sleepSeconds(5);
        audit.killNodes(audit.cluster.getNodes());
    }
}
