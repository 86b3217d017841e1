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
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from one status poll which keys have a quorum, and which would have one without some nodes. Immutable.
 *
 * <p>The participants of a range are its three owners, and each node that is to receive it by handoff. Where a move
 * has begun, the quorum rule itself judges the {@link ReportedStates}. Elsewhere it needs two of three owners. A stop may also put
 * at most one participant out, so a receiver counts before its handoff begins, because that may be at any moment.
 * Two owners that do not reach each other form no quorum. The cost follows the number of unsettled and stopped nodes, not the size of the cluster.
 */
public final class Availability {
    /** The view of a node without a cluster, in which no key is available. */
    public static final Availability NONE = new Availability(TokenMap.EMPTY, List.of());

    private static final int MAX_DESCRIBED_FAULT_COUNT = 4;

    private final TokenMap tokenMap;
    private final Map<NodeId, UnsettledMember> unsettledById = new HashMap<>();
    private final Map<NodeId, RangeSet> incomingRangesById = new HashMap<>();

    /** A cache for any thread. Faults do not change it, so {@link #withFaults} shares it. */
    private final Map<NodeId, Deviation> deviationsById;

    /** For the working members, what they hold outside their target ranges. The token map leads to all else that they hold. */
    private final Map<NodeId, RangeSet> otherRangesById = new HashMap<>();

    private final List<PendingRange> pendingRanges;
    private final List<RangeSet> rangesWithoutOwnerByRack;
    private final List<ReplicaFault> faults;
    private final ReportedStates states;

    /**
     * A member that may not vote on exactly its target ranges.
     *
     * @param receivingRanges the incoming handoffs that the member reports, whose owner may be silent
     * @param blocksHandoffs whether an owner reports that its handoffs to the member fail
     * @param votingRanges null if the member did not answer
     */
    public record UnsettledMember(
            Member member,
            boolean diskWritable,
            RangeSet receivingRanges,
            boolean blocksHandoffs,
            @Nullable RangeSet votingRanges) {
        boolean isWorking() {
            return votingRanges != null && diskWritable;
        }

        RangeSet getVotingRanges() {
            return votingRanges == null ? RangeSet.EMPTY : votingRanges;
        }
    }

    /**
     * How the voting ranges of a member differ from its target ranges. With independent tokens, one move unsettles hundreds of members by a few
     * of their 256 ranges each, and a poll that combined their whole sets would stall the control loop for seconds.
     */
    private record Deviation(RangeSet targetRanges, RangeSet missingRanges, RangeSet surplusRanges) {}

    public Availability(TokenMap tokenMap, List<UnsettledMember> unsettledMembers) {
        this(
                tokenMap,
                tokenMap.getPendingRanges(),
                unsettledMembers,
                List.of(),
                ReportedStates.NONE,
                new ConcurrentHashMap<>());
    }

    private Availability(
            TokenMap tokenMap,
            List<PendingRange> pendingRanges,
            Collection<UnsettledMember> unsettledMembers,
            List<ReplicaFault> faults,
            ReportedStates states,
            Map<NodeId, Deviation> deviationsById) {
        this.states = states;
        this.faults = faults;
        this.tokenMap = tokenMap;
        this.pendingRanges = pendingRanges;
        this.deviationsById = deviationsById;
        unsettledMembers.forEach(node -> unsettledById.put(node.member.id(), node));
        faults.stream().filter(fault -> fault.peer() == null).forEach(fault -> markNotWorking(fault.member()));
        this.rangesWithoutOwnerByRack = IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(this::findRangesWithoutOwner)
                .toList();
        IntStream.range(0, Member.RACK_COUNT).forEach(this::addReceivers);
    }

    /** Returns this view, which must have no faults yet, with the results of the probes. */
    public Availability withFaults(List<ReplicaFault> newFaults) {
        return newFaults.isEmpty()
                ? this
                : new Availability(tokenMap, pendingRanges, unsettledById.values(), newFaults, states, deviationsById);
    }

