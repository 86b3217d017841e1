package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RecordProgress;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.state.RestartState;
import dev.tessaline.core.ownership.state.SnapshotPull;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.SnapshotPuller;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * Makes a restarted owner vote again. It merges a snapshot from each witness once both hold its restart entry, which is
 * safe even on a restored or cloned disk. With a proved or confirmed directory, one witness suffices after a timeout.
 */
final class RestartCatchUp implements RangeProcedure {
    private final OwnershipContext context;
    private final OwnerLocator locator;
    private final SnapshotPuller puller;

    RestartCatchUp(OwnershipContext context, OwnerLocator locator, SnapshotPuller puller) {
        this.context = context;
        this.locator = locator;
        this.puller = puller;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        if (range.getRole() != Role.OWNER || range.isVoting() || range.isOpeningTerm()) {
            return;
        }
        RangeWork work = range.getWork();
        if (puller.hasLostSource(range, MoveKind.RESTART)) {
            work.resetPulls(MoveKind.RESTART);
        }
        RecordProgress progress =
                locator.sendRecord(range, new RangeRequest.RecordEntry(context.rack(), range.getEntry()));
        if (!allowsOneWitness(range) && !progress.witnesses().isEmpty() && !progress.isFullyRecorded()) {
            work.waitFor(MoveKind.RESTART, WaitCause.BOTH_WITNESSES, progress.getMissingNode());
        }
        if (range.getRecord().isUnproved()) {
            progress.witnesses().forEach(witness -> context.rollbackEvidence().requestAnswer(witness.getNode()));
        }
        if (work.getPulls(MoveKind.RESTART).isEmpty()) {
            startPullsIfRecorded(range, progress);
        } else {
            voteIfMerged(range, progress);
        }
    }

    private void startPullsIfRecorded(LocalRange range, RecordProgress progress) {
        RangeWork work = range.getWork();
        boolean fullyRecorded = progress.isFullyRecorded() && !range.needsRestartEntry;
        work.restart = fullyRecorded ? RestartState.FULLY_RECORDED : RestartState.ADMITTED;
        if (!fullyRecorded && !awaitWitnessTimeout(range, progress)) {
            if (!progress.isFullyRecorded()) {
                progress.waitForMissingNode(work, MoveKind.RESTART);
            }
            return;
        }
        work.resetTimeout(RangeWork.Timeout.SECOND_WITNESS);
        Entry entry = range.getEntry();
        for (Witness witness : progress.witnesses()) {
            puller.startPull(
                    range,
                    MoveKind.RESTART,
                    witness.getNode(),
                    state -> witness.isUnchangedIn(state)
                            && state.descriptor().getEntry(context.rack()).equals(entry));
        }
    }

    /** The timeout runs from the first acceptance, so that both witnesses get their chance when a partition heals. */
    private boolean awaitWitnessTimeout(LocalRange range, RecordProgress progress) {
        if (progress.witnesses().isEmpty() || !allowsOneWitness(range)) {
            range.getWork().resetTimeout(RangeWork.Timeout.SECOND_WITNESS);
            return false;
        }
        return range.getWork()
                .awaitTimeout(
                        RangeWork.Timeout.SECOND_WITNESS, context.settings().witnessTimeout());
    }

    private void voteIfMerged(LocalRange range, RecordProgress progress) {
        RangeWork work = range.getWork();
        List<SnapshotPull> pulls = work.getPulls(MoveKind.RESTART);
        // A source that no longer answers as a witness is not worth waiting for if the other one can do.
        List<SnapshotPull> viablePulls = pulls.stream()
                .filter(pull -> pull.isMerged()
                        || !allowsOneWitness(range)
                        || !progress.missingWitnesses().contains(pull.source()))
                .toList();
        if (viablePulls.isEmpty() && !progress.witnesses().isEmpty()) {
            work.resetPulls(MoveKind.RESTART);
            range.dirty = true;
        } else if (!viablePulls.isEmpty() && viablePulls.stream().allMatch(SnapshotPull::isMerged)) {
            if (range.getRecord().isUnproved() && !awaitRollbackVerdict(range, viablePulls, progress)) {
                return;
            }
            boolean bothWitnesses = work.restart == RestartState.FULLY_RECORDED && viablePulls.size() == pulls.size();
            context.events()
                    .recordEvent(
                            bothWitnesses
                                    ? OwnershipEvent.RESTARTED_WITH_BOTH_WITNESSES
                                    : OwnershipEvent.RESTARTED_WITH_ONE_WITNESS,
                            viablePulls.getFirst().source());
            work.resetPulls(MoveKind.RESTART);
            range.startVoting();
        } else {
            puller.awaitPulls(range, MoveKind.RESTART);
        }
    }

    /** Returns whether the range may vote. If this disk was rolled back, a witness that does not vote may lack the same writes. */
    private boolean awaitRollbackVerdict(LocalRange range, List<SnapshotPull> pulls, RecordProgress progress) {
        for (SnapshotPull pull : pulls) {
            NodeId source = pull.source();
            Optional<Witness> witness = progress.witnesses().stream()
                    .filter(candidate -> candidate.getNode().equals(source))
                    .findAny();
            boolean answered = context.rollbackEvidence().requestAnswer(source);
            if (answered
                    && (!context.rollbackEvidence().isRolledBack()
                            || witness.filter(Witness::voting).isPresent())) {
                continue;
            }
            if (witness.isEmpty() && !progress.missingWitnesses().contains(source)) {
                // Another node owns the source's range now.
                range.getWork().resetPulls(MoveKind.RESTART);
                range.dirty = true;
            } else {
                range.getWork()
                        .waitFor(
                                MoveKind.RESTART,
                                answered && witness.isPresent()
                                        ? WaitCause.ROLLED_BACK_WITNESS
                                        : WaitCause.BOTH_WITNESSES,
                                source);
            }
            return false;
        }
        return true;
    }

    private boolean allowsOneWitness(LocalRange range) {
        return !range.getRecord().isUnproved() && !context.bootClock().isDetectingPause();
    }
}
