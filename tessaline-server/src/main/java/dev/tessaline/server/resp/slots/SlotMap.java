package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Names one coordinator for each hash slot. Immutable, and a pure function of its inputs, so nodes with the same view give
 * clients the same map.
 *
 * <p>Slots are assigned in order. A candidate's score is the share of the slot's tokens that it replicates, less a penalty
 * for each slot that it has per unit of weight, plus a bonus for continuing its run, which keeps the encoded map short.
 */
public final class SlotMap {
    /** A node that is this fraction of its fair share ahead of another loses a slot that it fully replicates to it. */
    private static final double IMBALANCE_TOLERANCE = 0.2;

    private static final int MIN_TOLERANCE_SLOTS = 4;
    private static final int RUNS_PER_NODE = 64;
    private static final int MAX_RUN_BONUS_SLOTS = 12;

    private final List<Member> nodeBySlot;
    private final Map<NodeId, Integer> slotCounts = new HashMap<>();

    private SlotMap(List<Member> nodeBySlot) {
        this.nodeBySlot = nodeBySlot;
        nodeBySlot.forEach(node -> slotCounts.merge(node.id(), 1, Integer::sum));
    }

    /** Consecutive slots, both bounds included, that have the same node. */
    record Run(int firstSlot, int lastSlot, Member node) {}

    /** Assigns every slot to one of {@code coordinators}, which must not be empty. */
    public static SlotMap compute(TokenMap tokenMap, List<Member> coordinators) {
        Map<NodeId, Candidate> candidates = new LinkedHashMap<>();
        coordinators.forEach(member -> candidates.put(member.id(), new Candidate(member)));
        double fairShare = (double) KeyTokens.SLOT_COUNT
                / coordinators.stream()
                        .mapToInt(member -> member.tokens().getWeight())
                        .sum();
        double coverageWeight = Math.max(MIN_TOLERANCE_SLOTS, IMBALANCE_TOLERANCE * fairShare);
        double runBonus = Math.min(MAX_RUN_BONUS_SLOTS, fairShare / RUNS_PER_NODE);
        List<Candidate> rotation = List.copyOf(candidates.values());
        List<Member> nodeBySlot = new ArrayList<>(KeyTokens.SLOT_COUNT);
        NodeId previous = NodeId.NONE;
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            // One node in turn competes without a replica, so that a slot always has a candidate.
            Candidate best = rotation.get(slot % rotation.size());
            double bestScore = -best.slotsPerWeight;
            for (Map.Entry<NodeId, Double> replica :
                    computeCoverage(tokenMap, slot).entrySet()) {
                Candidate candidate = candidates.get(replica.getKey());
                double bonus =
                        coverageWeight * replica.getValue() + (replica.getKey().equals(previous) ? runBonus : 0);
                if (candidate != null && bonus - candidate.slotsPerWeight > bestScore) {
                    best = candidate;
                    bestScore = bonus - candidate.slotsPerWeight;
                }
            }
            best.slotsPerWeight += 1.0 / best.member.tokens().getWeight();
            previous = best.member.id();
            nodeBySlot.add(best.member);
        }
        return new SlotMap(nodeBySlot);
    }

    /** Returns, for each replica of {@code slot}, the fraction of the slot's tokens that it holds. */
    static Map<NodeId, Double> computeCoverage(TokenMap tokenMap, int slot) {
        Map<NodeId, Double> coverage = new LinkedHashMap<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            tokenMap.forEachTarget(
                    KeyTokens.getSlotRange(slot),
                    rack,
                    (range, node) -> coverage.merge(node, range.getRingFraction() * KeyTokens.SLOT_COUNT, Double::sum));
        }
        return coverage;
    }

    Member getNode(int slot) {
        return nodeBySlot.get(slot);
    }

    int getSlotCount(NodeId node) {
        return slotCounts.getOrDefault(node, 0);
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

    private static final class Candidate {
        final Member member;
        double slotsPerWeight;

        Candidate(Member member) {
            this.member = member;
        }
    }
}
