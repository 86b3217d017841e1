package dev.tessaline.core.repair;

import dev.tessaline.core.ownership.RangeTransfer;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import java.util.ArrayList;
import java.util.List;

/** The transfers and erasures that the ownership protocol has asked for. */
final class TransferManager implements RangeTransfer {
    private final RepairContext context;
    private final List<SnapshotTransfer> transfers = new ArrayList<>();
    private final List<PeerSession> preparations = new ArrayList<>();

    TransferManager(RepairContext context) {
        this.context = context;
    }

    @Override
    public Transfer mergeSnapshot(NodeId source, RangeSet ranges, Listener listener) {
        abortPreparations(ranges);
        SnapshotTransfer transfer = new SnapshotTransfer(context, this, source, ranges, listener);
        if (!ranges.isEmpty()) {
            transfers.add(transfer);
            transfer.startAttempt();
        }
        return transfer;
    }

    @Override
    public void discardCopy(RangeSet ranges, Completion onDurable) {
        transfers.forEach(transfer -> transfer.rejectErasedRanges(ranges));
        context.localCopy().eraseRanges(ranges, onDurable);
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
                context.localCopy().adoptFloors(description.states(), onDurable);
            });
        });
    }

    /** Returns whether this node sends a transfer, or receives one whose source answers. */
    boolean isTransferring() {
        return context.sendThrottle().isServingTransfer()
                || transfers.stream().anyMatch(SnapshotTransfer::isSourceAnswering);
    }

    int getTransferCount() {
        return transfers.size();
    }

    void removeTransfer(SnapshotTransfer transfer) {
        transfers.remove(transfer);
    }

    /** Only an empty copy may take over a floor, so a preparation ends when records may arrive. */
    private void abortPreparations(RangeSet ranges) {
        for (PeerSession preparation : List.copyOf(preparations)) {
            if (!preparation.getRanges().intersect(ranges).isEmpty()) {
                preparation.abort(new RepairException("a transfer began in the ranges being prepared"));
            }
        }
    }
}
