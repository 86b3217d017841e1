package dev.tessaline.core.node.admin;

import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.ring.VacancyPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Predicts what a leave or a removal moves, including the ranges of the nodes that then fill a vacancy. */
final class DeparturePlanner {
    private DeparturePlanner() {}

    static List<PlannedMove> planMoves(ClusterView view, Member departing) {
        Map<NodeId, Member> membersById = new HashMap<>();
        view.getMembers().forEach(member -> membersById.put(member.id(), member));
        membersById.put(
                departing.id(), departing.withState(view.isUp(departing.id()) ? NodeState.LEAVING : NodeState.REMOVED));
        Set<NodeId> sourceIds = new LinkedHashSet<>(List.of(departing.id()));
        // Whether a move completes a group depends on the other racks, so one rack's change can start another's.
        boolean changed = true;
        while (changed) {
            changed = false;
            for (int offset = 0; offset < Member.RACK_COUNT; offset++) {
                Map<NodeId, TokenSets> newSets =
                        VacancyPlanner.planMoves(membersById.values(), (departing.rack() + offset) % Member.RACK_COUNT);
                newSets.forEach((id, sets) -> membersById.computeIfPresent(id, (_, member) -> member.withTokens(sets)));
                sourceIds.addAll(newSets.keySet());
                changed |= !newSets.isEmpty();
            }
        }
        TokenMap nextMap = view.getTokenMap().withMembers(membersById.values());
        return sourceIds.stream()
                .flatMap(id -> listMovesFrom(id, view, nextMap))
                .toList();
    }

    private static Stream<PlannedMove> listMovesFrom(NodeId sourceId, ClusterView view, TokenMap nextMap) {
        Member source = Objects.requireNonNull(view.getMember(sourceId));
        RangeSet sentRanges = view.getTokenMap().getTokenRanges(sourceId).subtract(nextMap.getTargetRanges(sourceId));
        Map<String, List<TokenRange>> rangesByTarget = new TreeMap<>();
        for (TokenRange range : sentRanges.getRanges()) {
            nextMap.forEachTarget(range, source.rack(), (part, targetId) -> {
                String targetName =
                        Objects.requireNonNull(view.getMember(targetId)).name();
                rangesByTarget
                        .computeIfAbsent(targetName, _ -> new ArrayList<>())
                        .add(part);
            });
        }
        return rangesByTarget.entrySet().stream()
                .map(entry -> new PlannedMove(
                        source.name(),
                        entry.getKey(),
                        entry.getValue().size(),
                        RangeSet.of(entry.getValue()).getRingFraction()));
    }
}
