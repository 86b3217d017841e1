package dev.tessaline.core.replication.routing;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.store.RecordBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The memory for copies of the stores that have their quorum and still wait for a slow replica. Confined to one data loop.
 *
 * <p>Copies are reused. They live long enough to be promoted, so new ones would prolong every young collection while a replica
 * is slow, and then cause a full one. See journal/faults-through-proxies.md.
 */
final class StoreBacklog {
    private static final long MAX_BYTES = 16 << 20;

    /** Holds the whole backlog of 25,000 stores per second, with values of the usual size. */
    private static final long MAX_SPARE_BYTES = 8 << 20;

    private static final int OBJECT_BYTES_PER_COPY = 192;

    private final ArrayDeque<ReplicaRequest> spareCopies = new ArrayDeque<>();
    private long usedBytes;
    private long spareBytes;

    /**
     * Returns null if there is no room for {@code store}. A queue with {@code queueBytes} of backlog may hold as much as is still
     * free, so no replica takes all of it.
     */
    @Nullable
    ReplicaRequest tryCopy(ReplicaRequest store, long queueBytes) {
        if (queueBytes >= MAX_BYTES - usedBytes) {
            return null;
        }
        ReplicaRequest copy = spareCopies.poll();
        if (copy == null) {
            copy = new ReplicaRequest(RequestKind.STORE, new RecordBuffer());
        } else {
            spareBytes -= estimateHeapBytes(copy);
        }
        copy.copyFrom(store);
        usedBytes += copy.estimateTransferBytes();
        return copy;
    }

    /** The caller must no longer use {@code copy}. */
    void releaseCopy(ReplicaRequest copy) {
        usedBytes -= copy.estimateTransferBytes();
        if (spareBytes + estimateHeapBytes(copy) <= MAX_SPARE_BYTES) {
            spareBytes += estimateHeapBytes(copy);
            copy.getRecord().setAbsent();
            spareCopies.push(copy);
        }
    }

    private static int estimateHeapBytes(ReplicaRequest copy) {
        return OBJECT_BYTES_PER_COPY + copy.getRecord().getCapacityBytes();
    }
}
