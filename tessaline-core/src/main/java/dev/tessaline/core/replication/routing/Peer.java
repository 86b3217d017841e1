package dev.tessaline.core.replication.routing;

import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import java.time.Duration;

/**
 * What one data loop knows about one replica, which may be the local one: its queues, and whether queries should avoid it. That
 * changes within milliseconds, where the failure detector needs seconds. Confined to the loop.
 *
 * <p>A replica that misses the hedge delay is avoided for a period that doubles with each consecutive miss. So is one that stores
 * much later than a quorum does, or not at all: it may answer queries at once, but with old versions that cost write-backs.
 * A replica that has reduced its share of the slots is avoided without such a trial, since each trial delays requests.
 */
public final class Peer {
    private static final long MIN_PENALTY_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_PENALTY_NANOS = Duration.ofMillis(3200).toNanos();
    private static final long LAG_PENALTY_NANOS = Duration.ofMillis(400).toNanos();

    /** A replica that lags ranks behind one that has missed the hedge delay only a few times. */
    private static final long LAG_WEIGHT_NANOS = Duration.ofSeconds(1).toNanos();

    /** The weight of a replica that accepts no slots. A fit one ranks behind it only if it lags and misses the hedge delay. */
    private static final long DEGRADED_WEIGHT_NANOS = LAG_WEIGHT_NANOS + 1;

    private final boolean local;
    private final RequestQueue queries;
    private final RequestQueue stores;
    private final NodeId node;
    private long largeReplyNanos;
    private Member member;
    private boolean down;
    private long degradedPenaltyNanos;
    private long verdictNanos;
    private long timeoutPenaltyNanos;
    private long timeoutPenaltyEndNanos;
    private long lagPenaltyEndNanos;
    private boolean samplingLag;
    private long sampledPosition;
    private long sampleEndNanos;

    Peer(Outbox outbox, Member member, boolean local) {
        this.node = member.id();
        this.member = member;
        this.local = local;
        queries = new RequestQueue(outbox, this, RequestKind.QUERY);
        stores = new RequestQueue(outbox, this, RequestKind.STORE);
        timeoutPenaltyEndNanos = outbox.getTimeNanos();
        lagPenaltyEndNanos = timeoutPenaltyEndNanos;
        verdictNanos = timeoutPenaltyEndNanos - 1;
        largeReplyNanos = timeoutPenaltyEndNanos;
    }

    /** Returns when this replica last returned a large value, or else when this object was created. */
    public long getLargeReplyNanos() {
        return largeReplyNanos;
    }

    public void recordLargeReply(long nowNanos) {
        largeReplyNanos = nowNanos;
    }

    public NodeId getNode() {
        return node;
    }

    public int getRack() {
        return member.rack();
    }

    public boolean isLocal() {
        return local;
    }

    /** {@code kind} is QUERY or STORE. */
    public RequestQueue getQueue(RequestKind kind) {
        return kind == RequestKind.STORE ? stores : queries;
    }

    /** Returns whether it was DOWN when a query last considered it. */
    boolean isDown() {
        return down;
    }

    Member getMember() {
        return member;
    }

    void setMember(Member newMember) {
        member = newMember;
    }

    /** Returns how strongly queries should avoid this replica: 0 if not at all, and the maximum if it is DOWN. */
    long getPenaltyNanos(ClusterView cluster, long nowNanos) {
        if (verdictNanos != nowNanos) {
            verdictNanos = nowNanos;
            down = !local && !cluster.isUp(node);
            SlotReport report = local ? null : cluster.findSlotReport(node);
            int missingShare = report == null ? 0 : SlotReport.FULL_SHARE - report.share();
            degradedPenaltyNanos = DEGRADED_WEIGHT_NANOS * missingShare / SlotReport.FULL_SHARE;
        }
        return down
                ? Long.MAX_VALUE
                : Math.max(0, timeoutPenaltyEndNanos - nowNanos)
                        + (lagPenaltyEndNanos - nowNanos > 0 ? LAG_WEIGHT_NANOS : 0)
                        + degradedPenaltyNanos;
    }

    /** Compares two remote replicas by their stores, which both get whichever is queried. */
    boolean isSlowerThan(Peer other, long nowNanos) {
        return !local
                && !other.local
                && stores.getRoundTrip().isClearlyLongerThan(other.stores.getRoundTrip(), nowNanos);
    }

    public void recordPromptReply(long nowNanos) {
        timeoutPenaltyNanos = 0;
        timeoutPenaltyEndNanos = nowNanos;
    }

    public void recordTimeout(long nowNanos) {
        long idleNanos = nowNanos - timeoutPenaltyEndNanos;
        if (idleNanos >= 0) {
            timeoutPenaltyNanos = idleNanos > MAX_PENALTY_NANOS
                    ? MIN_PENALTY_NANOS
                    : Math.clamp(2 * timeoutPenaltyNanos, MIN_PENALTY_NANOS, MAX_PENALTY_NANOS);
            timeoutPenaltyEndNanos = nowNanos + timeoutPenaltyNanos;
        }
    }

    public void recordLag(long nowNanos) {
        lagPenaltyEndNanos = nowNanos + LAG_PENALTY_NANOS;
    }

    /** Expects the store at {@code position} to be acknowledged by {@code endNanos}, unless another one is being followed. */
    public void sampleLag(long position, long endNanos) {
        if (!samplingLag || stores.isAcknowledged(sampledPosition)) {
            samplingLag = true;
            sampledPosition = position;
            sampleEndNanos = endNanos;
        }
    }

    void checkLag(long nowNanos) {
        if (samplingLag && nowNanos - sampleEndNanos >= 0) {
            samplingLag = false;
            if (!stores.isAcknowledged(sampledPosition)) {
                recordLag(nowNanos);
            }
        }
    }
}
