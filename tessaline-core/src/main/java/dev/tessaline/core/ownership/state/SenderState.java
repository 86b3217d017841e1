package dev.tessaline.core.ownership.state;

/** Whether an owner may start the handoff of a range. Once it has, the range's entry holds the state. */
public enum SenderState {
    /** No handoff is due, or it waits for something other than capacity. */
    IDLE,
    /** The handoff would start as soon as another one ends. Each run of the procedures decides this anew. */
    QUEUED,
    /** The range has left the queue, for one reconciliation. */
    ADMITTED
}
