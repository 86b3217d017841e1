package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Routes the messages that one event loop receives, and drops those of other clusters. Confined to that loop. */
public final class MessageDispatcher {
    /** Types up to this one serve discovery, so they are also exchanged with processes outside the cluster. */
    private static final int LAST_DISCOVERY_TYPE = 3;

    /** These reserve a founder, which has no cluster yet. */
    private static final BitSet RESERVE_TYPES = createTypeSet(13, 14, 23);

    /** A proxy's first request, from which it learns its cluster. */
    private static final int GET_VIEW_TYPE = 180;

    /** What a proxy may send at any feature level: requests for the view and the time, and its key rates. */
    private static final BitSet PROXY_CONTROL_TYPES = createTypeSet(GET_VIEW_TYPE, 181, 182);

    /** What a proxy may send once its level is active here: scans, queries, stores and forwarded proposals. */
    private static final BitSet PROXY_DATA_TYPES = createTypeSet(82, 85, 86, 88, 90);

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
        if (isInCluster(sender) && !sender.isProxy()) {
            senderListener.accept(sender);
        }
    }

    /**
     * Delivers one message, or drops it if its type has no handler yet or its sender may not send it.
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
        if (sender.isProxy()) {
            return isAcceptedFromProxy(sender, type);
        }
        return type <= LAST_DISCOVERY_TYPE || type == GET_VIEW_TYPE || RESERVE_TYPES.get(type) || isInCluster(sender);
    }

    /** A proxy never raises the level, so a message in a format that is not active here is dropped. */
    private boolean isAcceptedFromProxy(Sender sender, int type) {
        if (!isInCluster(sender)) {
            return type == GET_VIEW_TYPE;
        }
        return PROXY_CONTROL_TYPES.get(type)
                || (PROXY_DATA_TYPES.get(type)
                        && localProcess.isActive(FeatureLevel.OLDEST_FOR_PROXIES)
                        && localProcess.isActive(sender.getFeatureLevel()));
    }

    private static BitSet createTypeSet(int... types) {
        BitSet set = new BitSet();
        IntStream.of(types).forEach(set::set);
        return set;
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
