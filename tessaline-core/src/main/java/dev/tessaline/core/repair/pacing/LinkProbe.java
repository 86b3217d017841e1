package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.health.PeerStatusExchange;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Times a datagram to two peers, up to the first reply. That shows the queue of this node's own link, which no other stage
 * does while proxies coordinate the requests. Confined to the control loop.
 */
public final class LinkProbe implements Runnable {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int PEER_COUNT = 2;

    private final Environment environment;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView view;
    private final RequestHealth health;
    private int nextIndex;

    public LinkProbe(
            Environment environment, Rpc rpc, LocalProcess localProcess, ClusterView view, RequestHealth health) {
        this.environment = environment;
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.view = view;
        this.health = health;
        this.nextIndex = localProcess.getNodeId().hashCode() >>> 2;
    }

    @Override
    public void run() {
        long startNanos = environment.clock().getTimeNanos();
        List<Member> members = view.getMembers();
        List<Cancellable> calls = new ArrayList<>();
        for (int count = 0; count < members.size() && calls.size() < PEER_COUNT; count++) {
            nextIndex = (nextIndex + 1) % members.size();
            Member peer = members.get(nextIndex);
            if (view.isUp(peer.id()) && !peer.id().equals(localProcess.getNodeId())) {
                calls.add(rpc.call(
                        PeerStatusExchange.GET_STATUS.withLane(Lane.DATAGRAM),
                        peer.address(),
                        Empty.INSTANCE,
                        TIMEOUT,
                        (_, _) -> {
                            calls.forEach(Cancellable::cancel);
                            health.addEvents(
                                    RequestHealth.Stage.LINK,
                                    1,
                                    environment.clock().getTimeNanos() - startNanos);
                        }));
            }
        }
    }
}
