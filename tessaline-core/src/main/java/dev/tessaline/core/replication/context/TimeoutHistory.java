package dev.tessaline.core.replication.context;

import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which sets of replicas have lately failed to form a quorum. One rule for every queue before a request rests on it: waiting is
 * free while the work ahead on the same replicas succeeds, and otherwise counts towards the timeout. The data loops share it, because
 * they share the client buffers. It costs one volatile read per round while nothing times out. Thread-safe.
 */
public final class TimeoutHistory {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final Map<Phase, Outage> outages = new ConcurrentHashMap<>();

    /** The latest outage of any replicas, or null if none is recent. */
    private volatile @Nullable Outage latest;

    /** The latest outage of replicas of which two were UP. Until the verdicts catch up, others may have failed too. */
    private volatile @Nullable Outage unexplained;

    /** The queries or the stores of some owners. No owners stand for all replicas. */
    private record Phase(boolean store, List<NodeId> owners) {}

    /**
     * A series of timeouts.
     *
     * @param expiryNanos when the series stops counting unless another timeout follows
     * @param refused whether an owner refused the request, so that a success on another of its ranges proves nothing
     * @param ended whether a quorum has followed the last timeout
     */
    private record Outage(long startNanos, long lastTimeoutNanos, long expiryNanos, boolean refused, boolean ended) {
        static final Outage NONE = new Outage(0, 0, 0, false, true);

        Outage end() {
            return new Outage(startNanos, lastTimeoutNanos, expiryNanos, refused, true);
        }

        Outage continueFrom(@Nullable Outage earlier) {
            boolean continues = earlier != null
                    && !earlier.ended
                    && startNanos - earlier.expiryNanos < 0
                    && earlier.startNanos - startNanos < 0;
            return continues
                    ? new Outage(
                            Objects.requireNonNull(earlier).startNanos, lastTimeoutNanos, expiryNanos, refused, false)
                    : this;
        }

        /** A request that was read after the last timeout of an ended series may have been sent after it too. */
        long getOverlapNanos(long sinceNanos, long readNanos, long nowNanos) {
            boolean applies = ended ? refused && lastTimeoutNanos - readNanos > 0 : nowNanos - expiryNanos < 0;
            return applies ? Math.max(0, Math.min(nowNanos - sinceNanos, nowNanos - startNanos)) : 0;
        }
    }

    /** A round that found no quorum. {@code explained} tells whether fewer than two of its owners are UP. */
    public record Timeout(boolean store, List<NodeId> owners, long startNanos, boolean refused, boolean explained) {}

    /** Returns whether any timeout is recent. Only then do the other methods need to be called, except for {@link #recordTimeout}. */
    public boolean isActive(long nowNanos) {
        Outage outage = latest;
        if (outage != null && nowNanos - outage.expiryNanos >= 0) {
            clearIfLatest(outage);
        }
        return latest != null;
    }

    public synchronized void recordTimeout(Timeout timeout, long nowNanos, long retentionNanos) {
        var outage = new Outage(timeout.startNanos, nowNanos, nowNanos + retentionNanos, timeout.refused, false);
        if (outages.size() >= MAX_ENTRY_COUNT) {
            outages.clear();
        }
        for (List<NodeId> owners : List.of(timeout.owners, List.<NodeId>of())) {
            outages.compute(new Phase(timeout.store, owners), (_, earlier) -> outage.continueFrom(earlier));
        }
        latest = outage.continueFrom(latest);
        if (!timeout.explained) {
            unexplained = outage.continueFrom(unexplained);
        }
    }

    public void recordQuorum(boolean store, List<NodeId> owners) {
        endOutage(new Phase(store, owners));
        endOutage(new Phase(store, List.of()));
    }

    /**
     * Returns the part of a wait from {@code sinceNanos} that counts for a request to {@code owners}.
     *
     * @param explained whether fewer than two of them are UP
     * @param readNanos when the request was read, which is after {@code sinceNanos} if it may have waited in the socket
     * @param pipelineWaitNanos the wait until the last timeout of an earlier request of the same client
     */
    public long getCountedWaitNanos(
            List<NodeId> owners,
            boolean explained,
            boolean write,
            long sinceNanos,
            long readNanos,
            long nowNanos,
            long pipelineWaitNanos) {
        Outage queries = outages.get(new Phase(false, owners));
        Outage stores = outages.get(new Phase(true, owners));
        if (queries == null && stores == null) {
            Outage other = explained ? latest : unexplained;
            return other == null || other.lastTimeoutNanos - sinceNanos <= 0
                    ? 0
                    : other.getOverlapNanos(sinceNanos, readNanos, nowNanos);
        }
        long storeNanos =
                Objects.requireNonNullElse(stores, Outage.NONE).getOverlapNanos(sinceNanos, readNanos, nowNanos);
        long queryNanos =
                Objects.requireNonNullElse(queries, Outage.NONE).getOverlapNanos(sinceNanos, readNanos, nowNanos);
        // A read seldom stores, so failing stores concern it only behind a timeout of its own client.
        long outageNanos = Math.max(queryNanos, write ? storeNanos : Math.min(storeNanos, pipelineWaitNanos));
        // The client's earlier requests may have timed out without a round, as they do while cluster time is unknown.
        return queryNanos > 0 || (write && storeNanos > 0) ? Math.max(outageNanos, pipelineWaitNanos) : outageNanos;
    }

    /** Like the other method, for a request whose key is still unknown. Its wait counts while no query, or no store, succeeds at all. */
    public long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        return Stream.of(false, true)
                .map(store -> outages.getOrDefault(new Phase(store, List.of()), Outage.NONE))
                .mapToLong(outage -> outage.ended ? 0 : outage.getOverlapNanos(sinceNanos, sinceNanos, nowNanos))
                .max()
                .orElseThrow();
    }

    private void endOutage(Phase phase) {
        Outage outage = outages.get(phase);
        if (outage == null && outages.size() < MAX_ENTRY_COUNT) {
            outages.putIfAbsent(phase, Outage.NONE);
        } else if (outage != null && !outage.ended) {
            outages.replace(phase, outage, outage.end());
        }
    }

    private synchronized void clearIfLatest(Outage expired) {
        if (expired.equals(latest)) {
            latest = null;
            unexplained = null;
            outages.clear();
        }
    }
}
