package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.CpuLimiter;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.load.LatencyTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scenarios that move data between nodes. No request to a node that stays may fail in any of them. */
final class MembershipScenarios {
    static final int JOIN_COUNT = 5;
    private static final int LEAVE_COUNT = 2;

    private final Testbed testbed;
    private final LocalCluster cluster;
    private final ScenarioLoad load;
    private final Duration timeout;

    MembershipScenarios(Testbed testbed, ScenarioLoad load, Duration timeout) {
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
        this.load = load;
        this.timeout = timeout;
    }

    void joinFiveWhileTwoLeave() throws IOException, InterruptedException {
        runChurn(LatencyTarget.MOVES, null);
    }

    /** Every node loses a third of its CPU time once the first joiner is a member. */
    void joinFiveWhileTwoLeaveWithLessCpu() throws IOException, InterruptedException {
        try (CpuLimiter limiter = new CpuLimiter(cluster.getDirectory(), 2.0 / 3)) {
            runChurn(LatencyTarget.MOVES_WITH_LESS_CPU, limiter);
        }
    }

    private void runChurn(LatencyTarget target, @Nullable CpuLimiter limiter) throws IOException, InterruptedException {
        List<NodeProcess> leaving = chooseDepartingNodes(LEAVE_COUNT);
        load.avoidNodes(leaving);
        load.beginEvent("five join, two leave", target);
        List<NodeProcess> joining = new ArrayList<>();
        for (int index = 0; index < JOIN_COUNT; index++) {
            joining.add(cluster.addNode(LocalCluster.RACKS.get(index % LocalCluster.RACKS.size())));
        }
        cluster.startStoppedNodes();
        // A leave that began during the joiners' start and warm-up could finish before any join overlaps it.
        cluster.waitUntilMember(joining.getFirst(), timeout);
        if (limiter != null) {
            limiter.limitNodes(cluster.getNodes());
        }
        ResourceUse start = ResourceUse.read(testbed);
        List<AdminCommand> leaves = new ArrayList<>();
        for (NodeProcess node : leaving) {
            leaves.add(cluster.startCommand(node, "leave"));
        }
        for (NodeProcess node : joining) {
            cluster.waitUntilMember(node, timeout);
        }
        // Like a cluster client, the load uses the new members as soon as the slot map names them.
        load.avoidNodes(leaving);
        for (AdminCommand leave : leaves) {
            leave.awaitSuccess(timeout);
        }
        leaving.forEach(cluster::retireNode);
        cluster.waitUntilSettled(timeout);
        load.expectNoFailures("five join, two leave");
        System.out.println("RESULT moves: " + ResourceUse.read(testbed).formatSince(start));
    }

    void removeDeadNode() throws IOException, InterruptedException {
        NodeProcess node = chooseDepartingNodes(1).getFirst();
        NodeProcess contact = killAndAwaitVerdict(node);
        cluster.retireNode(node);
        cluster.startCommand(contact, "remove", node.getName()).awaitSuccess(timeout);
        cluster.waitUntilSettled(timeout);
        load.expectNoFailures("node removed");
    }

    void replaceDeadNode() throws IOException, InterruptedException {
        NodeProcess node = cluster.getNode(0);
        killAndAwaitVerdict(node);
        node.deleteData();
        load.restartAndSettle();
        load.expectNoFailures("node replaced");
    }

    /** Kills the command and a node of the first rack as that rack starts to move, and then runs the command again. */
    void rebalanceWithInterruption() throws IOException, InterruptedException {
        NodeProcess node = cluster.getNode(0);
        load.avoidNodes(List.of(node));
        AdminCommand interrupted = cluster.startCommand(cluster.getNode(1), "rebalance");
        Polling.waitUntil(
                "rebalance reports moves or ends",
                timeout,
                () -> !interrupted.process().isAlive()
                        || interrupted.readOutput().contains("ranges remaining"));
        interrupted.process().destroyForcibly();
        node.kill();
        cluster.startStoppedNodes();
        cluster.startCommand(cluster.getNode(1), "rebalance").awaitSuccess(timeout);
        cluster.waitUntilSettled(timeout);
        load.expectNoFailures("rebalance");
    }

    /** Returns a node that reports the killed node as DOWN. */
    private NodeProcess killAndAwaitVerdict(NodeProcess node) throws IOException, InterruptedException {
        NodeProcess observer = cluster.getNodesExcept(List.of(node)).getFirst();
        load.avoidNodes(List.of(node));
        node.kill();
        cluster.waitUntilDown(observer, node, timeout);
        load.expectNoFailures("node killed, until DOWN");
        return observer;
    }

    /** Chooses nodes in different racks, none of them the last of its rack. */
    private List<NodeProcess> chooseDepartingNodes(int count) {
        List<NodeProcess> nodes = LocalCluster.RACKS.stream()
                .map(cluster::getRackNodes)
                .filter(rackNodes -> rackNodes.size() > 1)
                .map(List::getFirst)
                .limit(count)
                .toList();
        if (nodes.size() < count) {
            throw new IllegalArgumentException(
                    "the scenario needs %d racks with more than one node, got %d; raise --nodes"
                            .formatted(count, nodes.size()));
        }
        return nodes;
    }
}