    public Availability withStates(ReportedStates newStates) {
        return new Availability(tokenMap, pendingRanges, unsettledById.values(), faults, newStates, deviationsById);
    }

    /** Returns the ranges with fewer than three working owners that all reach each other. */
    public RangeSet findUnderReplicatedRanges() {
        return unite(Stream.concat(
                rangesWithoutOwnerByRack.stream(), streamLinkFaults(List.of()).map(this::findAffectedRanges)));
    }

    /** Returns the ranges whose writes fail. */
    public RangeSet findUnavailableRanges() {
        return findRangesWithoutTwoOwners().union(findUnwritableMovingRanges(List.of()));
    }

    /** Returns the ranges without two working owners that reach each other. */
    public RangeSet findRangesWithoutTwoOwners() {
        return findRangesWithoutQuorum(rangesWithoutOwnerByRack, List.of());
    }

    /** Returns the ranges in which the reported states give no quorum without {@code stoppedMembers}. A refusal needs no working disk. */
    public RangeSet findUnwritableMovingRanges(Collection<Member> stoppedMembers) {
        Set<NodeId> stoppedIds = stoppedMembers.stream().map(Member::id).collect(Collectors.toSet());
        return states.findUnwritableRanges(reply -> {
            UnsettledMember node = unsettledById.get(reply.node());
            return !stoppedIds.contains(reply.node())
                    && (node == null || node.isWorking() || !reply.status().isSuccess());
        });
    }

    /** Returns the ranges whose requests could fail while {@code stoppedMembers} are stopped. */
    public RangeSet findUnavailableRangesWithout(Collection<Member> stoppedMembers) {
        List<RangeSet> outages = addOutages(rangesWithoutOwnerByRack, stoppedMembers);
        List<NodeId> stoppedIds = stoppedMembers.stream().map(Member::id).toList();
        RangeSet rangesWithoutQuorum = findRangesWithoutQuorum(outages, stoppedIds);
        RangeSet rangesLostByCoordinators = findRangesLostByCoordinators(outages, stoppedIds);
        outages.addAll(listReceiverOutages(stoppedIds));
        // With a receiver, a quorum needs three participants, so a broken link tolerates no outage at all.
        RangeSet brokenMovingRanges = unite(streamLinkFaults(stoppedIds).map(this::findAffectedRanges))
                .intersect(unite(incomingRangesById.values().stream()));
        return findOverlap(outages)
                .union(rangesWithoutQuorum)
                .union(rangesLostByCoordinators)
                .union(findUnwritableMovingRanges(stoppedMembers))
                .union(brokenMovingRanges.intersect(unite(outages.stream())));
    }

    /** Returns the ranges that have a participant out, or would have without {@code doubtfulIds}. */
    public RangeSet findRangesAtRisk(Collection<NodeId> doubtfulIds) {
        return findUnderReplicatedRanges()
                .union(unite(listReceiverOutages(List.of()).stream()))
                .union(unite(doubtfulIds.stream().map(this::getHeldRanges)));
    }

    /** Returns the working participants of {@code ranges}. The search ends once it has found {@code maxCount}. */
    public SortedSet<NodeId> findParticipants(RangeSet ranges, int maxCount) {
        Set<NodeId> ids = new HashSet<>();
        otherRangesById.forEach((id, otherRanges) -> {
            if (ids.size() < maxCount && otherRanges.intersects(ranges)) {
                ids.add(id);
            }
        });
        for (TokenRange range : ranges.getRanges()) {
            for (int rack = 0; rack < Member.RACK_COUNT && ids.size() < maxCount; rack++) {
                tokenMap.forEachTarget(range, rack, (part, id) -> {
                    if (ids.size() < maxCount && !ids.contains(id) && isParticipatingTarget(id, part)) {
                        ids.add(id);
                    }
                });
            }
        }
        return new TreeSet<>(ids);
    }

