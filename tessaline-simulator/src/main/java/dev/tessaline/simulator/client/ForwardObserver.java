package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.node.SimulatedProxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the home on which a failed call has depended, from the forwarded batches on the network. */
final class ForwardObserver {
    private final NodeRegistry nodes;
    private final Map<Source, Resend> lastResends = new HashMap<>();
    private final Map<BatchId, Long> firstSendNanos = new HashMap<>();

    private record Source(SimulatedHost host, Key key) {}

    private record BatchId(long senderId, long batchId) {}

    private record Resend(SimulatedHost home, long firstSendNanos, long lastSendNanos) {}

    ForwardObserver(NodeRegistry nodes) {
        this.nodes = nodes;
        nodes.getSimulation().getNetwork().addSendListener(this::observePacket);
    }

    /**
     * Returns the node to which {@code coordinator} has first sent a batch on one of {@code keys} since {@code startNanos}, and then again.
     * It does so only for writes whose results are late. A call that has only waited behind such a batch must succeed. Returns null if there is none, or {@code call} did not time out.
     */
    @Nullable
    SimulatedNode findLateHome(SimulatedNode coordinator, List<Key> keys, Call call, long startNanos) {
        RequestException failure = call.getFailure();
        SimulatedHost host = getSendingHost(coordinator);
        return failure == null || !failure.getKind().isTimeout()
                ? null
                : keys.stream()
                        .map(key -> lastResends.get(new Source(host, key)))
                        .filter(resend -> resend != null && resend.firstSendNanos >= startNanos)
                        .map(resend -> nodes.getNode(resend.home.getName()))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns whether {@code coordinator} has sent a batch on {@code key} again since {@code startNanos}. */
    boolean hasResentSince(SimulatedNode coordinator, Key key, long startNanos) {
        Resend resend = lastResends.get(new Source(getSendingHost(coordinator), key));
        return resend != null && resend.lastSendNanos >= startNanos;
    }

    private SimulatedHost getSendingHost(SimulatedNode coordinator) {
        SimulatedProxy proxy = nodes.findServingProxy(coordinator);
        return proxy == null ? coordinator.getHost() : proxy.getHost();
    }

    private void observePacket(Packet packet) {
        if (packet.type() == ForwardedBatch.TYPE) {
            ForwardedBatch batch = ForwardedBatch.decode(new WireReader(packet.payload()));
            long nowNanos = nodes.getSimulation().getScheduler().getTimeNanos();
            Long firstNanos = firstSendNanos.putIfAbsent(new BatchId(batch.senderId(), batch.batchId()), nowNanos);
            if (firstNanos != null) {
                lastResends.put(
                        new Source(packet.source(), batch.key()),
                        new Resend(packet.destination(), firstNanos, nowNanos));
            }
        }
    }
}
