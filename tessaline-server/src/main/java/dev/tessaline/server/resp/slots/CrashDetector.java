package dev.tessaline.server.resp.slots;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the peers whose process has ended, seconds before they are DOWN. Confined to the control loop.
 *
 * <p>A client that loses a node reloads its map at once from any other, which may have had no connection to the lost one.
 * So a node that loses a connection probes that peer, and reports a refusal to all members. Each of them then probes it
 * too, since the refusal may be a fault of one link. A node never probes a peer without such a cause.
 */
final class CrashDetector {
    /** Limits a node that has lost all its connections to 200 probes per second. */
    private static final Duration PROBE_DELAY_PER_PEER = Duration.ofMillis(5);

    private final EventLoop controlLoop;
    private final SlotHints.Inputs inputs;
    /** The last process of each member that any node has reported. */
    private final Map<NodeId, Long> reportedProcessIds = new HashMap<>();

    private Set<NodeAddress> refusingPeers = Set.of();
    private boolean probeAllowed = true;

    /** A datagram that says that member {@code id} refuses connections. Earlier releases ignore it. */
    record CrashNotice(NodeId id) implements Message {
        static final int TYPE = 47;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            id.encode(writer);
        }
    }

    CrashDetector(EventLoop controlLoop, SlotHints.Inputs inputs) {
        this.controlLoop = controlLoop;
        this.inputs = inputs;
        inputs.controlEndpoint().dispatcher().register(CrashNotice.TYPE, NodeId::decode, (_, id) -> handleNotice(id));
    }

    /** Returns the disconnected peers that refused the last probe. */
    Set<NodeAddress> getRefusingPeers() {
        return refusingPeers;
    }

    /** Runs {@code onDone}, after a probe of the disconnected peers if there are any. */
    void probeDisconnectedPeers(Runnable onDone) {
        if (!probeAllowed) {
            onDone.run();
            return;
        }
        Set<NodeAddress> addresses = inputs.reachability().getDisconnectedPeers();
        List<Member> peers = listUpPeers().stream()
                .filter(peer -> addresses.contains(peer.address()))
                .toList();
        if (peers.isEmpty()) {
            refusingPeers = Set.of();
            onDone.run();
            return;
        }
        inputs.reachability().probePeers(peers.stream().map(Member::address).toList(), refusals -> {
            refusingPeers = refusals;
            probeAllowed = false;
            controlLoop.schedule(PROBE_DELAY_PER_PEER.multipliedBy(peers.size()), () -> probeAllowed = true);
            peers.stream().filter(peer -> refusals.contains(peer.address())).forEach(this::reportCrash);
            onDone.run();
        });
    }

    private void reportCrash(Member crashed) {
        if (tryRecordReport(crashed)) {
            for (Member peer : listUpPeers()) {
                inputs.controlEndpoint().transport().send(Lane.DATAGRAM, peer.address(), new CrashNotice(crashed.id()));
            }
        }
    }

    private void handleNotice(NodeId id) {
        Member crashed = inputs.cluster().getMember(id);
        if (crashed != null && isUpPeer(crashed) && tryRecordReport(crashed)) {
            inputs.reachability().probePeers(List.of(crashed.address()), _ -> {});
        }
    }

    /** Returns false if the present process of {@code member} has been reported before. */
    private boolean tryRecordReport(Member member) {
        Long previousProcessId = reportedProcessIds.put(member.id(), member.processId());
        return previousProcessId == null || previousProcessId != member.processId();
    }

    private List<Member> listUpPeers() {
        return inputs.cluster().getMembers().stream().filter(this::isUpPeer).toList();
    }

    private boolean isUpPeer(Member member) {
        return !member.id().equals(inputs.localId()) && !inputs.reports().isReportedDown(member.id());
    }
}
