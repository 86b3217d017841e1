package dev.tessaline.server.jsonlines;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** Counts the records of an export or import. Thread-safe. */
public final class TransferProgress {
    private final long startTimeNanos = System.nanoTime();
    private final LongAdder recordCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder expiredCount = new LongAdder();
    private final LongAdder supersededCount = new LongAdder();

    void countRecord(long sizeBytes) {
        recordCount.increment();
        byteCount.add(sizeBytes);
    }

    void countExpiredRecord() {
        expiredCount.increment();
    }

    void countSupersededRecord() {
        supersededCount.increment();
    }

    public String formatSummary() {
        double elapsedSeconds = (System.nanoTime() - startTimeNanos) / 1e9;
        String summary = String.format(
                Locale.ROOT, "%,d keys (%,.1f MB) in %.1f s", recordCount.sum(), byteCount.sum() / 1e6, elapsedSeconds);
        return summary
                + formatSkipped(expiredCount.sum(), "expired")
                + formatSkipped(supersededCount.sum(), "with a later value in the cluster");
    }

    private static String formatSkipped(long count, String reason) {
        return count == 0 ? "" : String.format(Locale.ROOT, ", skipped %,d %s", count, reason);
    }
}
