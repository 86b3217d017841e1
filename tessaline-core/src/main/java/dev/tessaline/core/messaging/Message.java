package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.Encodable;

/** A message between nodes. The transport encodes it before {@link Transport#send} returns. */
public interface Message extends Encodable {
    /**
     * Returns the byte that selects the receiver's handler. Packages use these values: messaging 0, node 1-15, gossip
     * 16-31, liveness 32, time 33, ownership 48-79, replication 80-111, repair 112-143, and proxy 180-189.
     */
    int getType();
}
