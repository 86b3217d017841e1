package dev.tessaline.core.repair;

import dev.tessaline.core.ownership.RangeTransfer;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the transfers of the ownership protocol. A transfer scans a token only after earlier transfers have merged it, so
 * the second witness of a takeover is compared by hashes instead of sending everything again.
 */
final class TransferScheduler implements RangeTransfer {
    private final RepairContext context;
    private final List<SnapshotTransfer> transfers = new ArrayList<>();
    private final List<PeerSession> preparations = new ArrayList<>();
    private boolean startScheduled;

    TransferScheduler(RepairContext context) {
        this.context = context;
    }

    @Override
    public Transfer mergeSnapshot(NodeId source, RangeSet ranges, Listener listener) {
        abortPreparations(ranges);
        SnapshotTransfer transfer = new SnapshotTransfer(context, this, source, ranges, listener);
        if (!ranges.isEmpty()) {
            transfers.add(transfer);
            startIdleTransfers();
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
        PeerSession session = new PeerSession(context, source, ranges, 0, onDurable::onComplete);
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

    /** Returns whether a transfer is under way whose source answers. */
    boolean isReceiving() {
        return transfers.stream()
                .anyMatch(transfer -> !transfer.getBlockingRanges().isEmpty());
    }

    int getTransferCount() {
        return transfers.size();
    }

    RangeSet getBlockedRanges(SnapshotTransfer transfer) {
        return RangeSet.of(transfers.stream()
                .takeWhile(earlier -> !earlier.equals(transfer))
                .flatMap(earlier -> earlier.getBlockingRanges().getRanges().stream())
                .toList());
    }

    void removeTransfer(SnapshotTransfer transfer) {
        transfers.remove(transfer);
        startIdleTransfers();
    }

    void startIdleTransfers() {
        if (!startScheduled) {
            startScheduled = true;
            context.environment().loop().execute(() -> {
                startScheduled = false;
                List.copyOf(transfers).forEach(SnapshotTransfer::startAttemptIfIdle);
            });
        }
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
