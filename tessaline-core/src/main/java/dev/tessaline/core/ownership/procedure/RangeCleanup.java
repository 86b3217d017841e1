package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.CopyDiscarder;
import dev.tessaline.core.ring.Member;

/** Finishes with a range in which this node has no role: closes its abandoned claims and deletes its copy (step 5). */
final class RangeCleanup implements RangeProcedure {
    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final CopyDiscarder discarder;

    RangeCleanup(OwnershipContext context, RangeClient client, OwnerLocator locator, CopyDiscarder discarder) {
        this.client = client;
        this.context = context;
        this.locator = locator;
        this.discarder = discarder;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        if (range.getStage() != Stage.NONE || range.getWork().hasClaim()) {
            return;
        }
        if (!range.getRecord().ownClaims().isEmpty() && !range.isLocalTarget()) {
            shareAbandonedClaims(range);
        }
        if (range.getRecord().holdsData() || range.awaitsSuccessor) {
            awaitSuccessor(range);
        }
    }

    /** Only a takeover by the target closes a claim, and the target starts one when it sees the owner fenced. */
    private void shareAbandonedClaims(LocalRange range) {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            locator.askOwner(range, rack, range.createExchangeRequest());
        }
        range.getWork().waitFor(MoveKind.CLEANUP, WaitCause.TAKEOVER, range.target);
    }

    private void awaitSuccessor(LocalRange range) {
        RangeReport owner = locator.askOwner(range, context.rack(), new RangeRequest.Poll());
        if (owner == null || !owner.isVotingAndRecorded()) {
            if (range.awaitsSuccessor && owner == null && client.isSilent(range, range.target)) {
                // The silent owner's entry may name a process of this node whose disk is lost, which calls for a
                // takeover.
                context.getWitnessRacks().forEach(rack -> locator.askOwner(range, rack, new RangeRequest.Poll()));
            }
            range.getWork()
                    .waitFor(MoveKind.CLEANUP, WaitCause.OWNER, range.getEntry().owner());
            return;
        }
        range.awaitsSuccessor = false;
        if (range.getRecord().holdsData()) {
            discarder.discardCopy(range);
        }
    }
}
