package dev.tessaline.core.ring;

import dev.tessaline.core.runtime.Completion;

/** Changes gossiped membership. Each change is durable before it is gossiped. Confined to the control loop. */
public interface MembershipControl {
    /** Publishes a new lifecycle state of the local node. */
    void publishState(NodeState state, Completion onDurable);

    /** Returns whether a change of the local node is being saved, which the cluster view does not show yet. */
    boolean isPublishing();
}
