package dev.tessaline.core.store;

/**
 * Whether storage found damage in a data directory. CORRUPT is reported again at each opening until the node has acted on
 * it and called {@link DiskInspection#acknowledge}.
 */
public enum DiskCondition {
    /** The directory is empty, or holds a consistent state. {@link DiskFreshness} tells whether that is the latest. */
    INTACT,
    /** Damaged records or damaged metadata were discarded. */
    CORRUPT
}
