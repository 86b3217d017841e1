package dev.tessaline.core.repair.pacing;

/** Whether background work moves records out of a node or into it. Each direction has its own {@link Throttle}. */
public enum Direction {
    SEND,
    RECEIVE
}
