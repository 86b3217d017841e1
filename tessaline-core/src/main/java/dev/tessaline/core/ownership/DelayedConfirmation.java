package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.DiskFreshness;
import java.time.Duration;

/**
 * Applies an operator's statement that the data directory is current, once every proof of its earlier processes has lapsed.
 * Until then, the machine that it came from would still trust a snapshot of it, which lacks what this process acknowledges
 * with one witness. Confined to the control loop.
 */
final class DelayedConfirmation {
    /** Counted from the start of this process. The margin covers clocks that run at different rates. */
    static final Duration DELAY = DiskFreshness.PROOF_LIFETIME.plusSeconds(2);

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private boolean pending;

    DelayedConfirmation(OwnershipContext context, RangeTable table, RangeCommitter committer) {
        this.context = context;
        this.table = table;
        this.committer = committer;
    }

    /** Returns whether any range lacks proof. */
    boolean confirmDisk() {
        if (findUnprovedRanges().isEmpty()) {
            return false;
        }
        Duration remaining = DELAY.minusNanos(context.getUptimeNanos());
        if (!remaining.isPositive()) {
            markRangesProved();
        } else if (!pending) {
            pending = true;
            context.environment().loop().schedule(remaining, this::markRangesProved);
        }
        return true;
    }

    /** Returns whether a confirmation has yet to take effect. */
    boolean isPending() {
        return pending;
    }

    private void markRangesProved() {
        pending = false;
        table.updateRanges(
                findUnprovedRanges(), range -> range.setRecord(range.getRecord().asProved()));
        committer.requestCycle();
    }

    private RangeSet findUnprovedRanges() {
        return RangeSet.of(table.getRanges().stream()
                .filter(range -> range.getRecord().isUnproved())
                .map(LocalRange::getTokens)
                .toList());
    }
}
