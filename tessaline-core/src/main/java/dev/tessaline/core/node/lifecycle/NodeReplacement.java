package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.discovery.JoinTokens;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the predecessor of a node that started with {@code --replace} depart. The node has joined with the predecessor's token
 * sets, so each range then moves straight to it: by handoff if the predecessor runs, and by takeover if it is DOWN. The shared
 * sets are the only state, so a restart continues the replacement. Confined to the control loop.
 */
final class NodeReplacement {
    /** Lets gossip spread the join first. A member that saw only the departure would regard the sets as vacant. */
    private static final Duration START_DELAY = Duration.ofSeconds(3);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(20);

    /** How long a node awaits its own cancel after that of its predecessor, once it has handed the ranges back. */
    private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(60);

    private final ControlContext context;
    private final NodeServices services;
    private final MembershipService membership;
    private final Consumer<Consumer<ClusterStatus>> statusSource;
    private final PublishedRanges publishedRanges;
    private @Nullable NodeId pendingPredecessorId;
    private long startNanos;

    /** Set while this node is JOINING and a cancel of the predecessor's leave would make it wait for its own. */
    private @Nullable NodeId replacedId;

    /** Whether the predecessor was LEAVING before this node joined, and has not answered since. Any other leaver may be handing off to it. */
    private boolean silentLeaver;

    /** Whether this process began as a JOINING member. For any other, {@code --replace} may be left from a finished replacement. */
    private boolean startedJoining;

    private boolean publishingLeave;

    /** @param statusSource passes the result of a new status poll to its argument */
    NodeReplacement(ControlContext context, NodeServices services, Consumer<Consumer<ClusterStatus>> statusSource) {
        this.services = services;
        this.publishedRanges = services.getPublishedRanges();
        this.context = context;
        this.membership = services.getMembership();
        this.statusSource = statusSource;
    }

    /** Runs {@code onEnd} whenever {@link #isPending} may have become false without a change of the token map. */
    void start(Runnable onEnd) {
        context.rpc().register(NodeMessages.REQUEST_LEAVE, this::handleLeaveRequest);
        Member local = getMember(context.localProcess().getNodeId());
        if (!(local.tokens() instanceof TokenSets sets)) {
            return;
        }
        if (JoinTokens.isReplacementOutdated(context.settings(), membership.getMembers(), local.rack())) {
            if (local.state() == NodeState.JOINING) {
                context.getLog()
                        .warn("--replace %s is ignored, because earlier members named %s and %s have both departed"
                                .formatted(
                                        context.settings().replacedName(),
                                        local.name(),
                                        context.settings().replacedName()));
            }
            return;
        }
        membership.getMembers().stream()
                .filter(member -> member.name().equals(context.settings().replacedName())
                        && !member.id().equals(local.id()))
                .filter(member -> member.rack() == local.rack() && sets.overlapsWith(member.tokens()))
                .findFirst()
                .ifPresent(predecessor -> {
                    pendingPredecessorId = predecessor.id();
                    startNanos = context.getTimeNanos();
                    startedJoining = local.state() == NodeState.JOINING;
                    silentLeaver = predecessor.state() == NodeState.LEAVING && local.generation() == 1;
                    context.getLog().info("replacing %s, with %s".formatted(predecessor.name(), sets));
                    context.getLoop().schedule(START_DELAY, () -> advanceDeparture(predecessor.id(), onEnd));
                    replacedId = predecessor.id();
                    limitCancelWait(Duration.ZERO, onEnd);
                });
    }

    /** Returns whether this node must keep its sets although the predecessor may still have precedence. */
    boolean isPending() {
        return pendingPredecessorId != null || isAwaitingCancel();
    }

    /** With other sets, this node would finish its join before the cancel of the predecessor's leave returns. */
    private boolean isAwaitingCancel() {
        if (replacedId == null) {
            return false;
        }
        Member local = getMember(context.localProcess().getNodeId());
        Member predecessor = getMember(replacedId);
        return local.state() == NodeState.JOINING && predecessor.state().isStaying() && !mayReplace(local, predecessor);
    }

    /** Ends the wait after {@link #CANCEL_TIMEOUT}, because a join must finish without an operator. */
    private void limitCancelWait(Duration waitDuration, Runnable onEnd) {
        Member local = getMember(context.localProcess().getNodeId());
        if (local.state() != NodeState.JOINING || waitDuration.compareTo(CANCEL_TIMEOUT) >= 0) {
            replacedId = null;
            onEnd.run();
            return;
        }
        boolean counts = isAwaitingCancel()
                && membership.getTokenMap().getTargetRanges(local.id()).containsAll(publishedRanges.getVotingRanges());
        Duration nextDuration = counts ? waitDuration.plus(RETRY_INTERVAL) : waitDuration;
        context.getLoop().schedule(RETRY_INTERVAL, () -> limitCancelWait(nextDuration, onEnd));
    }

