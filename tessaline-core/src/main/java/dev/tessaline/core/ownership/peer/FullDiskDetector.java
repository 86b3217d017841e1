package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether a peer cannot store records. Below feature level 3 a {@link RangeReport} does not say so, and a call of its
 * own does. Confined to the control loop.
 */
final class FullDiskDetector {
    private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
    private static final Duration REPLY_LIFETIME = Duration.ofSeconds(5);

    private final OwnershipContext context;
    private final Rpc rpc;
    private final Set<NodeId> recentlyAskedPeers = new HashSet<>();
    private final Map<NodeId, Long> replyNanosByPeer = new HashMap<>();

    FullDiskDetector(OwnershipContext context, Rpc rpc) {
        this.context = context;
        this.rpc = rpc;
        rpc.register(OwnershipRpc.CHECK_FULL_DISK, (_, _, reply) -> {
            if (!context.store().isStoring()) {
                reply.accept(Empty.INSTANCE);
            }
        });
    }

    /** Returns whether the author of {@code report} has recently stated that it cannot store, and asks again if that is due. */
    boolean pollForFullDisk(RangeReport report) {
        if (context.localProcess().isActive(FeatureLevel.LEVEL_3)) {
            return !report.storing();
        }
        NodeId peer = report.process().node();
        Member member = context.findPeer(peer);
        if (member != null && recentlyAskedPeers.add(peer)) {
            context.environment().loop().schedule(REQUEST_INTERVAL, () -> recentlyAskedPeers.remove(peer));
            rpc.call(
                    OwnershipRpc.CHECK_FULL_DISK,
                    member.address(),
                    Empty.INSTANCE,
                    REPLY_LIFETIME,
                    (_, _) -> replyNanosByPeer.put(peer, context.getUptimeNanos()));
        }
        Long replyNanos = replyNanosByPeer.get(peer);
        return replyNanos != null && context.getUptimeNanos() - replyNanos < REPLY_LIFETIME.toNanos();
    }
}
