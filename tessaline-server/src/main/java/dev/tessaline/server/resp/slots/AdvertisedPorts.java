package dev.tessaline.server.resp.slots;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ring.NodeAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The ports that slot maps name. All nodes change them together, or clients would reconnect at every reload. */
public enum AdvertisedPorts {
    /** Some members may have no cluster port. */
    CLIENT_PORT,
    /**
     * As {@link #CLUSTER_PORT}, but {@code CLUSTER NODES} still lists the client ports, as replicas. Lettuce closes a
     * connection whose address has left that list, and fails its unanswered commands.
     */
    TRANSITION,
    CLUSTER_PORT;

    private static final long TRANSITION_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(1));

    public static AdvertisedPorts select(LocalProcess process, long wallTimeMicros) {
        if (!process.isActive(FeatureLevel.LEVEL_5)) {
            return CLIENT_PORT;
        }
        long startMicros = process.getLevel5StartMicros().orElse(wallTimeMicros);
        return wallTimeMicros - startMicros < TRANSITION_MICROS ? TRANSITION : CLUSTER_PORT;
    }

    /** Returns the port to which clients send the slots of the node at {@code address}. */
    int getMasterPort(NodeAddress address) {
        return this == CLIENT_PORT ? address.port() : address.getClusterPort();
    }
}
