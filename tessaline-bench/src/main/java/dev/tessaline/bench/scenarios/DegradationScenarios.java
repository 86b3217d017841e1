package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.CpuLimiter;
import dev.tessaline.bench.faults.LinkCapacity;
import dev.tessaline.bench.faults.PrivateNetwork;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scenarios in which one node at a time is slow or unreachable. No request to another node may fail. */
final class DegradationScenarios {
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(2);

    private final Testbed testbed;
    private final LocalCluster cluster;
    private final ScenarioLoad load;
    private final Duration timeout;

    DegradationScenarios(Testbed testbed, ScenarioLoad load, Duration timeout) {
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
        this.load = load;
        this.timeout = timeout;
    }

    void pauseNode() throws IOException, InterruptedException {
        NodeProcess node = beginFault("node paused");
        node.pause();
        Thread.sleep(PAUSE_DURATION);
        load.expectNoFailures("node paused");
        node.resume();
        awaitRecovery("node resumes");
    }

    void isolateNode() throws IOException, InterruptedException {
        List<NodeProcess> isolated = List.of(beginFault("node isolated"));
        PrivateNetwork network = testbed.getNetwork();
        PrivateNetwork.Partition partition =
                network.createPartition(isolated, cluster.getNodesExcept(isolated), PrivateNetwork.Loss.BOTH_WAYS);
        load.hold();
        load.expectNoFailures("node isolated");
        network.healPartition(partition);
        awaitRecovery("partition heals");
    }

    /** Unlike an isolated node, it loses its clients too. */
    void disconnectNode() throws IOException, InterruptedException {
        NodeProcess node = beginFault("node disconnected");
        testbed.getNetwork().disconnectNode(node);
        load.hold();
        load.expectNoFailures("node disconnected");
        testbed.getNetwork().reconnectNode(node);
        awaitRecovery("node reconnects");
    }

    void slowDisk() throws IOException, InterruptedException {
        NodeAddress address = beginFault("disk slow").getAddress();
        testbed.getPreloadedFaults().delaySyncs(address);
        load.hold();
        load.expectNoFailures("disk slow");
        testbed.getPreloadedFaults().restoreSyncs(address);
        awaitRecovery("disk recovers");
    }

    void slowLink(LinkCapacity capacity) throws IOException, InterruptedException {
        NodeProcess node = beginFault("link slow");
        testbed.getNetwork().limitLink(node, capacity);
        load.hold();
        load.expectNoFailures("link slow");
        testbed.getNetwork().restoreLink(node);
        awaitRecovery("link recovers");
    }

    void slowCpu() throws IOException, InterruptedException {
        try (CpuLimiter limiter = new CpuLimiter(cluster.getDirectory(), 0.25)) {
            limiter.limitNodes(List.of(beginFault("CPU slow")));
            load.hold();
            load.expectNoFailures("CPU slow");
        }
        awaitRecovery("CPU recovers");
    }

    /** Gated on {@code /ready} alone, as the operations manual prescribes. */
    void restartNodes(int maxCount) throws IOException, InterruptedException {
        load.beginEvent("rolling restart", LatencyTarget.RESTART);
        for (NodeProcess node : cluster.getNodes().stream().limit(maxCount).toList()) {
            restartNode(node, "restart of " + node);
        }
        cluster.waitUntilSettled(timeout);
    }

    void upgradeCluster(List<String> intermediateLaunchers) throws IOException, InterruptedException {
        for (String launcher : intermediateLaunchers) {
            upgradeEachNode(launcher);
        }
        upgradeEachNode(Commands.getLauncher());
    }

    /** Restarts each node with {@code launcher}. After each, clients use all nodes, so both releases coordinate. */
    private void upgradeEachNode(String launcher) throws IOException, InterruptedException {
        for (NodeProcess node : cluster.getNodes()) {
            node.setLauncher(launcher);
            restartNode(node, "upgrade of " + node);
            load.avoidNodes(List.of());
            load.hold();
            load.expectNoFailures(node + " upgraded");
        }
        cluster.waitUntilSettled(timeout);
    }

    private void restartNode(NodeProcess node, String phaseName) throws IOException, InterruptedException {
        load.avoidNodes(List.of(node));
        node.terminate();
        node.start();
        node.waitUntilReady(timeout);
        load.expectNoFailures(phaseName);
    }

    /** Returns the node to break. The event includes its recovery. */
    private NodeProcess beginFault(String eventName) throws InterruptedException {
        load.avoidNodes(List.of(cluster.getNode(0)));
        load.beginEvent(eventName, LatencyTarget.FAULT);
        return cluster.getNode(0);
    }

    private void awaitRecovery(String phaseName) throws IOException, InterruptedException {
        load.hold();
        cluster.waitUntilSettled(timeout);
        load.expectNoFailures(phaseName);
        load.endEvent();
    }
}
