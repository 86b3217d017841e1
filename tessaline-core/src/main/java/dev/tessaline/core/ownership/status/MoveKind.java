package dev.tessaline.core.ownership.status;

/** The procedure that a {@link MoveStatus} describes. */
public enum MoveKind {
    /** This node hands the range to its target. */
    HANDOFF_OUT,
    /** This node is the target or the pending node of the range. */
    HANDOFF_IN,
    TAKEOVER,
    RESTART,
    /** This node votes, and no witness has recorded its entry yet. */
    RECORD,
    /** A takeover with data loss that an operator accepted. */
    RECOVERY,
    /** This node has no role, and waits to delete its copy, to see its claim closed, or to leave. */
    CLEANUP
}
