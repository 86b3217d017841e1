package dev.tessaline.server.transport;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The peers whose data connection has just failed. A killed process shows here at once, seconds before the failure
 * detector's verdict, and at no cost in traffic. It is only this node's observation, and so only a hint. Thread-safe.
 */
final class DisconnectedPeers {
    /** By then a dead peer is DOWN everywhere. */
    private static final Duration RETENTION = Duration.ofSeconds(10);

    private final Set<NodeAddress> addresses = ConcurrentHashMap.newKeySet();

    void recordFailure(NodeAddress address, EventLoop loop) {
        if (addresses.add(address)) {
            loop.schedule(RETENTION, () -> addresses.remove(address));
        }
    }

    void recordConnection(NodeAddress address) {
        addresses.remove(address);
    }

    Set<NodeAddress> getAddresses() {
        return Set.copyOf(addresses);
    }
}
