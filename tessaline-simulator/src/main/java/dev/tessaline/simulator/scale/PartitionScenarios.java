package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Scenarios that start joins and leaves on both sides of a partition, and time the agreement after it heals. */
final class PartitionScenarios {
    private static final double AGREEMENT_LIMIT_SECONDS = 5;

    private PartitionScenarios() {}

    /** Which nodes a partition separates from the others, and in which direction. */
    enum Shape {
        RACK,
        HALVES,
        ONE_WAY
    }

    static List<Measurement> runPartition(MembershipCluster cluster, Shape shape, Duration duration) {
        List<MembershipNode> side = new ArrayList<>(
                shape == Shape.RACK
                        ? cluster.listRack(0)
                        : cluster.drawNodes(cluster.listRunningNodes().size() / 2));
        List<MembershipNode> otherSide = cluster.listOthers(side);
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        // A joiner belongs to a side only once it exists, so nothing is delivered while the changes start.
        NetworkRule dropAllRule = network.drop(_ -> true);
        side.addAll(startChanges(cluster, side));
        startChanges(cluster, otherSide);
        dropAllRule.remove();
        otherSide = cluster.listOthers(side);
        if (shape == Shape.ONE_WAY) {
            network.cutOneWay(MembershipCluster.listHosts(side), MembershipCluster.listHosts(otherSide));
        } else {
            network.partition(MembershipCluster.listHosts(side));
        }
        cluster.getSimulation().runFor(duration);
        ClusterView otherView = otherSide.getFirst().getService();
        long undetectedCount =
                side.stream().filter(node -> otherView.isUp(node.getId())).count();
        return measureHealing(cluster, new Measurement("unreachable_but_up", (double) undetectedCount, 0));
    }

    /** Lets {@code deafCount} nodes hear only each other while their own messages still arrive, and counts the verdicts among the others. */
    static List<Measurement> runInboundCut(MembershipCluster cluster, int deafCount, Duration duration) {
        List<MembershipNode> deafNodes = cluster.drawNodes(deafCount);
        List<MembershipNode> healthyNodes = cluster.listOthers(deafNodes);
        Set<List<NodeId>> falseVerdicts = new HashSet<>();
        for (MembershipNode viewer : healthyNodes) {
            viewer.getService()
                    .addListener(() -> healthyNodes.stream()
                            .filter(subject -> !viewer.getService().isUp(subject.getId()))
                            .forEach(subject -> falseVerdicts.add(List.of(viewer.getId(), subject.getId()))));
        }
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        network.cutOneWay(MembershipCluster.listHosts(healthyNodes), MembershipCluster.listHosts(deafNodes));
        cluster.getSimulation().runFor(duration);

        network.heal();
        Duration allUpTime = cluster.waitUntilAllUp();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        return List.of(
                new Measurement("false_down_verdicts", falseVerdicts.size(), 0),
                Measurement.ofSeconds("all_up", allUpTime, 30));
    }

    private static List<MembershipNode> startChanges(MembershipCluster cluster, List<MembershipNode> side) {
        side.getFirst().publishState(NodeState.LEAVING);
        return cluster.startJoins(side.getLast(), 2, 0);
    }

    private static List<Measurement> measureHealing(MembershipCluster cluster, Measurement detection) {
        List<MembershipNode> nodes = cluster.listRunningNodes();
        long earlierVerdictCount = MembershipCluster.countDownVerdicts(nodes);
        TrafficMeter meter = new TrafficMeter(cluster.getSimulation(), nodes.size());
        cluster.getSimulation().getNetwork().heal();
        Duration agreementTime = cluster.waitForOneTokenMap(nodes);
        Duration allUpTime = agreementTime.plus(cluster.waitUntilAllUp());
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        return List.of(
                detection,
                Measurement.ofSeconds("agreement", agreementTime, AGREEMENT_LIMIT_SECONDS),
                Measurement.ofSeconds("all_up", allUpTime, 30),
                new Measurement(
                        "down_verdicts_after_healing",
                        (double) (MembershipCluster.countDownVerdicts(nodes) - earlierVerdictCount),
                        Measurement.NO_LIMIT),
                meter.measureMessageCount());
    }
}
