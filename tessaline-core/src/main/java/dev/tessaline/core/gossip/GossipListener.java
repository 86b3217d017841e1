package dev.tessaline.core.gossip;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import org.jspecify.annotations.Nullable;

/** Receives what a {@link Gossiper} learns, on the control loop. */
public interface GossipListener {
    /** Reports that the table now holds {@code current}, whether a peer or this process changed it. */
    void onEntryChanged(@Nullable GossipEntry previous, GossipEntry current);

    /** Reports that another process of this node has published {@code generation}, which is not below the local one. */
    void onSuperseded(long generation);

    /** Reports a peer's copy of the local member, while the local entry is withheld. */
    void onPeerCopy(Member peerCopy);

    /** Reports the arrival of any gossip message. */
    void onContact();

    /** Returns whether the table's version of member {@code id} is on disk. */
    boolean isSaved(NodeId id);
}
