package dev.tessaline.server.resp.slots;

import java.util.LinkedHashMap;
import java.util.Map;

/** The counts that a {@link SlotAssigner} keeps for one node. */
final class Assignee {
    /** Another node is a partner if it holds at least this fraction of this node's slots. */
    private static final double MIN_PARTNER_OVERLAP = 0.3;

    final SlotCandidate candidate;
    /** The number of slots that it holds together with each node, itself included. */
    final Map<Assignee, Integer> sharedSlotCounts = new LinkedHashMap<>();

    int targetSlotCount;
    int slotCount;
    /** Its number of slots if all nodes were fit. */
    int usualSlotCount;

    int visitedSlotCount;

    Assignee(SlotCandidate candidate) {
        this.candidate = candidate;
    }

    int getShare() {
        return candidate.getShare();
    }

    int getWeight() {
        return candidate.member().tokens().getWeight();
    }

    boolean isPartner(Assignee other) {
        int ownCount = Math.max(targetSlotCount, sharedSlotCounts.getOrDefault(this, 0));
        return !equals(other) && sharedSlotCounts.getOrDefault(other, 0) >= MIN_PARTNER_OVERLAP * ownCount;
    }
}
