package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.peer.RecordProgress;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.state.TakeoverState;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lifts the fence from an owner that votes again while the takeover from it cannot proceed. The claimant grants it the first
 * entry of the claim's term, which names the voting process as its author.
 *
 * <p>The owner has missed no store that its rack acknowledged. A takeover votes only once both witnesses hold its entry, so a
 * witness that still accepts the claim shows that it never did, even if the claimant's disk was restored. A clone of the owner,
 * or the maker of a lower claim, that reaches this witness later learns of the claim, and its replies then count for nothing.
 * It stays unproved, so it needs both witnesses even if a restored claimant withdraws the claim a second time, in its favour.
 */
final class ClaimWithdrawal implements RangeProcedure {
    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;

    ClaimWithdrawal(OwnershipContext context, RangeClient client, OwnerLocator locator) {
        this.context = context;
        this.client = client;
        this.locator = locator;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        Claim claim = findWithdrawableClaim(range);
        RangeReport owner = claim == null ? null : pollForVotingOwner(range);
        RangeWork work = range.getWork();
        if (claim == null || owner == null) {
            work.resetTimeout(RangeWork.Timeout.BLOCKED_CLAIM);
            return;
        }
        RecordProgress progress = locator.sendRecord(range, new RangeRequest.RecordClaim(claim));
        boolean witnessesVote =
                progress.isFullyRecorded() && progress.witnesses().stream().allMatch(Witness::voting);
        if (!witnessesVote
                && progress.hasUnfencedVoter(range.getDescriptor())
                && (owner.record().isUnproved() || work.wasWaitingFor(WaitCause.UNCONFIRMED_OWNER))) {
            // The owner votes, so it waits for nothing itself. Keys stay refused until the withdrawal, also after a
            // confirmation.
            work.waitFor(
                    MoveKind.TAKEOVER,
                    WaitCause.UNCONFIRMED_OWNER,
                    owner.process().node());
        }
        // Without both witnesses, an unproved owner would stop voting, and a rack that is being rebuilt needs its vote.
        if (witnessesVote ? context.store().isStoring() : owner.record().isUnproved()) {
            work.resetTimeout(RangeWork.Timeout.BLOCKED_CLAIM);
        } else if (work.awaitTimeout(
                        RangeWork.Timeout.BLOCKED_CLAIM, context.settings().witnessTimeout())
                && progress.hasUnfencedVoter(range.getDescriptor())) {
            context.events()
                    .recordEvent(OwnershipEvent.CLAIM_WITHDRAWN, owner.process().node());
            Entry entry = Entry.createWithdrawal(claim.term(), owner.process());
            if (range.isVoting()) {
                range.mergeDescriptor(range.getDescriptor().withEntry(context.rack(), entry));
            } else {
                range.setEntry(entry, Stage.GRANTING);
            }
        }
    }

    /** Only the lowest claim of the rack qualifies, because an entry closes all claims up to its term. */
    private @Nullable Claim findWithdrawableClaim(LocalRange range) {
        List<Claim> ownClaims = range.getRecord().ownClaims();
        if (ownClaims.isEmpty() || range.getWork().takeover instanceof TakeoverState.Recovering) {
            return null;
        }
        return range.getDescriptor().claims().stream()
                .filter(claim -> claim.rack() == context.rack())
                .findFirst()
                .filter(claim -> ownClaims.contains(claim)
                        && claim.term().isAbove(range.getEntry().getHighestTerm()))
                .orElse(null);
    }

    private @Nullable RangeReport pollForVotingOwner(LocalRange range) {
        if (range.isVoting()) {
            return range.createReport(false);
        }
        Entry entry = range.getEntry();
        RangeReport report = client.askPeer(range, entry.owner(), range.createExchangeRequest());
        // An owner that knows itself fenced starts no handoff, whose grant the withdrawal would supersede.
        return report != null
                        && report.voting()
                        && report.getEntry(context.rack()).equals(entry)
                        && entry.pending() == null
                        && report.record().descriptor().isFenced(context.rack())
                        && !client.isSilent(range, entry.owner())
                ? report
                : null;
    }
}
