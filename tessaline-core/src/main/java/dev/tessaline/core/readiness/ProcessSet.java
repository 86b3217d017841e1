package dev.tessaline.core.readiness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.HashMap;
import java.util.Map;

/** A set of members that a member drops out of when it restarts. Not thread-safe. */
final class ProcessSet {
    private final Map<NodeId, Long> processIds = new HashMap<>();

    void add(Member member) {
        processIds.put(member.id(), member.processId());
    }

    boolean contains(Member member) {
        Long processId = processIds.get(member.id());
        return processId != null && processId == member.processId();
    }
}
