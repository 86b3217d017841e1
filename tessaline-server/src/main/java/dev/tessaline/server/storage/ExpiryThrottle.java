package dev.tessaline.server.storage;

import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;

/**
 * Limits the writes of short-lived records to the rate of purges, while those run but have fallen behind. A write needs the two
 * fastest replicas and a purge all three, so no share of one replica's queue lets purges keep up. See journal/purge-rate.md.
 * Confined to the commit thread, except for {@link #reportBacklog}.
 */
final class ExpiryThrottle {
    /** A record that is due later is usually overwritten first. */
    private static final long MAX_LIFETIME_MILLIS = Duration.ofMinutes(10).toMillis();

    private static final long BACKLOG_VALIDITY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double AVERAGING_SECONDS = 5;

    /** The remainder reduces the backlog. */
    private static final double WRITES_PER_PURGE = 0.8;

    /** A slow replica delays all purges, and must not stop the writes. */
    private static final double MIN_WRITES_PER_SECOND = 10_000;

    private static final double MAX_CREDIT_SECONDS = 1;

    private final RecordBuffer record = new RecordBuffer();
    private volatile long backlogEndNanos;
    private long lastUpdateNanos;
    private double purgesPerSecond;
    private double creditCount;

    ExpiryThrottle(long nowNanos) {
        backlogEndNanos = nowNanos;
        lastUpdateNanos = nowNanos;
    }

    void reportBacklog(long nowNanos) {
        backlogEndNanos = nowNanos + BACKLOG_VALIDITY_NANOS;
    }

    void recordPurges(int keyCount, long nowNanos) {
        advanceTime(nowNanos);
        purgesPerSecond += keyCount / AVERAGING_SECONDS;
    }

    /** Returns false if the write of {@code records} must wait. */
    boolean tryAdmit(PackedRecords records, long nowNanos) {
        if (nowNanos - backlogEndNanos >= 0) {
            return true;
        }
        advanceTime(nowNanos);
        int count = countShortLivedRecords(records);
        if (count > 0 && creditCount < 0) {
            return false;
        }
        creditCount -= count;
        return true;
    }

    private void advanceTime(long nowNanos) {
        double seconds = (nowNanos - lastUpdateNanos) / 1e9;
        lastUpdateNanos = nowNanos;
        purgesPerSecond *= Math.exp(-seconds / AVERAGING_SECONDS);
        double writesPerSecond = Math.max(MIN_WRITES_PER_SECOND, WRITES_PER_PURGE * purgesPerSecond);
        creditCount = Math.min(creditCount + seconds * writesPerSecond, MAX_CREDIT_SECONDS * writesPerSecond);
    }

    private int countShortLivedRecords(PackedRecords records) {
        int count = 0;
        for (int offset = 0; offset < records.getSizeBytes(); offset = records.getNextOffset(offset)) {
            var _ = records.readHeader(offset, record);
            long dueMillis = RecordHeader.computePurgeDueMillis(
                    record.getVersion(), record.isTombstone(), record.getExpiresAtMillis());
            count += !record.isPlaceholder() && dueMillis < record.getTimestampMicros() / 1000 + MAX_LIFETIME_MILLIS
                    ? 1
                    : 0;
        }
        return count;
    }
}
