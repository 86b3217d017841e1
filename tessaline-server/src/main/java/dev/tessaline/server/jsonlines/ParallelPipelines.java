package dev.tessaline.server.jsonlines;

import dev.tessaline.server.client.RetryingPipeline;
import dev.tessaline.server.client.RetryingPipeline.ReplyHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Spreads single-key commands over several connections, each with its own thread. A key always uses the same
 * connection, so its commands stay in order. Each connection has one batch running and one being filled, which bounds
 * memory. One thread submits the commands.
 */
final class ParallelPipelines implements AutoCloseable {
    private static final int BATCH_BYTES = 256 << 10;

    /** The default eight connections then use half of the requests that a congested data loop admits, and clients keep the rest. */
    private static final int BATCH_COMMAND_COUNT = 128;

    private final List<Worker> workers = new ArrayList<>();
    private final ReplyHandler handler;

    /** Creates the pipelines. {@code handler} is called from several threads. */
    ParallelPipelines(TransferSettings settings, ReplyHandler handler) {
        this.handler = handler;
        for (int index = 0; index < settings.connectionCount(); index++) {
            workers.add(new Worker(settings.createPipeline(index)));
        }
    }

    /** Queues {@code command}, whose first argument is its key. Throws the failure of an earlier command, if any. */
    void submitCommand(List<byte[]> command) throws IOException, InterruptedException {
        workers.get(Math.floorMod(Arrays.hashCode(command.get(1)), workers.size()))
                .addCommand(command);
    }

    /** Returns once every submitted command has succeeded. */
    void awaitCompletion() throws IOException, InterruptedException {
        for (Worker worker : workers) {
            worker.startBatch();
        }
        for (Worker worker : workers) {
            worker.awaitBatch();
        }
    }

    @Override
    public void close() {
        workers.forEach(Worker::close);
    }

    private final class Worker {
        private final ExecutorService executor = Executors.newSingleThreadExecutor();
        private final RetryingPipeline pipeline;
        // A batch has at most one command per key. Otherwise an earlier one that is still running on an abandoned
        // connection could overwrite the retry of the later one.
        private final Map<ByteBuffer, List<byte[]>> commandsByKey = new LinkedHashMap<>();
        private long batchBytes;
        private Future<?> runningBatch = CompletableFuture.completedFuture(0);

        Worker(RetryingPipeline pipeline) {
            this.pipeline = pipeline;
        }

        void addCommand(List<byte[]> command) throws IOException, InterruptedException {
            ByteBuffer key = ByteBuffer.wrap(command.get(1));
            if (commandsByKey.containsKey(key)) {
                startBatch();
            }
            commandsByKey.put(key, command);
            batchBytes += RetryingPipeline.estimateSizeBytes(command);
            if (batchBytes >= BATCH_BYTES || commandsByKey.size() >= BATCH_COMMAND_COUNT) {
                startBatch();
            }
        }

        void startBatch() throws IOException, InterruptedException {
            awaitBatch();
            List<List<byte[]>> commands = List.copyOf(commandsByKey.values());
            commandsByKey.clear();
            batchBytes = 0;
            runningBatch = executor.submit(() -> {
                pipeline.executeCommands(commands, handler);
                return commands.size();
            });
        }

        void awaitBatch() throws IOException, InterruptedException {
            try {
                runningBatch.get();
            } catch (ExecutionException failure) {
                throw new IOException(runningBatch.exceptionNow().getMessage(), failure);
            }
        }

        void close() {
            runningBatch.cancel(true);
            executor.close();
            pipeline.close();
        }
    }
}
