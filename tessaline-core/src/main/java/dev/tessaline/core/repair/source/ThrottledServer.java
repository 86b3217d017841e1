package dev.tessaline.core.repair.source;

import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.ThrottledReply;
import dev.tessaline.core.repair.protocol.ThrottledRequest;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import java.util.function.Consumer;

/** Serves requests as {@code sendThrottle} allows. It defers one that has waited for long, and drops one if the queue is full. */
record ThrottledServer(PullContext context, Throttle sendThrottle) {
    private static final int MAX_WAITING_REQUESTS = 256;

    @FunctionalInterface
    interface Read<Q, R> {
        void run(Q request, Priority priority, Throttle.Permit permit, Consumer<R> reply);
    }

    <Q extends Encodable, R extends Encodable> void register(
            RpcMethod<ThrottledRequest<Q>, ThrottledReply<R>> method, Read<Q, R> read) {
        context.peers().rpc().register(method, (sender, request, reply) -> {
            if (request.priority() == Priority.TRANSFER && isInOtherRack(sender.getNodeId())) {
                context.rate().getMinimumRate().recordCatchUpRequest();
            }
            if (sendThrottle.getWaitingCount() < MAX_WAITING_REQUESTS) {
                sendThrottle.submit(
                        request.priority(),
                        permit -> read.run(
                                request.body(),
                                request.priority(),
                                permit,
                                result -> reply.accept(new ThrottledReply<>(result))),
                        context.settings().requestTimeout().dividedBy(2),
                        () -> reply.accept(new ThrottledReply<>(null)));
            }
        });
    }

    /** A handoff stays within a rack, so a transfer to such a peer restores a third copy. */
    private boolean isInOtherRack(NodeId peerId) {
        Member peer = context.peers().cluster().getMember(peerId);
        Member local =
                context.peers().cluster().getMember(context.localProcess().getNodeId());
        return peer != null && local != null && peer.rack() != local.rack();
    }
}
