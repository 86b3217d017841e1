package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Names one coordinator for each hash slot. Immutable. */
final class SlotMap {
    private final List<Member> nodeBySlot;
    private final List<Run> runs = new ArrayList<>();

    /** Consecutive slots, both bounds included, that have the same node. */
    record Run(int firstSlot, int lastSlot, Member node) {}

    SlotMap(List<Member> nodeBySlot) {
        this.nodeBySlot = nodeBySlot;
        int firstSlot = 0;
        for (int slot = 1; slot <= KeyTokens.SLOT_COUNT; slot++) {
            if (slot == KeyTokens.SLOT_COUNT
                    || !getNode(slot).id().equals(getNode(firstSlot).id())) {
                runs.add(new Run(firstSlot, slot - 1, getNode(firstSlot)));
                firstSlot = slot;
            }
        }
    }

    Member getNode(int slot) {
        return nodeBySlot.get(slot);
    }

    BitSet findSlots(NodeId node) {
        BitSet slots = new BitSet();
        runs.stream()
                .filter(run -> run.node().id().equals(node))
                .forEach(run -> slots.set(run.firstSlot(), run.lastSlot() + 1));
        return slots;
    }

    List<Run> getRuns() {
        return runs;
    }
}
