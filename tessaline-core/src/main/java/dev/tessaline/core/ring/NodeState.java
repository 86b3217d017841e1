package dev.tessaline.core.ring;

/** The lifecycle of a member. LEFT and REMOVED are permanent and outrank every generation. */
public enum NodeState {
    JOINING,
    NORMAL,
    LEAVING,
    LEFT,
    REMOVED;

    public boolean isStaying() {
        return this == JOINING || this == NORMAL;
    }

    public boolean isDeparted() {
        return this == LEFT || this == REMOVED;
    }
}
