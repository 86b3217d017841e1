package dev.tessaline.core.readiness;

import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.readiness.ReadinessMessages.Flag;
import dev.tessaline.core.ring.Member;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has every UP peer confirm that it knows this process, regards it as UP and reaches it at its advertised address, and does
 * the same for them. Catching up proves none of this, because it uses only connections that this process opens. Confined
 * to the control loop.
 */
final class ReachabilityCheck {
    private static final int MAX_REQUESTS_PER_ROUND = 50;
    /** A few peers show that the TCP port is open. All would take a connection per pair when a whole cluster starts. */
    private static final int CONNECTING_PEER_COUNT = 8;

    private final PeerCaller caller;
    private final ProcessSet confirmedPeers = new ProcessSet();
    private final ProcessSet connectingPeers = new ProcessSet();
    private Consumer<Member> startedPeerListener = _ -> {};
    private boolean started;

    ReachabilityCheck(PeerCaller caller) {
        this.caller = caller;
        caller.rpc().register(ReadinessMessages.PING_BACK, this::handlePingBack);
        caller.rpc().register(ReadinessMessages.DATAGRAM_PING, (_, request, reply) -> reply.accept(request));
        caller.rpc().register(ReadinessMessages.CONNECTION_PING, (_, request, reply) -> reply.accept(request));
    }

    void setStartedPeerListener(Consumer<Member> listener) {
        startedPeerListener = listener;
    }

    List<Member> listUnconfirmedPeers() {
        return caller.listUpPeers().stream()
                .filter(peer -> !confirmedPeers.contains(peer))
                .toList();
    }

    /** Asks some of the unconfirmed peers. They take that as the end of this process's start, and send it clients. */
    void requestConfirmations() {
        List<Member> peers = caller.drawSample(listUnconfirmedPeers(), MAX_REQUESTS_PER_ROUND);
        if (!started) {
            started = true;
            peers.stream().limit(CONNECTING_PEER_COUNT).forEach(connectingPeers::add);
        }
        for (Member peer : peers) {
            caller.callPeer(
                    ReadinessMessages.PING_BACK,
                    peer,
                    new Flag(connectingPeers.contains(peer)),
                    peerStarted -> handleConfirmation(peer, peerStarted.value()),
                    () -> confirmedPeers.add(peer));
        }
    }

    private void handleConfirmation(Member peer, boolean peerStarted) {
        confirmedPeers.add(peer);
        if (peerStarted) {
            startedPeerListener.accept(peer);
        }
    }

    private void handlePingBack(Sender sender, Flag overConnection, Consumer<Flag> reply) {
        Member peer = caller.view().getMember(sender.getNodeId());
        if (peer == null
                || peer.processId() != sender.getStamp().processId()
                || !caller.view().isUp(peer.id())) {
            return;
        }
        Runnable confirm = () -> {
            startedPeerListener.accept(peer);
            reply.accept(new Flag(started));
        };
        caller.pingMember(
                ReadinessMessages.DATAGRAM_PING,
                peer,
                overConnection.value()
                        ? () -> caller.pingMember(ReadinessMessages.CONNECTION_PING, peer, confirm)
                        : confirm);
    }
}
