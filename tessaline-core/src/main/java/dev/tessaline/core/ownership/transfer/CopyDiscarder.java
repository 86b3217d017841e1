package dev.tessaline.core.ownership.transfer;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Deletes the records of ranges in which this node has no role, in batches. Until a deletion has ended, its range runs no
 * procedure, so it gains no role and no records. Confined to the control loop.
 */
public final class CopyDiscarder {
    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final RangeTransfer rangeTransfer;
    private final List<TokenRange> queuedDiscards = new ArrayList<>();
    private final Map<NodeId, List<TokenRange>> queuedPreparations = new LinkedHashMap<>();

    public CopyDiscarder(
            OwnershipContext context, RangeTable table, RangeCommitter committer, RangeTransfer rangeTransfer) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.rangeTransfer = rangeTransfer;
    }

    public void discardCopy(LocalRange range) {
        markDiscarding(range);
        queuedDiscards.add(range.getTokens());
        context.events()
                .recordEvent(OwnershipEvent.COPY_DISCARDED, range.getEntry().owner());
    }

    /** Discards the copy and makes the store ready for a handoff from the owner of the present entry. */
    public void prepareCopy(LocalRange range) {
        markDiscarding(range);
        range.getWork().copyPrepared = true;
        queuedPreparations
                .computeIfAbsent(range.getEntry().owner(), _ -> new ArrayList<>())
                .add(range.getTokens());
    }

    /** Starts the queued deletions after the commit of the current cycle. */
    public void flushDiscards() {
        if (!queuedDiscards.isEmpty()) {
            RangeSet ranges = RangeSet.of(queuedDiscards);
            committer.runAfterCommit(() -> rangeTransfer.discardCopy(ranges, createCompletion(ranges)));
        }
        queuedPreparations.forEach((source, tokens) -> {
            RangeSet ranges = RangeSet.of(tokens);
            committer.runAfterCommit(() -> rangeTransfer.prepareCopy(source, ranges, createCompletion(ranges)));
        });
        queuedDiscards.clear();
        queuedPreparations.clear();
    }

    private static void markDiscarding(LocalRange range) {
        if (range.getRole() != Role.NONE) {
            throw new IllegalStateException("role of range %s must be NONE to discard it, got %s"
                    .formatted(range.getTokens(), range.getRole()));
        }
        range.discarding = true;
        range.dirty = true;
    }

    /**
     * After a failure the procedures resume, and decide again whether to delete. The retry interval runs from the start of
     * the attempt, so that a preparation that timed out is repeated before the owner aborts the handoff.
     */
    private Completion createCompletion(RangeSet ranges) {
        long retryNanos =
                context.getUptimeNanos() + context.settings().maxRetryInterval().toNanos();
        return failure -> {
            if (failure == null) {
                resumeRanges(ranges, range -> range.setRecord(range.getRecord().withHoldsData(false)));
            } else {
                context.environment()
                        .loop()
                        .schedule(
                                Duration.ofNanos(Math.max(0, retryNanos - context.getUptimeNanos())),
                                () -> resumeRanges(ranges, range -> range.getWork().copyPrepared = false));
            }
        };
    }

    private void resumeRanges(RangeSet ranges, Consumer<LocalRange> update) {
        table.updateRanges(ranges, update.andThen(range -> range.discarding = false));
        committer.requestCycle();
    }
}