    /** Reports a replacement whose predecessor has not begun to depart, since no move shows that wait. */
    Optional<Problem> findBlockedReplacement(String localName) {
        if (isAwaitingCancel()) {
            return Optional.of(new Problem(
                    ProblemKind.MOVE_BLOCKED,
                    localName,
                    "%s was to replace %s, whose leave was cancelled"
                            .formatted(localName, context.settings().replacedName()),
                    "run `tessaline cancel --host %s`; otherwise it joins as a further node %d s after it has handed the ranges back"
                            .formatted(context.settings().address(), CANCEL_TIMEOUT.toSeconds())));
        }
        if (pendingPredecessorId == null || context.getTimeNanos() - startNanos < BLOCKED_THRESHOLD.toNanos()) {
            return Optional.empty();
        }
        Member predecessor = getMember(pendingPredecessorId);
        boolean down = membership.isReportedDown(predecessor.id());
        return Optional.of(new Problem(
                ProblemKind.MOVE_BLOCKED,
                localName,
                "%s waits to replace %s, which %s"
                        .formatted(
                                localName,
                                predecessor.name(),
                                down
                                        ? "is DOWN, but still answers over TCP or has keys that lack another replica"
                                        : "does not begin to leave"),
                down
                        ? "restart it or the missing replica; run `tessaline remove %s` only if its disk is lost"
                                .formatted(predecessor.name())
                        : "run `tessaline leave --host %s`, or stop it if its disk has failed"
                                .formatted(predecessor.address())));
    }

    private void advanceDeparture(NodeId predecessorId, Runnable onEnd) {
        if (!isAwaited(predecessorId)) {
            pendingPredecessorId = null;
            onEnd.run();
            return;
        }
        Runnable retry = () -> context.getLoop().schedule(RETRY_INTERVAL, () -> advanceDeparture(predecessorId, onEnd));
        if (membership.isReportedDown(predecessorId)) {
            removeIfDispensable(getMember(predecessorId), retry);
        } else {
            context.createPoll(NodeMessages.REQUEST_LEAVE, RETRY_INTERVAL)
                    .collectReplies(
                            List.of(getMember(predecessorId)),
                            predecessorId,
                            replies -> silentLeaver &= replies.isEmpty());
            retry.run();
        }
    }

    private boolean isAwaited(NodeId predecessorId) {
        Member predecessor = getMember(predecessorId);
        return startedJoining
                && (predecessor.state().isStaying() || (predecessor.state() == NodeState.LEAVING && silentLeaver))
                && mayReplace(getMember(context.localProcess().getNodeId()), predecessor);
    }

    /**
     * A successor inherits the precedence of the predecessor's sets, and a cancel of the predecessor's leave raises it. A successor
     * can win the sets of a JOINING predecessor, and so finish its join before that one departs.
     */
    private static boolean mayReplace(Member successor, Member predecessor) {
        return (successor.state() == NodeState.JOINING
                        || (successor.state() == NodeState.NORMAL && predecessor.state() == NodeState.JOINING))
                && successor.tokens().getPrecedence() >= predecessor.tokens().getPrecedence();
    }

    /** A removal discards a copy for good, so both sources of the rebuild must vote. A node that is merely UP may have no data. */
    private void removeIfDispensable(Member predecessor, Runnable onDone) {
        services.getPeerStatus().probePeer(predecessor, () -> {
            if (!services.getPeers().isUnreachable(predecessor.id())) {
                onDone.run();
                return;
            }
            statusSource.accept(status -> {
                RangeSet ranges = membership
                        .getTokenMap()
                        .getTokenRanges(predecessor.id())
                        .union(status.availability().findRangesAwaiting(predecessor));
                if (status.availability()
                                .findRangesWithoutTwoOwners()
                                .intersect(ranges)
                                .isEmpty()
                        && isAwaited(predecessor.id())
                        && membership.isReportedDown(predecessor.id())) {
                    context.getLog().info("removing %s, which is DOWN".formatted(predecessor.name()));
                    membership.publishRemoval(predecessor.id(), _ -> onDone.run());
                } else {
                    onDone.run();
                }
            });
        });
    }

    private void handleLeaveRequest(Sender sender, NodeId predecessorId, Consumer<Empty> reply) {
        Member local = getMember(context.localProcess().getNodeId());
        Member successor = membership.getMember(sender.getNodeId());
        if (!predecessorId.equals(local.id()) || successor == null || !mayReplace(successor, local)) {
            return;
        }
        if (local.state().isStaying() && !publishingLeave) {
            publishingLeave = true;
            context.getLog().info("leaving, because %s replaces this node".formatted(successor.name()));
            membership.publishState(NodeState.LEAVING, _ -> publishingLeave = false);
        }
        reply.accept(Empty.INSTANCE);
    }

    private Member getMember(NodeId id) {
        return Objects.requireNonNull(membership.getMember(id));
    }
}
