package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;

/** One consistent, immutable state of the {@link dev.tessaline.core.ring.ClusterView}. */
record ViewSnapshot(MemberTable members, TokenMap tokenMap, Verdicts verdicts) {
    boolean isPresent(NodeId id) {
        Member member = members.findMember(id);
        return member != null && !member.state().isDeparted();
    }

    boolean isUp(NodeId id) {
        return isPresent(id) && !verdicts.isDown(id);
    }
}
