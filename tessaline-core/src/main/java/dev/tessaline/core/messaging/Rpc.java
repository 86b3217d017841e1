package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Matches replies to requests on the control loop. It does not retry, and a server may see a request twice.
 *
 * <p>A request is {@code callId:8 body}, and a reply is the same under message type 0. Call ids count up from a
 * random 64-bit value, so a reply counts only for the process that asked.
 */
public final class Rpc {
    private static final int REPLY_TYPE = 0;

    private final EventLoop loop;
    private final Transport transport;
    private final MessageDispatcher dispatcher;
    private final Map<Long, PendingCall<?>> pendingCalls = new HashMap<>();
    private long nextCallId;

    public Rpc(Environment environment, Transport transport, MessageDispatcher dispatcher) {
        this.loop = environment.loop();
        this.transport = transport;
        this.dispatcher = dispatcher;
        this.nextCallId = environment.random().nextLong();
        dispatcher.register(REPLY_TYPE, this::handleReply);
    }

    /** Serves one request. It calls {@code reply} at most once, now or later. */
    @FunctionalInterface
    public interface Server<Q, R> {
        void serve(Sender sender, Q request, Consumer<R> reply);
    }

    public <Q extends Encodable, R extends Encodable> void register(RpcMethod<Q, R> method, Server<Q, R> server) {
        dispatcher.register(method.type(), (sender, payload) -> {
            long callId = payload.readLong();
            server.serve(
                    sender,
                    payload.read(method.requestDecoder()),
                    reply -> sender.reply(new Envelope(REPLY_TYPE, callId, reply)));
        });
    }

    /**
     * Sends {@code request}, then runs exactly one of the two callbacks unless the call is cancelled. {@code onReply}
     * receives the stamp of the process that answered, which may not be the node that the caller expected.
     */
    public <Q extends Encodable, R extends Encodable> Cancellable call(
            RpcMethod<Q, R> method,
            NodeAddress destination,
            Q request,
            Duration timeout,
            BiConsumer<ProcessStamp, R> onReply,
            Runnable onTimeout) {
        long callId = nextCallId++;
        Cancellable timer = loop.schedule(timeout, () -> {
            pendingCalls.remove(callId);
            onTimeout.run();
        });
        pendingCalls.put(callId, new PendingCall<>(method, onReply, timer));
        transport.send(method.lane(), destination, new Envelope(method.type(), callId, request));
        return () -> {
            pendingCalls.remove(callId);
            timer.cancel();
        };
    }

    /** Like the other {@code call}, for a caller that ignores the timeout. */
    public <Q extends Encodable, R extends Encodable> Cancellable call(
            RpcMethod<Q, R> method,
            NodeAddress destination,
            Q request,
            Duration timeout,
            BiConsumer<ProcessStamp, R> onReply) {
        return call(method, destination, request, timeout, onReply, () -> {});
    }

    private void handleReply(Sender sender, WireReader payload) {
        long callId = payload.readLong();
        PendingCall<?> call = pendingCalls.get(callId);
        if (call != null && dispatcher.isAccepted(sender, call.method.type())) {
            completeCall(callId, call, sender, payload);
        }
    }

    private <R extends Encodable> void completeCall(
            long callId, PendingCall<R> call, Sender sender, WireReader payload) {
        // Decoding comes first, so that a malformed reply leaves the call to its timeout.
        R reply = payload.read(call.method.replyDecoder());
        pendingCalls.remove(callId);
        call.timer.cancel();
        call.onReply.accept(sender.getStamp(), reply);
    }

    private record PendingCall<R extends Encodable>(
            RpcMethod<?, R> method, BiConsumer<ProcessStamp, R> onReply, Cancellable timer) {}

    private record Envelope(int type, long callId, Encodable body) implements Message {
        @Override
        public int getType() {
            return type;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(callId);
            body.encode(writer);
        }
    }
}