    /** Returns the ranges on which the member votes, and those that it is to receive. */
    public RangeSet getHeldRanges(NodeId id) {
        return getVotingRanges(id).union(incomingRangesById.getOrDefault(id, RangeSet.EMPTY));
    }

    /** Returns the causes of the faults that concern some of {@code ranges}, as further clauses of a sentence. */
    public String describeFaults(RangeSet ranges) {
        return faults.stream()
                .filter(fault -> holdsAny(
                        Objects.requireNonNullElse(fault.peer(), fault.member()).id(), ranges))
                .limit(MAX_DESCRIBED_FAULT_COUNT)
                .map(fault -> "; " + fault.cause())
                .collect(Collectors.joining());
    }

    private boolean isParticipatingTarget(NodeId id, TokenRange range) {
        UnsettledMember node = unsettledById.get(id);
        return node == null || (node.isWorking() && holdsAny(id, RangeSet.of(range)));
    }

    private boolean holdsAny(NodeId id, RangeSet ranges) {
        return getVotingRanges(id).intersects(ranges)
                || incomingRangesById.getOrDefault(id, RangeSet.EMPTY).intersects(ranges);
    }

    private void markNotWorking(Member member) {
        UnsettledMember node = unsettledById.get(member.id());
        unsettledById.put(
                member.id(),
                node == null
                        ? new UnsettledMember(member, false, RangeSet.EMPTY, false, getTargetRanges(member.id()))
                        : new UnsettledMember(
                                member, false, node.receivingRanges, node.blocksHandoffs, node.votingRanges));
    }

    private RangeSet findAffectedRanges(ReplicaFault fault) {
        RangeSet ranges = getHeldRanges(fault.member().id());
        return fault.peer() == null
                ? ranges
                : ranges.intersect(getHeldRanges(fault.peer().id()));
    }

    private Stream<ReplicaFault> streamLinkFaults(List<NodeId> stoppedIds) {
        return faults.stream()
                .filter(fault -> fault.peer() != null
                        && !stoppedIds.contains(fault.member().id())
                        && !stoppedIds.contains(fault.peer().id()));
    }

    /** Returns the ranges of which some running member has a quorum for reads or for writes now, but would not with {@code outagesByRack}. */
    private RangeSet findRangesLostByCoordinators(List<RangeSet> outagesByRack, List<NodeId> stoppedIds) {
        Map<NodeId, List<Member>> missedPeersById = new HashMap<>();
        streamLinkFaults(List.of())
                .filter(fault -> !stoppedIds.contains(fault.member().id()))
                .forEach(fault -> missedPeersById
                        .computeIfAbsent(fault.member().id(), _ -> new ArrayList<>())
                        .add(Objects.requireNonNull(fault.peer())));
        return unite(missedPeersById.values().stream()
                .map(peers -> findOverlap(addOutages(outagesByRack, peers))
                        .subtract(findOverlap(addOutages(rangesWithoutOwnerByRack, peers)))
                        .union(findUnwritableRanges(outagesByRack, stoppedIds, peers)
                                .subtract(findUnwritableRanges(rangesWithoutOwnerByRack, List.of(), peers)))));
    }

    private RangeSet findUnwritableRanges(
            List<RangeSet> outagesByRack, List<NodeId> stoppedIds, List<Member> missedPeers) {
        List<RangeSet> outages = addOutages(outagesByRack, missedPeers);
        outages.addAll(listReceiverOutages(
                Stream.concat(stoppedIds.stream(), missedPeers.stream().map(Member::id))
                        .toList()));
        return findOverlap(outages);
    }

    private List<RangeSet> addOutages(List<RangeSet> outagesByRack, Collection<Member> missingMembers) {
        List<RangeSet> outages = new ArrayList<>(outagesByRack);
        for (Member member : missingMembers) {
            outages.set(member.rack(), outages.get(member.rack()).union(getVotingRanges(member.id())));
        }
        return outages;
    }

