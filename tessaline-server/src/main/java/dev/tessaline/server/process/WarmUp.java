package dev.tessaline.server.process;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.system.CLibrary;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the JVM compile the request path before clients depend on it. Interpreted code is so slow that a new process
 * which takes its share of a busy cluster's load delays requests by hundreds of milliseconds. Thread-safe.
 *
 * <p>Synthetic requests must not touch real data, so they go to a throwaway {@link Target}, which runs the same classes over
 * real sockets. The compiler discards its code when a branch runs for the first time, so the target also goes through faults.
 * See journal/tail-latency.md.
 */
final class WarmUp implements Closeable {
    private static final Duration PEER_CONNECTION_DELAY = Duration.ofMillis(300);
    static final Duration STEP_DURATION = Duration.ofMillis(500);

    private final Target target;
    private final Duration maxDuration;
    private final EventLog log;
    private @Nullable CompletableFuture<?> completion;
    private volatile boolean cancelled;

    /** What receives the synthetic requests. It is called on the warm-up thread. */
    interface Target {
        /**
         * Starts the servers and returns a client for them. It adds both to {@code resources}.
         *
         * @param failureHandler receives what a task of an event loop throws
         */
        WarmUpClient start(ResourceScope resources, Consumer<Throwable> failureHandler)
                throws IOException, InterruptedException;

        /** Injects the faults of {@code step}, which counts from 1. */
        void beginStep(int step) throws IOException;

        /** Returns whether the warm-up is complete. */
        boolean endStep() throws IOException;
    }

    WarmUp(Target target, Duration maxDuration, EventLog log) {
        this.target = target;
        this.maxDuration = maxDuration;
        this.log = log;
    }

    /** Starts the warm-up in the background, once. The result completes when it has succeeded or failed. */
    CompletionStage<?> start() {
        return startAfter(Duration.ZERO, () -> true);
    }

    /** Like {@link #start}, but skips the warm-up unless {@code hasTraffic} holds once the peers have had time to connect. */
    void startIfBusy(BooleanSupplier hasTraffic) {
        var _ = startAfter(PEER_CONNECTION_DELAY, hasTraffic);
    }

    synchronized boolean isRunning() {
        return completion != null && !completion.isDone();
    }

    Optional<Problem> findProblem(String nodeName) {
        return isRunning()
                ? Optional.of(new Problem(ProblemKind.WARMING_UP, nodeName, nodeName + " is warming up", null))
                : Optional.empty();
    }

    @Override
    public void close() {
        cancelled = true;
        start().toCompletableFuture().join();
    }

    private synchronized CompletableFuture<?> startAfter(Duration delay, BooleanSupplier condition) {
        if (completion == null) {
            completion = maxDuration.isPositive() && !cancelled
                    ? startThread(delay, condition)
                    : CompletableFuture.completedFuture(true);
        }
        return completion;
    }

    private CompletableFuture<?> startThread(Duration delay, BooleanSupplier condition) {
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        // Every thread of the target inherits this group, so none reaches the handler that halts the process.
        ThreadGroup threads = new ThreadGroup("warm-up") {
            @Override
            public void uncaughtException(Thread thread, Throwable failure) {
                cancelAfterFailure(failure);
            }
        };
        Thread.ofPlatform().daemon().group(threads).name("warm-up").start(() -> {
            try {
                LockSupport.parkNanos(Math.min(delay.toNanos(), maxDuration.toNanos()));
                if (!cancelled && condition.getAsBoolean()) {
                    runTarget();
                    CLibrary.trimHeap();
                }
            } finally {
                finished.complete(true);
            }
        });
        return finished;
    }

    private void runTarget() {
        long startNanos = System.nanoTime();
        log.info("warming up for at most %d ms".formatted(maxDuration.toMillis()));
        try (ResourceScope resources = new ResourceScope()) {
            WarmUpClient client = target.start(resources, this::cancelAfterFailure);
            runSteps(client, startNanos + maxDuration.toNanos());
            log.info("warm-up ended after %d ms"
                    .formatted(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
        } catch (IOException | RuntimeException | InterruptedException failure) {
            cancelAfterFailure(failure);
        }
    }

    private void cancelAfterFailure(Throwable failure) {
        log.warn("warm-up failed, so the first requests will be slow: " + failure);
        cancelled = true;
    }

    private void runSteps(WarmUpClient client, long deadlineNanos) throws IOException, InterruptedException {
        boolean complete = false;
        for (int step = 1; !complete && isBefore(deadlineNanos); step++) {
            target.beginStep(step);
            client.reconnect();
            for (long endNanos = System.nanoTime() + STEP_DURATION.toNanos(); isBefore(endNanos); ) {
                runPacedPipelines(client);
            }
            complete = target.endStep();
        }
    }

    /** Idles for as long as the pipelines took, which leaves the compilers and real requests time to run. */
    private static void runPacedPipelines(WarmUpClient client) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        client.runPipelines();
        Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    private boolean isBefore(long deadlineNanos) {
        return !cancelled && System.nanoTime() - deadlineNanos < 0;
    }
}
