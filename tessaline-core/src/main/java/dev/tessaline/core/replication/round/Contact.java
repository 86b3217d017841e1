package dev.tessaline.core.replication.round;

import dev.tessaline.core.replication.routing.Peer;
import org.jspecify.annotations.Nullable;

/** A node that a {@link Round} has asked, and its latest request to it. Confined to one data loop. */
final class Contact {
    /** The position of a request whose loss no acknowledgement would show. */
    static final long UNTRACKED = -1;

    final Peer peer;
    long position = UNTRACKED;
    long sentNanos;
    boolean awaitingReply;
    boolean delayed;

    /** The node that the round asked next. */
    @Nullable
    Contact next;

    Contact(Peer peer) {
        this.peer = peer;
    }

    /** Adds {@code contact} to the end of the list. */
    void append(Contact contact) {
        Contact last = this;
        while (last.next != null) {
            last = last.next;
        }
        last.next = contact;
    }
}
