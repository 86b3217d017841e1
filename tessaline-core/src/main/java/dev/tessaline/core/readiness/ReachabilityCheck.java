package dev.tessaline.core.readiness;

import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.readiness.ReadinessMessages.Flag;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has every UP peer confirm that it knows this process, regards it as UP and reaches it at its advertised address, and does
 * the same for them. Catching up proves none of this, because it uses only connections that this process opens. Confined
 * to the control loop.
 *
 * <p>When a whole cluster starts, that would take an exchange per pair of nodes, although no peer remembers an earlier
 * address. So the check ends early if most of a sample of peers have started together with this process.
 */
final class ReachabilityCheck {
    private static final int MAX_REQUESTS_PER_ROUND = 50;
    /** These peers also show that the TCP port is open. Later rounds grow only as peers answer. */
    private static final int FIRST_ROUND_REQUEST_COUNT = 4;

    private static final int CLUSTER_START_SAMPLE_SIZE = 16;

    private final PeerCaller caller;
    private final PeerTable peerTable;
    private final ProcessSet connectingPeers = new ProcessSet();
    private final ProcessSet earlierPeers = new ProcessSet();
    private boolean started;
    private int newPeerCount;
    private int earlierPeerCount;

    ReachabilityCheck(PeerCaller caller, PeerTable peerTable) {
        this.peerTable = peerTable;
        this.caller = caller;
        caller.rpc().register(ReadinessMessages.PING_BACK, this::handlePingBack);
        caller.rpc().register(ReadinessMessages.DATAGRAM_PING, (_, request, reply) -> reply.accept(request));
        caller.rpc().register(ReadinessMessages.CONNECTION_PING, (_, request, reply) -> reply.accept(request));
    }

    /** Records which processes preceded that of {@code local}. A founder's first process has no such peers. */
    void start(Member local) {
        if (local.generation() > 1 || local.state() != NodeState.NORMAL) {
            caller.view().getMembers().forEach(earlierPeers::add);
        }
    }

    List<Member> listUnconfirmedPeers() {
        if (newPeerCount >= Math.max(CLUSTER_START_SAMPLE_SIZE, 3 * earlierPeerCount)) {
            return List.of();
        }
        return caller.listUpPeers().stream()
                .filter(peer -> !peerTable.wasReachedBy(peer.id()))
                .toList();
    }

    /** Asks some of the unconfirmed peers. */
    void requestConfirmations() {
        List<Member> peers = caller.drawSample(
                listUnconfirmedPeers(), Math.min(MAX_REQUESTS_PER_ROUND, FIRST_ROUND_REQUEST_COUNT + earlierPeerCount));
        if (!started) {
            started = true;
            peers.forEach(connectingPeers::add);
        }
        for (Member peer : peers) {
            caller.callPeer(
                    ReadinessMessages.PING_BACK,
                    peer,
                    new Flag(connectingPeers.contains(peer)),
                    _ -> handleConfirmation(peer));
        }
    }

    private void handleConfirmation(Member peer) {
        if (!peerTable.wasReachedBy(peer.id())) {
            if (earlierPeers.contains(peer)) {
                earlierPeerCount++;
            } else {
                newPeerCount++;
            }
        }
        peerTable.recordReachedBy(peer);
    }

    private void handlePingBack(Sender sender, Flag overConnection, Consumer<Flag> reply) {
        Member peer = caller.view().getMember(sender.getNodeId());
        if (peer == null
                || peer.processId() != sender.getStamp().processId()
                || !caller.view().isUp(peer.id())) {
            return;
        }
        Runnable confirm = () -> reply.accept(new Flag(started));
        caller.pingMember(
                ReadinessMessages.DATAGRAM_PING,
                peer,
                overConnection.value()
                        ? () -> caller.pingMember(ReadinessMessages.CONNECTION_PING, peer, confirm)
                        : confirm);
    }
}
