package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.WireReader;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Routes the messages that one event loop receives, and drops those of other clusters. Confined to that loop. */
public final class MessageDispatcher {
    /** Types up to this one serve discovery, so they are also exchanged with processes outside the cluster. */
    private static final int LAST_DISCOVERY_TYPE = 3;

    /** Reserves a founder, which has no cluster yet. */
    private static final int RESERVE_TYPE = 14;

    private static final int RESERVE_FOR_LEVEL_4_TYPE = 13;

    private final @Nullable Handler[] handlers = new Handler[256];
    private final LocalProcess localProcess;
    private Consumer<Sender> senderListener = _ -> {};

    public MessageDispatcher(LocalProcess localProcess) {
        this.localProcess = localProcess;
    }

    /** Handles one message. {@code payload} is valid only during the call. */
    @FunctionalInterface
    public interface Handler {
        void handle(Sender sender, WireReader payload);
    }

    public void register(int type, Handler handler) {
        if (handlers[type] != null) {
            throw new IllegalStateException("message type %d already has a handler".formatted(type));
        }
        handlers[type] = handler;
    }

    public <M> void register(int type, Function<WireReader, M> decoder, BiConsumer<Sender, M> handler) {
        register(type, (sender, payload) -> handler.accept(sender, payload.read(decoder)));
    }

    /** Sets the listener that {@link #reportSender} informs of senders in this cluster. */
    public void setSenderListener(Consumer<Sender> listener) {
        senderListener = listener;
    }

    /** Reports the origin of a datagram or frame. The transport calls this once before it dispatches the contents. */
    public void reportSender(Sender sender) {
        if (isInCluster(sender)) {
            senderListener.accept(sender);
        }
    }

    /**
     * Delivers one message, or drops it if its type has no handler yet or its sender is outside the cluster.
     *
     * @throws dev.tessaline.core.wire.WireFormatException if {@code payload} is malformed
     */
    public void dispatch(Sender sender, int type, WireReader payload) {
        Handler handler = handlers[type];
        if (handler != null && isAccepted(sender, type)) {
            handler.handle(sender, payload);
        }
    }

    boolean isAccepted(Sender sender, int type) {
        return type <= LAST_DISCOVERY_TYPE
                || type == RESERVE_TYPE
                || type == RESERVE_FOR_LEVEL_4_TYPE
                || isInCluster(sender);
    }

    private boolean isInCluster(Sender sender) {
        long clusterId = sender.getStamp().clusterId();
        return clusterId != ProcessStamp.NO_CLUSTER && clusterId == localProcess.getClusterId();
    }
}
