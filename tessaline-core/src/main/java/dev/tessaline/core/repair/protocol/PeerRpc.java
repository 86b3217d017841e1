package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Calls members by their id. */
public record PeerRpc(Rpc rpc, ClusterView cluster) {
    /** Fails if the address of {@code peer} is unknown, if another node answers there, or after {@code timeout}. */
    public <Q extends Encodable, R extends Encodable> void call(
            RpcMethod<Q, R> method,
            NodeId peer,
            Q request,
            Duration timeout,
            BiConsumer<ProcessStamp, R> onReply,
            Consumer<Exception> onFailure) {
        Member member = cluster.getMember(peer);
        if (member == null) {
            onFailure.accept(new RepairException("the address of node %s is unknown".formatted(peer)));
            return;
        }
        BiConsumer<ProcessStamp, R> replyHandler = (stamp, reply) -> {
            if (stamp.nodeId().equals(peer)) {
                onReply.accept(stamp, reply);
            } else {
                onFailure.accept(new RepairException("another node answered for node %s".formatted(member.name())));
            }
        };
        Runnable onTimeout = () -> onFailure.accept(new RepairException(
                "node %s did not answer within %d ms".formatted(member.name(), timeout.toMillis())));
        rpc.call(method, member.address(), request, timeout, replyHandler, onTimeout);
    }
}
