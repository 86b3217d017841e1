package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.util.List;

/**
 * Who has accepted an entry or a claim so far.
 *
 * @param witnesses the witnesses that accepted it, and whose entries the local descriptor does not supersede
 * @param missingWitnesses the owners that the local descriptor names for the remaining racks
 * @param missingClaimants the makers of other racks' claims that have not accepted it
 */
public record RecordProgress(List<Witness> witnesses, List<NodeId> missingWitnesses, List<NodeId> missingClaimants) {
    public boolean isFullyRecorded() {
        return missingWitnesses.isEmpty() && missingClaimants.isEmpty();
    }

    /** Returns whether a witness has accepted that votes, and that {@code descriptor} does not fence. */
    public boolean hasUnfencedVoter(RangeDescriptor descriptor) {
        return witnesses.stream().anyMatch(witness -> witness.voting() && !descriptor.isFenced(witness.rack()));
    }

    /** Returns a node that has not accepted. There must be one. */
    public NodeId getMissingNode() {
        return (missingWitnesses.isEmpty() ? missingClaimants : missingWitnesses).getFirst();
    }

    /** Makes {@code work} wait for {@link #getMissingNode}. */
    public void waitForMissingNode(RangeWork work, MoveKind kind) {
        work.waitFor(kind, missingWitnesses.isEmpty() ? WaitCause.CLAIMANT : WaitCause.WITNESS, getMissingNode());
    }
}
