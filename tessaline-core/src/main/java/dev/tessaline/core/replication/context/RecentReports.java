package dev.tessaline.core.replication.context;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers some of the reports that were the latest record of their key on this replica. Without it, a read of a key that gets
 * reports continuously would find each one superseded before it could confirm it. An entry holds only under the range state in which
 * it was added. Thread-safe.
 */
public final class RecentReports {
    private static final int CAPACITY = 1 << 14;

    /** A direct-mapped cache, which the first report allocates. A race between two allocations only loses entries. */
    private volatile @Nullable AtomicLongArray fingerprints;

    public void addReport(RecordBuffer report, ReplicaState state) {
        AtomicLongArray table = fingerprints;
        if (table == null) {
            table = new AtomicLongArray(CAPACITY);
            fingerprints = table;
        }
        long hash = hashReport(report);
        table.setOpaque(getIndex(hash), computeFingerprint(hash, state));
    }

    /** Returns true only if the version of {@code report} was added for its key under {@code state}. */
    public boolean containsReport(RecordBuffer report, ReplicaState state) {
        AtomicLongArray table = fingerprints;
        long hash = hashReport(report);
        return table != null && table.getOpaque(getIndex(hash)) == computeFingerprint(hash, state);
    }

    private static long hashReport(RecordBuffer report) {
        long keyHash = RecordHeader.HASHER.hashBytesToLong(report.getKeyBytes(), 0, report.getKeyLength());
        return RecordHeader.HASHER.hashLongLongLongToLong(keyHash, report.getTimestampMicros(), report.getWriteId());
    }

    private static int getIndex(long hash) {
        return (int) hash & (CAPACITY - 1);
    }

    /** A published state is one instance until it changes. */
    private static long computeFingerprint(long hash, ReplicaState state) {
        return hash ^ System.identityHashCode(state);
    }
}
