package dev.tessaline.core.ownership.persistence;

/** How far a starting node may trust its data directory. */
public enum StartMode {
    /** This process has just accepted the genesis record, so it votes at once. */
    FOUNDER,
    /** Proved to be current. The node catches up, from one witness if the other does not answer. */
    INTACT,
    /** May be a restored snapshot or a clone. The node catches up from both witnesses. */
    UNPROVED,
    /** Blank, corrupt or known to be old. The node drops every role and rebuilds by takeover. */
    STALE,
    /** Like UNPROVED, until peers show that the proof lapsed only because the wall clock jumped. */
    DISPUTED
}
