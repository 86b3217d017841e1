package dev.tessaline.core.ownership;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Asks peers whether their disk refuses writes, and answers their requests. Confined to the control loop. */
final class FullDiskDetector {
    private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
    private static final Duration REPLY_LIFETIME = Duration.ofSeconds(5);

    private final OwnershipContext context;
    private final Rpc rpc;
    private final Set<NodeId> recentlyAskedPeers = new HashSet<>();
    private final Map<NodeId, Long> replyNanosByPeer = new HashMap<>();

    FullDiskDetector(OwnershipContext context, Rpc rpc, MetadataStore localStore) {
        this.context = context;
        this.rpc = rpc;
        rpc.register(OwnershipRpc.CHECK_FULL_DISK, (_, _, reply) -> {
            if (!localStore.isDiskWritable()) {
                reply.accept(Empty.INSTANCE);
            }
        });
    }

    /** Asks {@code peer} again if that is due, and returns whether it has recently reported that its disk refuses writes. */
    boolean pollForFullDisk(NodeId peer) {
        Member member = context.findPeer(peer);
        if (member != null && recentlyAskedPeers.add(peer)) {
            context.environment().loop().schedule(REQUEST_INTERVAL, () -> recentlyAskedPeers.remove(peer));
            rpc.call(
                    OwnershipRpc.CHECK_FULL_DISK,
                    member.address(),
                    Empty.INSTANCE,
                    REPLY_LIFETIME,
                    (_, _) -> replyNanosByPeer.put(peer, context.getUptimeNanos()),
                    () -> {});
        }
        Long replyNanos = replyNanosByPeer.get(peer);
        return replyNanos != null && context.getUptimeNanos() - replyNanos < REPLY_LIFETIME.toNanos();
    }
}
