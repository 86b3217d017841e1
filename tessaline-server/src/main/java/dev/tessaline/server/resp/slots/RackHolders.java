package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.PendingRange;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** For each hash slot, the range of one rack that covers most of it: its target, and its former owner during a move. */
final class RackHolders {
    private final NodeId[] targets = new NodeId[KeyTokens.SLOT_COUNT];
    private final NodeId[] sources = new NodeId[KeyTokens.SLOT_COUNT];
    private final float[] coverages = new float[KeyTokens.SLOT_COUNT];

    RackHolders(TokenMap tokenMap, List<PendingRange> pendingRanges, int rack) {
        Arrays.fill(targets, NodeId.NONE);
        Arrays.fill(sources, NodeId.NONE);
        tokenMap.forEachTarget(TokenRange.ALL, rack, this::addRange);
        pendingRanges.stream().filter(pending -> pending.rack() == rack).forEach(this::addMove);
    }

    NodeId getTarget(int slot) {
        return targets[slot];
    }

    /** Returns {@link NodeId#NONE} unless a join or a leave moves {@code slot}. */
    NodeId getSource(int slot) {
        return sources[slot];
    }

    /** Returns the fraction of the tokens of {@code slot} that its range has. */
    float getCoverage(int slot) {
        return coverages[slot];
    }

    private void addRange(TokenRange range, NodeId target) {
        int firstSlot = KeyTokens.getSlot(range.first());
        int lastSlot = KeyTokens.getSlot(range.last());
        for (int slot = firstSlot; slot <= lastSlot; slot++) {
            float coverage = slot > firstSlot && slot < lastSlot ? 1 : computeCoverage(range, slot);
            if (coverage > coverages[slot]) {
                coverages[slot] = coverage;
                targets[slot] = target;
            }
        }
    }

    private static float computeCoverage(TokenRange range, int slot) {
        TokenRange part = Objects.requireNonNull(range.intersect(KeyTokens.getSlotRange(slot)));
        return (float) part.getRingFraction() * KeyTokens.SLOT_COUNT;
    }

    private void addMove(PendingRange move) {
        int lastSlot = KeyTokens.getSlot(move.range().last());
        for (int slot = KeyTokens.getSlot(move.range().first()); slot <= lastSlot; slot++) {
            if (targets[slot].equals(move.target())) {
                sources[slot] = move.source();
            }
        }
    }
}
