package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.NodeId;
import java.util.Set;

/**
 * Which members the node {@code localId} regards as DOWN.
 *
 * @param downIds never modified after construction
 * @param unreachableIds the members that a {@link MemberSurvey} regards as DOWN; never modified either
 * @param isolated whether the node hears nobody, which makes all other members DOWN
 */
record Verdicts(NodeId localId, Set<NodeId> downIds, Set<NodeId> unreachableIds, boolean isolated) {
    static final Verdicts ALL_UP = new Verdicts(NodeId.NONE, Set.of(), Set.of(), false);

    boolean isDown(NodeId id) {
        return isolated ? !id.equals(localId) : downIds.contains(id) || unreachableIds.contains(id);
    }
}
