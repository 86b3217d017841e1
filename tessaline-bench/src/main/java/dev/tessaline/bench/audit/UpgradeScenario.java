package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;

/** Upgrades a cluster of an earlier release to this build, with crashes, a wipe and a join while the versions are mixed. */
final class UpgradeScenario {
    private final AuditedCluster audit;

    UpgradeScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        String oldLauncher = audit.cluster.getNode(0).getLauncher();
        String newLauncher = Commands.getLauncher();
        audit.beginUpgrade();
        crashRack(0, "upgraded", node -> node.setLauncher(newLauncher));
        crashRack(1, "of the old release", _ -> {});
        crashRack(0, "downgraded", node -> node.setLauncher(oldLauncher));
        crashRack(0, "upgraded with empty disks", node -> {
            node.setLauncher(newLauncher);
            node.deleteData();
        });
        ProcessScenarios.restartOneOfTwoRacks(audit);
        crashRack(1, "upgraded", node -> node.setLauncher(newLauncher));

        NodeProcess joiner = audit.cluster.addNode(LocalCluster.RACKS.getLast());
        joiner.setLauncher(newLauncher);
        audit.startNodes(List.of(joiner));
        audit.waitUntilReceiving(joiner);
        audit.killNodes(audit.cluster.getNodes());
        audit.restoreCluster();

        // The last crash comes as the feature level rises.
        audit.killNodes(audit.getRack(2));
        audit.getRack(2).forEach(node -> node.setLauncher(newLauncher));
        audit.cluster.startStoppedNodes();
        audit.waitUntilLogged(audit.cluster.getNode(0), "which is now active");
        audit.killNodes(audit.cluster.getNodes());
    }

    private void crashRack(int rackIndex, String description, IOConsumer<NodeProcess> change)
            throws IOException, InterruptedException {
        List<NodeProcess> rack = audit.getRack(rackIndex);
        audit.expectServed(
                "%s crash and return %s".formatted(rack, description), audit.cluster.getNodesExcept(rack), () -> {
                    audit.killNodes(rack);
                    IOConsumer.forEach(rack, change);
                    sleepSeconds(3);
                    audit.restoreCluster();
                });
    }
}
