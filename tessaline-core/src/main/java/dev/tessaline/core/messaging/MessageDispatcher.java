package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.WireFormatException;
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
    private final DeferredMessages deferredMessages = new DeferredMessages();
    private Consumer<Sender> senderListener = _ -> {};
    private @Nullable Consumer<FeatureLevel> higherLevelListener;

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

    /**
     * From now on, defers the messages of members whose feature level is not active here, and passes that level to
     * {@code listener}. The listener must activate it, and then call {@link #dispatchDeferredMessages}.
     *
     * <p>So no handler stores or passes on a format before this node's directory and connections exclude the releases
     * that cannot read it.
     */
    public void deferHigherLevels(Consumer<FeatureLevel> listener) {
        higherLevelListener = listener;
    }

    public void dispatchDeferredMessages() {
        for (DeferredMessages.Entry entry : deferredMessages.removeAll()) {
            try {
                dispatch(entry.sender(), entry.type(), entry.payload());
            } catch (WireFormatException _) {
                // The transport drops a malformed message too, and reports the next one of that sender.
            }
        }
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
     * @throws WireFormatException if {@code payload} is malformed
     */
    public void dispatch(Sender sender, int type, WireReader payload) {
        if (higherLevelListener != null && isMemberAtHigherLevel(sender)) {
            if (deferredMessages.isEmpty()) {
                higherLevelListener.accept(sender.getFeatureLevel());
            }
            deferredMessages.add(sender, type, payload);
            return;
        }
        if (!deferredMessages.isEmpty() && !isMemberAtHigherLevel(deferredMessages.getFirstSender())) {
            // A message must not bypass the earlier ones of its connection.
            dispatchDeferredMessages();
        }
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

    private boolean isMemberAtHigherLevel(Sender sender) {
        return !localProcess.isActive(sender.getFeatureLevel())
                && isInCluster(sender)
                && sender.getStamp().generation() > 0;
    }

    private boolean isInCluster(Sender sender) {
        long clusterId = sender.getStamp().clusterId();
        return clusterId != ProcessStamp.NO_CLUSTER && clusterId == localProcess.getClusterId();
    }
}
