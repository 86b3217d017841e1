package dev.tessaline.core.ring;

/** The lifecycle of a member. LEFT and REMOVED are permanent and outrank every generation. */
public enum NodeState {
    JOINING,
    NORMAL,
    LEAVING,
    LEFT,
    REMOVED,
    /** Has no tokens and no data, and waits to replace a member of its rack. It needs feature level 5. */
    SPARE,
    /** Has lost its tokens to healing, and may still own ranges. It becomes SPARE once it holds nothing. */
    OUT;

    /** Returns whether the member has no tokens, and may take those of a member that has failed. */
    public boolean isStandby() {
        return this == SPARE || this == OUT;
    }

    public boolean isStaying() {
        return this == JOINING || this == NORMAL;
    }

    public boolean isDeparted() {
        return this == LEFT || this == REMOVED;
    }
}
