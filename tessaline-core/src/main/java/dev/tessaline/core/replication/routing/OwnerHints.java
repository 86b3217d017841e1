package dev.tessaline.core.replication.routing;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers the owners that replies have named for ranges in which this node has no role. The token map names a range's
 * target from the start of a join or leave, which can be many minutes before that range moves. Confined to one data loop.
 */
final class OwnerHints {
    private static final int MAX_SEGMENT_COUNT = 8192;

    private final Map<Long, List<NodeId>> ownersBySegmentEnd = new HashMap<>();

    /** Returns the probable owners of {@code token} in rack order. */
    List<NodeId> getOwners(TokenMap tokenMap, long token) {
        List<NodeId> owners =
                ownersBySegmentEnd.isEmpty() ? null : ownersBySegmentEnd.get(tokenMap.getSegmentEnd(token));
        return owners != null ? owners : Router.getTargets(tokenMap, token);
    }

    void recordOwners(TokenMap tokenMap, long token, List<NodeId> owners) {
        if (owners.equals(Router.getTargets(tokenMap, token))) {
            ownersBySegmentEnd.remove(tokenMap.getSegmentEnd(token));
            return;
        }
        if (ownersBySegmentEnd.size() == MAX_SEGMENT_COUNT) {
            ownersBySegmentEnd.clear();
        }
        ownersBySegmentEnd.put(tokenMap.getSegmentEnd(token), owners);
    }
}
