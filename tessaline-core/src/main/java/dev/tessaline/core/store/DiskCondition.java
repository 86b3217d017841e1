package dev.tessaline.core.store;

/**
 * What storage can tell about a data directory without asking peers. COPIED and CORRUPT are reported again at each
 * opening until the node has acted on them and called {@link DiskInspection#acknowledge}.
 */
public enum DiskCondition {
    /** The directory is empty, or holds the files that this node last wrote. */
    INTACT,
    /** The directory is a copy, so it may be older than what the node acknowledged. */
    COPIED,
    /** Damaged records or damaged metadata were discarded. */
    CORRUPT
}
