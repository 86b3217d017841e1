package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Makes the predecessor of a node that started with {@code --replace} depart. The node has joined with the predecessor's token
 * sets, so each range then moves straight to it: by handoff if the predecessor runs, and by takeover if it is DOWN. The shared
 * sets are the only state, so a restart continues the replacement. Confined to the control loop.
 */
final class NodeReplacement {
    /** Lets gossip spread the join first. A member that saw only the departure would regard the sets as vacant. */
    private static final Duration START_DELAY = Duration.ofSeconds(3);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final int ATTEMPTS_PER_WARNING = 20;

    private final ControlContext context;
    private final MembershipService membership;
    private boolean pending;
    private boolean predecessorAnswered;
    private int attemptCount;

    NodeReplacement(ControlContext context, MembershipService membership) {
        this.context = context;
        this.membership = membership;
    }

    /** Runs {@code onEnd} when {@link #isPending} becomes false. */
    void start(Runnable onEnd) {
        context.rpc().register(NodeMessages.REQUEST_LEAVE, this::handleLeaveRequest);
        Member local = getMember(context.localProcess().getNodeId());
        if (!(local.tokens() instanceof TokenSets sets)) {
            return;
        }
        membership.getMembers().stream()
                .filter(member -> member.name().equals(context.settings().replacedName())
                        && !member.id().equals(local.id()))
                .filter(member -> member.rack() == local.rack() && sets.overlapsWith(member.tokens()))
                .findFirst()
                .ifPresent(predecessor -> {
                    pending = true;
                    context.getLog().info("replacing %s, with %s".formatted(predecessor.name(), sets));
                    context.getLoop().schedule(START_DELAY, () -> advanceDeparture(predecessor.id(), onEnd));
                });
    }

    /** Returns whether this node must keep its sets although the predecessor may still have precedence. */
    boolean isPending() {
        return pending;
    }

    private void advanceDeparture(NodeId predecessorId, Runnable onEnd) {
        Member predecessor = getMember(predecessorId);
        if (predecessor.state().isDeparted()
                || (predecessor.state() == NodeState.LEAVING && predecessorAnswered)
                || getMember(context.localProcess().getNodeId()).state() != NodeState.JOINING) {
            pending = false;
            onEnd.run();
            return;
        }
        boolean up = membership.isUp(predecessorId);
        if (up && context.localProcess().isActive(FeatureLevel.LEVEL_3)) {
            context.createPoll(NodeMessages.REQUEST_LEAVE, RETRY_INTERVAL)
                    .collectReplies(
                            List.of(predecessor), predecessorId, replies -> predecessorAnswered |= !replies.isEmpty());
        } else if (!up && !predecessorAnswered && areOtherReplicasUp(predecessor)) {
            context.getLog().info("removing %s, which is DOWN".formatted(predecessor.name()));
            membership.publishRemoval(predecessorId, _ -> {});
        }
        if (++attemptCount % ATTEMPTS_PER_WARNING == 0) {
            context.getLog()
                    .warn(
                            "waiting to replace %s: it must answer at feature level 3, or be DOWN while the other replicas of its ranges are UP; `leave` or `remove` also ends the wait"
                                    .formatted(predecessor.name()));
        }
        context.getLoop().schedule(RETRY_INTERVAL, () -> advanceDeparture(predecessorId, onEnd));
    }

    /** A removal discards a copy for good, so it waits until both sources of the rebuild are there. */
    private boolean areOtherReplicasUp(Member predecessor) {
        TokenMap map = membership.getTokenMap();
        Set<NodeId> replicaIds = new HashSet<>();
        for (TokenRange range : map.getTokenRanges(predecessor.id()).getRanges()) {
            for (int offset = 1; offset < Member.RACK_COUNT; offset++) {
                map.forEachTarget(
                        range, (predecessor.rack() + offset) % Member.RACK_COUNT, (_, id) -> replicaIds.add(id));
            }
        }
        return replicaIds.stream().allMatch(membership::isUp);
    }

    private void handleLeaveRequest(Sender sender, NodeId predecessorId, Consumer<Empty> reply) {
        Member local = getMember(context.localProcess().getNodeId());
        Member successor = membership.getMember(sender.getNodeId());
        if (!predecessorId.equals(local.id())
                || successor == null
                || !successor.state().isStaying()) {
            return;
        }
        if (local.state().isStaying()) {
            context.getLog().info("leaving, because %s replaces this node".formatted(successor.name()));
            membership.publishState(NodeState.LEAVING, _ -> {});
        }
        reply.accept(Empty.INSTANCE);
    }

    private Member getMember(NodeId id) {
        return Objects.requireNonNull(membership.getMember(id));
    }
}
