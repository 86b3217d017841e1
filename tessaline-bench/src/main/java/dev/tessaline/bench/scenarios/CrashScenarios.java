package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scenarios in which nodes get SIGKILL and come back. */
final class CrashScenarios {
    /** The nodes' default request deadline, and one second for a loaded machine to deliver the error. */
    private static final Duration ERROR_DEADLINE =
            ReplicationSettings.DEFAULT.requestTimeout().plusSeconds(1);

    private final Testbed testbed;
    private final LocalCluster cluster;
    private final ScenarioLoad load;

    CrashScenarios(Testbed testbed, ScenarioLoad load) {
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
        this.load = load;
    }

    void killNode() throws IOException, InterruptedException {
        killAndRestart("node", List.of(cluster.getNode(0)));
    }

    /** The node's machine loses power, so no connection is closed or refused. */
    void killNodeSilently() throws IOException, InterruptedException {
        NodeProcess node = cluster.getNode(0);
        load.avoidNodes(List.of(node));
        load.beginEvent("node silent", LatencyTarget.FAULT);
        testbed.getNetwork().disconnectNode(node);
        node.kill();
        load.holdOutage();
        load.expectNoFailures("node silent");
        testbed.getNetwork().reconnectNode(node);
        restartNodes("silent node");
    }

    void killRack() throws IOException, InterruptedException {
        killAndRestart("rack", getRack(1));
    }

    /** Kills two replicas of some keys. Either of them is enough to serve those again. */
    void killTwoReplicas() throws IOException, InterruptedException {
        List<NodeProcess> replicas = findReplicas().subList(0, 2);
        load.avoidNodes(replicas);
        for (NodeProcess returning : replicas) {
            NodeProcess.killAll(replicas);
            load.hold();
            PhaseResult outage = load.allowFailures("two replicas down");
            load.expectThat(outage.failureCount() > 0, "no request failed with two replicas down");
            load.expectThat(
                    outage.maxFailureMillis() <= ERROR_DEADLINE.toMillis(),
                    "an error took %.0f ms, expected at most %d"
                            .formatted(outage.maxFailureMillis(), ERROR_DEADLINE.toMillis()));
            returning.start();
            load.allowFailuresUntilReadable(returning + " starts");
            load.hold();
            load.restartAndSettle();
            load.expectNoFailures(returning + " serves, then both");
        }
    }

    void killAllNodes() throws IOException, InterruptedException {
        load.avoidNodes(List.of());
        NodeProcess.killAll(cluster.getNodes());
        load.restartAndSettle();
        load.allowFailuresUntilReadable("all nodes restart");
    }

    void returnWithEmptyDisk() throws IOException, InterruptedException {
        NodeProcess node = getRack(0).getFirst();
        killNodeWithNewestWrites(node);
        node.deleteData();
        restartBesideOutdatedRack(node, "empty disk");
    }

    void returnWithOldDisk() throws IOException, InterruptedException {
        NodeProcess node = getRack(0).getFirst();
        testbed.takeDiskSnapshot(node);
        killNodeWithNewestWrites(node);
        testbed.restoreDiskSnapshot(node);
        restartBesideOutdatedRack(node, "old disk");
    }

    private void killAndRestart(String label, List<NodeProcess> nodes) throws IOException, InterruptedException {
        load.avoidNodes(nodes);
        load.beginEvent(label + " killed", LatencyTarget.FAULT);
        NodeProcess.killAll(nodes);
        load.holdOutage();
        load.expectNoFailures(label + " killed");
        restartNodes(label);
    }

    private void restartNodes(String label) throws IOException, InterruptedException {
        load.beginEvent(label + " returns", LatencyTarget.RESTART);
        load.restartAndSettle();
        load.expectNoFailures(label + " restarts");
        load.recordRecovery();
    }

    /** Lets writes reach only the first two racks, and then kills {@code node} and the second rack. */
    private void killNodeWithNewestWrites(NodeProcess node) throws InterruptedException {
        load.avoidNodes(List.of());
        NodeProcess.killAll(getRack(2));
        load.hold();
        node.kill();
        NodeProcess.killAll(getRack(1));
    }

    /**
     * The node and the third rack both lack the newest writes, and the second rack, which has them, is down. If the
     * node voted now, the two would form a majority and the checker would see stale reads.
     */
    private void restartBesideOutdatedRack(NodeProcess node, String label) throws IOException, InterruptedException {
        node.start();
        for (NodeProcess outdated : getRack(2)) {
            outdated.start();
        }
        node.waitUntilListening(LocalCluster.START_TIMEOUT);
        Thread.sleep(OwnershipSettings.DEFAULT.witnessTimeout());
        load.hold();
        load.expectThat(
                !NodeHttp.isReady(node.getAddress()),
                "%s is ready with an %s before it could catch up".formatted(node, label));
        load.allowFailures(label + ", no source");
        load.restartAndSettle();
        load.allowFailuresUntilReadable(label + " catches up");
    }

    /** Returns the three nodes of one range. Nodes of different replica groups have no key in common. */
    private List<NodeProcess> findReplicas() throws IOException, InterruptedException {
        String table =
                cluster.startCommand(cluster.getNode(0), "locate", "key").awaitSuccess(LocalCluster.START_TIMEOUT);
        return cluster.getNodes().stream()
                .filter(node -> table.lines().anyMatch(row -> row.startsWith(node.getName() + " ")))
                .toList();
    }

    private List<NodeProcess> getRack(int index) {
        return cluster.getRackNodes(LocalCluster.RACKS.get(index));
    }
}
