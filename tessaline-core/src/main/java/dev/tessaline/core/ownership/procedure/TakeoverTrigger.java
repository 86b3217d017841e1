package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets the target of a range watch its rack's owner, and starts a takeover if the rack has none. Silence is a reason
 * only once healing has excluded the owner. A wrong decision costs a transfer but no safety, because a takeover fences the old owner.
 */
final class TakeoverTrigger implements RangeProcedure {
    private static final Duration NON_VOTING_OWNER_TIMEOUT = Duration.ofSeconds(15);

    /** Several gossip rounds. */
    private static final Duration COMPETING_CLAIM_DELAY = Duration.ofSeconds(5);

    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final Takeover takeover;
    private final PredecessorDelay predecessorDelay;

    TakeoverTrigger(
            OwnershipContext context,
            RangeClient client,
            OwnerLocator locator,
            Takeover takeover,
            PredecessorDelay predecessorDelay) {
        this.context = context;
        this.client = client;
        this.locator = locator;
        this.takeover = takeover;
        this.predecessorDelay = predecessorDelay;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        if (range.getWork().hasClaim()) {
            return;
        }
        if (range.isLocalTarget()
                ? range.isFenced()
                        || (range.getRole() == Role.NONE && pollForLostOwner(range))
                        || awaitOrphanedHandoff(range)
                        || awaitExcludedOwner(range)
                : awaitOwnFormerHandoff(range)) {
            boolean witnessesVote = awaitVotingWitnesses(range);
            if (predecessorDelay.awaitDelay(range, MoveKind.TAKEOVER)
                    && witnessesVote
                    && awaitPendingNode(range)
                    && awaitCompetingClaim(range)) {
                if (range.getRole() == Role.PENDING && range.isOwnerExcluded()) {
                    // As for an owner that has departed, but only now that the witnesses can replace the partial copy.
                    range.setStage(Stage.NONE);
                }
                context.events()
                        .recordEvent(
                                OwnershipEvent.TAKEOVER_STARTED,
                                range.getEntry().owner());
                takeover.makeClaim(range, 1);
            }
        }
    }

    private boolean pollForLostOwner(LocalRange range) {
        Entry entry = range.getEntry();
        RangeReport ownerReport = locator.askOwner(range, context.rack(), new RangeRequest.Poll());
        if (entry.isVoid() || context.isLocal(entry.owner()) || range.awaitOwnerDeparture()) {
            return true;
        }
        // A reply with a higher entry is not seen here: merging it has replaced the entry and dropped the call.
        RangeReport report = client.askPeer(range, entry.owner(), new RangeRequest.Poll());
        if ((report != null && report.getRole() == Role.NONE) || awaitNonVotingOwner(range, report)) {
            return true;
        }
        WaitCause cause = ownerReport != null && ownerReport.voting() ? WaitCause.HANDOFF_QUEUE : WaitCause.OWNER;
        range.getWork().waitFor(MoveKind.HANDOFF_IN, cause, entry.owner());
        return false;
    }

    /**
     * Only a voting owner can hand a range off, and one that has restarted on a full disk never catches up. Any other owner
     * is awaited, because a takeover leaves the range with two replicas until it ends.
     */
    private boolean awaitNonVotingOwner(LocalRange range, @Nullable RangeReport report) {
        if (report == null
                || report.voting()
                || client.isSilent(range, range.getEntry().owner())
                || report.storing()
                || !context.store().isStoring()) {
            range.getWork().resetTimeout(RangeWork.Timeout.NON_VOTING_OWNER);
            return false;
        }
        return range.getWork().awaitTimeout(RangeWork.Timeout.NON_VOTING_OWNER, NON_VOTING_OWNER_TIMEOUT);
    }

    /** An owner that has returned hands the range off instead. Two fenced racks would leave no quorum. */
    private boolean awaitExcludedOwner(LocalRange range) {
        NodeId owner = range.getEntry().owner();
        if (!range.isOwnerExcluded()
                || context.clusterView().isUp(owner)
                || !client.isSilent(range, owner)
                || context.getWitnessRacks().stream().anyMatch(range.getDescriptor()::isFenced)) {
            range.getWork().resetTimeout(RangeWork.Timeout.EXCLUDED_OWNER);
            return false;
        }
        return range.getWork()
                .awaitTimeout(
                        RangeWork.Timeout.EXCLUDED_OWNER, context.settings().handoffDelay());
    }

