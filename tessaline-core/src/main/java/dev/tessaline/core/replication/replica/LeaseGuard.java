package dev.tessaline.core.replication.replica;

import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.time.ClusterClock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends the store's lease on its volume whenever this machine may have been paused with all its clocks. The lease would otherwise
 * outlast the pause, in which the volume may have taken writes on another machine. Such a pause shows as a peer whose time is
 * ahead, or as a step of the local time once that is corrected. A false alarm costs one probe of the disk. Confined to one data loop.
 */
public final class LeaseGuard {
    /** An unnoticed lead and an unnoticed step together stay below the 2 s by which a confirmation outlasts a lease. */
    private static final long TOLERANCE_MILLIS = 500;

    /** The entry of a proxy outlives its process. Dropping one costs a further expiry. */
    private static final int MAX_LEADING_PEER_COUNT = 8192;

    private final ClusterClock clusterClock;
    private final Clock clock;
    private final Runnable expiryListener;

    /** The times in the queries that are ahead, minus the monotonic clock, as of the expiry that each sender has caused. */
    private final Map<NodeId, Long> queryOffsetsMillis = new HashMap<>();

    /** The same for replies. Only those are passed on, or two wrong times could circulate forever. */
    private final Map<NodeId, Long> replyOffsetsMillis = new HashMap<>();

    /** The peer whose reply has caused the last expiry, while that peer is ahead. */
    private @Nullable NodeId leadingPeer;

    /** The advertised time minus the monotonic clock, as of its last step. */
    private long localOffsetMillis;

    private int clockStepCount;
    private int expiryCount;

    LeaseGuard(ClusterClock clusterClock, Clock clock, Runnable expiryListener) {
        this.clusterClock = clusterClock;
        this.clock = clock;
        this.expiryListener = expiryListener;
        localOffsetMillis = clock.getWallTimeMicros() / 1000 - getMonotonicMillis();
    }

    /**
     * Must precede the handling of each batch of replies to queries.
     *
     * @param peerTimeMillis the advertised time of its sender {@code peer}
     */
    public void checkReplyTime(NodeId peer, long peerTimeMillis) {
        if (recordTime(replyOffsetsMillis, peer, peerTimeMillis)) {
            leadingPeer = peer;
            expireLease();
        } else if (leadingPeer != null && !replyOffsetsMillis.containsKey(leadingPeer)) {
            forgetReplyTimes();
        }
    }

    /**
     * Must precede the handling of each batch of queries. A proxy has no node id, so its process id identifies it.
     *
     * @param peerTimeMillis the {@link #getQueryTimeMillis} of its sender {@code peer}, or {@link ClusterClock#NO_PEER_TIME}
     */
    void checkQueryTime(Sender peer, long peerTimeMillis) {
        NodeId id = peer.isProxy() ? new NodeId(peer.getStamp().processId()) : peer.getNodeId();
        if (recordTime(queryOffsetsMillis, id, peerTimeMillis)) {
            expiryListener.run();
        }
    }

    /** Returns the time to send with a query. A replica that was paused with this machine learns of that only from a peer's time. */
    public long getQueryTimeMillis() {
        long localTimeMillis = clusterClock.getAdvertisedTimeMillis();
        Long offsetMillis = leadingPeer == null ? null : replyOffsetsMillis.get(leadingPeer);
        return offsetMillis == null ? localTimeMillis : Math.max(localTimeMillis, getMonotonicMillis() + offsetMillis);
    }

    /** Returns a number that changes whenever a running query may have a reply from under an outdated lease. */
    public int getExpiryCount() {
        return expiryCount;
    }

    /** Ends the lease after a step of the local time, and returns whether {@code peer} is newly ahead. */
    private boolean recordTime(Map<NodeId, Long> offsetsMillis, NodeId peer, long peerTimeMillis) {
        long localTimeMillis = clusterClock.getAdvertisedTimeMillis();
        long monotonicMillis = getMonotonicMillis();
        // Opposite steps since the last call cancel in the offset.
        int stepCount = clusterClock.getStepCount();
        if (hasChanged(localOffsetMillis, localTimeMillis - monotonicMillis) || stepCount != clockStepCount) {
            localOffsetMillis = localTimeMillis - monotonicMillis;
            clockStepCount = stepCount;
            queryOffsetsMillis.clear();
            forgetReplyTimes();
            expireLease();
        }
        if (peerTimeMillis > localTimeMillis + TOLERANCE_MILLIS) {
            Long knownOffsetMillis = offsetsMillis.get(peer);
            if (knownOffsetMillis == null || hasChanged(knownOffsetMillis, peerTimeMillis - monotonicMillis)) {
                if (offsetsMillis.size() == MAX_LEADING_PEER_COUNT) {
                    offsetsMillis.clear();
                }
                offsetsMillis.put(peer, peerTimeMillis - monotonicMillis);
                return true;
            }
        } else if (!offsetsMillis.isEmpty() && peerTimeMillis <= localTimeMillis) {
            offsetsMillis.remove(peer);
        }
        return false;
    }

    /** Each peer that is still ahead then causes another expiry, and its time is passed on. */
    private void forgetReplyTimes() {
        replyOffsetsMillis.clear();
        leadingPeer = null;
    }

    private void expireLease() {
        expiryCount++;
        expiryListener.run();
    }

    private static boolean hasChanged(long earlierOffsetMillis, long offsetMillis) {
        return Math.abs(offsetMillis - earlierOffsetMillis) > TOLERANCE_MILLIS;
    }

    private long getMonotonicMillis() {
        return clock.getTimeNanos() / 1_000_000;
    }
}
