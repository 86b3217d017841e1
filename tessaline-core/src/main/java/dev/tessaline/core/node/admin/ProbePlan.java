package dev.tessaline.core.node.admin;

import static dev.tessaline.core.health.ReplicaProbe.MAX_PEER_COUNT;

import dev.tessaline.core.node.status.Availability;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The members and links that one status poll probes. For each purpose a member gets at most {@code MAX_PEER_COUNT} peers, so the
 * number of connections is linear in the size of the cluster. The plan is deterministic, so that a repeated check finds the same
 * fault again.
 */
final class ProbePlan {
    /** Ten requests per millisecond keep the replies within a default UDP receive buffer. */
    private static final Duration MIN_MEMBER_INTERVAL = Duration.ofNanos(100_000);

    /** Limits each peer to 200 new connections per second, since TLS handshakes run on its control loop. */
    private static final Duration CONNECTION_INTERVAL = Duration.ofMillis(5);

    private final Availability availability;
    private final List<Member> members;
    private final Map<NodeId, Member> membersById;
    private final Map<Member, Set<Member>> peersByMember = new LinkedHashMap<>();
    private Duration memberInterval = MIN_MEMBER_INTERVAL;

    ProbePlan(Availability availability, List<Member> members) {
        this.availability = availability;
        this.members = members;
        this.membersById = members.stream().collect(Collectors.toMap(Member::id, member -> member));
    }

    /** Adds the participants of {@code ranges}, with their links to the participants in the other racks. */
    void addReplicas(RangeSet ranges) {
        for (Member member : streamParticipants(ranges, Integer.MAX_VALUE).toList()) {
            RangeSet sharedRanges = ranges.intersect(availability.getHeldRanges(member.id()));
            addPeers(
                    member,
                    streamParticipants(sharedRanges, MAX_PEER_COUNT)
                            .filter(peer -> peer.rack() != member.rack())
                            .limit(MAX_PEER_COUNT));
        }
    }

    /**
     * Adds the links from the members that keep running, each of which coordinates every key, to the participants of the ranges of
     * {@code stoppedNames}. If those are too many, the members probe consecutive samples, which cover the running participants evenly.
     */
    void addCoordinators(Set<String> stoppedNames, Set<NodeId> answeringIds) {
        RangeSet ranges = RangeSet.of(members.stream()
                .filter(member -> stoppedNames.contains(member.name()))
                .flatMap(member -> availability.getHeldRanges(member.id()).getRanges().stream())
                .toList());
        Map<Boolean, List<Member>> participantsByStop = streamParticipants(ranges, Integer.MAX_VALUE)
                .collect(Collectors.partitioningBy(member -> stoppedNames.contains(member.name())));
        List<Member> runningPeers = new ArrayList<>(Objects.requireNonNull(participantsByStop.get(false)));
        // A link to a stopping node only shows whether the coordinator already lacks a quorum.
        List<Member> stoppingPeers = Objects.requireNonNull(participantsByStop.get(true));
        for (Member member : members) {
            if (answeringIds.contains(member.id()) && !stoppedNames.contains(member.name())) {
                List<Member> sample = Stream.concat(runningPeers.stream(), stoppingPeers.stream())
                        .filter(peer -> !peer.id().equals(member.id()))
                        .limit(MAX_PEER_COUNT)
                        .toList();
                if (!sample.isEmpty()) {
                    addPeers(member, sample.stream());
                }
                Collections.rotate(runningPeers, -MAX_PEER_COUNT);
            }
        }
        Duration interval = CONNECTION_INTERVAL
                .multipliedBy(MAX_PEER_COUNT)
                .dividedBy(Math.max(MAX_PEER_COUNT, runningPeers.size()));
        memberInterval = Collections.max(List.of(memberInterval, interval));
    }

    /** Returns, for each member to probe, the peers that it must reach. */
    Map<Member, Set<Member>> getPeersByMember() {
        return peersByMember;
    }

    /** Returns the time per probed member over which the requests are spread. */
    Duration getMemberInterval() {
        return memberInterval;
    }

    private void addPeers(Member member, Stream<Member> peers) {
        peers.forEach(peersByMember.computeIfAbsent(member, _ -> new LinkedHashSet<>())::add);
    }

    private Stream<Member> streamParticipants(RangeSet ranges, int maxCount) {
        return availability.findParticipants(ranges, maxCount).stream()
                .flatMap(id -> Stream.ofNullable(membersById.get(id)));
    }
}