    /** An owner that returns can see the claim of its successor before gossip shows that it is no longer the target. */
    private boolean awaitCompetingClaim(LocalRange range) {
        boolean competing = range.getRole() == Role.OWNER
                && range.getDescriptor().claims().stream()
                        .anyMatch(claim -> claim.rack() == context.rack()
                                && !context.isLocal(claim.node())
                                && !context.isDeparted(claim.node()));
        if (!competing || range.getWork().awaitTimeout(RangeWork.Timeout.COMPETING_CLAIM, COMPETING_CLAIM_DELAY)) {
            return true;
        }
        range.getWork().waitFor(MoveKind.TAKEOVER, WaitCause.TAKEOVER, range.target);
        return false;
    }

    /** Only the pending node can tell that its process has ended, so it makes the claim even if it is no longer the target. */
    private boolean awaitOwnFormerHandoff(LocalRange range) {
        if (!range.mayOtherProcessReceive()
                || isClaimedByOtherNode(range)
                || context.findPeer(range.getEntry().owner()) == null) {
            return false;
        }
        if (locator.askOwner(range, context.rack(), new RangeRequest.Poll()) == null) {
            range.getWork()
                    .waitFor(MoveKind.CLEANUP, WaitCause.OWNER, range.getEntry().owner());
        }
        return awaitOrphanedHandoff(range);
    }

    /** A claim of an earlier process of this node, or of a departed node, has no claimant any more. */
    private boolean isClaimedByOtherNode(LocalRange range) {
        return range.getDescriptor().claims().stream()
                .anyMatch(claim -> claim.rack() == context.rack() && context.findPeer(claim.node()) != null);
    }

    /** Writes lack a majority while the owner is silent, and the pending node cannot vouch that its pending process has ended. */
    private boolean awaitOrphanedHandoff(LocalRange range) {
        if (!client.isSilent(range, range.getEntry().owner())
                || !(range.mayOtherProcessReceive() || hasPendingNodeLostEntry(range))) {
            range.getWork().resetTimeout(RangeWork.Timeout.SILENT_OWNER);
            return false;
        }
        return range.getWork().awaitTimeout(RangeWork.Timeout.SILENT_OWNER, NON_VOTING_OWNER_TIMEOUT);
    }

    /** A pending node with a new disk does not know of its handoff. Then only the witnesses have the silent owner's entry. */
    private boolean hasPendingNodeLostEntry(LocalRange range) {
        if (range.getRole() != Role.NONE) {
            return false;
        }
        context.getWitnessRacks().forEach(rack -> locator.askOwner(range, rack, new RangeRequest.Poll()));
        ProcessRef pending = range.getEntry().pending();
        RangeReport report = pending == null ? null : client.askPeer(range, pending.node(), new RangeRequest.Poll());
        return report != null
                && !report.process().equals(pending)
                && !report.getEntry(context.rack()).equals(range.getEntry());
    }

    /**
     * These polls begin after the owner was found lost, so they reveal the successor of an owner that has left. They
     * also avoid a claim that could not be recorded, and that other racks would have to wait for.
     */
    private boolean awaitVotingWitnesses(LocalRange range) {
        boolean allVoting = true;
        for (int rack : context.getWitnessRacks()) {
            RangeReport report = locator.askOwner(range, rack, new RangeRequest.Poll());
            if (report == null || !report.voting()) {
                allVoting = false;
                range.getWork()
                        .waitFor(
                                MoveKind.TAKEOVER,
                                report == null ? WaitCause.WITNESS : WaitCause.VOTING_WITNESS,
                                range.getDescriptor().getEntry(rack).owner());
            }
        }
        return allVoting;
    }

    /** The pending node may have become the owner without the witnesses knowing yet. */
    private boolean awaitPendingNode(LocalRange range) {
        ProcessRef pending = range.getEntry().pending();
        if (pending == null
                || context.findPeer(pending.node()) == null
                || client.askPeer(range, pending.node(), new RangeRequest.Poll()) != null
                || client.isSilent(range, pending.node())) {
            return true;
        }
        range.getWork().waitFor(MoveKind.TAKEOVER, WaitCause.OWNER, pending.node());
        return false;
    }
}
