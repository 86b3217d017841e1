package dev.tessaline.server.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.client.RetryingPipeline;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Writes every key of a cluster as JSON Lines, in no particular order. Each record is one linearizable read; the
 * export as a whole is not a snapshot.
 *
 * <p>Each connection takes a range of the ring, scans one page, and returns the rest of the range before it reads the
 * page. So all connections have work even if the keys share one hash tag.
 */
public final class Exporter {
    private static final int SCAN_KEY_COUNT = 4096;

    /** Dozens of such pages at once can keep each other from finishing within the request timeout. */
    private static final int SCANS_PER_HOST = 2;

    private final TransferSettings settings;
    private final TransferProgress progress;

    /** Each write is atomic, so the lines of different threads do not interleave. */
    private final BufferedOutputStream output;

    /** An empty element ends a connection's work. */
    private final BlockingQueue<Optional<Scan>> ranges = new LinkedBlockingQueue<>();

    private final AtomicInteger unfinishedRangeCount;

    /** The scan of {@code range}, which continues at {@code cursor}. */
    private record Scan(TokenRange range, String cursor) {}

    private Exporter(TransferSettings settings, OutputStream output, TransferProgress progress) {
        this.settings = settings;
        this.progress = progress;
        this.output = new BufferedOutputStream(output, 1 << 20);
        int count = Math.min(
                settings.connectionCount(),
                SCANS_PER_HOST * settings.addresses().size());
        unfinishedRangeCount = new AtomicInteger(count);
        for (int index = 0; index < count; index++) {
            var range = new TokenRange(
                    KeyTokens.getSlotRange(KeyTokens.SLOT_COUNT * index / count).first(),
                    KeyTokens.getSlotRange(KeyTokens.SLOT_COUNT * (index + 1) / count - 1)
                            .last());
            // Every release takes a token with its sign bit inverted as the cursor of a slot this far into the ring,
            // and 0 for its start.
            ranges.add(Optional.of(new Scan(range, Long.toUnsignedString(range.first() ^ Long.MIN_VALUE))));
        }
    }

    public static void exportRecords(TransferSettings settings, OutputStream output, TransferProgress progress)
            throws IOException, InterruptedException {
        new Exporter(settings, output, progress).runConnections();
    }

    private void runConnections() throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(settings.connectionCount())) {
            var connections = new ExecutorCompletionService<Integer>(threads);
            for (int index = 0; index < settings.connectionCount(); index++) {
                int connectionIndex = index;
                var _ = connections.submit(() -> exportPages(connectionIndex));
            }
            try {
                for (int index = 0; index < settings.connectionCount(); index++) {
                    var _ = connections.take().get();
                }
            } catch (ExecutionException failure) {
                throw new IOException(Objects.requireNonNull(failure.getCause()).getMessage(), failure);
            } finally {
                var _ = threads.shutdownNow();
            }
        }
        output.flush();
    }

    /** Returns the number of pages. */
    private int exportPages(int connectionIndex) throws IOException, InterruptedException {
        int pageCount = 0;
        try (RetryingPipeline pipeline = settings.createPipeline(connectionIndex)) {
            for (Optional<Scan> scan = ranges.take(); scan.isPresent(); scan = ranges.take()) {
                pipeline.executeCommands(scanPage(pipeline, scan.get()), this::writeRecord);
                pageCount++;
            }
        }
        return pageCount;
    }

    /** Returns the commands that read the next keys of {@code scan}, which ends at the first key beyond its range. */
    private List<List<byte[]>> scanPage(RetryingPipeline pipeline, Scan scan) throws IOException, InterruptedException {
        List<?> page = pipeline.executeListCommand("SCAN", scan.cursor, "COUNT", SCAN_KEY_COUNT);
        String cursor = new String((byte[]) page.get(0), UTF_8);
        List<?> keys = (List<?>) page.get(1);
        List<List<byte[]>> commands = keys.stream()
                .filter(key -> scan.range.contains(KeyTokens.computeToken((byte[]) key)))
                .map(key -> NodeClient.createCommand("GETRECORD", key))
                .toList();
        if (!cursor.equals("0") && commands.size() == keys.size()) {
            ranges.add(Optional.of(new Scan(scan.range, cursor)));
        } else if (unfinishedRangeCount.decrementAndGet() == 0) {
            ranges.addAll(Collections.nCopies(settings.connectionCount(), Optional.empty()));
        }
        return commands;
    }

    /** {@code reply} is null if the key was deleted or has expired since the scan. */
    private void writeRecord(List<byte[]> command, @Nullable Object reply) throws IOException {
        if (reply != null) {
            byte[] line = JsonLineCodec.encodeLine(ExportedRecord.fromReply(command.get(1), reply));
            output.write(line);
            progress.countRecord(line.length);
        }
    }
}
