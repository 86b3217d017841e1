package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RecordProgress;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.state.TakeoverState.Claimed;
import dev.tessaline.core.ownership.state.TakeoverState.Merging;
import dev.tessaline.core.ownership.state.TakeoverState.Recording;
import dev.tessaline.core.ownership.state.TakeoverState.Recovering;
import dev.tessaline.core.ownership.state.TakeoverState.Unclaimed;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.CopyDiscarder;
import dev.tessaline.core.ownership.transfer.SnapshotPuller;
import java.util.List;
import java.util.Optional;

/**
 * Rebuilds a rack's replica from the other two: records a claim with both voting witnesses, which fences the old owner,
 * and then merges a snapshot from each. Every acknowledged write is on two racks, so it is in one of the snapshots.
 */
final class Takeover implements RangeProcedure {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final OwnershipContext context;
    private final OwnerLocator locator;
    private final SnapshotPuller puller;
    private final CopyDiscarder discarder;

    /** Shared by all claims of this process, so that neighbouring ranges get equal entries and coalesce. */
    private final long termId;

    Takeover(OwnershipContext context, OwnerLocator locator, SnapshotPuller puller, CopyDiscarder discarder) {
        this.context = context;
        this.locator = locator;
        this.puller = puller;
        this.discarder = discarder;
        this.termId = context.environment().random().nextLong();
    }

    /** Makes a claim whose term counter exceeds all known ones of the local rack by {@code counterIncrement}. */
    Claim makeClaim(LocalRange range, long counterIncrement) {
        Term highestTerm = range.getDescriptor().claims().stream()
                .filter(claim -> claim.rack() == context.rack())
                .map(Claim::term)
                .reduce(range.getEntry().getHighestTerm(), Term::max);
        Claim claim = new Claim(
                new Term(highestTerm.counter() + counterIncrement, termId),
                context.rack(),
                context.process().node());
        range.setRecord(range.getRecord().withOwnClaim(claim));
        range.getWork().resetTakeover(new Recording(claim, false));
        return claim;
    }

    /** Step 3: replaces {@code claim} with an entry of its term. The node votes once that is recorded. */
    void becomeOwner(LocalRange range, Claim claim) {
        context.events()
                .recordEvent(OwnershipEvent.TAKEOVER_FINISHED, range.getEntry().owner());
        range.setRecord(range.getRecord().withHoldsData(true));
        range.setEntry(new Entry(new Epoch(claim.term(), 0), claim.node(), null, context.process()), Stage.UNRECORDED);
        range.needsRestartEntry = false;
        range.setRecord(range.getRecord().asProved());
        range.getWork().resetTakeover(Unclaimed.FINISHING);
    }

    @Override
    public void reconcileRange(LocalRange range) {
        RangeWork work = range.getWork();
        if (work.takeover instanceof Claimed claimed) {
            if (!claimed.claim().term().isAbove(range.getEntry().getHighestTerm())) {
                work.resetTakeover(Unclaimed.IDLE);
                range.dirty = true;
            } else if (!(claimed instanceof Recovering)) {
                continueTakeover(range, claimed.claim());
            }
        } else if (work.takeover == Unclaimed.FINISHING && !range.isVoting() && range.getStage() == Stage.RECORDED) {
            range.startVoting();
        }
    }

    private void continueTakeover(LocalRange range, Claim claim) {
        RangeWork work = range.getWork();
        if (puller.hasLostSource(range, MoveKind.TAKEOVER)) {
            work.resetPulls(MoveKind.TAKEOVER);
            work.takeover = new Recording(claim, true);
        }
        // The Record is repeated during the transfers too, since its replies reveal a witness that was replaced.
        RecordProgress progress = locator.sendRecord(range, new RangeRequest.RecordClaim(claim));
        if (work.takeover instanceof Recording recording) {
            selectSources(range, recording, progress);
        }
        if (work.takeover instanceof Merging(Claim _, List<Witness> sources)) {
            mergeNextSnapshot(range, claim, sources);
        }
    }

    private void selectSources(LocalRange range, Recording recording, RecordProgress progress) {
        RangeWork work = range.getWork();
        Optional<Witness> notVoting = progress.witnesses().stream()
                .filter(witness -> !witness.voting())
                .findFirst();
        if (!progress.isFullyRecorded()) {
            progress.waitForMissingNode(work, MoveKind.TAKEOVER);
        } else if (notVoting.isPresent()) {
            work.waitFor(
                    MoveKind.TAKEOVER, WaitCause.VOTING_WITNESS, notVoting.get().getNode());
        } else if (range.getRole() == Role.NONE && range.getRecord().holdsData() && !recording.oldCopyDiscarded()) {
            // An old copy may hold values whose tombstones were purged. It was kept until now in case of a recovery.
            discarder.discardCopy(range);
        } else {
            // The first source sends nearly all bytes, so each rack is first for about half of the ranges. The choice
            // needs a hash, because every token of a token set is odd.
            boolean reversed = range.getTokens().last() * HASH_MULTIPLIER < 0;
            work.takeover = new Merging(
                    recording.claim(), reversed ? progress.witnesses().reversed() : progress.witnesses());
        }
    }

    /** Merges the snapshots one after the other, so that the second transfers only what the first lacked. */
    private void mergeNextSnapshot(LocalRange range, Claim claim, List<Witness> sources) {
        if (!puller.awaitPulls(range, MoveKind.TAKEOVER)) {
            return;
        }
        int mergedCount = range.getWork().getPulls(MoveKind.TAKEOVER).size();
        if (mergedCount == sources.size()) {
            becomeOwner(range, claim);
            return;
        }
        Witness source = sources.get(mergedCount);
        puller.startPull(
                range,
                MoveKind.TAKEOVER,
                source.getNode(),
                state -> source.isUnchangedIn(state)
                        && state.descriptor().claims().contains(claim));
    }
}
