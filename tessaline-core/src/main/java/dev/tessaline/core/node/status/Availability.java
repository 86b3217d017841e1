package dev.tessaline.core.node.status;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.PendingRange;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from one status poll which keys have a quorum, and which would have one without some nodes. Immutable.
 *
 * <p>The participants of a range are its three owners, and each node that is to receive it by handoff. By the quorum rule,
 * writes succeed while at most one participant is out. A receiver counts before its handoff begins, because that may be at
 * any moment. The cost follows the number of unsettled and stopped nodes, not the size of the cluster.
 */
public final class Availability {
    /** The view of a node without a cluster, in which no key is available. */
    public static final Availability NONE = new Availability(TokenMap.EMPTY, List.of());

    private final TokenMap tokenMap;
    private final Map<NodeId, UnsettledMember> unsettledById = new HashMap<>();
    private final Map<NodeId, RangeSet> incomingRangesById = new HashMap<>();
    private final List<PendingRange> pendingRanges;
    private final List<RangeSet> rangesWithoutOwnerByRack;

    /**
     * A member that may not vote on exactly its target ranges.
     *
     * @param awaitsHandoffs whether the member reports incoming handoffs, whose owner may be silent
     * @param blocksHandoffs whether an owner reports that its handoffs to the member fail
     * @param votingRanges null if the member did not answer
     */
    public record UnsettledMember(
            Member member,
            boolean diskWritable,
            boolean awaitsHandoffs,
            boolean blocksHandoffs,
            @Nullable RangeSet votingRanges) {
        boolean isWorking() {
            return votingRanges != null && diskWritable;
        }

        RangeSet getVotingRanges() {
            return votingRanges == null ? RangeSet.EMPTY : votingRanges;
        }
    }

    public Availability(TokenMap tokenMap, List<UnsettledMember> unsettledMembers) {
        this.tokenMap = tokenMap;
        this.pendingRanges = tokenMap.getPendingRanges();
        unsettledMembers.forEach(node -> unsettledById.put(node.member.id(), node));
        this.rangesWithoutOwnerByRack = IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(this::findRangesWithoutOwner)
                .toList();
        IntStream.range(0, Member.RACK_COUNT).forEach(this::addReceivers);
    }

    /** Returns the ranges with fewer than three working owners. */
    public RangeSet findUnderReplicatedRanges() {
        return unite(rangesWithoutOwnerByRack.stream());
    }

    /** Returns the ranges with fewer than two working owners. */
    public RangeSet findUnavailableRanges() {
        return findOverlap(rangesWithoutOwnerByRack);
    }

    /** Returns the ranges whose requests could fail while {@code stoppedMembers} are stopped. */
    public RangeSet findUnavailableRangesWithout(Collection<Member> stoppedMembers) {
        List<RangeSet> outages = new ArrayList<>(rangesWithoutOwnerByRack);
        for (Member member : stoppedMembers) {
            outages.set(member.rack(), outages.get(member.rack()).union(getVotingRanges(member.id())));
        }
        outages.addAll(
                listReceiverOutages(stoppedMembers.stream().map(Member::id).toList()));
        return findOverlap(outages);
    }

    /** Returns the working participants of the ranges that already have one participant out. */
    public Set<NodeId> findRequiredNodes() {
        RangeSet degradedRanges = findUnderReplicatedRanges().union(unite(listReceiverOutages(List.of()).stream()));
        Set<NodeId> ids = new HashSet<>();
        for (TokenRange range : degradedRanges.getRanges()) {
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                tokenMap.forEachTarget(range, rack, (_, id) -> ids.add(id));
            }
        }
        ids.removeAll(unsettledById.keySet());
        unsettledById.forEach((id, node) -> {
            RangeSet ranges = node.getVotingRanges().union(incomingRangesById.getOrDefault(id, RangeSet.EMPTY));
            if (node.isWorking() && !ranges.intersect(degradedRanges).isEmpty()) {
                ids.add(id);
            }
        });
        return ids;
    }

    /** Returns the ranges that lack an owner in the rack of {@code member}, and would have one if it worked. */
    public RangeSet findRangesAwaiting(Member member) {
        NodeId id = member.id();
        if (!unsettledById.containsKey(id)) {
            return RangeSet.EMPTY;
        }
        // A range that has yet to move awaits its silent source, and not its target.
        RangeSet ranges = isSilent(id)
                ? tokenMap.getTargetRanges(id)
                        .union(findPendingRanges(pending -> pending.source().equals(id)))
                : tokenMap.getTargetRanges(id)
                        .subtract(
                                findPendingRanges(pending -> pending.target().equals(id) && isSilent(pending.source())))
                        .union(getVotingRanges(id));
        return ranges.intersect(rangesWithoutOwnerByRack.get(member.rack()));
    }

    private RangeSet findRangesWithoutOwner(int rack) {
        if (tokenMap.getNodeCount(rack) == 0) {
            return RangeSet.ALL;
        }
        return unite(listUnsettled(rack).map(node -> tokenMap.getTargetRanges(node.member.id())))
                .subtract(unite(
                        listUnsettled(rack).filter(UnsettledMember::isWorking).map(UnsettledMember::getVotingRanges)));
    }

    private void addReceivers(int rack) {
        RangeSet ownedRanges = unite(listUnsettled(rack).map(UnsettledMember::getVotingRanges));
        listUnsettled(rack).forEach(node -> {
            RangeSet missingRanges = tokenMap.getTargetRanges(node.member.id()).subtract(node.getVotingRanges());
            incomingRangesById.put(
                    node.member.id(), node.awaitsHandoffs ? missingRanges : missingRanges.intersect(ownedRanges));
        });
    }

    private List<RangeSet> listReceiverOutages(List<NodeId> stoppedIds) {
        List<RangeSet> outages = new ArrayList<>();
        unsettledById.forEach((id, node) -> {
            if (!node.isWorking() || node.blocksHandoffs || stoppedIds.contains(id)) {
                outages.add(incomingRangesById.getOrDefault(id, RangeSet.EMPTY));
            }
        });
        // Nobody can tell whether two silent nodes stopped during a handoff.
        outages.add(findPendingRanges(pending -> isSilent(pending.source()) && isSilent(pending.target())));
        return outages;
    }

    private RangeSet findPendingRanges(Predicate<PendingRange> condition) {
        return RangeSet.of(pendingRanges.stream()
                .filter(condition)
                .map(PendingRange::range)
                .toList());
    }

    private boolean isSilent(NodeId id) {
        UnsettledMember node = unsettledById.get(id);
        return node != null && node.votingRanges == null;
    }

    private RangeSet getVotingRanges(NodeId id) {
        UnsettledMember node = unsettledById.get(id);
        return node == null ? tokenMap.getTargetRanges(id) : node.getVotingRanges();
    }

    private Stream<UnsettledMember> listUnsettled(int rack) {
        return unsettledById.values().stream().filter(node -> node.member.rack() == rack);
    }

    private static RangeSet unite(Stream<RangeSet> sets) {
        return RangeSet.of(sets.flatMap(set -> set.getRanges().stream()).toList());
    }

    /** Returns the tokens that are in at least two of {@code sets}. */
    private static RangeSet findOverlap(List<RangeSet> sets) {
        RangeSet union = RangeSet.EMPTY;
        RangeSet overlap = RangeSet.EMPTY;
        for (RangeSet set : sets) {
            overlap = overlap.union(union.intersect(set));
            union = union.union(set);
        }
        return overlap;
    }
}
