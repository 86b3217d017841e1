package dev.tessaline.core.ownership.descriptor;

/** The part that a node has in a range. */
public enum Role {
    NONE,
    /** The receiver of a handoff: it answers stores, but no queries. */
    PENDING,
    OWNER
}
