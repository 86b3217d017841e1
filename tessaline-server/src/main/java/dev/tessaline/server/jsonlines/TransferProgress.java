package dev.tessaline.server.jsonlines;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Counts the records of an export or import. Thread-safe. */
public final class TransferProgress {
    private final long startTimeNanos = System.nanoTime();
    private final LongAdder recordCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder expiredCount = new LongAdder();
    private final LongAdder supersededCount = new LongAdder();

    private final Map<String, LongSummaryStatistics> lineNumbersByWarning = new LinkedHashMap<>();

    synchronized void addWarning(long lineNumber, String warning) {
        lineNumbersByWarning
                .computeIfAbsent(warning, _ -> new LongSummaryStatistics())
                .accept(lineNumber);
    }

    /** Returns one message per kind of warning, with its first line and its count. */
    public synchronized List<String> formatWarnings() {
        return lineNumbersByWarning.entrySet().stream()
                .map(entry -> {
                    LongSummaryStatistics lines = entry.getValue();
                    String others = lines.getCount() == 1 ? "" : " and %d more".formatted(lines.getCount() - 1);
                    return "warning: line %d%s: %s".formatted(lines.getMin(), others, entry.getKey());
                })
                .toList();
    }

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
