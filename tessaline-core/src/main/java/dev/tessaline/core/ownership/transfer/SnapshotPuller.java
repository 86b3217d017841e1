package dev.tessaline.core.ownership.transfer;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.SnapshotPull;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Batches the snapshots that ranges ask for into one {@link RangeTransfer} per source, and routes validation and
 * outcomes back to the ranges. A range withdraws from a transfer by dropping its {@link SnapshotPull}: its chunks then
 * fail validation. Confined to the control loop.
 */
public final class SnapshotPuller {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final RangeTransfer rangeTransfer;
    private final Map<TransferKey, BatchedTransfer> queuedTransfers = new LinkedHashMap<>();
    private final Map<Long, RangeTransfer.Transfer> runningTransfers = new LinkedHashMap<>();
    private long nextTransferId;

    private record TransferKey(MoveKind purpose, NodeId source) {}

    public SnapshotPuller(
            OwnershipContext context, RangeTable table, RangeCommitter committer, RangeTransfer rangeTransfer) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.rangeTransfer = rangeTransfer;
    }

    /** Merges a snapshot of {@code range} that {@code source} takes after the current cycle is committed. */
    public void startPull(LocalRange range, MoveKind purpose, NodeId source, Predicate<ReplicaState> validator) {
        BatchedTransfer transfer = queuedTransfers.computeIfAbsent(
                new TransferKey(purpose, source), _ -> new BatchedTransfer(nextTransferId++, purpose));
        transfer.ranges.add(range.getTokens());
        range.getWork()
                .pulls
                .add(new SnapshotPull(purpose, source, transfer.id, validator, SnapshotPull.Outcome.RUNNING));
        range.setRecord(range.getRecord().withHoldsData(true));
        range.dirty = true;
    }

    /** Returns whether all snapshots of {@code purpose} are merged, and otherwise makes the range wait for one. */
    public boolean awaitPulls(LocalRange range, MoveKind purpose) {
        for (SnapshotPull pull : range.getWork().getPulls(purpose)) {
            if (!pull.isMerged()) {
                WaitCause cause = isProgressing(pull) ? WaitCause.SNAPSHOT : WaitCause.STALLED_SNAPSHOT;
                range.getWork().waitFor(purpose, cause, pull.source());
                return false;
            }
        }
        return true;
    }

    /** Returns whether a snapshot of {@code purpose} was rejected, or is outstanding from a node that is no owner now. */
    public boolean hasLostSource(LocalRange range, MoveKind purpose) {
        return range.getWork().getPulls(purpose).stream().anyMatch(pull -> switch (pull.outcome()) {
            case MERGED -> false;
            case REJECTED -> true;
            case RUNNING ->
                context.isDeparted(pull.source())
                        || range.getDescriptor().entries().stream()
                                .noneMatch(entry -> entry.owner().equals(pull.source()));
        });
    }

    public boolean isProgressing(SnapshotPull pull) {
        if (pull.outcome() != SnapshotPull.Outcome.RUNNING
                || !context.clusterView().isUp(pull.source())) {
            return false;
        }
        RangeTransfer.Transfer transfer = runningTransfers.get(pull.transferId());
        long nowNanos = context.environment().clock().getTimeNanos();
        return transfer == null || nowNanos - transfer.getLastProgressNanos() < STALL_TIMEOUT.toNanos();
    }

    /** Returns what the running transfers have received. */
    public long getTransferredBytes() {
        return runningTransfers.values().stream()
                .mapToLong(RangeTransfer.Transfer::getTransferredBytes)
                .sum();
    }

    /** Cancels the transfers that no range waits for, and starts the queued ones after the commit of this cycle. */
    public void flushTransfers() {
        if (!runningTransfers.isEmpty()) {
            cancelUnusedTransfers();
        }
        queuedTransfers.forEach((key, transfer) -> committer.runAfterCommit(() -> runningTransfers.put(
                transfer.id, rangeTransfer.mergeSnapshot(key.source(), RangeSet.of(transfer.ranges), transfer))));
        queuedTransfers.clear();
    }

    private void cancelUnusedTransfers() {
        Map<Long, RangeTransfer.Transfer> unusedTransfers = new LinkedHashMap<>(runningTransfers);
        table.getActiveRanges().stream()
                .filter(range -> !range.isIdle())
                .flatMap(range -> range.getWork().pulls.stream())
                .forEach(pull -> unusedTransfers.remove(pull.transferId()));
        runningTransfers.keySet().removeAll(unusedTransfers.keySet());
        unusedTransfers.values().forEach(RangeTransfer.Transfer::cancel);
    }

    private final class BatchedTransfer implements RangeTransfer.Listener {
        private final long id;
        private final MoveKind purpose;
        private final List<TokenRange> ranges = new ArrayList<>();

        BatchedTransfer(long id, MoveKind purpose) {
            this.id = id;
            this.purpose = purpose;
        }

        @Override
        public MoveKind getPurpose() {
            return purpose;
        }

        @Override
        public boolean isValidSource(TokenRange tokens, ReplicaState state) {
            return table.allMatch(
                    tokens,
                    range -> !range.isIdle()
                            && range.getWork().pulls.stream()
                                    .anyMatch(pull -> pull.isRunningIn(id)
                                            && pull.validator().test(state)));
        }

        @Override
        public void onMerged(RangeSet tokens) {
            setOutcome(tokens, SnapshotPull.Outcome.MERGED);
        }

        @Override
        public void onRejected(RangeSet tokens) {
            setOutcome(tokens, SnapshotPull.Outcome.REJECTED);
        }

        private void setOutcome(RangeSet tokens, SnapshotPull.Outcome outcome) {
            table.updateRanges(
                    tokens,
                    range -> range.getWork()
                            .pulls
                            .replaceAll(pull -> pull.isRunningIn(id) ? pull.withOutcome(outcome) : pull));
            committer.requestCycle();
        }
    }
}
