package dev.tessaline.core.replication.round;

import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The nodes that one {@link Round} has asked, in that order. Reusable, and confined to one data loop. */
final class ContactTable {
    /** A node that the round has asked, and its latest request to it. */
    static final class Contact {
        /** The position of a request whose loss no acknowledgement would show. */
        static final long UNTRACKED = -1;

        Peer peer;
        long position;
        long sentNanos;
        boolean awaitingReply;
        boolean delayed;

        private Contact(Peer peer) {
            this.peer = peer;
        }
    }

    /** An array, because a list would be one more cache miss in every round. */
    private Contact[] contacts = new Contact[Member.RACK_COUNT];

    private int contactCount;

    int size() {
        return contactCount;
    }

    void clear() {
        contactCount = 0;
    }

    Contact getContact(int index) {
        return contacts[index];
    }

    @Nullable
    Contact findContact(NodeId node) {
        for (int index = 0; index < contactCount; index++) {
            if (contacts[index].peer.getNode().equals(node)) {
                return contacts[index];
            }
        }
        return null;
    }

    Contact addContact(Peer peer) {
        if (contactCount == contacts.length) {
            contacts = Arrays.copyOf(contacts, 2 * contactCount);
        }
        if (contacts[contactCount] == null) {
            contacts[contactCount] = new Contact(peer);
        }
        Contact contact = contacts[contactCount++];
        contact.peer = peer;
        contact.position = Contact.UNTRACKED;
        return contact;
    }

    /** See {@link Round#prefetch}. */
    long prefetch() {
        long sum = 0;
        for (int index = 0; index < contactCount; index++) {
            sum += contacts[index].position;
        }
        return sum;
    }

    boolean isAwaitingReply() {
        for (int index = 0; index < contactCount; index++) {
            if (contacts[index].awaitingReply) {
                return true;
            }
        }
        return false;
    }

    boolean isAwaitingReply(int rack) {
        return Arrays.stream(contacts, 0, contactCount)
                .anyMatch(contact -> contact.peer.getRack() == rack && contact.awaitingReply);
    }
}
