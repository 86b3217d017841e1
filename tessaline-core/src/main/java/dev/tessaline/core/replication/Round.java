package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.replication.ContactTable.Contact;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.replication.protocol.ReplyMessage;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireFormatException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One phase of an operation: it sends one request to the replicas of a token until their replies form a quorum or its
 * deadline passes. Confined to one data loop.
 *
 * <p>A round starts with the nodes most likely to suffice. When one of them refuses, or their replies do not form a
 * quorum, or the hedge delay passes, it also asks every node that a reply names, and walks clockwise through each rack
 * whose owner is unknown. With exponential backoff it asks again those whose replies were refusals or outdated. Less
 * often it asks all of them again, which covers lost messages and owners that have aborted a handoff.
 */
abstract class Round {
    private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(64).toNanos();
    private static final long MIN_RESEND_DELAY_NANOS = Duration.ofMillis(150).toNanos();

    /** A large value is probably still on its way, and sending it again would delay it further. */
    private static final long RESEND_DELAY_NANOS_PER_BYTE = 64;

    private static final int CLOCKWISE_NODES_PER_ATTEMPT = 4;

    private final RoundTable table;
    private final Router router;
    private final long token;
    private final long deadlineNanos;
    private final ContactTable contacts = new ContactTable();

    private List<NodeId> deferredNodes = List.of();
    private long id;
    private long startNanos;
    private long retryNanos;
    private long lastResendNanos;
    private long peerTimeMillis = ClusterClock.NO_PEER_TIME;
    private int initialContactCount;
    private int retryCount;
    private boolean finished;

    Round(RoundTable table, long token, long deadlineNanos) {
        this.table = table;
        this.router = table.getRouter();
        this.token = token;
        this.deadlineNanos = deadlineNanos;
    }

    abstract ReplicaRequest createRequest(long roundId);

    /** Returns the successful {@code body} in the form that this round evaluates, or null if it does not fit the request. */
    abstract @Nullable ReplyBody acceptBody(ReplyBody body);

    /** Calls {@link #finish} and then reports the result if {@code replies} decide this round. */
    abstract void evaluateReplies(List<ReplicaReply> replies);

    abstract void handleTimeout();

    /** Returns the size of the value that each request or reply is expected to carry. */
    int getValueBytes() {
        return 0;
    }

    /** Returns whether every replica is asked at once, instead of two owners first. */
    boolean isSentToAllReplicas() {
        return false;
    }

    /** Returns whether the round trips of this round say how responsive a replica is. */
    boolean isLatencySample() {
        return false;
    }

    /** Returns whether the other nodes are asked only after the local replica's reply, or else after the hedge delay. */
    boolean isLocalReplyAwaited() {
        return false;
    }

    /** Returns whether the nodes of {@code rack} must not be asked yet. A later reply that names them adds them. */
    boolean isRackDeferred(int rack) {
        return false;
    }

    /** Returns the latest time that a replica has advertised in a reply. */
    final long getPeerTimeMillis() {
        return peerTimeMillis;
    }

    final void start(List<NodeId> initialNodes) {
        startNanos = table.getTimeNanos();
        lastResendNanos = startNanos;
        id = table.addRound(this);
        if (deadlineNanos - startNanos < table.getLatencies().getHedgeDelayNanos()) {
            // The table's timer first visits a round after the hedge delay, which is too late for this one.
            table.getLoop()
                    .schedule(
                            Duration.ofNanos(Math.max(0, deadlineNanos - startNanos)),
                            () -> handleTimer(table.getTimeNanos()));
        }
        // All contacts are added first, because the local replica may answer during the first send.
        initialNodes.forEach(this::addContact);
        initialContactCount = contacts.size();
        for (int index = 0; index < initialContactCount; index++) {
            Contact contact = contacts.getContact(index);
            sendRequest(contact, startNanos);
            if (index == 0 && contact.isAwaitingReply() && isLocalReplyAwaited() && router.isLocal(contact.node)) {
                contacts.retainFirstContact();
                deferredNodes = initialNodes;
                return;
            }
        }
    }

    final void finish() {
        finished = true;
        table.removeRound(id);
    }

    /** Like {@link #finish}, for a round whose replies form a quorum. */
    final void finishWithQuorum() {
        finish();
        if (contacts.size() > initialContactCount) {
            router.recordOwners(token, QuorumRule.mergeDescriptors(contacts.getReplies()));
        }
    }

    /** Lets the {@link LagDetector}, if it is free, follow the contacts that have not executed the request. */
    final void sampleLag() {
        if (!table.getLagDetector().isSampling() && !wasRetried()) {
            table.getLagDetector().startSample(id, contacts.getNodesWithoutSuccess());
        }
    }

    final boolean wasRetried() {
        return retryCount > 0;
    }

    /** Returns when {@link #handleTimer} should run next. */
    final long getDueNanos() {
        return wasRetried() ? retryNanos : startNanos + table.getLatencies().getHedgeDelayNanos();
    }

