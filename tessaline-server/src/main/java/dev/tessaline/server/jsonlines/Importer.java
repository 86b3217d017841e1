package dev.tessaline.server.jsonlines;

import dev.tessaline.server.client.RetryingPipeline;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Stores the records of a JSON Lines file, in file order for each key. Running it again is harmless. */
public final class Importer {
    /** Recent reports wait about 3 s. The input that is read meanwhile ages too, so an export of a live cluster passes this much per wait. */
    private static final int READ_AHEAD_BYTES = 64 << 20;

    private Importer() {}

    /** Imports {@code input}. If a line is invalid, the lines before it are stored and no later one is. */
    public static void importRecords(TransferSettings settings, InputStream input, TransferProgress progress)
            throws IOException, InterruptedException {
        try (var bufferedInput = new ReadAheadStream(input, READ_AHEAD_BYTES)) {
            storeRecords(settings, new JsonLinesReader(bufferedInput), progress);
        }
    }

    private static void storeRecords(TransferSettings settings, JsonLinesReader reader, TransferProgress progress)
            throws IOException, InterruptedException {
        ImportTimeFilter timeFilter = ImportTimeFilter.fetchFromCluster(settings, progress);
        try (ParallelPipelines writers = new ParallelPipelines(
                settings,
                (command, reply) -> countReply(command, reply, progress),
                ExportedRecord::confirmReservation)) {
            for (ExportedRecord record = readRecord(reader, writers);
                    record != null;
                    record = readRecord(reader, writers)) {
                ExportedRecord filtered = timeFilter.filterRecord(record, reader.getLineNumber());
                if (filtered != null) {
                    timeFilter.awaitEventTime(record);
                    writers.submitCommand(filtered.toCommand(), OptionalLong.of(reader.getLineNumber()));
                }
            }
            writers.awaitCompletion();
        }
    }

    private static void countReply(List<byte[]> command, @Nullable Object reply, TransferProgress progress) {
        if (reply instanceof Long restoredCount && restoredCount == 0) {
            progress.countSupersededRecord();
        } else {
            progress.countRecord(
                    RetryingPipeline.estimateSizeBytes(command) - command.get(ExportedRecord.RESERVATION_INDEX).length);
        }
    }

    private static @Nullable ExportedRecord readRecord(JsonLinesReader reader, ParallelPipelines writers)
            throws IOException, InterruptedException {
        try {
            return reader.readRecord();
        } catch (IOException failure) {
            writers.awaitCompletion();
            throw failure;
        }
    }
}
