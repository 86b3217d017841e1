package dev.tessaline.core.ownership.procedure;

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
import dev.tessaline.core.ownership.state.SenderState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The old owner's side of a handoff: steps 1 and 3, the abort, and the wait for the new owner's confirmation. */
final class HandoffSender implements RangeProcedure {
    private static final Duration OTHER_RACK_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration RETRY_DELAY_WITH_TWO_RACKS = Duration.ofSeconds(60);

    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final RangeTransfer rangeTransfer;
    private int runningCount;

    HandoffSender(OwnershipContext context, RangeClient client, OwnerLocator locator, RangeTransfer rangeTransfer) {
        this.context = context;
        this.client = client;
        this.locator = locator;
        this.rangeTransfer = rangeTransfer;
    }

    /** Counts the running handoffs at the start of a cycle. */
    void countRunningHandoffs(Collection<LocalRange> ranges) {
        runningCount = (int) ranges.stream()
                .filter(range -> range.isVoting() && range.getEntry().pending() != null)
                .count();
    }

    /** Passes the {@code ranges} that wait for their turn to {@code reconciler}, while there is capacity. */
    void startQueuedHandoffs(Collection<LocalRange> ranges, Consumer<LocalRange> reconciler) {
        if (!hasCapacity()) {
            return;
        }
        List<LocalRange> queued = ranges.stream()
                .filter(range -> !range.isIdle() && range.getWork().sender == SenderState.QUEUED)
                .sorted(HandoffAdmission.createHandoffOrder(context.rack()))
                .toList();
        for (LocalRange range : queued) {
            if (hasCapacity()) {
                RangeWork work = range.getWork();
                work.sender = SenderState.ADMITTED;
                reconciler.accept(range);
                work.sender = SenderState.IDLE;
            }
        }
    }

    private boolean hasCapacity() {
        return runningCount < context.settings().maxConcurrentHandoffs();
    }

    @Override
    public void reconcileRange(LocalRange range) {
        ProcessRef pending = range.getEntry().pending();
        if (range.getStage() == Stage.GRANTING) {
            awaitConfirmation(range);
        } else if (range.isVoting() && !range.needsRestartEntry) {
            if (pending != null) {
                continueHandoff(range, pending);
            } else if (!range.isLocalTarget()) {
                startHandoffIfPossible(range);
            }
        }
    }

    private void startHandoffIfPossible(LocalRange range) {
        RangeWork work = range.getWork();
        RangeReport report = client.askPeer(range, range.target, new RangeRequest.Poll());
        boolean delayExpired = work.awaitTimeout(
                RangeWork.Timeout.HANDOFF_DELAY, context.settings().handoffDelay());
        if (report == null
                || client.isSilent(range, range.target)
                || !context.clusterView().isUp(range.target)) {
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.TARGET, range.target);
        } else if (!report.storing()) {
            work.resetTimeout(RangeWork.Timeout.HANDOFF_DELAY);
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.TARGET_DISK, range.target);
        } else if (mustDelayRetry(range)) {
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.TARGET, range.target);
        } else if (range.isFenced()) {
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.TAKEOVER, range.target);
        } else if (report.deferring() || (rangeTransfer.isServingClients() && awaitOtherRack(range))) {
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.HANDOFF_QUEUE, range.target);
        } else if (!delayExpired || work.sender != SenderState.ADMITTED || range.getStage() != Stage.RECORDED) {
            if (delayExpired && work.sender == SenderState.IDLE) {
                work.sender = SenderState.QUEUED;
            }
            work.waitFor(MoveKind.HANDOFF_OUT, WaitCause.HANDOFF_QUEUE, range.target);
        } else {
            runningCount++;
            range.advanceEntry(context.process().node(), report.process(), null);
            context.events().recordEvent(OwnershipEvent.HANDOFF_STARTED, range.target);
        }
    }

    /** While another rack is missing, the range is unavailable from the start of a handoff until its receiver accepts it. */
    private boolean mustDelayRetry(LocalRange range) {
        RangeWork work = range.getWork();
        if (work.aborts.count() == 0) {
            return false;
        }
        for (int rack : context.getWitnessRacks()) {
            if (!context.clusterView().isUp(range.getDescriptor().getEntry(rack).owner())) {
                return !work.awaitTimeout(RangeWork.Timeout.HANDOFF_RETRY, RETRY_DELAY_WITH_TWO_RACKS);
            }
        }
        return false;
    }

    /** With handoffs in two racks, every write would need a pending node and every read a write-back. */
    private static boolean awaitOtherRack(LocalRange range) {
        return range.isMovingInOtherRack()
                && !range.getWork().awaitTimeout(RangeWork.Timeout.OTHER_RACK_HANDOFF, OTHER_RACK_TIMEOUT);
    }

    private void continueHandoff(LocalRange range, ProcessRef pending) {
        RangeWork work = range.getWork();
        RangeReport report = client.askPeer(range, pending.node(), range.createExchangeRequest());
        boolean obsolete = !pending.node().equals(range.target)
                || (report != null && (!report.process().equals(pending) || !report.storing()));
        Stage pendingStage = report != null && report.getEntry(context.rack()).equals(range.getEntry())
                ? report.getStage()
                : Stage.NONE;
        boolean cooperating = pendingStage.getRole() == Role.PENDING && !client.isSilent(range, pending.node());
        if (cooperating) {
            work.resetTimeout(RangeWork.Timeout.PENDING_NODE);
        }
        boolean timedOut = work.awaitTimeout(
                RangeWork.Timeout.PENDING_NODE, context.settings().pendingTimeout());
        boolean recorded = range.getStage() == Stage.RECORDED;
        if (recorded && (obsolete || timedOut)) {
            runningCount--;
            range.renewEntry();
            work.recordAbortedHandoff();
            context.events().recordEvent(OwnershipEvent.HANDOFF_ABORTED, pending.node());
        } else if (recorded && pendingStage == Stage.RECEIVED) {
            runningCount--;
            range.advanceEntry(pending.node(), null, null);
            context.events().recordEvent(OwnershipEvent.HANDOFF_SENT, pending.node());
        } else {
            work.waitFor(MoveKind.HANDOFF_OUT, cooperating ? WaitCause.SNAPSHOT : WaitCause.TARGET, pending.node());
        }
    }

    /** Repeats step 3 until the new owner votes and is recorded, or until a reply supersedes the entry. */
    private void awaitConfirmation(LocalRange range) {
        RangeReport report = locator.askOwner(range, context.rack(), range.createExchangeRequest());
        if (report != null && report.isVotingAndRecorded()) {
            range.setStage(Stage.NONE);
        } else {
            range.getWork()
                    .waitFor(
                            MoveKind.HANDOFF_OUT,
                            WaitCause.OWNER,
                            range.getEntry().owner());
        }
    }
}
