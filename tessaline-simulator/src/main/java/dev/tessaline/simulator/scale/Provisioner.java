package dev.tessaline.simulator.scale;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.ring.Member;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** A provisioning system: it starts blank machines, and sends no command to the cluster. */
final class Provisioner {
    private static final int SPARES_PER_RACK = 2;
    private static final long DISK_SIZE_BYTES = 1L << 40;

    private final NodeRegistry nodes;

    Provisioner(NodeRegistry nodes) {
        this.nodes = nodes;
        nodes.getRunningMembers().forEach(Provisioner::reportDiskSize);
    }

    /** Starts a process on the disk of {@code node} as it is. */
    static void startProcess(SimulatedNode node) {
        node.start();
        reportDiskSize(node);
    }

    /** Starts machines with {@code --spare} until each rack has its spares again. */
    void replenishSpares() {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            for (int count = listSpares(rack).size(); count < SPARES_PER_RACK; count++) {
                SimulatedNode spare = nodes.addNode(nodes.createName(rack));
                spare.markSpare();
                startProcess(spare);
            }
        }
    }

    /** Starts ordinary nodes, all at once, until each rack has {@code rackSize} with tokens. Returns those. */
    List<SimulatedNode> growRacks(int rackSize) {
        List<SimulatedNode> joiners = new ArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            for (int count = countOwners(rack); count < rackSize; count++) {
                joiners.add(nodes.addNode(nodes.createName(rack)));
                startProcess(joiners.getLast());
            }
        }
        return joiners;
    }

    /** A dead node counts until healing has replaced it. */
    private int countOwners(int rack) {
        return nodes.getRunningMembers().getFirst().getView().getTokenMap().getNodeCount(rack);
    }

    List<SimulatedNode> listSpares(int rack) {
        return listMembers(rack, false);
    }

    List<SimulatedNode> listOwners(int rack) {
        return listMembers(rack, true);
    }

    private List<SimulatedNode> listMembers(int rack, boolean withTokens) {
        return nodes.getRunningMembers().stream()
                .filter(node -> node.getRack() == rack && node.getMember().isActive() == withTokens)
                .toList();
    }

    /** A node absorbs the ranges of a dead one only if it knows that its disk has room. */
    private static void reportDiskSize(SimulatedNode node) {
        node.getNode().getHealth().addMeasure(Measure.DISK_SIZE_BYTES, () -> DISK_SIZE_BYTES);
        node.getNode().getHealth().addMeasure(Measure.DISK_FREE_BYTES, () -> DISK_SIZE_BYTES);
    }
}
