package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;

/**
 * What the data loops know of the slot map. Immutable.
 *
 * @param localSlots the slots of this node. It is the same instance until they change.
 * @param recentSlots the slots that this node has, or had before one of the last changes
 * @param localChangeNanos when {@code localSlots} last changed
 * @param suspectedPeers the members that have missed a poll or lost a connection
 * @param gossiped whether {@code map} follows from gossip alone, so that the other nodes compute it too
 */
record SlotView(
        SlotMap map,
        BitSet localSlots,
        BitSet recentSlots,
        long localChangeNanos,
        LocalState localState,
        Set<NodeId> suspectedPeers,
        boolean gossiped,
        AdvertisedPorts ports) {
    /** What this node says about its own share of the slots. */
    enum LocalState {
        /** By the end of the delay, a client gets the new map from whichever node it asks. */
        NORMAL(Duration.ofSeconds(3)),
        /** It has last reduced its share. It tells its peers directly, and its clients should not wait. */
        SHEDDING(Duration.ofMillis(500)),
        /** It accepts no load, so its commands are likely to fail. */
        DEGRADED(Duration.ofMillis(500)),
        /** Its peers know of the stop. */
        STOPPING(Duration.ZERO);

        private final long settlingNanos;

        LocalState(Duration settlingDelay) {
            this.settlingNanos = settlingDelay.toNanos();
        }
    }

    /** Returns whether the other nodes have had time to learn of the last change of {@code localSlots}. */
    boolean isSettled(long nowNanos) {
        return nowNanos - localChangeNanos >= localState.settlingNanos && (gossiped || localState != LocalState.NORMAL);
    }

    /** A suspected peer may be cut off, and then sends its clients here. A degraded node suspects all its peers. */
    boolean hasTarget(int slot) {
        return !localSlots.get(slot)
                && (localState == LocalState.DEGRADED
                        || !suspectedPeers.contains(map.getNode(slot).id()));
    }

    /** Returns the endpoint that clients use for the node at {@code address}, as {@code host:port}. */
    String formatEndpoint(NodeAddress address) {
        return address.host() + ":" + ports.getMasterPort(address);
    }
}
