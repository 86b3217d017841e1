package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import java.time.Duration;
import java.util.List;

/** Scenarios that measure the cost and the speed of gossip. */
final class GossipScenarios {
    static final double PROPAGATION_LIMIT_SECONDS = 3;

    private GossipScenarios() {}

    static List<Measurement> runQuiet(MembershipCluster cluster) {
        TrafficMeter meter = new TrafficMeter(
                cluster.getSimulation(), cluster.listRunningNodes().size());
        cluster.getSimulation().runFor(Duration.ofSeconds(20));
        return List.of(meter.measureRate(1000), meter.measureLargestDatagram());
    }

    static List<Measurement> runStateChange(MembershipCluster cluster) {
        TrafficMeter meter = new TrafficMeter(
                cluster.getSimulation(), cluster.listRunningNodes().size());
        Duration propagationTime = publishEverywhere(cluster, cluster.drawNodes(1), NodeState.LEAVING);
        return List.of(
                Measurement.ofSeconds("propagation", propagationTime, PROPAGATION_LIMIT_SECONDS),
                meter.measureMessageCount());
    }

    /** Takes joiners and leavers through their states together, and compares the pending ranges of all nodes. */
    static List<Measurement> runJoinsAndLeaves(MembershipCluster cluster, int joinCount, int leaveCount) {
        List<MembershipNode> leavers = cluster.drawNodes(leaveCount);
        List<MembershipNode> joiners = cluster.startJoins(cluster.drawNodes(1).getFirst(), joinCount, 0);
        Duration startTime = publishEverywhere(cluster, leavers, NodeState.LEAVING);
        long expectedDigest = TokenMap.of(cluster.listRunningNodes().stream()
                        .map(MembershipNode::getMember)
                        .toList())
                .getPendingRangesDigest();
        long mismatchCount = cluster.listRunningNodes().stream()
                .map(node -> node.getService().getTokenMap())
                .distinct()
                .filter(map -> map.getPendingRanges().isEmpty() || map.getPendingRangesDigest() != expectedDigest)
                .count();
        joiners.forEach(node -> node.publishState(NodeState.NORMAL));
        Duration finishTime = publishEverywhere(cluster, leavers, NodeState.LEFT);
        return List.of(
                Measurement.ofSeconds("start_propagation", startTime, PROPAGATION_LIMIT_SECONDS),
                Measurement.ofSeconds("finish_propagation", finishTime, PROPAGATION_LIMIT_SECONDS),
                new Measurement("pending_range_mismatches", (double) mismatchCount, 0),
                LivenessScenarios.measureDownVerdicts(cluster));
    }

    private static Duration publishEverywhere(MembershipCluster cluster, List<MembershipNode> nodes, NodeState state) {
        nodes.forEach(node -> node.publishState(state));
        return cluster.waitForOneTokenMap(cluster.listRunningNodes());
    }

    static List<Measurement> runRackRestart(MembershipCluster cluster) {
        List<MembershipNode> rack = cluster.listRack(0);
        TrafficMeter meter = new TrafficMeter(
                cluster.getSimulation(), cluster.listRunningNodes().size());
        rack.forEach(MembershipNode::crash);
        Duration detectionTime = cluster.waitUntilDown(cluster.listRunningNodes(), rack);
        rack.forEach(MembershipNode::restart);
        return List.of(
                Measurement.ofSeconds("detection", detectionTime, LivenessScenarios.DETECTION_LIMIT_SECONDS),
                Measurement.ofSeconds("all_up", cluster.waitUntilAllUp(), 30),
                meter.measureRate(Measurement.NO_LIMIT),
                meter.measureMessageCount());
    }

    /** Restarts each of a tenth of the nodes ten times, every 2 s. */
    static List<Measurement> runCrashLoop(MembershipCluster cluster) {
        int nodeCount = cluster.listRunningNodes().size();
        List<MembershipNode> crashingNodes = cluster.drawNodes(Math.ceilDiv(nodeCount, 10));
        TrafficMeter meter = new TrafficMeter(cluster.getSimulation(), nodeCount);
        for (int round = 0; round < 10; round++) {
            for (MembershipNode node : crashingNodes) {
                node.restart();
                cluster.getSimulation().runFor(Duration.ofSeconds(2).dividedBy(crashingNodes.size()));
            }
        }
        Duration recoveryTime = cluster.waitUntilAllUp();
        int entryCount = cluster.listRunningNodes().stream()
                .mapToInt(node -> node.getService().getMembers().size())
                .max()
                .orElseThrow();
        return List.of(
                Measurement.ofSeconds("all_up", recoveryTime, PROPAGATION_LIMIT_SECONDS),
                new Measurement("gossip_entries", entryCount, nodeCount),
                meter.measureRate(Measurement.NO_LIMIT),
                meter.measureLargestDatagram());
    }
}
