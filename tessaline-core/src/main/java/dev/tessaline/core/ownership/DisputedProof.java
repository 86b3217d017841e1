package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.persistence.RangeProof;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.time.BootClockCheck;

/**
 * Proves the ranges whose proof lapsed by the wall clock alone, once peers show that the wall clock jumped and the machine was
 * not paused. Confined to the control loop.
 */
record DisputedProof(OwnershipContext context, RangeTable table, RangeCommitter committer) {
    void startVerification(BootClockCheck bootClock) {
        bootClock.verifyBootClock(() -> !findDisputedRanges().isEmpty(), this::markRangesProved);
    }

    private void markRangesProved() {
        context.environment().log().info("the restart proof is valid: other racks show that the wall clock jumped");
        table.updateRanges(
                findDisputedRanges(), range -> range.setRecord(range.getRecord().asProved()));
        committer.requestCycle();
    }

    private RangeSet findDisputedRanges() {
        return RangeSet.of(table.getRanges().stream()
                .filter(range ->
                        range.getRole() != Role.NONE && range.getRecord().proof() == RangeProof.DISPUTED)
                .map(LocalRange::getTokens)
                .toList());
    }
}
