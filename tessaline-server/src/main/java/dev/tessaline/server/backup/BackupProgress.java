package dev.tessaline.server.backup;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** Counts the records of an export or import. Thread-safe. */
public final class BackupProgress {
    private final long startTimeNanos = System.nanoTime();
    private final LongAdder recordCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder expiredCount = new LongAdder();

    void countRecord(long sizeBytes) {
        recordCount.increment();
        byteCount.add(sizeBytes);
    }

    void countExpiredRecord() {
        expiredCount.increment();
    }

    public String formatSummary() {
        double elapsedSeconds = (System.nanoTime() - startTimeNanos) / 1e9;
        String summary = String.format(
                Locale.ROOT, "%,d keys (%,.1f MB) in %.1f s", recordCount.sum(), byteCount.sum() / 1e6, elapsedSeconds);
        return expiredCount.sum() == 0 ? summary : summary + ", skipped " + expiredCount.sum() + " expired";
    }
}
