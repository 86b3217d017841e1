package dev.tessaline.core.replication.replica;

import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.time.ClusterClock;
import java.util.HashMap;
import java.util.Map;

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

    /** The times of the peers that are ahead, minus the monotonic clock, as of the expiry that each has caused. */
    private final Map<NodeId, Long> leadingOffsetsMillis = new HashMap<>();

    /** The advertised time minus the monotonic clock, as of its last step. */
    private long localOffsetMillis;

    private int expiryCount;

    LeaseGuard(ClusterClock clusterClock, Clock clock, Runnable expiryListener) {
        this.clusterClock = clusterClock;
        this.clock = clock;
        this.expiryListener = expiryListener;
        localOffsetMillis = clock.getWallTimeMicros() / 1000 - getMonotonicMillis();
    }

    /**
     * Must precede the handling of each batch of queries or of their replies.
     *
     * @param peerTimeMillis the advertised time of its sender {@code peer}, or {@link ClusterClock#NO_PEER_TIME}
     */
    public void checkTime(NodeId peer, long peerTimeMillis) {
        long localTimeMillis = clusterClock.getAdvertisedTimeMillis();
        long monotonicMillis = getMonotonicMillis();
        if (hasChanged(localOffsetMillis, localTimeMillis - monotonicMillis)) {
            localOffsetMillis = localTimeMillis - monotonicMillis;
            expireLease();
        }
        if (peerTimeMillis > localTimeMillis + TOLERANCE_MILLIS) {
            Long knownOffsetMillis = leadingOffsetsMillis.get(peer);
            if (knownOffsetMillis == null || hasChanged(knownOffsetMillis, peerTimeMillis - monotonicMillis)) {
                if (leadingOffsetsMillis.size() == MAX_LEADING_PEER_COUNT) {
                    leadingOffsetsMillis.clear();
                }
                leadingOffsetsMillis.put(peer, peerTimeMillis - monotonicMillis);
                expireLease();
            }
        } else if (!leadingOffsetsMillis.isEmpty() && peerTimeMillis <= localTimeMillis) {
            leadingOffsetsMillis.remove(peer);
        }
    }

    /** Like the other {@code checkTime}. A proxy has no node id, so its process id identifies it. */
    void checkTime(Sender peer, long peerTimeMillis) {
        checkTime(peer.isProxy() ? new NodeId(peer.getStamp().processId()) : peer.getNodeId(), peerTimeMillis);
    }

    /** Returns a number that changes with each expiry. A query that overlaps one may have a reply from under an outdated lease. */
    public int getExpiryCount() {
        return expiryCount;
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
