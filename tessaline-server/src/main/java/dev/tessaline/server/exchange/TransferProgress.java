package dev.tessaline.server.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts the records of an export or import. Thread-safe. */
public final class TransferProgress {
    private final long startTimeNanos = System.nanoTime();
    private final LongAdder recordCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final Map<String, Long> skippedCounts = new ConcurrentSkipListMap<>();
    private final List<String> warnings = new ArrayList<>();

    private final Map<String, LongSummaryStatistics> lineNumbersByWarning = new LinkedHashMap<>();

    synchronized void addWarning(String warning) {
        warnings.add("warning: " + warning);
    }

    synchronized void addWarning(long lineNumber, String warning) {
        lineNumbersByWarning
                .computeIfAbsent(warning, _ -> new LongSummaryStatistics())
                .accept(lineNumber);
    }

    /** Returns one message per kind of warning, with its first line and its count. */
    public synchronized List<String> formatWarnings() {
        Stream<String> lineWarnings = lineNumbersByWarning.entrySet().stream().map(entry -> {
            LongSummaryStatistics lines = entry.getValue();
            String others = lines.getCount() == 1 ? "" : " and %d more".formatted(lines.getCount() - 1);
            return "warning: line %d%s: %s".formatted(lines.getMin(), others, entry.getKey());
        });
        return Stream.concat(warnings.stream(), lineWarnings).toList();
    }

    void countRecord(long sizeBytes) {
        recordCount.increment();
        byteCount.add(sizeBytes);
    }

    /** {@code reason} follows the count in the summary. */
    void countSkippedRecord(String reason) {
        skippedCounts.merge(reason, 1L, Long::sum);
    }

    public String formatSummary() {
        double elapsedSeconds = (System.nanoTime() - startTimeNanos) / 1e9;
        String summary = String.format(
                Locale.ROOT, "%,d keys (%,.1f MB) in %.1f s", recordCount.sum(), byteCount.sum() / 1e6, elapsedSeconds);
        return summary
                + skippedCounts.entrySet().stream()
                        .map(entry -> String.format(Locale.ROOT, ", skipped %,d %s", entry.getValue(), entry.getKey()))
                        .collect(Collectors.joining());
    }
}
