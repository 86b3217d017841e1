package dev.tessaline.core.node.context;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Puts one question to many members, with pacing and retries. Confined to the control loop. */
public final class MemberPoll<Q extends Encodable, R extends Encodable> {
    /** Requests go out in bursts whose replies fit in a default UDP receive buffer. */
    private static final int BURST_SIZE = 50;

    private static final Duration BURST_INTERVAL = Duration.ofMillis(5);
    private static final int DATAGRAM_ATTEMPT_COUNT = 5;

    private final EventLoop loop;
    private final Rpc rpc;
    private final RpcMethod<Q, R> method;
    private final Duration timeout;

    MemberPoll(EventLoop loop, Rpc rpc, RpcMethod<Q, R> method, Duration timeout) {
        this.loop = loop;
        this.rpc = rpc;
        this.method = method;
        this.timeout = timeout;
    }

    /** Passes the replies to {@code onComplete} once all {@code members} have answered, or at the timeout. */
    public void collectReplies(List<Member> members, Q request, Consumer<Map<NodeId, R>> onComplete) {
        new Round(members, request, onComplete).start();
    }

    private final class Round {
        private final List<Member> members;
        private final Q request;
        private final Consumer<Map<NodeId, R>> onComplete;
        private final Map<NodeId, R> replies = new TreeMap<>();
        private final List<Cancellable> pendingWork = new ArrayList<>();

        Round(List<Member> members, Q request, Consumer<Map<NodeId, R>> onComplete) {
            this.members = members;
            this.request = request;
            this.onComplete = onComplete;
        }

        void start() {
            int attemptCount = method.lane() == Lane.DATAGRAM ? DATAGRAM_ATTEMPT_COUNT : 1;
            for (int index = 0; index < members.size(); index += BURST_SIZE) {
                List<Member> burst = members.subList(index, Math.min(index + BURST_SIZE, members.size()));
                for (int attempt = 0; attempt < attemptCount; attempt++) {
                    Duration delay = timeout.multipliedBy(attempt)
                            .dividedBy(attemptCount)
                            .plus(BURST_INTERVAL.multipliedBy(index / BURST_SIZE));
                    pendingWork.add(loop.schedule(delay, () -> burst.forEach(this::askMember)));
                }
            }
            pendingWork.add(loop.schedule(members.isEmpty() ? Duration.ZERO : timeout, this::complete));
        }

        private void askMember(Member member) {
            if (!replies.containsKey(member.id())) {
                pendingWork.add(rpc.call(
                        method,
                        member.address(),
                        request,
                        timeout,
                        (stamp, reply) -> handleReply(member, stamp, reply),
                        () -> {}));
            }
        }

        private void handleReply(Member member, ProcessStamp stamp, R reply) {
            if (stamp.nodeId().equals(member.id())) {
                replies.put(member.id(), reply);
                if (replies.size() == members.size()) {
                    complete();
                }
            }
        }

        private void complete() {
            pendingWork.forEach(Cancellable::cancel);
            onComplete.accept(replies);
        }
    }
}
