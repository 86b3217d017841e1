package dev.tessaline.server.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.client.RetryingPipeline;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares the times of imported records with the cluster's time, so that this machine's clock does not matter. */
final class ImportTimeFilter {
    private final long startMillis;
    private final long startNanos = System.nanoTime();
    private final long maxLeadMillis;
    private final TransferProgress progress;

    ImportTimeFilter(long nowMillis, long maxLeadMillis, TransferProgress progress) {
        this.startMillis = nowMillis;
        this.maxLeadMillis = maxLeadMillis;
        this.progress = progress;
    }

    static ImportTimeFilter fetchFromCluster(TransferSettings settings, TransferProgress progress)
            throws IOException, InterruptedException {
        try (RetryingPipeline pipeline = settings.createPipeline(0)) {
            List<?> time = pipeline.executeListCommand("TIME");
            List<?> setting = pipeline.executeListCommand("CONFIG", "GET", "max-event-time-lead-ms");
            return new ImportTimeFilter(
                    parseNumber(time.get(0)) * 1000 + parseNumber(time.get(1)) / 1000,
                    parseNumber(setting.get(1)),
                    progress);
        }
    }

    /** Returns what to store for {@code record}, or null if it has expired. */
    @Nullable
    ExportedRecord filterRecord(ExportedRecord record, long lineNumber) {
        long nowMillis = getTimeMillis();
        if (record.isExpired(nowMillis)) {
            progress.countSkippedRecord("expired");
            return null;
        }
        // The commands accept such times, so an export can contain them, and must import.
        if (ExportedRecord.looksLikeSeconds(record.eventTimeMillis())) {
            progress.addWarning(lineNumber, "event_time_ms looks like seconds, but was stored as milliseconds");
        }
        if (ExportedRecord.looksLikeMicroseconds(record.expiresAtMillis())) {
            progress.addWarning(lineNumber, "expires_at_ms looks like microseconds, but was stored as milliseconds");
        }
        if (record.eventTimeMillis() <= nowMillis + maxLeadMillis) {
            return record;
        }
        progress.addWarning(
                lineNumber,
                "event_time_ms is further ahead than --max-event-time-lead-ms allows, so it was lowered to the present time");
        return record.withEventTime(nowMillis);
    }

    long getTimeMillis() {
        return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private static long parseNumber(Object reply) {
        return Long.parseLong(new String((byte[]) reply, UTF_8));
    }
}
