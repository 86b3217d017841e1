package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeId;

/** The origin of a received message. It may be retained, and is confined to the loop that received the message. */
public interface Sender {
    ProcessStamp getStamp();

    /** Returns the level that was active at the sender. A frame does not tell the levels below 4 from level 4. */
    FeatureLevel getFeatureLevel();

    /** Sends {@code message} to the event loop that sent the received message, on the same lane. */
    void reply(Message message);

    default NodeId getNodeId() {
        return getStamp().nodeId();
    }
}