    final void handleReply(NodeId node, long processId, ReplyMessage message) {
        if (finished) {
            table.getLagDetector().handleLateReply(node, message);
            return;
        }
        Contact contact = contacts.findContact(node);
        if (contact == null) {
            return;
        }
        ReplyBody body = message.body().isSuccess() ? acceptBody(message.body()) : message.body();
        if (body == null) {
            throw new WireFormatException("the reply of node %s does not fit its request".formatted(node));
        }
        if (contact.isAwaitingReply() && isLatencySample() && !router.isLocal(node)) {
            table.getLatencies().recordRoundTrip(node, table.getTimeNanos() - contact.getSentNanos());
        }
        ReplicaReply reply = new ReplicaReply(
                node, processId, contact.rack, message.encodedState().state(), body);
        contacts.recordReply(contact, reply);
        peerTimeMillis = Math.max(peerTimeMillis, message.timeMillis());
        evaluateReplies(contacts.getReplies());
        if (finished) {
            return;
        }
        askDeferredNodes();
        if (!reply.body().isSuccess() || !contacts.isAwaitingReply()) {
            askMoreNodes(false);
        } else if (isSentToAllReplicas()) {
            askNamedNodes(reply);
        }
    }

    final void handleTimer(long nowNanos) {
        if (finished) {
            return;
        }
        if (nowNanos - deadlineNanos >= 0) {
            finish();
            handleTimeout();
            return;
        }
        long hedgeDelayNanos = table.getLatencies().getHedgeDelayNanos();
        long backoffNanos = Math.max(hedgeDelayNanos, Math.min(nowNanos - startNanos, MAX_RETRY_DELAY_NANOS));
        retryNanos = nowNanos + Math.min(backoffNanos, deadlineNanos - nowNanos);
        long resendDelayNanos = Math.max(MIN_RESEND_DELAY_NANOS, 2 * hedgeDelayNanos);
        boolean resendToAll =
                nowNanos - lastResendNanos >= resendDelayNanos + RESEND_DELAY_NANOS_PER_BYTE * getValueBytes();
        if (resendToAll) {
            lastResendNanos = nowNanos;
        }
        // A reply of the local replica can add contacts during this loop, and those have just been asked.
        int contactCount = contacts.size();
        for (int index = 0; index < contactCount; index++) {
            retryContact(contacts.getContact(index), resendToAll, nowNanos);
        }
        retryCount++;
        askDeferredNodes();
        // A short silence is usually a stall of all replicas, which requests to further nodes would prolong.
        askMoreNodes(resendToAll || (nowNanos - startNanos >= resendDelayNanos && !contacts.hasOwnerReply()));
    }

    private void retryContact(Contact contact, boolean resendToAll, long nowNanos) {
        // One slow read from the local disk is no reason to avoid the local replica, which answers most from memory.
        if (contact.isAwaitingReply() && !wasRetried() && isLatencySample() && !router.isLocal(contact.node)) {
            table.getLatencies().recordTimeout(contact.node, nowNanos);
        }
        if (resendToAll || contacts.hasUnusableReply(contact)) {
            sendRequest(contact, nowNanos);
        }
    }

    /** An owner's descriptor names the other owners, so without {@code forceWalk} one such reply ends the walk. */
    private void askMoreNodes(boolean forceWalk) {
        router.guessOwners(token).forEach(this::askNode);
        List.copyOf(contacts.getReplies()).forEach(this::askNamedNodes);
        if (!forceWalk && contacts.hasOwnerReply()) {
            return;
        }
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            if (forceWalk ? !contacts.hasUsableVote(rack) : !contacts.isAwaitingReply(rack)) {
                askNextClockwiseNode(rack);
            }
        }
    }

    private void askDeferredNodes() {
        List<NodeId> nodes = deferredNodes;
        deferredNodes = List.of();
        nodes.forEach(this::askNode);
    }

    private void askNamedNodes(ReplicaReply reply) {
        for (Entry entry : reply.getDescriptor().entries()) {
            askNode(entry.owner());
            if (entry.pending() != null) {
                askNode(entry.pending().node());
            }
        }
        reply.getDescriptor().claims().forEach(claim -> askNode(claim.node()));
        if (reply.body() instanceof ReplyBody.NotOwner(List<NodeId> targets)) {
            targets.forEach(this::askNode);
        }
    }

    private void askNextClockwiseNode(int rack) {
        router.getClockwiseNodes(token, rack, CLOCKWISE_NODES_PER_ATTEMPT * (retryCount + 1)).stream()
                .filter(node -> contacts.findContact(node) == null)
                .findFirst()
                .ifPresent(this::askNode);
    }

    private void askNode(NodeId node) {
        Contact contact = addContact(node);
        if (contact != null) {
            sendRequest(contact, table.getTimeNanos());
        }
    }

    /** Returns null if {@code node} is a contact already, is not an active member or is in a deferred rack. */
    private @Nullable Contact addContact(NodeId node) {
        Member member = contacts.findContact(node) == null ? router.findActiveMember(node) : null;
        return member == null || isRackDeferred(member.rack()) ? null : contacts.addContact(member);
    }

    private void sendRequest(Contact contact, long nowNanos) {
        Member member = router.findActiveMember(contact.node);
        if (!finished && member != null) {
            contact.recordRequest(nowNanos);
            router.sendRequest(
                    member, createRequest(id), reply -> handleReply(contact.node, router.getLocalProcessId(), reply));
        }
    }
}
