package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeAddress;
import java.util.function.Consumer;

/**
 * Sends messages from one event loop, to which it is confined. A message may be lost, duplicated, delayed or
 * reordered, and is dropped when the queue to its destination is full. The node at an address may not be the one
 * that the caller expects, so replies are attributed by {@link Sender#getStamp}. A node may send to its own address.
 */
public interface Transport {
    /** The largest encoded message on {@link Lane#DATAGRAM}; with its envelope it takes at most 1,400 bytes. */
    int MAX_DATAGRAM_PAYLOAD_BYTES = 1320;

    /** The largest encoded message on the other lanes. */
    int MAX_MESSAGE_BYTES = 16 << 20;

    /** Sends {@code message}. Data loops use {@link Lane#DATA} and the control loop uses the other lanes. */
    void send(Lane lane, NodeAddress destination, Message message);

    /** Opens the connection that {@link #send} would open. It passes to {@code onDone} whether that has succeeded. */
    default void prepareConnection(Lane lane, NodeAddress destination, Consumer<Boolean> onDone) {
        onDone.accept(true);
    }

    /** Reports that {@code requestCount} requests were sent, and the mean round trip to peers. The loop paces its turns by both. */
    default void reportLoad(int requestCount, long roundTripNanos) {}
}
