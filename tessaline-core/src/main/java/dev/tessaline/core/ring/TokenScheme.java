package dev.tessaline.core.ring;

/** How the founders of a cluster get their tokens. A joiner follows the scheme of its rack. */
public enum TokenScheme {
    /** {@link TokenSets} that are equal in the three racks, so that nodes form replica groups. */
    GROUPED,
    /** {@link TokenChoices}, which each node derives from its own id. */
    INDEPENDENT
}
