package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataStore;
import java.util.ArrayList;
import java.util.List;

/** The transfers and erasures that the ownership protocol has asked for. */
public final class TransferManager implements RangeTransfer {
    private final PullContext context;
    private final Throttle sendThrottle;
    private final StoreCloner cloner;
    private final Metrics.Counter retries;
    private final List<SnapshotTransfer> transfers = new ArrayList<>();
    private final List<PeerSession> preparations = new ArrayList<>();

    public TransferManager(
            PullContext context, Throttle sendThrottle, MetadataStore metadata, DataPlaneBarrier barrier) {
        this.context = context;
        this.sendThrottle = sendThrottle;
        this.cloner = new StoreCloner(context, transfers, metadata, barrier);
        Metrics metrics = context.environment().metrics();
        this.retries = metrics.registerCounter("streaming_retries", "Times that a transfer resumed after a failure");
        metrics.registerGauge("streaming_transfers", "Snapshot transfers that this node is receiving", transfers::size);
    }

    @Override
    public Transfer mergeSnapshot(NodeId source, RangeSet ranges, Listener listener) {
        abortPreparations(ranges);
        SnapshotTransfer transfer = new SnapshotTransfer(context, this, source, ranges, listener);
        if (!ranges.isEmpty()) {
            transfers.add(transfer);
            cloner.deferOrStart(transfer);
        }
        return transfer;
    }

    @Override
    public void discardCopy(RangeSet ranges, Completion onDurable) {
        transfers.forEach(transfer -> transfer.rejectErasedRanges(ranges));
        context.copy().eraseRanges(ranges, onDurable);
    }

    @Override
    public void prepareCopy(NodeId source, RangeSet ranges, Completion onDurable) {
        PeerSession session = new PeerSession(context, source, ranges, Priority.TRANSFER, 0, onDurable::onComplete);
        preparations.removeIf(preparation -> !preparation.isOpen());
        preparations.add(session);
        discardCopy(ranges, failure -> {
            if (failure != null) {
                session.abort(failure);
            }
            session.requestDescription(ranges, description -> {
                session.close();
                context.copy().adoptPurgedRounds(description.states(), onDurable);
            });
        });
    }

    @Override
    public boolean isServingClients() {
        return context.rate().isServingClients();
    }

    /** Returns whether this node sends a transfer, or receives one whose source answers. */
    public boolean isTransferring() {
        return sendThrottle.isServingTransfer() || transfers.stream().anyMatch(SnapshotTransfer::isSourceAnswering);
    }

    StoreCloner getCloner() {
        return cloner;
    }

    void countRetry() {
        retries.increment();
    }

    public RangeSet findPartlyMergedRanges() {
        return RangeSet.of(transfers.stream()
                        .flatMap(transfer -> transfer.getUnreportedMergedRanges().getRanges().stream())
                        .toList())
                .union(cloner.estimateClonedRanges());
    }

    void removeTransfer(SnapshotTransfer transfer) {
        transfers.remove(transfer);
        cloner.removeTransfer(transfer);
    }

    /** Only an empty copy may take over a purged round, so a preparation ends when records may arrive. */
    private void abortPreparations(RangeSet ranges) {
        for (PeerSession preparation : List.copyOf(preparations)) {
            if (!preparation.getRanges().intersect(ranges).isEmpty()) {
                preparation.abort(new RepairException("a transfer began in the ranges being prepared"));
            }
        }
    }
}
