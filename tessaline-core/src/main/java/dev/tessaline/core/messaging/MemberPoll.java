package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Sends one request to many members, with pacing and retries. Each attempt is a call of its own, so a duplicate reply is dropped
 * and a late one is never matched with a later request. Confined to the control loop.
 */
public final class MemberPoll<Q extends Encodable, R extends Encodable> {
    /** Requests go out in bursts whose replies fit in a default UDP receive buffer. */
    private static final int BURST_SIZE = 50;

    private static final Duration BURST_INTERVAL = Duration.ofMillis(5);
    private static final int DATAGRAM_ATTEMPT_COUNT = 5;

    private final Environment environment;
    private final Rpc rpc;
    private final RpcMethod<Q, R> method;
    private final List<Duration> attemptTimeouts;

    /** The reply of {@code member}, with the monotonic times of its request and of its arrival. */
    public record Response<R>(Member member, ProcessStamp stamp, R reply, long requestNanos, long replyNanos) {
        public Duration getRoundTrip() {
            return Duration.ofNanos(replyNanos - requestNanos);
        }
    }

    /** Evaluates the responses of one poll, which are in the order of their arrival. */
    public interface Listener<R> {
        /** Returns whether {@code response} counts. If not, the next attempt asks its member again. */
        default boolean isValid(Response<R> response) {
            return true;
        }

        /** Returns whether the poll may end with {@code responses}, instead of making another attempt. */
        default boolean isSufficient(List<Response<R>> responses) {
            return false;
        }

        void onComplete(List<Response<R>> responses);
    }

    /** Creates a poll that lasts at most {@code timeout}, and repeats its request only in datagrams. */
    public MemberPoll(Environment environment, Rpc rpc, RpcMethod<Q, R> method, Duration timeout) {
        this(
                environment,
                rpc,
                method,
                method.lane() == Lane.DATAGRAM
                        ? Collections.nCopies(DATAGRAM_ATTEMPT_COUNT, timeout.dividedBy(DATAGRAM_ATTEMPT_COUNT))
                        : List.of(timeout));
    }

    /** Creates a poll with one attempt per element of {@code attemptTimeouts}. A reply counts until the poll ends. */
    public MemberPoll(Environment environment, Rpc rpc, RpcMethod<Q, R> method, List<Duration> attemptTimeouts) {
        this.environment = environment;
        this.rpc = rpc;
        this.method = method;
        this.attemptTimeouts = attemptTimeouts;
    }

    /** Passes the replies to {@code onComplete} once all {@code members} have answered, or at the timeout. */
    public void collectReplies(List<Member> members, Q request, Consumer<Map<NodeId, R>> onComplete) {
        collectResponses(members, request, responses -> {
            Map<NodeId, R> replies = new TreeMap<>();
            responses.forEach(response -> replies.put(response.member.id(), response.reply));
            onComplete.accept(replies);
        });
    }

    /** Completes {@code listener} once, in a later task of the loop. */
    public void collectResponses(Collection<Member> members, Q request, Listener<R> listener) {
        Round round = new Round(List.copyOf(members), request, listener);
        if (members.isEmpty()) {
            round.schedule(Duration.ZERO, round::complete);
        } else {
            round.startAttempt(0);
        }
    }

    private final class Round {
        private final List<Member> members;
        private final Q request;
        private final Listener<R> listener;
        private final Duration timeout = attemptTimeouts.stream().reduce(Duration.ZERO, Duration::plus);
        private final Map<NodeId, Response<R>> responses = new LinkedHashMap<>();
        private final List<Cancellable> pendingWork = new ArrayList<>();

        Round(List<Member> members, Q request, Listener<R> listener) {
            this.members = members;
            this.request = request;
            this.listener = listener;
        }

        private void startAttempt(int attemptIndex) {
            schedule(attemptTimeouts.get(attemptIndex), () -> {
                if (attemptIndex + 1 == attemptTimeouts.size() || listener.isSufficient(listResponses())) {
                    complete();
                } else {
                    startAttempt(attemptIndex + 1);
                }
            });
            sendBurst(0);
        }

        private void sendBurst(int startIndex) {
            int endIndex = Math.min(startIndex + BURST_SIZE, members.size());
            members.subList(startIndex, endIndex).stream()
                    .filter(member -> !responses.containsKey(member.id()))
                    .forEach(this::sendRequest);
            if (endIndex < members.size()) {
                schedule(BURST_INTERVAL, () -> sendBurst(endIndex));
            }
        }

        private void sendRequest(Member member) {
            long requestNanos = environment.clock().getTimeNanos();
            pendingWork.add(rpc.call(method, member.address(), request, timeout, (stamp, reply) -> {
                if (stamp.nodeId().equals(member.id())) {
                    addResponse(new Response<>(
                            member,
                            stamp,
                            reply,
                            requestNanos,
                            environment.clock().getTimeNanos()));
                }
            }));
        }

        private void addResponse(Response<R> response) {
            if (listener.isValid(response)) {
                responses.putIfAbsent(response.member.id(), response);
                if (responses.size() == members.size()) {
                    complete();
                }
            }
        }

        private void schedule(Duration delay, Runnable task) {
            pendingWork.add(environment.loop().schedule(delay, task));
        }

        private List<Response<R>> listResponses() {
            return List.copyOf(responses.values());
        }

        private void complete() {
            pendingWork.forEach(Cancellable::cancel);
            listener.onComplete(listResponses());
        }
    }
}
