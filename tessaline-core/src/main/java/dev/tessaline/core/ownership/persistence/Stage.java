package dev.tessaline.core.ownership.persistence;

import dev.tessaline.core.ownership.descriptor.Role;

/** A node's role in a range, refined by the durable progress that it has made under its present entry. */
public enum Stage {
    NONE(Role.NONE),
    /** The node gave the range away (handoff step 3), and the new owner has not confirmed that. */
    GRANTING(Role.NONE),
    RECEIVING(Role.PENDING),
    /** The old owner's snapshot is on disk. */
    RECEIVED(Role.PENDING),
    UNRECORDED(Role.OWNER),
    /** Witnesses hold the entry, so the owner may advance it. */
    RECORDED(Role.OWNER);

    private final Role role;

    Stage(Role role) {
        this.role = role;
    }

    public Role getRole() {
        return role;
    }
}
