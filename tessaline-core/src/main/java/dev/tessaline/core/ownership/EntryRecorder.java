package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;

/** Records an owner's entry with the witnesses, and then writes the successor that a restart or a reservation needs. */
final class EntryRecorder implements RangeProcedure {
    private final OwnershipContext context;
    private final OwnerLocator locator;
    private final PredecessorDelay predecessorDelay;

    EntryRecorder(OwnershipContext context, OwnerLocator locator, PredecessorDelay predecessorDelay) {
        this.context = context;
        this.locator = locator;
        this.predecessorDelay = predecessorDelay;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        if (range.getStage() == Stage.UNRECORDED) {
            RecordProgress progress = sendEntry(range);
            if (isRecorded(range, progress)) {
                range.setStage(Stage.RECORDED);
            } else if (progress.isFullyRecorded()) {
                range.getWork().waitFor(MoveKind.RECORD, WaitCause.TAKEOVER, range.target);
            } else {
                progress.waitForMissingNode(range.getWork(), MoveKind.RECORD);
            }
        }
        if (range.getStage() == Stage.RECORDED
                && (range.needsRestartEntry || range.getEntry().reservedEpoch() != null)
                && awaitWitnessesIfUnproved(range)) {
            range.needsRestartEntry = false;
            range.renewEntry();
        }
    }

    /** A clone that reaches one witness cannot vote, and an entry that it left there would depose its running original. */
    private boolean awaitWitnessesIfUnproved(LocalRange range) {
        if (!range.getRecord().unproved()) {
            return true;
        }
        RecordProgress progress = sendEntry(range);
        return predecessorDelay.awaitDelay(range, MoveKind.RESTART) && progress.isFullyRecorded();
    }

    private RecordProgress sendEntry(LocalRange range) {
        return locator.sendRecord(range, new RangeRequest.RecordEntry(context.rack(), range.getEntry()));
    }

    private static boolean isRecorded(LocalRange range, RecordProgress progress) {
        Entry entry = range.getEntry();
        if (entry.getHighestTerm().isAbove(entry.epoch().term())) {
            // The successor will supersede every takeover with a term in between. Both witnesses now refuse such
            // claims, and their replies would have shown any that they accepted earlier.
            return progress.isFullyRecorded() && !range.isFenced();
        }
        return progress.isFullyRecorded()
                || progress.witnesses().stream()
                        .anyMatch(witness ->
                                witness.voting() && !range.getDescriptor().isFenced(witness.rack()));
    }
}
