package dev.tessaline.server.jsonlines;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.client.RetryingPipeline;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalLong;

/**
 * Writes every key of a cluster as JSON Lines, in no particular order. Each record is one linearizable read; the
 * export as a whole is not a snapshot.
 */
public final class Exporter {
    private static final String INITIAL_CURSOR = "0";
    private static final int SCAN_KEY_COUNT = 4096;

    private Exporter() {}

    public static void exportRecords(TransferSettings settings, OutputStream output, TransferProgress progress)
            throws IOException, InterruptedException {
        // Each write to a BufferedOutputStream is atomic, so the lines of different threads do not interleave.
        OutputStream bufferedOutput = new BufferedOutputStream(output, 1 << 20);
        RetryingPipeline.ReplyHandler recordWriter = (command, reply) -> {
            // The reply is null if the key was deleted or expired after the scan.
            if (reply != null) {
                byte[] line = JsonLineCodec.encodeLine(ExportedRecord.fromReply(command.get(1), reply));
                bufferedOutput.write(line);
                progress.countRecord(line.length);
            }
        };
        try (RetryingPipeline scanner = settings.createPipeline(0);
                ParallelPipelines readers = new ParallelPipelines(settings, recordWriter)) {
            String cursor = INITIAL_CURSOR;
            do {
                List<?> page = scanner.executeListCommand("SCAN", cursor, "COUNT", SCAN_KEY_COUNT);
                cursor = new String((byte[]) page.get(0), UTF_8);
                for (Object key : (List<?>) page.get(1)) {
                    readers.submitCommand(NodeClient.createCommand("GETRECORD", key), OptionalLong.empty());
                }
            } while (!cursor.equals(INITIAL_CURSOR));
            readers.awaitCompletion();
        }
        bufferedOutput.flush();
    }
}
