package dev.tessaline.core.ownership.state;

/** The volatile progress of a restarted owner towards voting on a range. */
public enum RestartState {
    /** No procedure runs until the node has capacity for the range's witnesses. */
    QUEUED,
    /** The restart entry is being recorded, or the snapshots were requested before it was fully recorded. */
    ADMITTED,
    /** The snapshots were requested after the entry was fully recorded. */
    FULLY_RECORDED
}
