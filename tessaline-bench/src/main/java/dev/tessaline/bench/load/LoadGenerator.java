package dev.tessaline.bench.load;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.InitialState;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Violation;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Runs any number of phases (preload, measurements, read-back) as one checked history. Its methods block and are called
 * from one controlling thread; the requests are sent by its own event loops.
 */
public final class LoadGenerator implements AutoCloseable {
    static final String PRELOAD_PHASE = "preload";
    static final String WARM_UP_PHASE = "warm-up";
    static final String READ_BACK_PHASE = "read-back";

    private static final int SWEEP_MAX_IN_FLIGHT_COUNT = 1024;
    private static final long SWEEP_MAX_IN_FLIGHT_BYTES = 16 << 20;
    private static final int OPEN_LOOP_MAX_IN_FLIGHT_COUNT = 200_000;
    private static final long OPEN_LOOP_MAX_IN_FLIGHT_BYTES = 512 << 20;

    private final Workload workload;
    private final Driver driver;
    private final LoadSettings settings;
    private final LoadStatistics statistics = new LoadStatistics();
    private final int sweepMaxInFlightCount;
    private final HistoryChecker checker;
    private final EventLoopGroup loops;
    private final ScheduledExecutorService sampler =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("timeline", true));
    private final List<LoadWorker.Context> contexts = new ArrayList<>();
    private final List<WorkloadSource> workloadSources = new ArrayList<>();
    private List<LoadWorker> workers = List.of();

    public LoadGenerator(Driver driver, Workload workload, LoadSettings settings) {
        this.workload = workload;
        this.driver = driver;
        this.settings = settings;
        this.sweepMaxInFlightCount = SWEEP_MAX_IN_FLIGHT_COUNT
                * (int) Math.max(1, settings.flushInterval().toMillis());
        this.checker = workload.deleteFraction() == 0 && settings.historyListener() == null
                ? HistoryChecker.createWithoutDeletes(
                        workload.getTotalKeyCount(), InitialState.UNKNOWN, statistics::getElapsedNanos)
                : new HistoryChecker(
                        workload.getTotalKeyCount(),
                        InitialState.UNKNOWN,
                        statistics::getElapsedNanos,
                        settings.historyListener());
        this.loops = new MultiThreadIoEventLoopGroup(
                settings.threadCount(), new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
        // The run id is independent of the seed: values left by an earlier run must not pass for this run's.
        ValueCodec codec = new ValueCodec(workload, new SplittableRandom().nextInt());
        SplittableRandom random = new SplittableRandom(settings.seed());
        for (int index = 0; index < settings.threadCount(); index++) {
            EventLoop loop = loops.next();
            Driver.Session session = CompletableFuture.supplyAsync(() -> driver.openSession(loop), loop)
                    .join();
            contexts.add(new LoadWorker.Context(
                    loop,
                    session,
                    random.split(),
                    checker,
                    codec,
                    statistics.createRecorder(),
                    settings.flushInterval().toNanos()));
            int firstWriteKey = computeShareStart(workload.keyCount(), index, settings.threadCount());
            workloadSources.add(new WorkloadSource(workload, random.split(), firstWriteKey));
        }
        long intervalNanos = settings.timelineInterval().toNanos();
        // Intervals end at multiples of their length in Unix time, so that the timelines of several hosts can be
        // merged.
        long delayNanos = intervalNanos - System.currentTimeMillis() * 1_000_000 % intervalNanos;
        var _ = sampler.scheduleAtFixedRate(statistics::endInterval, delayNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns a generator of the same load that has its own history, and records none. */
    public LoadGenerator createIndependentCopy() {
        return new LoadGenerator(driver, workload, LoadSettings.createDefault(settings.threadCount()));
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the time that phases, the timeline and the history use. */
    public double getElapsedSeconds() {
        return statistics.getElapsedNanos() / 1e9;
    }

    /** Adds server CPU time per request to later phases. {@code totalCpuNanos} sums over all server processes. */
    public void measureServerCpu(LongSupplier totalCpuNanos) {
        statistics.setServerCpuSource(totalCpuNanos);
    }

    /** Writes every key once, retrying failures. */
    public PhaseResult preloadKeys() {
        return sweepKeys(PRELOAD_PHASE, OperationType.WRITE);
    }

    /** Reads every key once, retrying failures, so that a lost write is found even if the workload never read it. */
    public PhaseResult readBackKeys() {
        return sweepKeys(READ_BACK_PHASE, OperationType.FINAL_READ);
    }

    /** Runs the workload as a phase that is checked but left out of plots. */
    public PhaseResult warmUp(Pacing pacing, Duration duration) throws InterruptedException {
        return runPhase(WARM_UP_PHASE, pacing, duration);
    }

    /** Runs the workload for {@code duration} as one phase. */
    public PhaseResult runPhase(String name, Pacing pacing, Duration duration) throws InterruptedException {
        startLoad(pacing);
        Thread.sleep(duration);
        return stopLoad(name);
    }

    /** Starts the workload in the background, until {@link #stopLoad}. */
    public void startLoad(Pacing pacing) {
        int threadCount = contexts.size();
        double meanKeyCount = workloadSources.getFirst().getMeanKeyCount();
        long requestSizeBytes = Math.round(workload.valueSizeBytes() * meanKeyCount);
        int openLoopLimit = Math.clamp(
                OPEN_LOOP_MAX_IN_FLIGHT_BYTES / requestSizeBytes, threadCount, OPEN_LOOP_MAX_IN_FLIGHT_COUNT);
        statistics.beginPhase();
        startWorkers(index -> switch (pacing) {
            case Pacing.OpenLoop(double rate) ->
                new LoadWorker(
                        contexts.get(index),
                        workloadSources.get(index),
                        1e9 * threadCount * meanKeyCount / rate,
                        openLoopLimit / threadCount);
            case Pacing.ClosedLoop(int concurrency) ->
                new LoadWorker(contexts.get(index), workloadSources.get(index), 0, (concurrency + index) / threadCount);
        });
    }

    /** Ends the current phase under the given name, while the load continues. */
    public PhaseResult endPhase(String name) {
        PhaseResult phase = statistics.endPhase(name);
        settings.phaseListener().accept(phase);
        return phase;
    }

    /** Stops the workload, waits for its outstanding requests and ends the current phase. */
    public PhaseResult stopLoad(String phaseName) {
        workers.forEach(LoadWorker::stop);
        awaitWorkers();
        return endPhase(phaseName);
    }

    public Timeline getTimeline() {
        return new Timeline(statistics.getTimeline());
    }

    public List<Violation> getViolations() {
        return checker.getViolations();
    }

    /** Ends the history. No phase may follow. */
    public LoadReport finishReport() {
        List<Violation> violations = checker.finish();
        List<PhaseResult> phases = statistics.getPhases();
        return new LoadReport(
                workload,
                statistics.getOriginUnixSeconds(),
                phases.stream().mapToLong(phase -> phase.all().count()).sum(),
                phases.stream().mapToLong(PhaseResult::failureCount).sum(),
                checker.getViolationCount(),
                violations,
                phases,
                statistics.getTimeline());
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private PhaseResult sweepKeys(String phaseName, OperationType type) {
        statistics.beginPhase();
        // Cold keys come first, so that a preload leaves the workload's keys in the servers' caches.
        int remainingKeyCount =
                sweepInterval(type, workload.keyCount(), workload.coldKeyCount(), workload.coldValueSizeBytes())
                        + sweepInterval(type, 0, workload.keyCount(), workload.valueSizeBytes());
        PhaseResult phase = endPhase(phaseName);
        if (remainingKeyCount > 0) {
            throw new IllegalStateException("%s made no progress for %d s with %d keys remaining; failures: %s"
                    .formatted(
                            phaseName,
                            KeySweepSource.PROGRESS_TIMEOUT.toSeconds(),
                            remainingKeyCount,
                            phase.failures()));
        }
        return phase;
    }

    /** Returns the number of keys for which the operation never succeeded. */
    private int sweepInterval(OperationType type, int firstKey, int keyCount, int valueSizeBytes) {
        int threadCount = contexts.size();
        int inFlightCount = Math.clamp(SWEEP_MAX_IN_FLIGHT_BYTES / valueSizeBytes, threadCount, sweepMaxInFlightCount);
        List<KeySweepSource> sources = IntStream.range(0, threadCount)
                .mapToObj(index -> new KeySweepSource(
                        type,
                        firstKey + computeShareStart(keyCount, index, threadCount),
                        firstKey + computeShareStart(keyCount, index + 1, threadCount)))
                .toList();
        startWorkers(index -> new LoadWorker(contexts.get(index), sources.get(index), 0, inFlightCount / threadCount));
        awaitWorkers();
        return sources.stream().mapToInt(KeySweepSource::getRemainingKeyCount).sum();
    }

    private void startWorkers(IntFunction<LoadWorker> workerFactory) {
        if (!workers.isEmpty()) {
            throw new IllegalStateException("the load is already running; call stopLoad first");
        }
        workers = IntStream.range(0, contexts.size()).mapToObj(workerFactory).toList();
        workers.forEach(LoadWorker::start);
    }

    private void awaitWorkers() {
        workers.forEach(LoadWorker::awaitTermination);
        workers = List.of();
    }

    private static int computeShareStart(int total, int shareIndex, int shareCount) {
        return (int) ((long) total * shareIndex / shareCount);
    }
}
