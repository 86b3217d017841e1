package dev.tessaline.core.readiness;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.readiness.ReadinessMessages.Flag;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Empty;
import java.util.List;

/**
 * Knows which racks have an UP node that votes on any range. With fewer than two, no key has a quorum. A process that
 * votes does so until it ends or leaves, so a stable cluster needs no messages. Confined to the control loop.
 */
final class VoterTracker {
    /** One more than needed, so that a rack still counts at the moment when one of its voters stops. */
    private static final int KNOWN_VOTERS_PER_RACK = 2;

    private final PeerCaller caller;
    private final PublishedRanges localRanges;
    private final ProcessSet voters = new ProcessSet();

    VoterTracker(PeerCaller caller, PublishedRanges localRanges) {
        this.caller = caller;
        this.localRanges = localRanges;
        caller.rpc().register(ReadinessMessages.IS_VOTING, (_, _, reply) -> reply.accept(new Flag(isVotingLocally())));
    }

    boolean hasQuorumOfRacks() {
        return caller.view().getMembers().stream()
                        .filter(member -> caller.view().isUp(member.id()) && isVoter(member))
                        .map(Member::rack)
                        .distinct()
                        .count()
                > Member.RACK_COUNT / 2;
    }

    /** Asks some peers of each rack with too few known voters, and returns whether there were any to ask. */
    boolean searchVoters() {
        List<Member> upPeers = caller.listUpPeers();
        boolean asked = false;
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            for (Member peer : selectPeersToAsk(upPeers, rack)) {
                asked = true;
                askPeer(peer);
            }
        }
        return asked;
    }

    private List<Member> selectPeersToAsk(List<Member> upPeers, int rack) {
        List<Member> rackPeers =
                upPeers.stream().filter(peer -> peer.rack() == rack).toList();
        List<Member> unknownPeers =
                rackPeers.stream().filter(peer -> !voters.contains(peer)).toList();
        int missingCount = KNOWN_VOTERS_PER_RACK - (rackPeers.size() - unknownPeers.size());
        return missingCount > 0 ? caller.drawSample(unknownPeers, missingCount) : List.of();
    }

    private void askPeer(Member peer) {
        caller.callPeer(ReadinessMessages.IS_VOTING, peer, Empty.INSTANCE, voting -> {
            if (voting.value()) {
                voters.add(peer);
            }
        });
    }

    private boolean isVoter(Member member) {
        return member.id().equals(caller.localProcess().getNodeId()) ? isVotingLocally() : voters.contains(member);
    }

    private boolean isVotingLocally() {
        return !localRanges.getSnapshot().findRanges(ReplicaState::voting).isEmpty();
    }
}
