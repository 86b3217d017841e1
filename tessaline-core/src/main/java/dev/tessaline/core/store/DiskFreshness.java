package dev.tessaline.core.store;

/**
 * What evidence from outside a data directory says about it. From the inside, a restored snapshot or a clone looks like a
 * clean restart. No later opening reports PROVED until the node has called {@link DiskInspection#acknowledge}.
 */
public enum DiskFreshness {
    /** The directory has everything that its last process acknowledged, and that process has ended. */
    PROVED,
    /** There is no evidence, as after a reboot or on another machine. */
    UNPROVED,
    /** The directory lacks writes that its last process made durable. */
    OUTDATED
}
