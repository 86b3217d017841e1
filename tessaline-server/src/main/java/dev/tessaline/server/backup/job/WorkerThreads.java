package dev.tessaline.server.backup.job;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs blocking steps side by side, on virtual threads. */
final class WorkerThreads {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A step that ends soon after its thread is interrupted. */
    @FunctionalInterface
    interface Step {
        void run() throws InterruptedException;
    }

    private WorkerThreads() {}

    /** Returns when all {@code steps} have ended. It interrupts them if one throws, or once {@code obsolete} holds. */
    static void runAll(List<Step> steps, BooleanSupplier obsolete) throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var outcomes = new ExecutorCompletionService<Step>(executor);
            for (Step step : steps) {
                var _ = outcomes.submit(() -> {
                    step.run();
                    return step;
                });
            }
            try {
                for (int endedCount = 0; endedCount < steps.size() && !obsolete.getAsBoolean(); ) {
                    Future<Step> outcome = outcomes.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    if (outcome != null) {
                        outcome.get();
                        endedCount++;
                    }
                }
            } catch (ExecutionException failure) {
                throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
            } finally {
                executor.shutdownNow();
            }
        }
    }
}
