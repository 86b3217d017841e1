package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.NodeId;

/** The owner of a range in another rack, as of the reply in which it accepted a Record. */
public record Witness(int rack, Entry entry, boolean voting) {
    public NodeId getNode() {
        return entry.owner();
    }

    /** Returns whether {@code state} shows this witness as it was, so that it cannot have lost its copy in between. */
    public boolean isUnchangedIn(ReplicaState state) {
        return state.role() == Role.OWNER
                && (state.voting() || !voting)
                && state.descriptor().getEntry(rack).equals(entry);
    }
}
