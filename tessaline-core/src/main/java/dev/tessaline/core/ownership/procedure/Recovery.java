package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.CopyLocator;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.state.SnapshotPull;
import dev.tessaline.core.ownership.state.TakeoverState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.SnapshotPuller;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A takeover without two witnesses, for a range that lost two racks. Only an operator starts it, because writes that
 * were on the lost replicas alone are gone, and an old copy can bring back deleted keys. The target keeps its own copy
 * and merges every other that a member retains, whatever that node's role. The operator has accepted only the losses that
 * preceded the request, so the recovery stops if it meets a later process, which may have lost a copy or brought a foreign one.
 */
final class Recovery implements RangeProcedure {
    /** The number of nodes per rack, clockwise, that are asked besides those of the copyLocator. A copy can move only to one of them. */
    private static final int SEARCHED_NODES_PER_RACK = 16;

    /** Puts the new term above those that only unreachable nodes remember. */
    private static final long TERM_INCREMENT = 1000;

    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final SnapshotPuller puller;
    private final Takeover takeover;
    private final CopyLocator copyLocator;

    private record CopySearch(
            List<NodeId> copyHolders, List<NodeId> missingNodes, List<ProcessRef> answeringProcesses) {}

    Recovery(
            OwnershipContext context,
            RangeClient client,
            OwnerLocator locator,
            SnapshotPuller puller,
            Takeover takeover,
            CopyLocator copyLocator) {
        this.copyLocator = copyLocator;
        this.context = context;
        this.client = client;
        this.locator = locator;
        this.puller = puller;
        this.takeover = takeover;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        RangeWork work = range.getWork();
        if (work.takeover instanceof TakeoverState.Recovering(Claim claim, boolean mergedOnce)) {
            mergeCopies(range, claim, mergedOnce);
        } else if (work.recoveryRequested) {
            work.recoveryRequested = range.isLocalTarget() && !hasVotingOwner(range) && !hasVotingWitnesses(range);
            if (work.recoveryRequested) {
                startRecoveryIfStuck(range);
            }
        }
    }

    private boolean hasVotingOwner(LocalRange range) {
        RangeReport owner = locator.askOwner(range, context.rack(), new RangeRequest.Poll());
        return !range.isFenced() && (range.isVoting() || (owner != null && owner.voting()));
    }

    /** The range then serves again, and the procedures that lose nothing can rebuild this rack. */
    private boolean hasVotingWitnesses(LocalRange range) {
        return context.getWitnessRacks().stream().allMatch(rack -> {
            RangeReport owner = locator.askOwner(range, rack, new RangeRequest.Poll());
            return owner != null && owner.voting() && !range.getDescriptor().isFenced(rack);
        });
    }

    /** Gives the procedures that lose nothing the time to start, and never interrupts their transfers. */
    private void startRecoveryIfStuck(LocalRange range) {
        RangeWork work = range.getWork();
        if (stopIfRestarted(
                range, searchForCopies(range, new RangeRequest.Poll()).answeringProcesses())) {
            return;
        }
        Duration delay = context.settings().witnessTimeout().multipliedBy(2);
        if (work.pulls.stream().anyMatch(puller::isProgressing)) {
            work.resetTimeout(RangeWork.Timeout.RECOVERY_DELAY);
        }
        if (work.awaitTimeout(RangeWork.Timeout.RECOVERY_DELAY, delay)) {
            context.events()
                    .recordEvent(
                            OwnershipEvent.RECOVERY_STARTED, range.getEntry().owner());
            copyLocator.reset();
            work.takeover = new TakeoverState.Recovering(takeover.makeClaim(range, TERM_INCREMENT), false);
        }
        work.waitFor(MoveKind.RECOVERY, WaitCause.COPY_SEARCH, NodeId.NONE);
    }

