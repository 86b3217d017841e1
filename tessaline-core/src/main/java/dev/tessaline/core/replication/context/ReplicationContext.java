package dev.tessaline.core.replication.context;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.time.ClusterClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe parts of a process that the coordinators and replicas of all its data loops share.
 *
 * @param fences null in a proxy, which has no replica
 */
public record ReplicationContext(
        ReplicationSettings settings,
        LocalProcess localProcess,
        ClusterView cluster,
        ClusterClock clusterClock,
        PublishedRanges ranges,
        @Nullable Fences fences,
        RequestHealth health,
        RecentReports recentReports) {
    /** What a replica checks requests against. */
    public record Fences(PurgeFence purge, LoadFence load, ReservationFence reservation) {}

    public ReplicationContext(
            ReplicationSettings settings,
            LocalProcess localProcess,
            ClusterView cluster,
            ClusterClock clusterClock,
            PublishedRanges ranges,
            PurgeFence purgeFence,
            LoadFence loadFence,
            ReservationFence reservationFence,
            RequestHealth health) {
        this(
                settings,
                localProcess,
                cluster,
                clusterClock,
                ranges,
                new Fences(purgeFence, loadFence, reservationFence),
                health,
                new RecentReports());
    }

    public static ReplicationContext createForProxy(
            ReplicationSettings settings,
            LocalProcess localProcess,
            ClusterView cluster,
            ClusterClock clusterClock,
            RequestHealth health) {
        return new ReplicationContext(
                settings,
                localProcess,
                cluster,
                clusterClock,
                new PublishedRanges(),
                null,
                health,
                new RecentReports());
    }

    public PurgeFence purgeFence() {
        return Objects.requireNonNull(fences).purge;
    }

    public LoadFence loadFence() {
        return Objects.requireNonNull(fences).load;
    }

    public ReservationFence reservationFence() {
        return Objects.requireNonNull(fences).reservation;
    }
}
