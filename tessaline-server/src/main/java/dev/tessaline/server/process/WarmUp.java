package dev.tessaline.server.process;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has the JVM compile the request path before clients depend on it. Interpreted code is so slow that a new process
 * which takes its share of a busy cluster's load delays requests by hundreds of milliseconds. Thread-safe.
 *
 * <p>Synthetic requests must not touch real data, so they go to a {@link ScratchCluster}, which runs the same classes over
 * real sockets and files. The compiler discards its code when a branch runs for the first time, so that cluster also goes
 * through two joins, a leave, a restart, pauses and a stop. See journal/tail-latency.md.
 */
final class WarmUp implements Closeable {
    private static final Duration PEER_CONNECTION_DELAY = Duration.ofMillis(300);
    private static final Duration STEP_DURATION = Duration.ofMillis(500);
    private static final int RESTART_STEP = 2;

    /** The scratch cluster must not take the last disk space from the real writes. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    /** The warm-up ends after this many consecutive steps in which the compilers were mostly idle. */
    private static final int REQUIRED_IDLE_STEP_COUNT = 3;

    private static final long MAX_IDLE_COMPILATION_MILLIS = STEP_DURATION.toMillis() / 4;

    private final Path directory;
    private final Duration maxDuration;
    private final ToLongFunction<File> freeBytesReader;
    private final EventLog log;
    private @Nullable CompletableFuture<?> completion;
    private volatile boolean cancelled;

    /** Deletes {@code directory}, which holds the files of a warm-up that was killed. */
    WarmUp(Path directory, Duration maxDuration, ToLongFunction<File> freeBytesReader, EventLog log)
            throws IOException {
        this.directory = directory;
        this.maxDuration = maxDuration;
        this.freeBytesReader = freeBytesReader;
        this.log = log;
        Directories.deleteRecursively(directory);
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
        // Every thread of the scratch cluster inherits this group, so none reaches the handler that halts the process.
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
                    runScratchCluster();
                }
            } finally {
                finished.complete(true);
            }
        });
        return finished;
    }

    private void runScratchCluster() {
        long startNanos = System.nanoTime();
        log.info("warming up for at most %d ms".formatted(maxDuration.toMillis()));
        try (ResourceScope resources = new ResourceScope()) {
            resources.add(() -> Directories.deleteRecursively(directory));
            checkFreeSpace();
            ScratchCluster cluster = resources.add(new ScratchCluster(directory, this::cancelAfterFailure));
            cluster.start();
            WarmUpClient client = resources.add(new WarmUpClient(cluster.getAddresses(), cluster.getPassword()));
            runSteps(cluster, client, startNanos + maxDuration.toNanos());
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

    private void checkFreeSpace() throws IOException {
        long freeBytes =
                freeBytesReader.applyAsLong(Files.createDirectories(directory).toFile());
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException("%s must have %d bytes free, got %d".formatted(directory, MIN_FREE_BYTES, freeBytes));
        }
    }

    private void runSteps(ScratchCluster cluster, WarmUpClient client, long deadlineNanos)
            throws IOException, InterruptedException {
        cluster.addJoiners();
        int idleStepCount = 0;
        for (int step = 1; idleStepCount < REQUIRED_IDLE_STEP_COUNT && isBefore(deadlineNanos); step++) {
            long initialCompilationMillis = getCompilationMillis();
            if (step == RESTART_STEP) {
                cluster.restartFounder();
            }
            cluster.pauseNode(step);
            client.reconnect();
            for (long endNanos = System.nanoTime() + STEP_DURATION.toNanos(); isBefore(endNanos); ) {
                runPacedPipelines(client);
            }
            boolean movesEnded = cluster.advanceMoves();
            boolean idle = getCompilationMillis() - initialCompilationMillis <= MAX_IDLE_COMPILATION_MILLIS;
            idleStepCount = idle && movesEnded ? idleStepCount + 1 : 0;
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

    private static long getCompilationMillis() {
        return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    }
}
