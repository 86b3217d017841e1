package dev.tessaline.core.replication.round;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.quorum.ReplicaReply;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.replication.routing.RequestQueue;
import dev.tessaline.core.replication.routing.Router;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireFormatException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One phase of an operation: it sends one request to the replicas of a token until their replies form a quorum or its
 * deadline passes, which in a {@linkplain KnownOutages known outage} it does not wait for. It can then start again. Confined to one data loop.
 *
 * <p>A round starts with the nodes most likely to suffice. When one of them refuses, or their replies do not form a
 * quorum, or the hedge delay passes, it also asks every node that a reply names, and walks clockwise through each rack
 * whose owner is unknown. With exponential backoff it repeats the requests that were lost, refused or answered under an outdated
 * state. A request that is only slow is never repeated. While no awaited replica makes progress, the round also polls those that
 * have answered, since they may have aborted a handoff.
 */
public abstract class Round {
    private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(64).toNanos();
    private static final long MIN_SILENCE_NANOS = Duration.ofMillis(150).toNanos();

    /** A large value is probably still on its way, and sending it again would delay it further. */
    private static final long SILENCE_NANOS_PER_BYTE = 64;

    private static final int CLOCKWISE_NODES_PER_ATTEMPT = 4;
    private static final int MAX_LAG_HEDGE_DELAYS = 3;

    protected final RoundTable table;
    protected final Router router;
    protected final ReplicaRequest request;

    /** The nodes that this round has asked, in that order. */
    private @Nullable Contact firstContact;

    private ReplySet replies;
    private long startNanos;
    private long deadlineNanos;
    private long retryNanos;
    private long lastPollNanos;
    private long peerTimeMillis;
    private int leaseExpiryCount;
    private int retryCount;
    private boolean widened;
    private boolean running;
    private boolean repeatedUnanswered;

    protected Round(RoundTable table, ReplicaRequest request) {
        this.table = table;
        this.router = table.getRouter();
        this.request = request;
        this.replies = table.getReplySets().getEmptySet();
    }

    /**
     * Keeps what this round needs of {@code reply}, or returns false if it is a success that does not fit the request.
     *
     * @param index the index that the reply gets in the round's {@link ReplySet}
     */
    protected abstract boolean acceptReply(Reply reply, int index);

    /** Calls {@link #finish} and then reports the result if {@code replySet} decides this round. Returns whether it did. */
    protected abstract boolean evaluateReplies(ReplySet replySet);

    /** Asks the nodes that had to wait for {@code reply}, which has not decided the round, or for the hedge delay if it is null. */
    protected abstract void askDeferredNodes(@Nullable Reply reply);

    protected abstract void handleTimeout();

    /** Reports that there is no quorum, before the deadline. The operation must not try again. A scan never ends so. */
    protected void handleOutage() {
        handleTimeout();
    }

    /** Returns whether the nodes of {@code rack} must not be asked yet. */
    protected boolean isRackDeferred(int rack) {
        return false;
    }

