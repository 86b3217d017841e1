package dev.tessaline.core.health;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Padded;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tests on request whether this node works as a replica: whether a write through the queue of client writes becomes durable, and
 * whether some peers answer over TCP, each within the request timeout. A heartbeat shows neither. Confined to the control loop.
 */
public final class ReplicaProbe {
    public static final RpcMethod<Request, Result> PROBE =
            new RpcMethod<>(164, Lane.DATAGRAM, Request::decode, Result::decode);

    /** A request fits in one datagram. */
    public static final int MAX_PEER_COUNT = 32;

    private static final RpcMethod<Padded<Empty>, Padded<Empty>> PADDED_PING = new RpcMethod<>(
            165, Lane.CONTROL, Padded.createDecoder(Empty::decode), Padded.createDecoder(Empty::decode));

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;
    private final Duration timeout;
    private final Consumer<Completion> probeWriter;
    private final Map<Request, Attempt> attempts = new HashMap<>();
    private final List<Attempt> attemptsAwaitingWrite = new ArrayList<>();
    private boolean writing;

    /** {@code id} is the same in the repetitions of one request, which share its result. */
    public record Request(long id, List<NodeId> peers) implements Encodable {
        static Request decode(WireReader reader) {
            return new Request(reader.readLong(), reader.readList(NodeId::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(id);
            writer.writeList(peers);
        }
    }

    /** What the node completed after it got the request. */
    public record Result(boolean writeDurable, List<NodeId> reachedPeers) implements Encodable {
        static Result decode(WireReader reader) {
            return new Result(reader.readBoolean(), reader.readList(NodeId::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(writeDurable);
            writer.writeList(reachedPeers);
        }
    }

    /** {@code probeWriter} syncs a write that changes no record, and completes on the control loop. */
    public ReplicaProbe(EventLoop loop, Rpc rpc, ClusterView view, Duration timeout, Consumer<Completion> probeWriter) {
        this.loop = loop;
        this.rpc = rpc;
        this.view = view;
        this.timeout = timeout;
        this.probeWriter = probeWriter;
        rpc.register(PROBE, (_, request, reply) -> runProbe(request, reply));
        rpc.register(PADDED_PING, (_, request, reply) -> reply.accept(request));
    }

    /** Passes the result to {@code onResult} within the timeout. */
    public void runProbe(Request request, Consumer<Result> onResult) {
        Attempt attempt = attempts.get(request);
        if (attempt == null) {
            attempt = new Attempt(request);
            attempts.put(request, attempt);
            loop.schedule(timeout.multipliedBy(2), () -> attempts.remove(request));
            attempt.start();
        }
        attempt.addListener(onResult);
    }

    /** One write runs at a time, so that a hung disk accumulates none. It covers only the attempts that began before it. */
    private void startWriteIfIdle() {
        if (writing || attemptsAwaitingWrite.isEmpty()) {
            return;
        }
        List<Attempt> coveredAttempts = List.copyOf(attemptsAwaitingWrite);
        attemptsAwaitingWrite.clear();
        writing = true;
        probeWriter.accept(failure -> {
            writing = false;
            coveredAttempts.forEach(attempt -> attempt.recordWrite(failure == null));
            startWriteIfIdle();
        });
    }

    private final class Attempt {
        private final Request request;
        private final List<NodeId> reachedPeers = new ArrayList<>();
        private final List<Consumer<Result>> listeners = new ArrayList<>();
        private boolean writeFinished;
        private boolean writeDurable;
        private @Nullable Result result;

        Attempt(Request request) {
            this.request = request;
        }

        void start() {
            loop.schedule(timeout, this::finish);
            attemptsAwaitingWrite.add(this);
            startWriteIfIdle();
            BitSet paddedRacks = new BitSet();
            for (NodeId id : request.peers) {
                Member peer = view.getMember(id);
                if (peer != null) {
                    boolean padded = !paddedRacks.get(peer.rack());
                    paddedRacks.set(peer.rack());
                    if (padded) {
                        pingPeer(peer, PADDED_PING, new Padded<>(Empty.INSTANCE));
                    } else {
                        pingPeer(peer, PeerStatusExchange.GET_STATUS, Empty.INSTANCE);
                    }
                }
            }
        }

        void addListener(Consumer<Result> listener) {
            if (result == null) {
                listeners.add(listener);
            } else {
                listener.accept(result);
            }
        }

        void recordWrite(boolean durable) {
            writeFinished = true;
            writeDurable = durable;
            finishIfComplete();
        }

        /** A message is dropped while its connection is being replaced, so the ping is repeated. */
        private <Q extends Encodable, R extends Encodable> void pingPeer(Member peer, RpcMethod<Q, R> method, Q ping) {
            if (result != null || reachedPeers.contains(peer.id())) {
                return;
            }
            rpc.call(method, peer.address(), ping, timeout, (stamp, _) -> {
                if (stamp.nodeId().equals(peer.id()) && !reachedPeers.contains(peer.id())) {
                    reachedPeers.add(peer.id());
                    finishIfComplete();
                }
            });
            loop.schedule(timeout.dividedBy(3), () -> pingPeer(peer, method, ping));
        }

        private void finishIfComplete() {
            if (writeFinished && reachedPeers.size() == request.peers.size()) {
                finish();
            }
        }

        private void finish() {
            if (result == null) {
                Result finalResult = new Result(writeDurable, List.copyOf(reachedPeers));
                result = finalResult;
                attemptsAwaitingWrite.remove(this);
                listeners.forEach(listener -> listener.accept(finalResult));
                listeners.clear();
            }
        }
    }
}
