package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.peer.OwnerLocator;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ownership.transfer.CopyDiscarder;
import dev.tessaline.core.ownership.transfer.SnapshotPuller;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.NodeId;

/** The new owner's side of a handoff: becoming PENDING, merging the snapshot (step 2) and taking the role (step 4). */
final class HandoffReceiver implements RangeProcedure {
    /**
     * A copy that was prepared from a clone of the owner can predate the owner's purges. It takes stores and cannot be erased,
     * so every snapshot is rejected until the receiver gives up, and prepares the copy anew for the next handoff.
     */
    private static final int MAX_FAILED_SNAPSHOT_COUNT = 5;

    private final OwnershipContext context;
    private final RangeClient client;
    private final OwnerLocator locator;
    private final SnapshotPuller puller;
    private final CopyDiscarder discarder;

    /**
     * The highest epoch at which this process became PENDING. It must not do so twice for one entry, because it would
     * discard stores that it acknowledged under that entry.
     */
    private final IntervalMap<Epoch> acceptedEpochs = new IntervalMap<>(Epoch.ZERO);

    HandoffReceiver(
            OwnershipContext context,
            RangeClient client,
            OwnerLocator locator,
            SnapshotPuller puller,
            CopyDiscarder discarder) {
        this.context = context;
        this.client = client;
        this.locator = locator;
        this.puller = puller;
        this.discarder = discarder;
    }

    @Override
    public void reconcileRange(LocalRange range) {
        if (range.getStage() == Stage.RECEIVING
                && range.isLocalProcessPending()
                && (!context.store().isStoring() || range.getWork().failedSnapshotCount >= MAX_FAILED_SNAPSHOT_COUNT)) {
            // From now on it refuses stores, and coordinators no longer count it. After RECEIVED, the owner may have
            // granted the range.
            range.setStage(Stage.NONE);
        } else if (range.getRole() == Role.PENDING) {
            followOwner(range);
        } else if (isOffered(range)) {
            becomePending(range);
        }
    }

    private boolean isOffered(LocalRange range) {
        return range.getStage() == Stage.NONE
                && range.isLocalProcessPending()
                && !range.getWork().hasClaim()
                && context.store().isStoring()
                && context.clusterView().isUp(range.getEntry().owner())
                && acceptedEpochs.getIntervals(range.getTokens()).stream()
                        .allMatch(accepted -> range.getEntry().epoch().isAbove(accepted.value()));
    }

    private void becomePending(LocalRange range) {
        if (!range.getWork().copyPrepared) {
            // An old copy may hold values whose tombstones the owners have purged.
            discarder.prepareCopy(range);
            return;
        }
        acceptedEpochs.put(range.getTokens(), range.getEntry().epoch());
        range.setRecord(
                range.getRecord().withStage(Stage.RECEIVING).withHoldsData(true).asProved());
    }

    private void followOwner(LocalRange range) {
        NodeId owner = range.getEntry().owner();
        RangeReport report = client.askPeer(range, owner, range.createExchangeRequest());
        if (report == null && !range.awaitOwnerDeparture()) {
            if (range.isOwnerExcluded()) {
                // That owner may never answer again. The entry of the target's takeover then ends this role.
                locator.askOwner(range, context.rack(), new RangeRequest.Poll());
            }
            range.getWork().waitFor(MoveKind.HANDOFF_IN, WaitCause.OWNER, owner);
        } else if (report != null && report.getRole() == Role.OWNER) {
            if (range.getStage() == Stage.RECEIVING && range.isLocalProcessPending()) {
                mergeSnapshot(range, report);
            }
            range.getWork().waitFor(MoveKind.HANDOFF_IN, WaitCause.OWNER, owner);
        } else if (report != null && isGrant(range, report)) {
            becomeOwner(range, report.getEntry(context.rack()));
        } else {
            range.setStage(Stage.NONE);
        }
    }

    private void mergeSnapshot(LocalRange range, RangeReport ownerReport) {
        Witness owner = new Witness(context.rack(), range.getEntry(), true);
        if (puller.hasLostSource(range, MoveKind.HANDOFF_IN)) {
            range.getWork().failedSnapshotCount++;
            range.getWork().resetPulls(MoveKind.HANDOFF_IN);
        } else if (!range.getWork().getPulls(MoveKind.HANDOFF_IN).isEmpty()) {
            if (puller.awaitPulls(range, MoveKind.HANDOFF_IN)) {
                range.setStage(Stage.RECEIVED);
            }
        } else if (ownerReport.isVotingAndRecorded()
                && ownerReport.getEntry(context.rack()).equals(owner.entry())) {
            puller.startPull(range, MoveKind.HANDOFF_IN, owner.getNode(), owner::isUnchangedIn);
        }
    }

    private boolean isGrant(LocalRange range, RangeReport ownerReport) {
        return range.getStage() == Stage.RECEIVED
                && ownerReport.getStage() == Stage.GRANTING
                && range.isGrantEntry(ownerReport.getEntry(context.rack()));
    }

    /** The old owner's descriptor was merged when its report arrived, so it is durable no later than the role. */
    private void becomeOwner(LocalRange range, Entry entry) {
        boolean restarted = !range.isLocalProcessPending();
        context.events()
                .recordEvent(OwnershipEvent.HANDOFF_RECEIVED, range.getEntry().owner());
        range.setEntry(entry, Stage.UNRECORDED);
        if (restarted) {
            range.needsRestartEntry = true;
        } else {
            range.startVoting();
        }
    }
}
