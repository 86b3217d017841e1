package dev.tessaline.core.replication.context;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.time.ClusterClock;

/** The thread-safe parts of a node that the coordinators and replicas of all its data loops share. */
public record ReplicationContext(
        ReplicationSettings settings,
        LocalProcess localProcess,
        ClusterView cluster,
        ClusterClock clusterClock,
        PublishedRanges ranges,
        PurgeFence purgeFence,
        LoadFence loadFence,
        ReservationFence reservationFence,
        RequestHealth health,
        RecentReports recentReports) {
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
                purgeFence,
                loadFence,
                reservationFence,
                health,
                new RecentReports());
    }
}
