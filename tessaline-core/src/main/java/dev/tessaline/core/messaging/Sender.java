package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;

/** The origin of a received message. It may be retained, and is confined to the loop that received the message. */
public interface Sender {
    ProcessStamp getStamp();

    /** Returns the level that was active at the sender. A frame does not tell the levels below 4 from level 4. */
    FeatureLevel getFeatureLevel();

    /** Sends {@code message} to the event loop that sent the received message, on the same lane. */
    void reply(Message message);

    /** Returns whether the sender has proved only the proxy secret. Its stamp then has no node id and generation 0. */
    default boolean isProxy() {
        return false;
    }

    /**
     * Counts {@code sizeBytes} of this sender's requests as outstanding until the result is cancelled. The transport
     * stops reading from a proxy that has too many.
     */
    default Cancellable reserveBytes(int sizeBytes) {
        return Cancellable.NONE;
    }

    default NodeId getNodeId() {
        return getStamp().nodeId();
    }
}
