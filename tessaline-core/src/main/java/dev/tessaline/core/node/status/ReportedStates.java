package dev.tessaline.core.node.status;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.quorum.QuorumRule;
import dev.tessaline.core.replication.quorum.ReplicaReply;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The replies that a store would get in some ranges, from which {@link QuorumRule} itself tells whether it succeeds. Immutable. */
public final class ReportedStates {
    public static final ReportedStates NONE = new ReportedStates(RangeSet.EMPTY, List.of(), Set.of());

    private final List<Interval<List<ReplicaReply>>> intervals;
    private final Set<NodeId> departedIds;

    /** The states under which one process serves. */
    public record Report(NodeId node, long processId, int rack, List<Interval<ReplicaState>> states) {}

    /** @param ranges the ranges that {@code reports} describe; a member without a report counts as silent there */
    public ReportedStates(RangeSet ranges, List<Report> reports, Set<NodeId> departedIds) {
        IntervalMap<List<ReplicaReply>> repliesByToken = new IntervalMap<>(List.of());
        for (Report report : reports) {
            for (Interval<ReplicaState> state : report.states) {
                ReplyStatus status = state.value().acceptsStores() ? ReplyStatus.STORED : ReplyStatus.NOT_OWNER;
                var reply = new ReplicaReply(report.node, report.processId, report.rack, state.value(), status, 0, 0);
                repliesByToken.update(
                        state.range(),
                        replies -> Stream.concat(replies.stream(), Stream.of(reply))
                                .toList());
            }
        }
        this.intervals = ranges.getRanges().stream()
                .flatMap(range -> repliesByToken.getIntervals(range).stream())
                .toList();
        this.departedIds = departedIds;
    }

    /** Returns the ranges whose writes fail if only the replies that meet {@code isDelivered} arrive. */
    RangeSet findUnwritableRanges(Predicate<ReplicaReply> isDelivered) {
        return RangeSet.of(intervals.stream()
                .filter(interval -> !QuorumRule.hasWriteQuorum(
                        interval.value().stream().filter(isDelivered).toList(), departedIds::contains))
                .map(Interval::range)
                .toList());
    }
}
