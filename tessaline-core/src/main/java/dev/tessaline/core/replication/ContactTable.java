package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that one {@link Round} has asked, in that order, and the latest reply of each. Confined to one data loop. */
final class ContactTable {
    /** A node that the round has asked. */
    static final class Contact {
        final NodeId node;
        final int rack;
        private long sentNanos;
        private boolean awaitingReply = true;
        private int replyIndex = -1;

        private Contact(Member member) {
            this.node = member.id();
            this.rack = member.rack();
        }

        void recordRequest(long nowNanos) {
            sentNanos = nowNanos;
            awaitingReply = true;
        }

        long getSentNanos() {
            return sentNanos;
        }

        boolean isAwaitingReply() {
            return awaitingReply;
        }
    }

    private final List<ReplicaReply> replies = new ArrayList<>(Member.RACK_COUNT);

    /** An array, because a list would be one more allocation in every round. */
    private Contact[] contacts = new Contact[Member.RACK_COUNT];

    private int contactCount;

    int size() {
        return contactCount;
    }

    Contact getContact(int index) {
        return contacts[index];
    }

    @Nullable
    Contact findContact(NodeId node) {
        for (int index = 0; index < contactCount; index++) {
            if (contacts[index].node.equals(node)) {
                return contacts[index];
            }
        }
        return null;
    }

    Contact addContact(Member member) {
        if (contactCount == contacts.length) {
            contacts = Arrays.copyOf(contacts, 2 * contactCount);
        }
        Contact contact = new Contact(member);
        contacts[contactCount++] = contact;
        return contact;
    }

    /** Removes the other contacts, to which no request may have been sent. */
    void retainFirstContact() {
        contactCount = 1;
    }

    void recordReply(Contact contact, ReplicaReply reply) {
        contact.awaitingReply = false;
        if (contact.replyIndex < 0) {
            contact.replyIndex = replies.size();
            replies.add(reply);
        } else {
            replies.set(contact.replyIndex, reply);
        }
    }

    /** Returns the latest reply of each contact that has answered. Later replies modify the result; the caller must not. */
    List<ReplicaReply> getReplies() {
        return replies;
    }

    /** Returns the nodes that have not answered, or whose latest reply is a refusal. */
    List<NodeId> getNodesWithoutSuccess() {
        return streamContacts()
                .filter(contact ->
                        contact.replyIndex < 0 || !getReply(contact).body().isSuccess())
                .map(contact -> contact.node)
                .toList();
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
        return streamContacts().anyMatch(contact -> contact.rack == rack && contact.awaitingReply);
    }

    /** Returns whether {@code contact} has answered its latest request with a refusal or an outdated reply. */
    boolean hasUnusableReply(Contact contact) {
        return !contact.awaitingReply && !isUsable(getReply(contact));
    }

    boolean hasOwnerReply() {
        return replies.stream().anyMatch(reply -> reply.state().role() == Role.OWNER);
    }

    boolean hasUsableVote(int rack) {
        return replies.stream().anyMatch(reply -> reply.rack() == rack && reply.isVote() && isUsable(reply));
    }

    private boolean isUsable(ReplicaReply reply) {
        return reply.body().isSuccess() && replies.stream().noneMatch(reply::isOutdatedBy);
    }

    private ReplicaReply getReply(Contact contact) {
        return replies.get(contact.replyIndex);
    }

    private Stream<Contact> streamContacts() {
        return Arrays.stream(contacts, 0, contactCount);
    }
}