    /** Returns the ranges of which each pair of racks has an outage or a broken link. */
    private RangeSet findRangesWithoutQuorum(List<RangeSet> outagesByRack, List<NodeId> stoppedIds) {
        RangeSet ranges = RangeSet.ALL;
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            int nextRack = (rack + 1) % Member.RACK_COUNT;
            Set<Integer> racks = Set.of(rack, nextRack);
            RangeSet brokenRanges = unite(streamLinkFaults(stoppedIds)
                    .filter(fault -> racks.contains(fault.member().rack())
                            && racks.contains(
                                    Objects.requireNonNull(fault.peer()).rack()))
                    .map(this::findAffectedRanges));
            ranges =
                    ranges.intersect(brokenRanges.union(outagesByRack.get(rack)).union(outagesByRack.get(nextRack)));
        }
        return ranges;
    }

    /** Returns the working participants of the ranges that already have one participant out. */
    public Set<NodeId> findRequiredNodes() {
        return findParticipants(findRangesAtRisk(List.of()), Integer.MAX_VALUE);
    }

    /** Returns the ranges that lack an owner in the rack of {@code member}, and would have one if it worked. */
    public RangeSet findRangesAwaiting(Member member) {
        NodeId id = member.id();
        if (!unsettledById.containsKey(id)) {
            return RangeSet.EMPTY;
        }
        // A range that has yet to move awaits its silent source, and not its target.
        RangeSet ranges = isSilent(id)
                ? getTargetRanges(id)
                        .union(findPendingRanges(pending -> pending.source().equals(id)))
                : getTargetRanges(id)
                        .subtract(
                                findPendingRanges(pending -> pending.target().equals(id) && isSilent(pending.source())))
                        .union(getVotingRanges(id));
        return ranges.intersect(rangesWithoutOwnerByRack.get(member.rack()));
    }

    private RangeSet findRangesWithoutOwner(int rack) {
        if (tokenMap.getNodeCount(rack) == 0) {
            return RangeSet.ALL;
        }
        return unite(listUnsettled(rack)
                        .map(node -> node.isWorking()
                                ? getDeviation(node.member.id()).missingRanges
                                : getTargetRanges(node.member.id())))
                .subtract(uniteSurplusRanges(listUnsettled(rack).filter(UnsettledMember::isWorking)));
    }

    private RangeSet uniteSurplusRanges(Stream<UnsettledMember> nodes) {
        return unite(nodes.map(node -> getDeviation(node.member.id()).surplusRanges));
    }

    private void addReceivers(int rack) {
        RangeSet surplusRanges = uniteSurplusRanges(listUnsettled(rack));
        listUnsettled(rack).forEach(node -> {
            Deviation deviation = getDeviation(node.member.id());
            // Only its owner aborts a handoff, so the member of a silent owner stays pending when it is no longer the
            // target.
            incomingRangesById.put(
                    node.member.id(),
                    node.receivingRanges.isEmpty()
                            ? deviation.missingRanges.intersect(surplusRanges)
                            : deviation.missingRanges.union(node.receivingRanges));
            RangeSet otherRanges = deviation.surplusRanges.union(node.receivingRanges.subtract(deviation.targetRanges));
            if (node.isWorking() && !otherRanges.isEmpty()) {
                otherRangesById.put(node.member.id(), otherRanges);
            }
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
        return node == null ? getTargetRanges(id) : node.getVotingRanges();
    }

    private RangeSet getTargetRanges(NodeId id) {
        return getDeviation(id).targetRanges;
    }

    private Deviation getDeviation(NodeId id) {
        return deviationsById.computeIfAbsent(id, _ -> {
            RangeSet targetRanges = tokenMap.getTargetRanges(id);
            UnsettledMember node = unsettledById.get(id);
            return node == null
                    ? new Deviation(targetRanges, RangeSet.EMPTY, RangeSet.EMPTY)
                    : new Deviation(
                            targetRanges,
                            targetRanges.subtract(node.getVotingRanges()),
                            node.getVotingRanges().subtract(targetRanges));
        });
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
