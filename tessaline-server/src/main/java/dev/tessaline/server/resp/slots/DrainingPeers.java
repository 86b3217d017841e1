package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The peers that have announced their stop, and may still answer commands in their {@link ConnectionDrain}. {@code CLUSTER NODES}
 * must list them, because Lettuce fails the unanswered commands of a node that leaves that reply. Confined to the control loop.
 */
final class DrainingPeers {
    /** Outlasts the longest drain. A peer that is listed after its machine is off delays the reloads of Lettuce. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(8);

    private final SlotHints.Inputs inputs;
    private final Map<NodeId, Long> lastAvailableNanos = new HashMap<>();

    DrainingPeers(SlotHints.Inputs inputs) {
        this.inputs = inputs;
    }

    /** Records that the map of {@code candidates} is replaced at {@code nowNanos}. */
    void recordReplacedCandidates(List<SlotCandidate> candidates, long nowNanos) {
        candidates.stream()
                .filter(SlotCandidate::available)
                .map(candidate -> candidate.member().id())
                .filter(inputs.reports()::hasAnnouncedStop)
                .forEach(id -> lastAvailableNanos.put(id, nowNanos));
    }

    Set<NodeId> findIds(long nowNanos) {
        lastAvailableNanos.entrySet().removeIf(entry -> {
            Member member = inputs.cluster().getMember(entry.getKey());
            return member == null
                    || nowNanos - entry.getValue() > MAX_DURATION.toNanos()
                    || inputs.reachability().getDisconnectedPeers().contains(member.address());
        });
        return Set.copyOf(lastAvailableNanos.keySet());
    }
}
