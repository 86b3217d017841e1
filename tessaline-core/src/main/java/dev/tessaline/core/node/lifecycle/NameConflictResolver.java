package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node leave if another member has its name and outranks it. That happens when two blank nodes join
 * different racks under one name without seeing each other. They have different ids, so the loser hands off its ranges
 * like any leaving node, and no replica is lost. Confined to the control loop.
 *
 * <p>A finished join outranks an unfinished one. A node knows its own rank, and outdated gossip only understates the
 * other's, so the two need no agreement.
 */
public final class NameConflictResolver {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Comparator<Member> RANK = Comparator.comparing(NameConflictResolver::keepsName)
            .thenComparing(member -> member.state().isStaying())
            .thenComparing(member -> member.state() == NodeState.NORMAL)
            .thenComparing(Member::id);

    private final ControlContext context;
    private final MembershipService membership;
    private boolean publishing;

    NameConflictResolver(ControlContext context, MembershipService membership) {
        this.context = context;
        this.membership = membership;
    }

    /** Returns the member that keeps the name of {@code member}, or null if no other member does. */
    public static @Nullable Member findWinner(List<Member> members, Member member) {
        return members.stream()
                .filter(other ->
                        other.name().equals(member.name()) && !other.id().equals(member.id()))
                .filter(other -> keepsName(other) && RANK.compare(other, member) > 0)
                .max(RANK)
                .orElse(null);
    }

    public static String describeConflict(Member winner) {
        return "name %s belongs to another member, at %s".formatted(winner.name(), winner.address());
    }

    private static boolean keepsName(Member member) {
        return member.state().isStaying() || member.state().isStandby();
    }

    void start() {
        membership.addListener(this::leaveIfOutranked);
        leaveIfOutranked();
    }

    /** A winner that is DOWN may never return, so this node stays until it does. */
    private void leaveIfOutranked() {
        Member local = membership.getMember(context.localProcess().getNodeId());
        if (publishing || local == null || !keepsName(local)) {
            return;
        }
        Member winner = findWinner(membership.getMembers(), local);
        if (winner != null && membership.isUp(winner.id())) {
            context.getLog().warn(describeConflict(winner) + "; this node hands off its ranges and stops");
            publishing = true;
            membership.publishState(
                    NodeState.LEAVING,
                    _ -> context.getLoop().schedule(RETRY_DELAY, () -> {
                        publishing = false;
                        leaveIfOutranked();
                    }));
        }
    }
}
