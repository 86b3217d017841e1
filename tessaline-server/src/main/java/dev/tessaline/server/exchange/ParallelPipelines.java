package dev.tessaline.server.exchange;

import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.RetryingPipeline;
import dev.tessaline.server.client.RetryingPipeline.ReplyHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Spreads single-key commands over several connections, each with its own thread. A key always uses the same
 * connection, so its commands stay in order. Each connection has one batch running, one queued and one being filled,
 * which bounds memory. One thread submits the commands.
 */
final class ParallelPipelines implements AutoCloseable {
    private static final int BATCH_BYTES = 256 << 10;

    private final List<Worker> workers = new ArrayList<>();
    private final ReplyHandler handler;
    private final RepetitionRule repetitionRule;

    /** Returns the command to run instead of accepting a reply, if any. */
    @FunctionalInterface
    interface RepetitionRule {
        Optional<List<byte[]>> findRepetition(List<byte[]> command, @Nullable Object reply);
    }

    /** A command, and the input line that its failure names. */
    private record Submission(List<byte[]> command, OptionalLong lineNumber) {}

    /** Creates the pipelines. {@code handler} is called from several threads. */
    ParallelPipelines(TransferSettings settings, ReplyHandler handler, RepetitionRule repetitionRule) {
        this.handler = handler;
        this.repetitionRule = repetitionRule;
        for (int index = 0; index < settings.connectionCount(); index++) {
            workers.add(new Worker(settings.createPipeline(index)));
        }
    }

    /** Queues {@code command}, whose first argument is its key. Throws the failure of an earlier command, if any. */
    void submitCommand(List<byte[]> command, OptionalLong lineNumber) throws IOException, InterruptedException {
        workers.get(Math.floorMod(Arrays.hashCode(command.get(1)), workers.size()))
                .addCommand(new Submission(command, lineNumber));
    }

    /** Returns once every submitted command has succeeded. */
    void awaitCompletion() throws IOException, InterruptedException {
        for (Worker worker : workers) {
            worker.startBatch();
        }
        for (Worker worker : workers) {
            worker.awaitBatches(0);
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
        private final Map<ByteBuffer, Submission> commandsByKey = new LinkedHashMap<>();
        private long batchBytes;
        private final Deque<Future<?>> startedBatches = new ArrayDeque<>();

        Worker(RetryingPipeline pipeline) {
            this.pipeline = pipeline;
        }

        void addCommand(Submission submission) throws IOException, InterruptedException {
            List<byte[]> command = submission.command;
            ByteBuffer key = ByteBuffer.wrap(command.get(1));
            if (commandsByKey.containsKey(key)) {
                startBatch();
            }
            commandsByKey.put(key, submission);
            batchBytes += RetryingPipeline.estimateSizeBytes(command);
            if (batchBytes >= BATCH_BYTES) {
                startBatch();
            }
        }

        void startBatch() throws IOException, InterruptedException {
            // Without a queued batch, this connection would be idle while the submitting thread waits for another.
            awaitBatches(batchBytes < 2L * BATCH_BYTES ? 1 : 0);
            Future<?> previousBatch = startedBatches.peekLast();
            Deque<Submission> unanswered = new ArrayDeque<>(commandsByKey.values());
            commandsByKey.clear();
            batchBytes = 0;
            startedBatches.add(executor.submit(() -> {
                if (previousBatch != null) {
                    // This throws if that batch has failed.
                    var _ = previousBatch.get();
                }
                return runBatch(unanswered);
            }));
        }

        private int runBatch(Deque<Submission> unanswered) throws IOException, InterruptedException {
            int commandCount = unanswered.size();
            while (!unanswered.isEmpty()) {
                sendCommands(unanswered);
            }
            return commandCount;
        }

        private void sendCommands(Deque<Submission> unanswered) throws IOException, InterruptedException {
            List<List<byte[]>> commands =
                    unanswered.stream().map(Submission::command).toList();
            try {
                pipeline.executeCommands(
                        commands,
                        (command, reply) -> {
                            OptionalLong lineNumber = unanswered.removeFirst().lineNumber;
                            Optional<List<byte[]>> repetition = repetitionRule.findRepetition(command, reply);
                            if (repetition.isPresent()) {
                                unanswered.addLast(new Submission(repetition.get(), lineNumber));
                            } else {
                                handler.handleReply(command, reply);
                            }
                        },
                        ExportedRecord::isPurgedTicket);
            } catch (ClientException failure) {
                OptionalLong lineNumber = unanswered.getFirst().lineNumber;
                if (lineNumber.isEmpty()) {
                    throw failure;
                }
                throw new IOException(
                        "line %d: %s; the lines near it may or may not be stored"
                                .formatted(lineNumber.getAsLong(), failure.getMessage()),
                        failure);
            }
        }

        void awaitBatches(int maxRemainingCount) throws IOException, InterruptedException {
            while (startedBatches.size() > maxRemainingCount) {
                try {
                    var _ = startedBatches.getFirst().get();
                } catch (ExecutionException failure) {
                    throw new IOException(
                            startedBatches.getFirst().exceptionNow().getMessage(), failure);
                }
                var _ = startedBatches.removeFirst();
            }
        }

        void close() {
            startedBatches.reversed().forEach(batch -> batch.cancel(true));
            executor.close();
            pipeline.close();
        }
    }
}
