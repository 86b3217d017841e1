package dev.tessaline.core.node.status;

import java.util.List;

/**
 * The state of cluster creation.
 *
 * @param foundCount the number of blank nodes found, or of founders once they are chosen
 * @param awaitedNames the founders that have not accepted the genesis record yet
 */
public record InitProgress(Phase phase, int foundCount, List<String> awaitedNames) {
    /** The steps of cluster creation. */
    public enum Phase {
        /** Fewer blank nodes than expected have been found. */
        DISCOVERING,
        DISTRIBUTING,
        DONE,
        /** The node belongs to a cluster that it did not create. */
        ALREADY_INITIALIZED
    }
}
