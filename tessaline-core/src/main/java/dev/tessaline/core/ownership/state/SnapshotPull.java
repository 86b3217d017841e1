package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ring.NodeId;
import java.util.function.Predicate;

/**
 * The share of one range in a transfer from {@code source}.
 *
 * @param validator tests the state under which the source read a chunk
 */
public record SnapshotPull(
        MoveKind purpose, NodeId source, long transferId, Predicate<ReplicaState> validator, Outcome outcome) {
    public enum Outcome {
        RUNNING,
        MERGED,
        REJECTED
    }

    public boolean isMerged() {
        return outcome == Outcome.MERGED;
    }

    public boolean isRunningIn(long id) {
        return transferId == id && outcome == Outcome.RUNNING;
    }

    public SnapshotPull withOutcome(Outcome newOutcome) {
        return new SnapshotPull(purpose, source, transferId, validator, newOutcome);
    }
}
