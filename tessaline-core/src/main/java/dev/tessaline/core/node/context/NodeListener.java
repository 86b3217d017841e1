package dev.tessaline.core.node.context;

/** Follows the lifecycle of a node. Each method runs on the control loop, at most once. */
@FunctionalInterface
public interface NodeListener {
    /** Runs {@code join} on the control loop once the process is fit to be part of write quorums, as a joiner is at once. */
    default void scheduleJoin(Runnable join) {
        join.run();
    }

    /** The process has started as a member, and can coordinate requests. */
    default void onStart() {}

    /** The process must stop. */
    void onStop(StopReason reason, String message);

    /** Why a node stops. */
    enum StopReason {
        /** The node has handed off all its ranges. */
        LEFT,
        /** An operator removed the node. */
        REMOVED,
        /** The node's settings conflict with its cluster or its data directory. */
        REJECTED
    }
}
