package dev.tessaline.core.readiness;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the peers with which a node compares itself: those that would take most of its slots. Confined to the control loop. */
final class PeerSelector {
    private final LocalProcess localProcess;
    private final MembershipService membership;
    private final PublishedRanges localRanges;
    private final RandomGenerator random;
    private @Nullable List<NodeId> mainOwners;

    PeerSelector(
            LocalProcess localProcess,
            MembershipService membership,
            PublishedRanges localRanges,
            RandomGenerator random) {
        this.localProcess = localProcess;
        this.membership = membership;
        this.localRanges = localRanges;
        this.random = random;
        localRanges.addListener(() -> mainOwners = null);
    }

    /** If the usual peers {@code wereSilent}, a random one of another rack shows whose fault that is. */
    Set<Member> selectPeers(boolean wereSilent) {
        if (mainOwners == null) {
            mainOwners = IntStream.range(0, Member.RACK_COUNT)
                    .mapToObj(this::findMainOwner)
                    .flatMap(Optional::stream)
                    .toList();
        }
        Set<Member> peers = new LinkedHashSet<>();
        mainOwners.stream()
                .filter(this::isPeer)
                .forEach(id -> peers.add(Objects.requireNonNull(membership.getMember(id))));
        if (peers.isEmpty() || wereSilent) {
            peers.addAll(drawMembers(1, id -> isPeer(id) && mayServe(id)));
        }
        if (peers.isEmpty()) {
            peers.addAll(drawMembers(1, this::mayServe));
        }
        return peers;
    }

    /** Returns at most {@code maxCount} different random peers. */
    List<Member> drawPeers(int maxCount) {
        return drawMembers(maxCount, this::isPeer);
    }

    /** Returns whether {@code id} is a member of another rack that has neither departed nor announced its stop. */
    boolean mayServe(NodeId id) {
        Member member = membership.getMember(id);
        Member local = Objects.requireNonNull(membership.getMember(localProcess.getNodeId()));
        return member != null
                && member.rack() != local.rack()
                && !member.state().isDeparted()
                && !membership.hasAnnouncedStop(id);
    }

    private List<Member> drawMembers(int maxCount, Predicate<NodeId> condition) {
        List<Member> candidates = new ArrayList<>(membership.getMembers());
        candidates.removeIf(member -> !condition.test(member.id()));
        List<Member> peers = new ArrayList<>();
        while (peers.size() < maxCount && !candidates.isEmpty()) {
            peers.add(candidates.remove(random.nextInt(candidates.size())));
        }
        return peers;
    }

    /** Like {@link #hasUpPeer}, except that this node's own isolation makes no peer DOWN. */
    boolean hasUnaccusedPeer() {
        return membership.getMembers().stream().map(Member::id).anyMatch(id -> isPeer(id) && mayServe(id));
    }

    /** Returns whether a member of another rack is UP. */
    boolean hasUpPeer() {
        return membership.getMembers().stream()
                .anyMatch(member -> membership.isUp(member.id()) && mayServe(member.id()));
    }

    /** Returns the node of {@code rack} that owns the largest part of the ranges on which this node votes. */
    private Optional<NodeId> findMainOwner(int rack) {
        Map<NodeId, Double> fractions = new TreeMap<>();
        localRanges.getSnapshot().getIntervals(TokenRange.ALL).stream()
                .filter(interval -> interval.value().voting())
                .forEach(interval -> fractions.merge(
                        interval.value().descriptor().getEntry(rack).owner(),
                        interval.range().getRingFraction(),
                        Double::sum));
        return fractions.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
    }

    private boolean isPeer(NodeId id) {
        return !id.equals(localProcess.getNodeId()) && !membership.isReportedDown(id);
    }
}
