package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the number of intervals proportional to the number of live tokens. The token of a departed node leaves a boundary
 * between ranges with the same owners but different epochs. Each owner removes its share of that difference by moving
 * both ranges to one epoch.
 *
 * <p>An owner cannot simply write a higher epoch: a higher term could supersede a takeover that it has not heard of, and
 * after a disk rollback its restart entry would not supersede the lost entry. So it first records an entry that reserves
 * the epoch, and {@link EntryRecorder} then writes the successor. Confined to the control loop.
 */
final class IntervalCompactor {
    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private boolean changedSinceLastRun;

    IntervalCompactor(OwnershipContext context, RangeTable table, RangeCommitter committer) {
        this.context = context;
        this.table = table;
        this.committer = committer;
    }

    void start(PublishedRanges publishedRanges) {
        publishedRanges.addListener(() -> changedSinceLastRun = true);
        context.environment().loop().scheduleRepeatedly(context.settings().compactionInterval(), this::compactIfQuiet);
    }

    private void compactIfQuiet() {
        if (changedSinceLastRun) {
            changedSinceLastRun = false;
            return;
        }
        List<LocalRange> neighbours = new ArrayList<>();
        for (LocalRange range : table.getRanges()) {
            if (range.isIdle() && range.getStage() == Stage.NONE) {
                // The descriptor of a range that moved away only redirects requests that follow a stale token map.
                table.activateRange(range);
                range.setRecord(RangeRecord.EMPTY);
            } else if (isSettled(range)) {
                if (!neighbours.isEmpty() && !canCoalesce(neighbours.getLast(), range)) {
                    alignEpochs(neighbours);
                    neighbours.clear();
                }
                neighbours.add(range);
            }
        }
        alignEpochs(neighbours);
        committer.requestCycle();
    }

    private boolean isSettled(LocalRange range) {
        return range.isIdle()
                && range.getStage() == Stage.RECORDED
                && range.getDescriptor().claims().isEmpty()
                && range.getDescriptor().entries().stream()
                        .allMatch(entry ->
                                entry.pending() == null && context.clusterView().isUp(entry.owner()));
    }

    private boolean canCoalesce(LocalRange range, LocalRange next) {
        return range.precedes(next)
                && context.getWitnessRacks().stream()
                        .allMatch(rack -> range.getDescriptor()
                                .getEntry(rack)
                                .owner()
                                .equals(next.getDescriptor().getEntry(rack).owner()));
    }

    private void alignEpochs(List<LocalRange> neighbours) {
        List<Entry> entries =
                neighbours.stream().map(LocalRange::getEntry).distinct().toList();
        if (entries.size() <= 1) {
            return;
        }
        Term term = entries.stream().map(entry -> entry.epoch().term()).reduce(Term.ZERO, Term::max);
        long sequence = entries.stream()
                .mapToLong(entry -> entry.epoch().sequence())
                .max()
                .orElseThrow();
        // The reserving entry itself takes one sequence number.
        Epoch commonEpoch = new Epoch(term, sequence + 2);
        for (LocalRange range : neighbours) {
            table.activateRange(range);
            range.advanceEntry(context.process().node(), null, commonEpoch);
            context.events()
                    .recordEvent(OwnershipEvent.EPOCH_ALIGNED, context.process().node());
        }
    }
}
