package dev.tessaline.core.ownership.persistence;

/** Whether a range is known to have every store that its node acknowledged. The order is part of the format. */
public enum RangeProof {
    PROVED,
    /** Loaded from an unproved directory, and neither caught up from both witnesses nor confirmed by an operator since. */
    UNPROVED,
    /** Like UNPROVED, but also proved once peers show that the boot clock has not stopped. */
    DISPUTED
}
