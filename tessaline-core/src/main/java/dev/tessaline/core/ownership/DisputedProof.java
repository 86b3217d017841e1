package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.persistence.RangeProof;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.RangeSet;
import java.util.function.Predicate;

/**
 * Proves the ranges whose proof lapsed by the wall clock alone, once peers show that the wall clock jumped and the machine was
 * not paused. Withdraws a proof that has not lapsed if they show that it was paused. Confined to the control loop.
 */
record DisputedProof(
        OwnershipContext context, RangeTable table, RangeCommitter committer, DelayedConfirmation confirmation) {
    void startVerification(StartMode mode) {
        context.bootClock().verifyBootClock(() -> !findDisputedRanges().isEmpty(), this::markRangesProved);
        if (mode == StartMode.INTACT) {
            context.bootClock().detectPause(this::handlePauseResult);
        }
    }

    private void handlePauseResult(boolean paused) {
        if (!paused) {
            endPauseDetection();
            return;
        }
        context.environment().log().warn("the restart proof has lapsed: other racks show that this machine was paused");
        // A range that votes during the detection has caught up from both witnesses, which proves it unless it is
        // fenced.
        table.updateRanges(
                findRanges(range -> !range.isVoting() || range.isFenced()),
                range -> range.setRecord(range.getRecord().adjustForStart(StartMode.UNPROVED)));
        if (context.settings().diskTrust() == DiskTrust.ALWAYS) {
            confirmation.confirmDisk();
        }
        committer.runAfterCommit(this::endPauseDetection);
    }

    private void endPauseDetection() {
        context.bootClock().endPauseDetection();
        table.updateRanges(findRanges(range -> !range.isVoting()), _ -> {});
        committer.requestCycle();
    }

    private void markRangesProved() {
        context.environment().log().info("the restart proof is valid: other racks show that the wall clock jumped");
        table.updateRanges(
                findDisputedRanges(), range -> range.setRecord(range.getRecord().asProved()));
        committer.requestCycle();
    }

    private RangeSet findDisputedRanges() {
        return findRanges(range -> range.getRecord().proof() == RangeProof.DISPUTED);
    }

    private RangeSet findRanges(Predicate<LocalRange> predicate) {
        return RangeSet.of(table.getRanges().stream()
                .filter(range -> range.getRole() != Role.NONE && predicate.test(range))
                .map(LocalRange::getTokens)
                .toList());
    }
}
