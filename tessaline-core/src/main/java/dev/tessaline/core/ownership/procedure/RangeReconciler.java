package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.peer.CopyLocator;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.CopyDiscarder;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.ownership.transfer.SnapshotPuller;
import dev.tessaline.core.ring.MembershipControl;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Cancellable;
import java.time.Duration;
import java.util.List;

/**
 * The first step of each commit cycle: runs the procedures on every range whose inputs changed or whose timer expired.
 * The protocol is level-triggered, so a lost message, a restart or a change of the token map needs no handling of its
 * own. A node whose ranges wait for nothing has no timer here. Confined to the control loop.
 */
public final class RangeReconciler {
    /** Far above the longest chain of transitions that needs no reply. */
    private static final int MAX_RUN_COUNT = 64;

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final RangeClient client;
    private final LifecyclePublisher lifecycle;
    private final TargetTracker targets;
    private final SnapshotPuller puller;
    private final CopyDiscarder discarder;
    private final HandoffSender handoffSender;
    private final HandoffAdmission handoffAdmission;
    private final RestartAdmission restartAdmission;
    private final List<RangeProcedure> procedures;
    private Cancellable wakeTimer = () -> {};
    private long scheduledWakeNanos = Long.MAX_VALUE;

    public RangeReconciler(
            OwnershipContext context,
            RangeTable table,
            RangeCommitter committer,
            RangeClient client,
            CopyLocator copyLocator,
            RangeTransfer rangeTransfer,
            MembershipControl membershipControl) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.client = client;
        this.lifecycle = new LifecyclePublisher(context, table, committer, membershipControl);
        this.restartAdmission = new RestartAdmission(context);
        this.targets = new TargetTracker(context, table);
        this.puller = new SnapshotPuller(context, table, committer, rangeTransfer);
        this.discarder = new CopyDiscarder(context, table, committer, rangeTransfer);
        OwnerLocator locator = new OwnerLocator(context, client);
        Takeover takeover = new Takeover(context, locator, puller, discarder);
        PredecessorDelay predecessorDelay = new PredecessorDelay(context, client);
        this.handoffSender = new HandoffSender(context, client, locator, rangeTransfer);
        this.handoffAdmission = new HandoffAdmission(context, client);
        // The first procedure that waits gives the range its status.
        this.procedures = List.of(
                new ClaimWithdrawal(context, client, locator),
                takeover,
                new Recovery(context, client, locator, puller, takeover, copyLocator),
                new RestartCatchUp(context, locator, puller),
                new EntryRecorder(context, client, locator, predecessorDelay),
                handoffSender,
                new HandoffReceiver(context, client, locator, puller, discarder),
                new TakeoverTrigger(context, client, locator, takeover, predecessorDelay),
                new RangeCleanup(context, client, locator, discarder));
    }

    /** Reconciles the due ranges and queues their effects, unless this process is not a member yet or any more. */
    public void reconcileRanges() {
        NodeState localState = lifecycle.getLocalState();
        if (localState != null && !localState.isDeparted()) {
            long nowNanos = context.getUptimeNanos();
            targets.updateTargets(localState);
            reconcileDueRanges(nowNanos);
            client.flushRequests();
            puller.flushTransfers();
            discarder.flushDiscards();
            lifecycle.publishStateIfComplete(localState);
            scheduleWake(nowNanos);
        }
    }

    private void reconcileDueRanges(long nowNanos) {
        context.store()
                .updateState(
                        table.getActiveRanges().stream().anyMatch(range -> range.getRole() == Role.PENDING),
                        puller.getTransferredBytes());
        handoffSender.countRunningHandoffs(table.getActiveRanges());
        for (LocalRange range : table.getActiveRanges()) {
            if (range.dirty || (!range.isIdle() && nowNanos >= range.getWork().getWakeNanos())) {
                reconcileRange(range, nowNanos);
            }
        }
        handoffSender.startQueuedHandoffs(table.getActiveRanges(), range -> reconcileRange(range, nowNanos));
        handoffAdmission.admitQueuedRanges(table.getActiveRanges(), nowNanos);
        restartAdmission.countBusyWitnesses(table.getActiveRanges());
        for (LocalRange range : table.getActiveRanges()) {
            if (restartAdmission.isDue(range)) {
                reconcileRange(range, nowNanos);
            }
        }
    }

    private void reconcileRange(LocalRange range, long nowNanos) {
        RangeWork work = range.getWork();
        int runCount = 0;
        do {
            if (++runCount > MAX_RUN_COUNT) {
                throw new IllegalStateException("range %s did not settle in %d runs: %s"
                        .formatted(range.getTokens(), MAX_RUN_COUNT, range.getRecord()));
            }
            range.dirty = false;
            work.beginRun(nowNanos, context.settings().maxRetryInterval());
            runProcedures(range);
        } while (range.dirty);
        if (work.getWait() == null) {
            range.becomeIdle();
        } else {
            client.queueDueCalls(range, nowNanos);
        }
    }

    /** Stops at the first transition, so that each procedure sees a state that those before it leave unchanged. */
    private void runProcedures(LocalRange range) {
        if (range.discarding) {
            range.getWork().waitFor(MoveKind.CLEANUP, WaitCause.DISCARD, NodeId.NONE);
            return;
        }
        if (!restartAdmission.admitRange(range)) {
            return;
        }
        for (RangeProcedure procedure : procedures) {
            procedure.reconcileRange(range);
            if (range.dirty) {
                return;
            }
        }
    }

    private void scheduleWake(long nowNanos) {
        long wakeNanos = table.getActiveRanges().stream()
                .filter(range -> !range.isIdle())
                .mapToLong(range -> range.getWork().getWakeNanos())
                .min()
                .orElse(Long.MAX_VALUE);
        // The minimal delay lets the retries of many ranges share one cycle and one message per peer.
        wakeNanos = Math.max(
                wakeNanos, nowNanos + context.settings().minRetryInterval().toNanos());
        if (wakeNanos < scheduledWakeNanos) {
            wakeTimer.cancel();
            scheduledWakeNanos = wakeNanos;
            wakeTimer = context.environment().loop().schedule(Duration.ofNanos(wakeNanos - nowNanos), () -> {
                scheduledWakeNanos = Long.MAX_VALUE;
                committer.requestCycle();
            });
        }
    }
}
