package dev.tessaline.core.repair.protocol;

/** Decides which work goes first when streaming is throttled. */
public enum Priority {
    /** A range waits for this work to regain or move a replica. */
    TRANSFER,
    /** Continuous repair and purging. */
    BACKGROUND
}