    /**
     * Reads each object that a reply will need, and returns a meaningless sum. They have usually left the processor's cache since the
     * round began, and in a short loop over a batch their misses overlap.
     */
    protected long prefetch() {
        long sum = startNanos
                + retryCount
                + request.getRoundId()
                + request.getRecord().getValueLength();
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            sum += contact.position;
        }
        return sum;
    }

    /** Returns the latest time that a replica of another rack has advertised in a reply. The local rack may share a clock fault. */
    protected final long getPeerTimeMillis() {
        return peerTimeMillis;
    }

    /**
     * Returns whether a pause of this machine may have been noticed since the round began. A replica that shared that pause has
     * then answered without learning of it, so a query must be repeated.
     */
    protected final boolean hasLeaseExpired() {
        return leaseExpiryCount != table.getLeaseExpiryCount();
    }

    /** Starts the round for the prepared {@link #request}. The caller then asks the first nodes. */
    protected final void begin(long newDeadlineNanos) {
        startNanos = table.getTimeNanos();
        deadlineNanos = newDeadlineNanos;
        lastPollNanos = startNanos;
        peerTimeMillis = ClusterClock.NO_PEER_TIME;
        leaseExpiryCount = table.getLeaseExpiryCount();
        retryCount = 0;
        widened = false;
        running = true;
        repeatedUnanswered = false;
        firstContact = null;
        replies = table.getReplySets().getEmptySet();
        request.setRoundId(table.addRound(this, deadlineNanos));
    }

    /** Ends a round that has no quorum. */
    protected final void finish() {
        end(false);
    }

    protected final void finishWithQuorum() {
        table.recordQuorum(table.getTimeNanos() - startNanos);
        table.recordAvailableOwners(request, replies);
        end(request.getKind() == RequestKind.STORE);
        if (widened) {
            router.recordOwners(request.getToken(), replies.getMergedDescriptor());
        }
    }

    /** With {@code stored}, the replicas that have not answered still get the request, and are expected to store it soon. */
    private void end(boolean stored) {
        running = false;
        table.removeRound(request.getRoundId());
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            if (contact.position != Contact.UNTRACKED) {
                getQueue(contact).cancel(contact.position, stored);
                if (stored && contact.awaitingReply && !contact.delayed) {
                    long maxLagNanos = MAX_LAG_HEDGE_DELAYS * table.getHedges().getDelayNanos();
                    contact.peer.sampleLag(contact.position, table.getTimeNanos() + maxLagNanos);
                }
            }
        }
    }

    protected final boolean isRunning() {
        return running;
    }

    /** Asks every node that a reply names without further delay, and returns whether one that is UP has yet to answer. */
    protected final boolean askAllNodes() {
        askMoreNodes(false);
        return hasContact(contact -> contact.awaitingReply && table.getCluster().isUp(contact.peer.getNode()));
    }

    /** Returns whether this round has seen the reply to each request that it has sent. */
    protected final boolean hasAllReplies() {
        return !repeatedUnanswered && !hasContact(contact -> contact.awaitingReply);
    }

    final boolean wasRetried() {
        return retryCount > 0;
    }

    /** A single refusal ends a round only after the other replicas have had the hedge delay to form a quorum. */
    protected final boolean hasLostQuorum(int refusalCount) {
        return refusalCount > (wasRetried() ? 0 : 1);
    }

    /** Returns when {@link #handleTimer} should run next. */
    final long getDueNanos() {
        return wasRetried() ? retryNanos : startNanos + table.getHedges().getDelayNanos();
    }

    final void handleReply(NodeId node, long processId, Reply reply) {
        Contact contact = findContact(node);
        if (contact == null) {
            return;
        }
        ReplyStatus status = reply.getStatus();
        if (status == ReplyStatus.DEFERRED) {
            cancelRequest(contact);
            return;
        }
        if (status == ReplyStatus.STATE_CHANGED) {
            sendRequest(contact, false);
            return;
        }
        ReplySet updated = table.getReplySets().addReply(replies, node, processId, contact.peer.getRack(), reply);
        if (!acceptReply(reply, updated.getLatestIndex())) {
            throw new WireFormatException("the reply of node %s does not fit its request".formatted(node));
        }
        if (isRoundTripSample(contact)) {
            table.recordRoundTrip(table.getTimeNanos() - contact.sentNanos);
        }
        if (status == ReplyStatus.FOUND
                && contact.position == Contact.UNTRACKED
                && reply.getRecord().getValueLength() > RecordBuffer.MAX_REUSED_VALUE_BYTES) {
            contact.peer.recordLargeReply(table.getTimeNanos());
        }
        replies = updated;
        contact.awaitingReply = false;
        if (!router.isLocalRack(contact.peer.getRack())) {
            peerTimeMillis = Math.max(peerTimeMillis, reply.getTimeMillis());
        }
        if (request.getKind() == RequestKind.SCAN && updated.getQueryQuorum() != null) {
            table.recordAvailableOwners(request, replies);
        }
        if (evaluateReplies(updated)) {
            return;
        }
        askDeferredNodes(reply);
        if (!status.isSuccess() || !hasContact(other -> other.awaitingReply)) {
            reply.getTargets().forEach(this::askNode);
            askMoreNodes(false);
        }
        tryEndInOutage();
    }

    final void handleTimer(long nowNanos) {
        // The outage is recorded at the last retry, before the timeout makes room for requests that wait. A timer that
        // is
        // late shows only that this node has stalled.
        if (Math.abs(nowNanos - deadlineNanos) <= 2 * MAX_RETRY_DELAY_NANOS
                && nowNanos - startNanos >= MIN_SILENCE_NANOS) {
            table.recordUnavailableOwners(request, startNanos, replies);
            if (nowNanos - deadlineNanos >= 0) {
                table.recordOutage(request, replies, nowNanos);
            }
        }
        if (nowNanos - deadlineNanos >= 0) {
            table.recordTimeout(nowNanos - startNanos);
            finish();
            handleTimeout();
            return;
        }
        if (tryEndInOutage()) {
            return;
        }
        long hedgeDelayNanos = table.getHedges().getDelayNanos();
        long backoffNanos = Math.max(hedgeDelayNanos, Math.min(nowNanos - startNanos, MAX_RETRY_DELAY_NANOS));
        retryNanos = nowNanos + Math.min(backoffNanos, deadlineNanos - nowNanos);
        long silenceNanos = Math.max(MIN_SILENCE_NANOS, 2 * hedgeDelayNanos);
        long transferNanos = SILENCE_NANOS_PER_BYTE * request.estimateTransferBytes();
        long silenceStartNanos = nowNanos - silenceNanos - transferNanos;
        boolean progressing = false;
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            progressing |= isProgressing(contact, silenceStartNanos);
            if (!wasRetried() && isRoundTripSample(contact)) {
                contact.peer.recordTimeout(nowNanos);
            }
        }
        boolean polling = !progressing && lastPollNanos - silenceStartNanos <= 0;
        if (polling) {
            lastPollNanos = nowNanos;
        }
        repeatRequests(polling, silenceStartNanos);
        retryCount++;
        if (request.getKind() == RequestKind.QUERY && isReadingLocalDisk(nowNanos - transferNanos)) {
            // Every further replica would load and send the large value too, which triples the work of a slow cluster.
            return;
        }
        askDeferredNodes(null);
        boolean stalled = !progressing && nowNanos - startNanos >= silenceNanos;
        if (widened || stalled || table.tryHedge(request.getKind())) {
            // A short silence is usually a stall of all replicas, which requests to further nodes would prolong.
            askMoreNodes(polling || (stalled && !replies.hasOwnerReply()));
        }
    }

    /** Ends the round if its owners have a known outage, and every node that may still answer has done so. */
    private boolean tryEndInOutage() {
        KnownOutages.Outage outage = request.getKind() == RequestKind.SCAN ? null : table.findOutage(request, replies);
        if (outage == null || !awaitsOnlyFailedNodes(outage)) {
            return false;
        }
        if (!widened) {
            askDeferredNodes(null);
            askMoreNodes(false);
            if (!awaitsOnlyFailedNodes(outage)) {
                return false;
            }
        }
        // Without an owner's descriptor, only a full round can show that the range has other owners by now.
        if (replies.hasOwnerReply()) {
            table.recordOutage(request, replies, outage.timeoutNanos());
        }
        table.recordTimeout(table.getTimeNanos() - startNanos);
        finish();
        handleOutage();
        return true;
    }

    /** A DOWN verdict can be wrong, so the node must also have ignored all requests since the outage's timeout. */
    private boolean awaitsOnlyFailedNodes(KnownOutages.Outage outage) {
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            if (contact.awaitingReply
                    && (table.getCluster().isUp(contact.peer.getNode())
                            || !getQueue(contact).isSilentSince(outage.timeoutNanos()))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns whether this round waits only for the local disk, and began after {@code sinceNanos} or that disk has returned a large
     * value since. A remote replica gets no such allowance, because it may be down.
     */
    private boolean isReadingLocalDisk(long sinceNanos) {
        Contact contact = firstContact;
        return contact != null
                && contact.next == null
                && contact.peer.isLocal()
                && contact.awaitingReply
                && (startNanos - sinceNanos > 0 || contact.peer.getLargeReplyNanos() - sinceNanos > 0);
    }

    /** Returns whether {@code contact} has yet to answer, and has acknowledged other requests since this one was queued. */
    private boolean isProgressing(Contact contact, long silenceStartNanos) {
        if (!contact.awaitingReply || contact.position == Contact.UNTRACKED) {
            return false;
        }
        RequestQueue queue = getQueue(contact);
        return !queue.isAcknowledged(contact.position)
                && queue.getLastProgressNanos() - contact.sentNanos > 0
                && queue.getLastProgressNanos() - silenceStartNanos > 0;
    }

    private void repeatRequests(boolean polling, long silenceStartNanos) {
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            if (contact.awaitingReply
                    ? isLost(contact, silenceStartNanos)
                    : polling || replies.hasUnusableReply(contact.peer.getNode())) {
                table.countResend();
                sendRequest(contact, false);
            } else {
                endDelay(contact);
            }
        }
    }

    private boolean isLost(Contact contact, long silenceStartNanos) {
        return contact.position == Contact.UNTRACKED
                ? !contact.peer.isLocal() && contact.sentNanos - silenceStartNanos <= 0
                : getQueue(contact).isAcknowledged(contact.position);
    }

    /** One slow read from the local disk is no reason to avoid the local replica, which answers most from memory. */
    private boolean isRoundTripSample(Contact contact) {
        return contact.awaitingReply && request.getKind() == RequestKind.QUERY && !contact.peer.isLocal();
    }

    /** An owner's descriptor names the other owners, so without {@code forceWalk} one such reply ends the walk. */
    private void askMoreNodes(boolean forceWalk) {
        widened = true;
        for (Contact contact = firstContact; contact != null; contact = contact.next) {
            endDelay(contact);
        }
        askNodes(router.guessRoute(request.getToken()).owners());
        for (ReplicaReply reply : replies.getReplies()) {
            askNodes(router.getRoute(reply.getDescriptor()).nodes());
        }
        if (!forceWalk && replies.hasOwnerReply()) {
            return;
        }
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            if (forceWalk ? !replies.hasUsableVote(rack) : !isAwaitingRack(rack)) {
                askNextClockwiseNode(rack);
            }
        }
    }

    private void askNextClockwiseNode(int rack) {
        router.getClockwiseNodes(request.getToken(), rack, CLOCKWISE_NODES_PER_ATTEMPT * (retryCount + 1)).stream()
                .filter(node -> findContact(node) == null)
                .findFirst()
                .ifPresent(this::askNode);
    }

    private void askNode(NodeId node) {
        Peer peer = router.findActivePeer(node);
        if (peer != null) {
            askPeer(peer, false);
        }
    }

    protected final void askNodes(Peer[] peers) {
        for (Peer peer : peers) {
            askPeer(peer, false);
        }
    }

    /** Asks {@code peer} unless it is a contact already or is in a deferred rack. Its reply arrives in a later task. */
    protected final void askPeer(Peer peer, boolean delayed) {
        if (running && findContact(peer.getNode()) == null && !isRackDeferred(peer.getRack())) {
            sendRequest(addContact(peer), delayed);
        }
    }

    private void sendRequest(Contact contact, boolean delayed) {
        cancelRequest(contact);
        repeatedUnanswered |= contact.awaitingReply;
        contact.sentNanos = table.getTimeNanos();
        contact.awaitingReply = true;
        if (request.getKind() != RequestKind.SCAN) {
            contact.delayed = delayed;
            contact.position = getQueue(contact).add(request, deadlineNanos, delayed);
        } else {
            table.sendScan(contact.peer, request);
        }
    }

    private void cancelRequest(Contact contact) {
        if (contact.position != Contact.UNTRACKED) {
            getQueue(contact).cancel(contact.position, false);
            contact.position = Contact.UNTRACKED;
        }
        contact.delayed = false;
    }

    private void endDelay(Contact contact) {
        if (contact.delayed) {
            contact.delayed = false;
            getQueue(contact).endDelay();
        }
    }

    private @Nullable Contact findContact(NodeId node) {
        Contact contact = firstContact;
        while (contact != null && !contact.peer.getNode().equals(node)) {
            contact = contact.next;
        }
        return contact;
    }

    private boolean hasContact(Predicate<Contact> condition) {
        Contact contact = firstContact;
        while (contact != null && !condition.test(contact)) {
            contact = contact.next;
        }
        return contact != null;
    }

    private boolean isAwaitingRack(int rack) {
        return hasContact(contact -> contact.awaitingReply && contact.peer.getRack() == rack);
    }

    private Contact addContact(Peer peer) {
        var contact = new Contact(peer);
        if (firstContact == null) {
            firstContact = contact;
        } else {
            firstContact.append(contact);
        }
        return contact;
    }

    private RequestQueue getQueue(Contact contact) {
        return contact.peer.getQueue(request.getKind());
    }
}
