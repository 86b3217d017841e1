package dev.tessaline.server.exchange;

import dev.tessaline.server.client.RetryingPipeline;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Stores the records of a JSON Lines file, in file order for each key. Running it again is harmless. */
public final class Importer {
    private Importer() {}

    /** Imports {@code input}. If a line is invalid, the lines before it are stored and no later one is. */
    public static void importRecords(TransferSettings settings, InputStream input, TransferProgress progress)
            throws IOException, InterruptedException {
        var reader = new JsonLinesReader(input);
        ImportTimeFilter timeFilter = ImportTimeFilter.fetchFromCluster(settings, progress);
        try (ParallelPipelines writers = createWriters(settings, progress)) {
            for (ExportedRecord record = readRecord(reader, writers);
                    record != null;
                    record = readRecord(reader, writers)) {
                ExportedRecord filtered = timeFilter.filterRecord(record, reader.getLineNumber());
                if (filtered != null) {
                    writers.submitCommand(filtered.toCommand(), OptionalLong.of(reader.getLineNumber()));
                }
            }
            writers.awaitCompletion();
        }
    }

    /** Returns pipelines for the commands of {@link ExportedRecord#toCommand}. */
    static ParallelPipelines createWriters(TransferSettings settings, TransferProgress progress) {
        return new ParallelPipelines(
                settings, (command, reply) -> countReply(command, reply, progress), ExportedRecord::confirmTicket);
    }

    private static void countReply(List<byte[]> command, @Nullable Object reply, TransferProgress progress) {
        if (reply instanceof Long restoredCount && restoredCount == 0) {
            progress.countSkippedRecord("with a later value in the cluster");
        } else {
            progress.countRecord(
                    RetryingPipeline.estimateSizeBytes(command) - command.get(ExportedRecord.TICKET_INDEX).length);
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
