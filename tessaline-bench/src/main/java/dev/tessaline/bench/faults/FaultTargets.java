package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Chooses the nodes that the faults of one round hit. It keeps the round within what the store promises to survive:
 * data is destroyed in one rack only, and each rack keeps a node that was a member when the round began.
 */
final class FaultTargets {
    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final List<NodeProcess> settledNodes;
    private final String damagedRack;
    private final int minNodeCount;
    private final Set<NodeProcess> reservedNodes = new HashSet<>();
    private final Set<NodeProcess> departingNodes = new HashSet<>();

    FaultTargets(LocalCluster cluster, RandomGenerator random, int minNodeCount) {
        this.minNodeCount = minNodeCount;
        this.cluster = cluster;
        this.random = random;
        this.settledNodes = cluster.getNodes();
        this.damagedRack = shuffle(settledNodes).getFirst().getRack();
    }

    <T> List<T> shuffle(List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    /** Returns fewer than half of the nodes, from any racks. */
    List<NodeProcess> chooseMinority() {
        List<NodeProcess> nodes = shuffle(cluster.getNodes());
        return nodes.subList(0, 1 + random.nextInt((nodes.size() - 1) / 2));
    }

    /** Reserves up to {@code limit} matching nodes until {@link #releaseNode}, so that each has one fault at a time. */
    List<NodeProcess> reserveNodes(int limit, Predicate<NodeProcess> filter) {
        List<NodeProcess> nodes = shuffle(cluster.getNodes()).stream()
                .filter(node -> !reservedNodes.contains(node))
                .filter(filter)
                .limit(limit)
                .toList();
        reservedNodes.addAll(nodes);
        return nodes;
    }

    void releaseNode(NodeProcess node) {
        reservedNodes.remove(node);
    }

    void markDeparting(NodeProcess node) {
        departingNodes.add(node);
    }

    boolean wasSettled(NodeProcess node) {
        return settledNodes.contains(node);
    }

    boolean isStaying(NodeProcess node) {
        return wasSettled(node) && !departingNodes.contains(node);
    }

    boolean canLoseData(NodeProcess node) {
        return node.getRack().equals(damagedRack);
    }

    boolean canDepart(NodeProcess node) {
        return !departingNodes.contains(node)
                && cluster.getNodes().size() - departingNodes.size() > minNodeCount
                && cluster.getRackNodes(node.getRack()).stream()
                        .anyMatch(other -> !other.equals(node) && isStaying(other));
    }
}
