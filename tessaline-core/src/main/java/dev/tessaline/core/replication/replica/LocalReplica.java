package dev.tessaline.core.replication.replica;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.StateCache;

/** What a coordinator needs of the replica in its own process. Confined to one data loop. */
public interface LocalReplica {
    LeaseGuard getLeaseGuard();

    StateCache getStateCache();

    /** Runs the requests of {@code batch}, which is not used after the call. Replies may be passed on before it returns. */
    void serveBatch(RequestBatch batch, ReplyReceiver receiver);

    /** Takes ownership of {@code scan}. */
    void serveScan(ReplicaRequest scan, ReplyReceiver receiver);
}
