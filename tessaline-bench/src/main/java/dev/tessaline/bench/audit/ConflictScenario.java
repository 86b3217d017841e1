package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork.Partition;
import java.io.IOException;
import java.util.List;

/** Operators on the two sides of a partition make changes that contradict each other. */
final class ConflictScenario {
    private final AuditedCluster audit;

    ConflictScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        joinOnBothSides("in-two-racks", 1);
        joinOnBothSides("in-one-rack", 0);
        removeLeavingNode();
    }

    /** One blank node joins the first rack while that is cut off, and another of the same name joins the majority. */
    private void joinOnBothSides(String name, int majorityRackIndex) throws IOException, InterruptedException {
        NodeProcess minorityJoiner = audit.cluster.addNode(LocalCluster.RACKS.getFirst());
        List<NodeProcess> minority = audit.getRack(0);
        List<NodeProcess> joiners =
                List.of(minorityJoiner, audit.cluster.addNode(LocalCluster.RACKS.get(majorityRackIndex)));
        joiners.forEach(joiner -> joiner.setOption("--name", name));
        Partition partition = audit.isolateNodes(minority);
        audit.expectServed("two nodes join as " + name, audit.getRack(2), () -> {
            audit.startNodes(joiners);
            for (NodeProcess joiner : joiners) {
                audit.cluster.waitUntilMember(joiner, TIMEOUT);
            }
            sleepSeconds(15);
            TopologyScenarios.healPartition(audit, partition);
            Polling.waitUntil(
                    "one of %s exits".formatted(joiners),
                    TIMEOUT,
                    () -> joiners.stream().anyMatch(NodeProcess::hasExitedOnItsOwn));
            NodeProcess loser = joiners.getFirst().isRunning() ? joiners.getLast() : joiners.getFirst();
            audit.recording.logEvent("%s exited with code %d".formatted(loser, loser.awaitExit(TIMEOUT)));
            audit.cluster.retireNode(loser);
            audit.restoreCluster();
        });
    }

    private void removeLeavingNode() throws IOException, InterruptedException {
        NodeProcess node = audit.getRack(0).getFirst();
        NodeProcess contact = audit.getRack(2).getFirst();
        Partition partition = audit.isolateNodes(audit.getRack(0));
        audit.expectServed(node + " leaves on one side and is removed on the other", audit.getRack(2), () -> {
            AdminCommand leave = audit.cluster.startCommand(node, "leave");
            audit.cluster.waitUntilDown(contact, node, TIMEOUT);
            AdminCommand removal = audit.cluster.startCommand(contact, "remove", node.getName());
            sleepSeconds(10);
            TopologyScenarios.healPartition(audit, partition);
            removal.awaitSuccess(TIMEOUT);
            audit.recording.logEvent("%s exited with code %d, and its leave command with %d"
                    .formatted(node, node.awaitExit(TIMEOUT), leave.awaitExit(TIMEOUT)));
            audit.cluster.retireNode(node);
        });
    }
}
