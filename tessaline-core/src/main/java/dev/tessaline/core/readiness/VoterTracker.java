package dev.tessaline.core.readiness;

import dev.tessaline.core.health.PeerStatusExchange;
import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Knows which racks have a reachable node that votes on any range. With fewer than two, no key has a quorum. Confined to the control loop.
 */
record VoterTracker(
        PeerCaller caller, PublishedRanges localRanges, PeerTable peerTable, PeerStatusExchange peerStatus) {
    /** One more than needed, so that a rack still counts at the moment when one of its voters stops. */
    private static final int KNOWN_VOTERS_PER_RACK = 2;

    boolean hasQuorumOfRacks() {
        Member local = localRanges.getVotingRanges().isEmpty()
                ? null
                : caller.view().getMember(caller.localProcess().getNodeId());
        return Stream.concat(Stream.ofNullable(local), peerTable.listVoters().stream())
                        .map(Member::rack)
                        .distinct()
                        .count()
                > Member.RACK_COUNT / 2;
    }

    /** Asks some peers of each rack with too few known voters, and returns whether there were any to ask. */
    boolean searchVoters() {
        List<Member> peers = IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(this::selectPeersToAsk)
                .flatMap(List::stream)
                .toList();
        peers.forEach(peerStatus::requestStatus);
        return !peers.isEmpty();
    }

    private List<Member> selectPeersToAsk(int rack) {
        List<NodeId> voterIds = peerTable.listVoters().stream()
                .filter(voter -> voter.rack() == rack)
                .map(Member::id)
                .toList();
        if (voterIds.size() >= KNOWN_VOTERS_PER_RACK) {
            return List.of();
        }
        List<Member> unknownPeers = caller.listUpPeers().stream()
                .filter(peer -> peer.rack() == rack && !voterIds.contains(peer.id()))
                .toList();
        return caller.drawSample(unknownPeers, KNOWN_VOTERS_PER_RACK - voterIds.size());
    }
}
