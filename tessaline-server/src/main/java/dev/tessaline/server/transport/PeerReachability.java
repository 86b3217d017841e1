package dev.tessaline.server.transport;

import dev.tessaline.core.ring.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What this node itself has observed of its peers' ports, seconds before the failure detector's verdict. */
public interface PeerReachability {
    /** Returns the peers to which a connection has just failed. Any thread may call this method. */
    Set<NodeAddress> getDisconnectedPeers();

    /** Removes {@code peer}, which has just answered, from the disconnected peers. */
    void recordReachable(NodeAddress peer);

    /** Adds those of {@code peers} that refuse a connection now, and passes them to {@code onDone}. Call it on the control loop. */
    void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone);
}
