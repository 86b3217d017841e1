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
    /** A sample of a group's keys is likely to miss a holder that coordinates a smaller fraction of its slots. */
    private static final double MIN_MAIN_COORDINATOR_FRACTION = 0.2;

    private final List<Member> nodeBySlot;
    private final Map<NodeId, Integer> slotCounts = new HashMap<>();

    private final List<List<NodeId>> holdersBySlot;

    /** For the holders of each replica group, how many of its slots each node coordinates. */
    private final Map<List<NodeId>, Map<NodeId, Integer>> slotCountsByGroup = new HashMap<>();

    SlotMap(List<Member> nodeBySlot, List<List<NodeId>> holdersBySlot) {
        this.holdersBySlot = holdersBySlot;
        this.nodeBySlot = nodeBySlot;
        nodeBySlot.forEach(node -> slotCounts.merge(node.id(), 1, Integer::sum));
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            slotCountsByGroup
                    .computeIfAbsent(holdersBySlot.get(slot), _ -> new HashMap<>())
                    .merge(nodeBySlot.get(slot).id(), 1, Integer::sum);
        }
    }

    /** Consecutive slots, both bounds included, that have the same node. */
    record Run(int firstSlot, int lastSlot, Member node) {}

    Member getNode(int slot) {
        return nodeBySlot.get(slot);
    }

    int getSlotCount(NodeId node) {
        return slotCounts.getOrDefault(node, 0);
    }

    List<NodeId> getHolders(int slot) {
        return holdersBySlot.get(slot);
    }

    /** Returns whether {@code node} is in a complete replica group whose other holders have no slots. */
    boolean isLastOfAnyGroup(NodeId node) {
        return slotCountsByGroup.keySet().stream()
                .anyMatch(holders -> holders.size() == Member.RACK_COUNT
                        && holders.contains(node)
                        && holders.stream().allMatch(holder -> holder.equals(node) || getSlotCount(holder) == 0));
    }

    /** Returns those of a group's {@code holders} that coordinate at least {@code MIN_MAIN_COORDINATOR_FRACTION} of its slots. */
    List<NodeId> listMainCoordinators(List<NodeId> holders) {
        Map<NodeId, Integer> counts = slotCountsByGroup.getOrDefault(holders, Map.of());
        int groupSlotCount =
                counts.values().stream().mapToInt(Integer::intValue).sum();
        return holders.stream()
                .filter(holder -> counts.getOrDefault(holder, 0) >= MIN_MAIN_COORDINATOR_FRACTION * groupSlotCount)
                .toList();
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
