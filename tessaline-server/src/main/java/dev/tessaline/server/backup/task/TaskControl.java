package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.repair.pacing.Direction;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.wire.Empty;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lets the thread of a task call the protocol core and wait for it. Each wait fails once nobody asks about the task any more. */
final class TaskControl {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    private final BackupService service;
    private final Executor controlLoop;
    private final Executor spareCpuThreads;
    private final Direction direction;
    private final AtomicLong processedBytes = new AtomicLong();
    private final PermitExchange permits = new PermitExchange(this::recordProgress);
    private volatile long lastPollNanos = System.nanoTime();

    /** Confined to the thread of the task. */
    private long unpacedBytes;

    TaskControl(BackupService service, Executor controlLoop, Executor spareCpuThreads, Direction direction) {
        this.spareCpuThreads = spareCpuThreads;
        this.service = service;
        this.controlLoop = controlLoop;
        this.direction = direction;
    }

    /** Adapts {@code callback} to an operation without a result. */
    static Completion toCompletion(Callback<Empty> callback) {
        return failure -> {
            if (failure == null) {
                callback.onSuccess(Empty.INSTANCE);
            } else {
                callback.onFailure(failure);
            }
        };
    }

    void recordPoll() {
        lastPollNanos = System.nanoTime();
    }

    boolean isAbandoned() {
        return System.nanoTime() - lastPollNanos > POLL_TIMEOUT.toNanos();
    }

    /** Shows that the task is not stuck, although it has no records yet. Any thread may call this method. */
    void recordProgress() {
        processedBytes.incrementAndGet();
    }

    PermitExchange getPermits() {
        return permits;
    }

    long getProcessedBytes() {
        return processedBytes.get();
    }

    /** Returns the service, for use on the control loop only. */
    BackupService getService() {
        return service;
    }

    /** Like {@link #pace}, but the next operation does the waiting, which saves a trip to the control loop. */
    void chargeBytes(long byteCount) {
        processedBytes.addAndGet(byteCount);
        unpacedBytes += byteCount;
    }

    /** Counts {@code byteCount} as progress, and waits until the streaming rate allows more. */
    void pace(long byteCount) throws IOException {
        chargeBytes(byteCount);
        awaitCompletion(completion -> completion.onComplete(null));
    }

    void runOnControlLoop(Runnable action) {
        controlLoop.execute(action);
    }

    /** Calls {@code opener} on the control loop. Abandoning the task does not end this wait, or the result would never be closed. */
    <T> T openResource(Supplier<T> opener) throws IOException {
        return awaitFuture(CompletableFuture.supplyAsync(opener, controlLoop), () -> false);
    }

    /** Runs {@code step} with the CPU time that requests leave. Abandoning the task does not end this wait, since the step uses its store. */
    <T> T runInBackground(Callable<T> step) throws IOException {
        var result = new FutureTask<>(step);
        spareCpuThreads.execute(result);
        try {
            return result.get();
        } catch (ExecutionException failure) {
            switch (failure.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(failure);
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("the node is stopping");
        }
    }

    /** Starts {@code operation} on the control loop, and returns its result. */
    <T> T awaitResult(Consumer<Callback<T>> operation) throws IOException {
        var result = new CompletableFuture<T>();
        if (!isAbandoned()) {
            long byteCount = unpacedBytes;
            unpacedBytes = 0;
            Runnable start = () -> operation.accept(Callback.of(result::complete, result::completeExceptionally));
            controlLoop.execute(byteCount == 0 ? start : () -> service.pace(direction, byteCount, start));
            return awaitFuture(result, this::isAbandoned);
        }
        throw createAbandonedError();
    }

    void awaitCompletion(Consumer<Completion> operation) throws IOException {
        this.<Empty>awaitResult(callback -> operation.accept(toCompletion(callback)));
    }

    private static <T> T awaitFuture(CompletableFuture<T> future, BooleanSupplier abandoned) throws IOException {
        while (true) {
            try {
                return future.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                if (abandoned.getAsBoolean()) {
                    throw createAbandonedError();
                }
            } catch (ExecutionException failure) {
                throw new IOException(Objects.requireNonNull(failure.getCause()).getMessage(), failure);
            } catch (InterruptedException _) {
                throw new InterruptedIOException("the node is stopping");
            }
        }
    }

    private static IOException createAbandonedError() {
        return new IOException("the command did not ask about the task for %d s".formatted(POLL_TIMEOUT.toSeconds()));
    }
}