    private void mergeCopies(LocalRange range, Claim claim, boolean mergedOnce) {
        RangeWork work = range.getWork();
        CopySearch search = searchForCopies(range, new RangeRequest.RecordClaim(claim));
        if (stopIfRestarted(range, search.answeringProcesses())
                || stopIfRestarted(range, copyLocator.getAnsweringProcesses())) {
            return;
        }
        search.missingNodes().addAll(copyLocator.pollMissingMembers());
        List<SnapshotPull> pulls = work.getPulls(MoveKind.RECOVERY);
        if (!search.missingNodes().isEmpty()) {
            work.waitFor(
                    MoveKind.RECOVERY,
                    WaitCause.RETAINED_COPY,
                    search.missingNodes().getFirst());
        } else if (pulls.stream()
                .anyMatch(pull -> pull.outcome() == SnapshotPull.Outcome.REJECTED
                        || !search.copyHolders().contains(pull.source()))) {
            // The source died, or deleted its copy because its own rack has recovered and now holds the records.
            startPass(range, claim, false);
        } else if (puller.awaitPulls(range, MoveKind.RECOVERY)) {
            // One copy at a time: concurrent transfers from copies with different purged rounds would undo each other.
            search.copyHolders().stream()
                    .filter(holder ->
                            pulls.stream().noneMatch(pull -> pull.source().equals(holder)))
                    .findFirst()
                    .ifPresentOrElse(
                            holder -> puller.startPull(range, MoveKind.RECOVERY, holder, _ -> true),
                            () -> finishPass(range, claim, mergedOnce));
        }
    }

    /** Forgets the request and the recovery, as a restart does. The claim stays open until a takeover or a recovery closes it. */
    private boolean stopIfRestarted(LocalRange range, List<ProcessRef> answeringProcesses) {
        RangeWork work = range.getWork();
        Optional<ProcessRef> newProcess = answeringProcesses.stream()
                .filter(process -> !process.equals(work.recoveryProcesses.get(process.node())))
                .findFirst();
        if (newProcess.isEmpty()) {
            return false;
        }
        context.events()
                .recordEvent(OwnershipEvent.RECOVERY_STOPPED, newProcess.get().node());
        work.recoveryRequested = false;
        work.resetTimeout(RangeWork.Timeout.RECOVERY_DELAY);
        if (work.takeover instanceof TakeoverState.Recovering) {
            work.resetTakeover(TakeoverState.Unclaimed.IDLE);
        }
        range.dirty = true;
        return true;
    }

    /**
     * The second pass transfers only differences. It restores the records that a later copy's higher purged round has erased, and its
     * new search finds a copy that moved within its rack during the first.
     */
    private void finishPass(LocalRange range, Claim claim, boolean mergedOnce) {
        if (mergedOnce) {
            takeover.becomeOwner(range, claim);
            range.startVoting();
        } else {
            startPass(range, claim, true);
        }
    }

    private static void startPass(LocalRange range, Claim claim, boolean mergedOnce) {
        range.getWork().resetTakeover(new TakeoverState.Recovering(claim, mergedOnce));
        range.dirty = true;
    }

    private CopySearch searchForCopies(LocalRange range, RangeRequest request) {
        CopySearch search = new CopySearch(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            Set<NodeId> candidates = locator.listCandidates(range, rack, SEARCHED_NODES_PER_RACK);
            candidates.addAll(copyLocator.listHolders(range.getTokens(), rack));
            for (NodeId node : candidates) {
                RangeReport report = client.askPeer(range, node, rack, request);
                if (context.findPeer(node) == null || context.isInOtherRack(node, rack)) {
                    continue;
                }
                if (report == null) {
                    // A member that is DOWN may hold the only copy. Only an operator's removal ends the wait for it.
                    search.missingNodes().add(node);
                    continue;
                }
                search.answeringProcesses().add(report.process());
                if (report.record().holdsData()) {
                    // Voting copies go first, since merging a copy with a higher purged round erases what was merged
                    // before.
                    search.copyHolders()
                            .add(report.voting() ? 0 : search.copyHolders().size(), node);
                }
            }
        }
        return search;
    }
}
