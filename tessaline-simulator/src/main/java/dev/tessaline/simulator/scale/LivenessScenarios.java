package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Scenarios that measure the speed and the accuracy of failure detection. */
final class LivenessScenarios {
    static final double DETECTION_LIMIT_SECONDS = 10;

    private LivenessScenarios() {}

    static List<Measurement> runCrash(MembershipCluster cluster) {
        List<MembershipNode> victims = cluster.drawNodes(1);
        victims.forEach(MembershipNode::crash);
        Duration detectionTime = cluster.waitUntilDown(cluster.listRunningNodes(), victims);
        return List.of(Measurement.ofSeconds("detection", detectionTime, DETECTION_LIMIT_SECONDS));
    }

    static List<Measurement> runPauses(MembershipCluster cluster) {
        TrafficMeter meter = new TrafficMeter(
                cluster.getSimulation(), cluster.listRunningNodes().size());
        HostFaults.runPauses(cluster.getSimulation(), MembershipCluster.listHosts(cluster.listRunningNodes()));
        return List.of(measureDownVerdicts(cluster), meter.measureRate(1000));
    }

    /** Applies {@code fault} to 1% of the nodes, and counts the healthy nodes that a healthy node ever sees DOWN. */
    static List<Measurement> runLinkFault(MembershipCluster cluster, HostFaults.LinkFault fault) {
        int nodeCount = cluster.listRunningNodes().size();
        List<MembershipNode> faultyNodes = cluster.drawNodes(Math.ceilDiv(nodeCount, 100));
        List<MembershipNode> healthyNodes = cluster.listOthers(faultyNodes);
        Set<NodeId> convictedIds = new HashSet<>();
        for (MembershipNode viewer : healthyNodes) {
            ClusterView view = viewer.getService();
            view.addListener(() -> healthyNodes.stream()
                    .map(MembershipNode::getId)
                    .filter(id -> !view.isUp(id))
                    .forEach(convictedIds::add));
        }
        TrafficMeter meter = new TrafficMeter(cluster.getSimulation(), nodeCount);
        fault.runOn(cluster.getSimulation(), MembershipCluster.listHosts(faultyNodes));
        Measurement rate = meter.measureRate(Measurement.NO_LIMIT);
        Duration recoveryTime = cluster.waitUntilAllUp();
        return List.of(
                new Measurement("healthy_nodes_down", convictedIds.size(), 0),
                Measurement.ofSeconds("all_up", recoveryTime, 30),
                rate);
    }

    static Measurement measureDownVerdicts(MembershipCluster cluster) {
        return new Measurement(
                "down_verdicts", (double) MembershipCluster.countDownVerdicts(cluster.listRunningNodes()), 0);
    }
}
