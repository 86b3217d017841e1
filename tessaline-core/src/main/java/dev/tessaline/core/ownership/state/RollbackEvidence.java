package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ring.NodeId;

/** What witnesses know of this node's earlier processes, also those that were silent at its start. Confined to the control loop. */
public interface RollbackEvidence {
    /** Asks {@code witness} unless that is done or under way, and returns whether its answer counts in {@link #isRolledBack}. */
    boolean requestAnswer(NodeId witness);

    /** Returns whether a witness has seen writes of this node that its data directory lacks. */
    boolean isRolledBack();
}
