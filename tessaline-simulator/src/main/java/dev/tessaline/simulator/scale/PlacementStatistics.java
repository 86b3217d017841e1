package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Says how evenly a token map divides the ring among members of equal weight, and which of them share ranges. */
final class PlacementStatistics {
    private final List<Member> members;
    private final TokenMap map;
    private final Map<NodeId, List<Double>> sharedFractions = new HashMap<>();

    PlacementStatistics(List<Member> members) {
        this.members = List.copyOf(members);
        this.map = TokenMap.of(members);
    }

    static Member createMember(NodeId id, int rack, NodeTokens tokens) {
        return new Member(id, "n" + id, rack, new NodeAddress("n" + id, 7379), NodeState.NORMAL, tokens, 1, 0, 1);
    }

    double computeMean(ToDoubleFunction<Member> function) {
        return members.stream().mapToDouble(function).average().orElseThrow();
    }

    double computeMax(ToDoubleFunction<Member> function) {
        return members.stream().mapToDouble(function).max().orElseThrow();
    }

    double computeMaxOwnershipRatio() {
        return computeMax(member -> map.getOwnership(member.id()) * map.getNodeCount(member.rack()));
    }

    int countPeers(Member member) {
        return getSharedFractions(member).size();
    }

    /** Returns the ring fraction that each peer has in common with {@code member}, largest first. */
    List<Double> getSharedFractions(Member member) {
        return sharedFractions.computeIfAbsent(member.id(), _ -> {
            List<Double> fractions = new ArrayList<>();
            for (int offset = 1; offset < Member.RACK_COUNT; offset++) {
                fractions.addAll(computeOverlaps(member, map, (member.rack() + offset) % Member.RACK_COUNT));
            }
            fractions.sort(Comparator.reverseOrder());
            return fractions;
        });
    }

    /** Returns the ring fraction that each successor receives if {@code member} leaves. */
    List<Double> computeSuccessorFractions(Member member) {
        return computeOverlaps(member, map.withMember(member.withState(NodeState.LEAVING)), member.rack());
    }

    /** Returns the share of keys that the best replica of their hash slot does not hold. No slot map misses fewer. */
    double computeIndirectKeyFraction() {
        double directFraction = 0;
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            List<Double> fractions = new ArrayList<>();
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                fractions.addAll(sumByTarget(List.of(KeyTokens.getSlotRange(slot)), map, rack));
            }
            directFraction += Collections.max(fractions);
        }
        return Math.max(0, 1 - directFraction);
    }

    private List<Double> computeOverlaps(Member member, TokenMap otherMap, int rack) {
        return sumByTarget(map.getTargetRanges(member.id()).getRanges(), otherMap, rack);
    }

    private static List<Double> sumByTarget(List<TokenRange> ranges, TokenMap tokenMap, int rack) {
        Map<NodeId, Double> fractions = new HashMap<>();
        for (TokenRange range : ranges) {
            tokenMap.forEachTarget(range, rack, (part, id) -> fractions.merge(id, part.getRingFraction(), Double::sum));
        }
        return List.copyOf(fractions.values());
    }
}
