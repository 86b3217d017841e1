package dev.tessaline.core.readiness;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Selects and calls the present processes of other members. Confined to the control loop. */
record PeerCaller(Rpc rpc, ClusterView view, LocalProcess localProcess, RandomGenerator random) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    List<Member> listUpPeers() {
        return view.getMembers().stream()
                .filter(member -> view.isUp(member.id()) && !member.id().equals(localProcess.getNodeId()))
                .toList();
    }

    List<Member> drawSample(List<Member> peers, int maxCount) {
        List<Member> shuffled = new ArrayList<>(peers);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(maxCount, shuffled.size()));
    }

    void pingMember(RpcMethod<Empty, Empty> method, Member member, Runnable onReply) {
        callPeer(method, member, Empty.INSTANCE, _ -> onReply.run());
    }

    /** Passes on the reply only if it comes from the process of {@code peer}. */
    <Q extends Encodable, R extends Encodable> void callPeer(
            RpcMethod<Q, R> method, Member peer, Q request, Consumer<R> onReply) {
        rpc.call(method, peer.address(), request, CALL_TIMEOUT, (stamp, reply) -> {
            if (stamp.processId() == peer.processId()) {
                onReply.accept(reply);
            }
        });
    }
}
