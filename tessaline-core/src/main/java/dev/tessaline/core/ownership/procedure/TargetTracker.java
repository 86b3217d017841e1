package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;

/** Keeps the target of each local range in step with the token map. Confined to the control loop. */
final class TargetTracker {
    private final OwnershipContext context;
    private final RangeTable table;
    private TokenMap tokenMap = TokenMap.EMPTY;

    private boolean leaving;

    TargetTracker(OwnershipContext context, RangeTable table) {
        this.context = context;
        this.table = table;
    }

    /** Splits the ranges so that each has one target, and marks those dirty whose target has changed. */
    void updateTargets(NodeState localState) {
        TokenMap latestMap = context.clusterView().getTokenMap();
        boolean mapChanged = latestMap.getDigest() != tokenMap.getDigest();
        if (mapChanged) {
            tokenMap = latestMap;
            tokenMap.getTargetRanges(context.process().node()).getRanges().forEach(table::splitRanges);
            updateAwaitedSuccessors(localState == NodeState.LEAVING);
        }
        (mapChanged ? table.getRanges() : table.getActiveRanges())
                .stream()
                        .filter(range -> mapChanged || range.target.equals(NodeId.NONE))
                        .toList()
                        .forEach(this::assignTargets);
    }

    private void assignTargets(LocalRange range) {
        NodeId previousTarget = range.target;
        tokenMap.forEachTarget(range.getTokens(), context.rack(), (tokens, target) -> {
            if (!target.equals(previousTarget)) {
                table.updateRanges(RangeSet.of(tokens), part -> {
                    part.target = target;
                    part.getWork().resetTimeout(RangeWork.Timeout.HANDOFF_DELAY);
                });
            }
        });
    }

    private void updateAwaitedSuccessors(boolean nowLeaving) {
        if (leaving) {
            table.getRanges().forEach(range -> range.awaitsSuccessor = false);
        }
        leaving = nowLeaving;
        if (leaving) {
            table.updateRanges(
                    tokenMap.getTokenRanges(context.process().node()), range -> range.awaitsSuccessor = true);
        }
    }
}
