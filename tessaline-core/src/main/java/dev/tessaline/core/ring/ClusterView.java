package dev.tessaline.core.ring;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** This node's current knowledge of the members. Any thread may call the getters. */
public interface ClusterView {
    /** Returns the token map of the members. It is the same instance until the map changes. */
    TokenMap getTokenMap();

    /** Returns the member, departed or not, or null if gossip has not reported it yet. */
    @Nullable
    Member getMember(NodeId id);

    /** Returns an immutable snapshot of all members in id order, departed ones included. */
    List<Member> getMembers();

    /** Returns false for a member that is DOWN, stopped, departed or unknown. */
    boolean isUp(NodeId id);

    /** Returns the last report of member {@code id}, with a share of 0 if it has restarted since, or null if it has made none. */
    @Nullable
    SlotReport findSlotReport(NodeId id);

    /** Runs {@code listener} on the control loop after each batch of membership or liveness changes. */
    void addListener(Runnable listener);
}
