package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Names one coordinator for each hash slot. Immutable. */
final class SlotMap {
    private final List<Member> nodeBySlot;
    private final Map<NodeId, Integer> slotCounts = new HashMap<>();

    private final Map<NodeId, List<NodeId>> coHoldersByNode;

    /** {@code coHoldersByNode} has, for each node, the others that hold any of the same slots. */
    SlotMap(List<Member> nodeBySlot, Map<NodeId, List<NodeId>> coHoldersByNode) {
        this.coHoldersByNode = coHoldersByNode;
        this.nodeBySlot = nodeBySlot;
        nodeBySlot.forEach(node -> slotCounts.merge(node.id(), 1, Integer::sum));
    }

    /** Consecutive slots, both bounds included, that have the same node. */
    record Run(int firstSlot, int lastSlot, Member node) {}

    Member getNode(int slot) {
        return nodeBySlot.get(slot);
    }

    int getSlotCount(NodeId node) {
        return slotCounts.getOrDefault(node, 0);
    }

    /** Returns the other replicas of the slots that {@code node} holds, whether or not they have slots themselves. */
    List<NodeId> getCoHolders(NodeId node) {
        return coHoldersByNode.getOrDefault(node, List.of());
    }

    /** Returns the number of nodes that have a slot. */
    int getNodeCount() {
        return slotCounts.size();
    }

    List<Run> getRuns() {
        List<Run> runs = new ArrayList<>();
        int firstSlot = 0;
        for (int slot = 1; slot <= KeyTokens.SLOT_COUNT; slot++) {
            if (slot == KeyTokens.SLOT_COUNT
                    || !getNode(slot).id().equals(getNode(firstSlot).id())) {
                runs.add(new Run(firstSlot, slot - 1, getNode(firstSlot)));
                firstSlot = slot;
            }
        }
        return runs;
    }
}
