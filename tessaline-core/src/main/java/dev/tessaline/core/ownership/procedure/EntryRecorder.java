package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.peer.RecordProgress;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.stream.Stream;

/** Records an owner's entry with the witnesses, and then writes the successor that a restart or a reservation needs. */
final class EntryRecorder implements RangeProcedure {
    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final PredecessorDelay predecessorDelay;

    EntryRecorder(
            OwnershipContext context, RangeClient client, OwnerLocator locator, PredecessorDelay predecessorDelay) {
        this.context = context;
        this.client = client;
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
            } else if (range.getRecord().isUnproved()
                    && range.isOpeningTerm()
                    && !context.clusterView().isUp(progress.getMissingNode())) {
                // Healing removes a dead witness only if this copy is known to be complete.
                range.getWork().waitFor(MoveKind.RECORD, WaitCause.BOTH_WITNESSES, progress.getMissingNode());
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
        if (!range.getRecord().isUnproved()) {
            return true;
        }
        RecordProgress progress = sendEntry(range);
        return predecessorDelay.awaitDelay(range, MoveKind.RESTART) && progress.isFullyRecorded();
    }

    private RecordProgress sendEntry(LocalRange range) {
        return locator.sendRecord(range, new RangeRequest.RecordEntry(context.rack(), range.getEntry()));
    }

    private boolean isRecorded(LocalRange range, RecordProgress progress) {
        if (range.isOpeningTerm()
                && !Stream.concat(progress.missingWitnesses().stream(), progress.missingClaimants().stream())
                        .allMatch(node -> isDamaged(range, node))) {
            // A witness that holds a claim and not its entry must prove that the claimant never voted.
            return false;
        }
        Entry entry = range.getEntry();
        if (entry.getHighestTerm().isAbove(entry.epoch().term())) {
            // The successor will supersede every takeover with a term in between. Both witnesses now refuse such
            // claims, and their replies would have shown any that they accepted earlier.
            return progress.isFullyRecorded() && !range.isFenced();
        }
        return progress.isFullyRecorded() || progress.hasUnfencedVoter(range.getDescriptor());
    }

    /** Returns whether {@code node}, which has not accepted the entry in its role, never will. Its rack then needs this owner's vote. */
    private boolean isDamaged(LocalRange range, NodeId node) {
        Member member = context.findPeer(node);
        if (member == null) {
            return node.equals(NodeId.NONE) || context.isDeparted(node);
        }
        RangeReport report = client.askPeer(
                range, node, member.rack(), new RangeRequest.RecordEntry(context.rack(), range.getEntry()));
        return report != null && report.getRole() != Role.PENDING;
    }
}
