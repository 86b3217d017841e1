package dev.tessaline.server.jsonlines;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.server.client.RetryingPipeline;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares the times of imported records with the cluster's time, so that this machine's clock does not matter. */
final class ImportTimeFilter {
    /** Leaves a margin for the difference between this estimate of the time and a node's. */
    private static final long MIN_REPORT_AGE_MILLIS = JobWriter.MAX_BACKDATING.toMillis();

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

    /**
     * Waits until a value without an event time counts as written no earlier than the start of the import. A report of the last
     * seconds waits too, so that no SET has to read its reservation. An event time in the future is not awaited.
     */
    void awaitEventTime(ExportedRecord record) throws InterruptedException {
        long ageMillis = getTimeMillis()
                - (record.eventTimeMillis() == ExportedRecord.ABSENT ? startMillis : record.eventTimeMillis());
        if (-ClusterClock.TOLERANCE.toMillis() <= ageMillis && ageMillis < MIN_REPORT_AGE_MILLIS) {
            Thread.sleep(MIN_REPORT_AGE_MILLIS - ageMillis);
        }
    }

    /** Returns what to store for {@code record}, or null if it has expired. */
    @Nullable
    ExportedRecord filterRecord(ExportedRecord record, long lineNumber) {
        long nowMillis = getTimeMillis();
        if (record.isExpired(nowMillis)) {
            progress.countExpiredRecord();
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

    private long getTimeMillis() {
        return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private static long parseNumber(Object reply) {
        return Long.parseLong(new String((byte[]) reply, UTF_8));
    }
}
