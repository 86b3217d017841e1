package dev.tessaline.simulator.schedule;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.Member;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Injects network faults around a given node. */
final class NetworkFaults {
    private static final List<Set<Lane>> LANE_SETS = List.of(
            Set.of(Lane.DATAGRAM),
            Set.of(Lane.CONTROL),
            Set.of(Lane.BULK),
            Set.of(Lane.DATA),
            Set.of(Lane.CONTROL, Lane.BULK),
            Set.of(Lane.DATAGRAM, Lane.CONTROL, Lane.BULK));
    private static final double HEAVY_LOSS_PROBABILITY = 0.8;
    static final int MAX_LANE_DELAY_MILLIS = 400;

    private final FaultContext context;
    private final RandomChoices random;
    private final SimulatedNetwork network;
    private final DamageLimit damageLimit;

    NetworkFaults(FaultContext context, DamageLimit damageLimit) {
        this.context = context;
        this.random = context.random;
        this.network = context.cluster.getNetwork();
        this.damageLimit = damageLimit;
    }

    void partitionNodes(List<SimulatedNode> side) {
        partitionNodes(side, context.drawFaultDuration());
    }

    void partitionNodes(List<SimulatedNode> side, Duration duration) {
        context.beginFault("partition " + side, duration, network.partition(getHosts(side))::remove);
    }

    void partitionLanes(SimulatedNode node) {
        Set<Lane> lanes = EnumSet.copyOf(random.drawElement(LANE_SETS));
        List<SimulatedNode> side = random.drawBoolean(0.5) ? List.of(node) : drawNodes();
        context.beginFault(
                "partition %s on %s".formatted(side, lanes), network.partition(getHosts(side), lanes)::remove);
    }

    /** Cuts at least the datagrams of {@code node}, so that it hears no gossip and no answer about its disk. */
    void isolateNode(SimulatedNode node, Duration duration) {
        Set<Lane> lanes = EnumSet.of(Lane.DATAGRAM);
        lanes.addAll(random.drawSubset(List.of(Lane.values()), 0.5));
        context.beginFault(
                "partition %s on %s".formatted(node, lanes),
                duration,
                network.partition(List.of(node.getHost()), lanes)::remove);
    }

    void cutOneWay(SimulatedNode node) {
        boolean outbound = random.drawBoolean(0.5);
        List<SimulatedNode> sources = outbound ? List.of(node) : drawNodes();
        List<SimulatedNode> destinations = outbound ? drawNodes() : List.of(node);
        context.beginFault(
                "cut %s -> %s".formatted(sources, destinations),
                network.cutOneWay(getHosts(sources), getHosts(destinations))::remove);
    }

    /** Cuts {@code node} off from one rack, which may be its own. */
    void cutLink(SimulatedNode node) {
        cutLink(node, context.nodes.getActiveNodes(random.drawInt(0, Member.RACK_COUNT - 1)));
    }

    void cutLink(SimulatedNode node, List<SimulatedNode> otherNodes) {
        List<SimulatedHost> peers = getHosts(otherNodes);
        SimulatedHost host = node.getHost();
        NetworkRule rule = network.drop(packet -> (packet.source().equals(host) && peers.contains(packet.destination()))
                || (packet.destination().equals(host) && peers.contains(packet.source())));
        context.beginFault("cut %s <-> %s".formatted(node, peers), rule::remove);
    }

    void losePackets(SimulatedNode node) {
        context.beginFault(
                "packet loss at " + node,
                network.drop(packet -> packet.involvesHost(node.getHost()), HEAVY_LOSS_PROBABILITY)::remove);
    }

    void delayLanes(SimulatedNode node, Duration duration) {
        Set<Lane> lanes = EnumSet.copyOf(random.drawElement(LANE_SETS));
        boolean everywhere = random.drawBoolean(0.5);
        Duration maxDelay = random.drawMillis(10, MAX_LANE_DELAY_MILLIS);
        NetworkRule rule = network.delay(
                packet -> lanes.contains(packet.lane()) && (everywhere || packet.involvesHost(node.getHost())),
                maxDelay);
        context.beginFault(
                "delay %s of %s by up to %s".formatted(lanes, everywhere ? "all nodes" : node, maxDelay),
                duration,
                rule::remove);
    }

    /** Holds a share of the messages for a time, lets later ones overtake them, and then delivers them twice. */
    void holdMessages(SimulatedNode node) {
        double share = random.drawElement(List.of(0.1, 0.5, 1.0));
        NetworkRule rule = network.hold(packet -> packet.involvesHost(node.getHost()) && random.drawBoolean(share));
        Runnable reportRelease = damageLimit.trackHeldMessages();
        context.beginFault("hold %s of the messages of %s".formatted(share, node), random.drawMillis(20, 2000), () -> {
            rule.remove();
            context.beginFault("delay the held messages of " + node, () -> {
                rule.deliverCopies();
                context.beginFault("delay duplicates of the held messages of " + node, () -> {
                    rule.release();
                    reportRelease.run();
                });
            });
        });
    }

    List<SimulatedNode> drawNodes() {
        return random.drawSubset(context.nodes.getActiveNodes(), 0.5);
    }

    private static List<SimulatedHost> getHosts(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getHost).toList();
    }
}
