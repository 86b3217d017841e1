package dev.tessaline.core.replication.replica;

import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;

/**
 * Keeps a proxy from giving a key a version or a promise far in the future, which no later write could lower. Confined
 * to one data loop.
 *
 * <p>A timestamp may reach the limit on event times. Beyond that it may only just exceed what the replica already has,
 * so that a key which wrong clocks have left in the future stays writable.
 */
final class TimestampLimit {
    /** Exceeds the skew between coordinators, and the lead by which one ballot outbids another. */
    private static final long MARGIN_MICROS = 10_000_000;

    private final ReplicationContext context;
    private final RecordStore store;
    private final long maxLeadMicros;
    private final RecordBuffer present = new RecordBuffer();

    TimestampLimit(ReplicationContext context, RecordStore store) {
        this.context = context;
        this.store = store;
        this.maxLeadMicros = context.settings().maxEventTimeLead().toMillis() * 1000 + MARGIN_MICROS;
    }

    boolean isExceededBy(RecordBuffer record, long nowMillis) {
        long timestampMicros = getHighestMicros(record);
        return timestampMicros > nowMillis * 1000 + maxLeadMicros
                && timestampMicros - MARGIN_MICROS > findPresentMicros(record);
    }

    /** The query that precedes such a store has brought the key's header into memory. */
    private long findPresentMicros(RecordBuffer key) {
        present.copyKey(key);
        return Math.max(
                store.tryRead(present, 0) && !present.isAbsent() ? getHighestMicros(present) : 0,
                context.purgeFence().getReplicatedRound(key.getToken()));
    }

    private static long getHighestMicros(RecordBuffer record) {
        return Math.max(record.getTimestampMicros(), record.getPromise().timestampMicros());
    }
}
