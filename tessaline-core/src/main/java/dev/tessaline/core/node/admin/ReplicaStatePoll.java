package dev.tessaline.core.node.admin;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.status.Availability;
import dev.tessaline.core.node.status.ReportedStates;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Fetches the descriptors of the ranges with an unfinished handoff or takeover, because only there a quorum is more than two of
 * three owners. Confined to the control loop.
 */
final class ReplicaStatePoll {
    private static final RpcMethod<Empty, RangeSet> GET_MOVING_RANGES =
            new RpcMethod<>(190, Lane.CONTROL, Empty::decode, RangeSet::decode);
    private static final RpcMethod<RangeSet, RangeBatch<ReplicaState>> GET_REPLICA_STATES = new RpcMethod<>(
            191, Lane.CONTROL, RangeSet::decode, reader -> RangeBatch.decode(reader, ReplicaState::decode));

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(750);

    /** Replies are not simultaneous, and requests outlast a step of a handoff. So a missing quorum must be seen twice. */
    private static final Duration CONFIRMATION_DELAY = Duration.ofMillis(250);

    private final ControlContext context;
    private final ClusterView view;
    private final PublishedRanges localRanges;

    ReplicaStatePoll(ControlContext context, ClusterView view, PublishedRanges localRanges) {
        this.context = context;
        this.view = view;
        this.localRanges = localRanges;
        context.rpc().register(GET_MOVING_RANGES, (_, _, reply) -> reply.accept(findMovingRanges()));
        context.rpc().register(GET_REPLICA_STATES, (_, ranges, reply) -> reply.accept(listStates(ranges)));
    }

    /**
     * Passes on {@code availability} with the states of the moving part of {@code ranges}.
     *
     * @param members the answering members that may have a role in {@code ranges}
     * @param stopRequests the sets of members whose stop will be checked
     */
    void addStates(
            Availability availability,
            RangeSet ranges,
            List<Member> members,
            List<List<Member>> stopRequests,
            Consumer<Availability> onComplete) {
        if (ranges.isEmpty() || !context.localProcess().isActive(FeatureLevel.LEVEL_6)) {
            onComplete.accept(availability);
            return;
        }
        context.createPoll(GET_MOVING_RANGES, POLL_TIMEOUT)
                .collectReplies(listPeers(members), Empty.INSTANCE, replies -> {
                    RangeSet movingRanges = RangeSet.of(replies.values().stream()
                                    .flatMap(reply -> reply.getRanges().stream())
                                    .toList())
                            .union(findMovingRanges())
                            .intersect(ranges);
                    Set<NodeId> ids = new HashSet<>(availability.findParticipants(movingRanges, Integer.MAX_VALUE));
                    ids.addAll(replies.keySet().stream()
                            .filter(id ->
                                    replies.getOrDefault(id, RangeSet.EMPTY).intersects(movingRanges))
                            .toList());
                    List<Member> holders = members.stream()
                            .filter(member -> ids.contains(member.id()))
                            .toList();
                    fetchStates(movingRanges, holders, states -> {
                        RangeSet doubtfulRanges =
                                findFurtherOutages(availability, availability.withStates(states), stopRequests);
                        if (doubtfulRanges.isEmpty()) {
                            onComplete.accept(availability);
                        } else {
                            context.getLoop()
                                    .schedule(
                                            CONFIRMATION_DELAY,
                                            () -> fetchStates(
                                                    doubtfulRanges,
                                                    holders,
                                                    laterStates ->
                                                            onComplete.accept(availability.withStates(laterStates))));
                        }
                    });
                });
    }

    private static RangeSet findFurtherOutages(
            Availability withoutStates, Availability withStates, List<List<Member>> stopRequests) {
        return stopRequests.stream()
                .map(stopped -> withStates
                        .findUnwritableMovingRanges(stopped)
                        .subtract(withoutStates.findUnavailableRangesWithout(stopped)))
                .reduce(
                        withStates.findUnavailableRanges().subtract(withoutStates.findUnavailableRanges()),
                        RangeSet::union);
    }

    private void fetchStates(RangeSet ranges, List<Member> members, Consumer<ReportedStates> onComplete) {
        if (ranges.isEmpty()) {
            onComplete.accept(ReportedStates.NONE);
            return;
        }
        context.createPoll(GET_REPLICA_STATES, POLL_TIMEOUT).collectResponses(listPeers(members), ranges, responses -> {
            List<ReportedStates.Report> reports = new ArrayList<>();
            responses.forEach(response -> reports.add(new ReportedStates.Report(
                    response.member().id(),
                    response.stamp().processId(),
                    response.member().rack(),
                    response.reply().items())));
            Member local = view.getMember(context.localProcess().getNodeId());
            if (local != null) {
                reports.add(new ReportedStates.Report(
                        local.id(),
                        context.localProcess().getProcessId(),
                        local.rack(),
                        listStates(ranges).items()));
            }
            Set<NodeId> departedIds = view.getMembers().stream()
                    .filter(member -> member.state().isDeparted())
                    .map(Member::id)
                    .collect(Collectors.toSet());
            onComplete.accept(new ReportedStates(ranges, reports, departedIds));
        });
    }

    private List<Member> listPeers(List<Member> members) {
        return members.stream()
                .filter(member -> !member.id().equals(context.localProcess().getNodeId()))
                .toList();
    }

    private RangeSet findMovingRanges() {
        return localRanges.getSnapshot().findRanges(state -> state.descriptor().hasMove());
    }

    private RangeBatch<ReplicaState> listStates(RangeSet ranges) {
        return new RangeBatch<>(ranges.getRanges().stream()
                .flatMap(range -> localRanges.getSnapshot().getIntervals(range).stream())
                .filter(interval -> !interval.value().equals(ReplicaState.NONE))
                .toList());
    }
}
