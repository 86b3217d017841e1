package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ring.NodeId;
import org.jspecify.annotations.Nullable;

/** A request about one range that is repeated to one peer with backoff, and the latest reply. */
public final class RangeCall {
    /** The number of maximal retry intervals without a reply after which the latest reply is dropped. */
    private static final int REPLY_LIFETIME_INTERVALS = 2;

    /** Shared with the copies that splitting a range makes. A reply counts only for the call that asked. */
    private final long id;

    private final NodeId peer;
    private RangeRequest request;
    private @Nullable RangeReport reply;
    private long sendNanos;
    private long retryIntervalNanos;
    private boolean awaitingReply;

    /** The sum of the retry intervals that passed without a reply, so a local pause counts as one interval. */
    private long silenceNanos;

    /** Whether the current reconciliation of the range has asked for this call. */
    private boolean inUse;

    public RangeCall(long id, NodeId peer, RangeRequest request) {
        this.id = id;
        this.peer = peer;
        this.request = request;
    }

    RangeCall(RangeCall other) {
        this(other.id, other.peer, other.request);
        reply = other.reply;
        sendNanos = other.sendNanos;
        retryIntervalNanos = other.retryIntervalNanos;
        awaitingReply = other.awaitingReply;
        silenceNanos = other.silenceNanos;
    }

    public long getId() {
        return id;
    }

    public NodeId getPeer() {
        return peer;
    }

    public RangeRequest getRequest() {
        return request;
    }

    /** Replaces the request, and sends it without delay if it differs. */
    public void setRequest(RangeRequest newRequest) {
        if (!request.equals(newRequest)) {
            request = newRequest;
            sendNanos = 0;
            retryIntervalNanos = 0;
        }
    }

    public @Nullable RangeReport getReply() {
        return reply;
    }

    public void setReply(RangeReport report) {
        reply = report;
        awaitingReply = false;
        silenceNanos = 0;
    }

    public boolean isInUse() {
        return inUse;
    }

    public void setInUse(boolean inUse) {
        this.inUse = inUse;
    }

    public boolean isSilent(OwnershipSettings settings) {
        return silenceNanos >= settings.maxRetryInterval().toNanos();
    }

    /** Returns the uptime at which the request is due to be sent. A conclusive reply is refreshed slowly. */
    public long getSendNanos(OwnershipSettings settings) {
        return reply != null && !awaitingReply && isConclusive(reply)
                ? sendNanos - retryIntervalNanos + settings.maxRetryInterval().toNanos()
                : sendNanos;
    }

    private boolean isConclusive(RangeReport report) {
        return request instanceof RangeRequest.Poll
                || (request instanceof RangeRequest.RecordEntry && report.accepted() && report.voting());
    }

    public void markSent(long nowNanos, OwnershipSettings settings) {
        long maxIntervalNanos = settings.maxRetryInterval().toNanos();
        if (awaitingReply) {
            silenceNanos += retryIntervalNanos;
        }
        if (silenceNanos >= REPLY_LIFETIME_INTERVALS * maxIntervalNanos) {
            reply = null;
        }
        awaitingReply = true;
        retryIntervalNanos =
                Math.clamp(retryIntervalNanos * 2, settings.minRetryInterval().toNanos(), maxIntervalNanos);
        sendNanos = nowNanos + retryIntervalNanos;
    }
}
