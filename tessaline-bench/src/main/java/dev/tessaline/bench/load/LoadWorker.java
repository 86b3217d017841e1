package dev.tessaline.bench.load;

import dev.tessaline.checker.HistoryChecker;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of one run: sends the requests of a source at the times that a {@link Pacing} sets. Confined to
 * its event loop; {@link #start}, {@link #stop} and {@link #recordCompletion} may be called from any thread.
 */
final class LoadWorker {
    /** Arrivals are sent at the next tick, and the wait counts as latency. Waking a thread more often costs too much. */
    private static final long OPEN_LOOP_TICK_NANOS = 500_000;
    /** In a closed loop a success sends the next request at once; a failure waits for the tick, to avoid spinning. */
    private static final long CLOSED_LOOP_TICK_NANOS = 10_000_000;

    private static final int MAX_BACKLOG_SAMPLE_COUNT = 10_000;

    /** The resources of a generator thread, which outlive its workers. */
    record Context(
            EventLoop loop,
            Driver.Session session,
            RandomGenerator random,
            HistoryChecker checker,
            ValueCodec codec,
            LoadStatistics.ThreadRecorder recorder,
            long flushIntervalNanos) {}

    private final Context context;
    private final RequestSource source;
    private final double meanGapNanos;
    private final int maxInFlightCount;
    private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
    private @Nullable Future<?> ticker;
    private long nextArrivalNanos;
    private int inFlightCount;
    private boolean sendScheduled;
    private boolean stopped;

    /** Creates a worker; {@code meanGapNanos} is the mean time between arrivals, or 0 for a closed loop. */
    LoadWorker(Context context, RequestSource source, double meanGapNanos, int maxInFlightCount) {
        this.context = context;
        this.source = source;
        this.meanGapNanos = meanGapNanos;
        this.maxInFlightCount = maxInFlightCount;
    }

    HistoryChecker getChecker() {
        return context.checker();
    }

    ValueCodec getCodec() {
        return context.codec();
    }

    void start() {
        context.loop().execute(() -> {
            nextArrivalNanos = System.nanoTime();
            advanceArrival();
            long defaultTickNanos = isOpenLoop() ? OPEN_LOOP_TICK_NANOS : CLOSED_LOOP_TICK_NANOS;
            long tickNanos = context.flushIntervalNanos() > 0 ? context.flushIntervalNanos() : defaultTickNanos;
            ticker = context.loop().scheduleWithFixedDelay(this::sendDueRequests, 0, tickNanos, TimeUnit.NANOSECONDS);
        });
    }

    /** Sends no further request. Arrivals that are still waiting for capacity count as failures. */
    void stop() {
        context.loop().execute(() -> {
            long stopNanos = System.nanoTime();
            sendDueRequests();
            if (isOpenLoop()) {
                failBacklog(stopNanos);
            }
            stopped = true;
            terminateIfIdle();
        });
    }

    /** Blocks until the worker was stopped or its source is exhausted, and every request has completed. */
    void awaitTermination() {
        termination.join();
    }

    void recordCompletion(Request request, @Nullable String failure) {
        long latencyNanos = System.nanoTime() - request.getIntendedNanos();
        if (context.loop().inEventLoop()) {
            handleCompletion(request, latencyNanos, failure);
        } else {
            context.loop().execute(() -> handleCompletion(request, latencyNanos, failure));
        }
    }

    private void handleCompletion(Request request, long latencyNanos, @Nullable String failure) {
        source.recordResult(request, request.getOutcome());
        int successfulKeyCount = failure == null ? request.getKeyCount() : 0;
        if (failure != null) {
            context.recorder().recordFailure(request.getType(), request.getKeyCount(), failure, latencyNanos);
        }
        Request.Split split = request.getSplit();
        if (split != null) {
            split.successfulKeyCount += successfulKeyCount;
            if (--split.pendingPartCount > 0) {
                return;
            }
            successfulKeyCount = split.successfulKeyCount;
        }
        inFlightCount--;
        if (successfulKeyCount > 0) {
            context.recorder().recordSuccess(request.getType(), successfulKeyCount, latencyNanos);
        }
        if (stopped) {
            terminateIfIdle();
        } else if (failure == null && !isOpenLoop() && !sendScheduled && context.flushIntervalNanos() == 0) {
            sendScheduled = true;
            context.loop().execute(this::sendDueRequests);
        }
    }

    private void sendDueRequests() {
        sendScheduled = false;
        long nowNanos = System.nanoTime();
        for (int capacity = maxInFlightCount - inFlightCount; capacity > 0 && !stopped; capacity--) {
            long intendedNanos = isOpenLoop() ? nextArrivalNanos : nowNanos;
            if (intendedNanos - nowNanos > 0) {
                break;
            }
            Request request = source.createRequest(this, intendedNanos);
            if (request == null) {
                terminateIfIdle();
                break;
            }
            advanceArrival();
            inFlightCount++;
            context.session().send(request);
        }
        context.session().flush();
    }

    /** A long backlog is counted by a sample of its requests, so that counting does not delay the replies. */
    private void failBacklog(long stopNanos) {
        long weight = Math.max(1, (long) ((stopNanos - nextArrivalNanos) / meanGapNanos / MAX_BACKLOG_SAMPLE_COUNT));
        while (nextArrivalNanos - stopNanos <= 0) {
            Request unsent = Objects.requireNonNull(source.createRequest(this, nextArrivalNanos));
            context.recorder()
                    .recordFailure(
                            unsent.getType(),
                            weight * unsent.getKeyCount(),
                            "BACKLOG at client",
                            stopNanos - nextArrivalNanos);
            nextArrivalNanos += (long) Math.ceil(weight * meanGapNanos);
        }
    }

    private boolean isOpenLoop() {
        return meanGapNanos > 0;
    }

    private void advanceArrival() {
        nextArrivalNanos += Math.round(meanGapNanos * context.random().nextExponential());
    }

    private void terminateIfIdle() {
        if (inFlightCount == 0) {
            stopped = true;
            Objects.requireNonNull(ticker).cancel(false);
            termination.complete(null);
        }
    }
}
