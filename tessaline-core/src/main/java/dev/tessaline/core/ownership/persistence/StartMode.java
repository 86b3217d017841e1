package dev.tessaline.core.ownership.persistence;

/** How far a starting node may trust its data directory. */
public enum StartMode {
    /** This process has just accepted the genesis record, so it votes at once. */
    FOUNDER,
    /** The files that this node last wrote. It catches up, from one witness if the other does not answer. */
    INTACT,
    /** A copy that may be old. The node catches up from both witnesses and disowns its claims. */
    COPIED,
    /** Blank, corrupt or known to be old. The node drops every role and rebuilds by takeover. */
    STALE
}
