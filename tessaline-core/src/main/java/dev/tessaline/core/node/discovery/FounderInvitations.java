package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Invites, after a restart of this founder, the founders that may still wait for the genesis record. They ask only their
 * seeds for it, and this node may be the only one that has it. Confined to the control loop.
 */
final class FounderInvitations {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_INVITES_PER_ROUND = 25;

    private final ControlContext context;
    private final ClusterView view;
    private final Queue<Member> awaitedFounders;
    private final long deadlineNanos;

    FounderInvitations(ControlContext context, ClusterView view, MemberList genesis) {
        this.context = context;
        this.view = view;
        this.awaitedFounders = new ArrayDeque<>(genesis.members());
        this.deadlineNanos = context.getTimeNanos() + ClusterCreation.ACCEPT_TIMEOUT.toNanos();
    }

    void start() {
        context.getLoop().schedule(ROUND_INTERVAL, this::inviteFounders);
    }

    private void inviteFounders() {
        awaitedFounders.removeIf(founder -> !isFoundingProcess(founder));
        // A founder that gossips has the record, so a running cluster sees no invitations.
        for (Member founder : awaitedFounders.stream()
                .filter(founder -> !view.isUp(founder.id()))
                .limit(MAX_INVITES_PER_ROUND)
                .toList()) {
            awaitedFounders.remove(founder);
            awaitedFounders.add(founder);
            context.rpc()
                    .call(
                            NodeMessages.INVITE,
                            founder.address(),
                            context.settings().address(),
                            Discovery.CALL_TIMEOUT,
                            (stamp, _) -> handleReply(founder, stamp));
        }
        if (!awaitedFounders.isEmpty() && context.getTimeNanos() - deadlineNanos < 0) {
            start();
        }
    }

    private void handleReply(Member founder, ProcessStamp stamp) {
        if (stamp.processId() != founder.processId() || stamp.clusterId() != ProcessStamp.NO_CLUSTER) {
            awaitedFounders.remove(founder);
        }
    }

    /** Returns whether the process that the genesis record names is still the latest one of a present member. */
    private boolean isFoundingProcess(Member founder) {
        Member member = view.getMember(founder.id());
        return member != null && !member.state().isDeparted() && member.processId() == founder.processId();
    }
}
