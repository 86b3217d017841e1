package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Probes all members in turn while gossiped verdicts may be missing. With few survivors, most dead members have fewer than two
 * live observers. So a node that reaches under half of the members regards the silent ones as DOWN, and tells no one.
 * Confined to the control loop.
 */
final class MemberSurvey {
    /** Gossiped verdicts get this many ticks to arrive. */
    private static final int START_DELAY_TICKS = 8;

    /** The additional delay after a survey that has reached most members. */
    private static final int REPEAT_DELAY_TICKS = 32;

    private static final int MAX_PROBES_PER_TICK = 64;
    private static final int PROBE_SPACING_TICKS = 2;

    /** Longer than a sequence of {@link ProbeTracker} may pause, so that a member that answers sees none. */
    private static final int ANSWER_VALIDITY_TICKS = 7;

    private static final int MAX_UNANSWERED_COUNT = 3;

    private final Map<NodeId, Target> targets = new HashMap<>();
    private Set<NodeId> unreachableIds = Set.of();
    private int activeTickCount;
    private int nextIndex;

    private static final class Target {
        int unansweredCount;
        int nextProbeTick;
    }

    void recordHeartbeat(NodeId sender) {
        Target target = targets.get(sender);
        if (target != null) {
            target.unansweredCount = 0;
            target.nextProbeTick = activeTickCount + ANSWER_VALIDITY_TICKS;
        }
    }

    /** Passes the members that are due to {@code prober}. A survey that has begun goes on until most members answer, even if it is not {@code needed}. */
    void runTick(boolean needed, List<Member> members, NodeId localId, Consumer<Member> prober) {
        if (!needed && targets.isEmpty()) {
            // A negative count is the rest of the repeat delay.
            activeTickCount = Math.min(activeTickCount + 1, 0);
        } else if (++activeTickCount > START_DELAY_TICKS) {
            List<Member> peers = members.stream()
                    .filter(member ->
                            !member.state().isDeparted() && !member.id().equals(localId))
                    .toList();
            // Ids are random, so the members of the first tick are a sample, and a healthy cluster costs no further
            // probes.
            long answeredCount = peers.stream()
                    .map(peer -> targets.get(peer.id()))
                    .filter(target -> target != null && target.unansweredCount == 0)
                    .count();
            if (answeredCount > 0 && answeredCount * 2 >= Math.min(targets.size(), peers.size())) {
                unreachableIds = Set.of();
                activeTickCount = -REPEAT_DELAY_TICKS;
                targets.clear();
                return;
            }
            if (targets.isEmpty()) {
                nextIndex = localId.hashCode() >>> 2;
            }
            probeNextPeers(peers, prober);
            Set<NodeId> silentIds = peers.stream()
                    .map(Member::id)
                    .filter(id -> targets.containsKey(id) && targets.get(id).unansweredCount > MAX_UNANSWERED_COUNT)
                    .collect(Collectors.toSet());
            unreachableIds = silentIds.size() * 2 > peers.size() + 1 ? silentIds : Set.of();
        }
    }

    /** Returns the silent members if they are the majority, and otherwise none. The result is never modified. */
    Set<NodeId> getUnreachableIds() {
        return unreachableIds;
    }

    private void probeNextPeers(List<Member> peers, Consumer<Member> prober) {
        for (int count = 0; count < Math.min(peers.size(), MAX_PROBES_PER_TICK); count++) {
            nextIndex = (nextIndex + 1) % peers.size();
            Member peer = peers.get(nextIndex);
            Target target = targets.computeIfAbsent(peer.id(), _ -> new Target());
            if (activeTickCount >= target.nextProbeTick) {
                target.unansweredCount++;
                target.nextProbeTick = activeTickCount + PROBE_SPACING_TICKS;
                prober.accept(peer);
            }
        }
    }
}
