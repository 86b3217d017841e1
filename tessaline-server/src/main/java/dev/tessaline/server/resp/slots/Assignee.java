package dev.tessaline.server.resp.slots;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The counts that a {@link SlotAssigner} keeps for one node. */
final class Assignee {
    /** Another node is a partner if it holds at least this fraction of this node's slots. */
    private static final double MIN_PARTNER_OVERLAP = 0.3;

    private final int index;
    private final List<Assignee> partners = new ArrayList<>();

    final int weight;
    /** The pools of which it is a holder. */
    final List<SlotPool> pools = new ArrayList<>();

    SlotCandidate candidate;
    int share;
    int targetSlotCount;
    int slotCount;
    /** Its number of slots if all nodes were fit. */
    int usualSlotCount;

    int visitedSlotCount;

    Assignee(SlotCandidate candidate, int index) {
        this.candidate = candidate;
        this.index = index;
        this.weight = candidate.member().tokens().getWeight();
    }

    /** Returns whether {@code other} is this node, with nothing changed that decides its usual slots. */
    boolean holdsSameSlots(SlotCandidate other) {
        return other.member().id().equals(candidate.member().id())
                && other.member().tokens().getWeight() == weight
                && other.report().missingBounds().equals(candidate.report().missingBounds());
    }

    void resetToUsualSlots(SlotCandidate newCandidate) {
        candidate = newCandidate;
        share = newCandidate.getShare();
        slotCount = usualSlotCount;
        visitedSlotCount = 0;
    }

    /** {@code sharedSlotCounts} is a scratch array with one element per node, all 0 before and after the call. */
    void findPartners(int[] sharedSlotCounts) {
        for (SlotPool pool : pools) {
            for (Assignee holder : pool.holders) {
                sharedSlotCounts[holder.index] += pool.slotCount;
            }
        }
        double minSharedCount = MIN_PARTNER_OVERLAP * Math.max(targetSlotCount, sharedSlotCounts[index]);
        for (SlotPool pool : pools) {
            for (Assignee holder : pool.holders) {
                if (holder.index != index && sharedSlotCounts[holder.index] >= minSharedCount) {
                    partners.add(holder);
                }
                sharedSlotCounts[holder.index] = 0;
            }
        }
    }

    boolean hasPartnerIn(SlotPool pool) {
        return !Collections.disjoint(partners, pool.holders);
    }
}
