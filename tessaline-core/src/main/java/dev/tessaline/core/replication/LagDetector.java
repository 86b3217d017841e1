package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplyMessage;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds replicas that store much later than a quorum does, or not at all: their disk is slow, or they are paused, cut off
 * or working through a backlog. Such a replica may still answer queries at once, but with old versions, each of which
 * costs a write-back. Confined to one data loop.
 *
 * <p>Stores go to every replica anyway, so following one finished store at a time needs no message and delays no request.
 */
final class LagDetector {
    private static final int MAX_LAG_HEDGE_DELAYS = 3;

    private final EventLoop loop;
    private final PeerLatencies latencies;
    private final List<NodeId> awaitedNodes = new ArrayList<>();
    private long sampledRoundId;
    private boolean sampling;

    LagDetector(EventLoop loop, PeerLatencies latencies) {
        this.loop = loop;
        this.latencies = latencies;
    }

    boolean isSampling() {
        return sampling;
    }

    /** Starts to wait for the {@code nodes} that had not stored when round {@code roundId} reached its quorum. */
    void startSample(long roundId, List<NodeId> nodes) {
        sampling = true;
        sampledRoundId = roundId;
        awaitedNodes.addAll(nodes);
        loop.schedule(Duration.ofNanos(MAX_LAG_HEDGE_DELAYS * latencies.getHedgeDelayNanos()), this::finishSample);
    }

    /** Handles a reply to a finished round. */
    void handleLateReply(NodeId node, ReplyMessage message) {
        if (message.roundId() == sampledRoundId && message.body().isSuccess()) {
            awaitedNodes.remove(node);
        }
    }

    private void finishSample() {
        awaitedNodes.forEach(latencies::recordLag);
        awaitedNodes.clear();
        sampling = false;
    }
}
