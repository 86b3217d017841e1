package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;

/**
 * Keeps a clone from deposing its running original when a partition between them heals. A process that started at a new
 * address and has found a witness silent delays its first entry or claim, so that gossip can reveal the two processes to
 * each other. The delay saves a transfer; safety does not depend on it.
 */
final class PredecessorDelay {
    /** Several gossip rounds. */
    private static final Duration DELAY = Duration.ofSeconds(5);

    private final OwnershipContext context;
    private final RangeClient client;

    PredecessorDelay(OwnershipContext context, RangeClient client) {
        this.context = context;
        this.client = client;
    }

    /** Returns whether this process may depose the owner of {@code range}. Call it in each run that asks the witnesses. */
    boolean awaitDelay(LocalRange range, MoveKind kind) {
        if (!context.relocated()
                || range.isVoting()
                || !context.isLocal(range.getEntry().owner())) {
            return true;
        }
        RangeWork work = range.getWork();
        if (isAnyWitnessSilent(range)) {
            work.resetTimeout(RangeWork.Timeout.PREDECESSOR);
        } else if (!work.isTimeoutStarted(RangeWork.Timeout.PREDECESSOR)) {
            return true;
        }
        boolean expired = work.awaitTimeout(RangeWork.Timeout.PREDECESSOR, DELAY);
        if (!expired) {
            work.waitFor(kind, WaitCause.PREDECESSOR, NodeId.NONE);
        }
        return expired;
    }

    private boolean isAnyWitnessSilent(LocalRange range) {
        return context.getWitnessRacks().stream()
                .anyMatch(rack -> client.isSilent(
                        range, range.getDescriptor().getEntry(rack).owner()));
    }
}
