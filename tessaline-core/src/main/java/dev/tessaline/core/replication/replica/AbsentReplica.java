package dev.tessaline.core.replication.replica;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.time.ClusterClock;

/**
 * The local replica of a proxy. No route leads to it, because a proxy is no member. Its {@link LeaseGuard} has no
 * lease, but still makes the coordinator repeat the queries that overlap a pause.
 */
public final class AbsentReplica implements LocalReplica {
    private final StateCache stateCache = new StateCache();
    private final LeaseGuard leaseGuard;

    public AbsentReplica(ClusterClock clusterClock, Clock clock) {
        leaseGuard = new LeaseGuard(clusterClock, clock, () -> {});
    }

    @Override
    public LeaseGuard getLeaseGuard() {
        return leaseGuard;
    }

    @Override
    public StateCache getStateCache() {
        return stateCache;
    }

    @Override
    public void serveBatch(RequestBatch batch, ReplyReceiver receiver) {
        throw new IllegalStateException("a proxy has no replica for a batch of kind " + batch.getKind());
    }

    @Override
    public void serveScan(ReplicaRequest scan, ReplyReceiver receiver) {
        throw new IllegalStateException("a proxy has no replica for a scan");
    }
}
