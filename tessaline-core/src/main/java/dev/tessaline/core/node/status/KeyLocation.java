package dev.tessaline.core.node.status;

import dev.tessaline.core.ring.Member;
import java.util.List;

/** Where the token map places a key: one replica per rack that has a node. */
public record KeyLocation(long token, int slot, List<ReplicaLocation> replicas) {
    /** The node that should own the key in one rack. */
    public record ReplicaLocation(Member member, String rackName, boolean up) {}
}
