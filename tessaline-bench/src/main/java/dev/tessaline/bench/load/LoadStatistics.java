package dev.tessaline.bench.load;

import dev.tessaline.checker.OperationType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Merges the generator threads' measurements into phases and a timeline. Thread-safe. */
final class LoadStatistics {
    private static final int SIGNIFICANT_DIGITS = 3;

    /** The recording side. Each instance has one writing thread. */
    final class ThreadRecorder {
        private final SingleWriterRecorder reads =
                new SingleWriterRecorder(LatencySummary.FAILURE_MARKER, SIGNIFICANT_DIGITS);
        private final SingleWriterRecorder writes =
                new SingleWriterRecorder(LatencySummary.FAILURE_MARKER, SIGNIFICANT_DIGITS);

        void recordSuccess(OperationType type, int keyCount, long latencyNanos) {
            (type.isRead() ? reads : writes)
                    .recordValueWithCount(
                            Math.clamp(latencyNanos / 1000, 0, LatencySummary.MAX_LATENCY_MICROS), keyCount);
        }

        void recordFailure(OperationType type, long keyCount, String failure, long latencyNanos) {
            maxFailureNanos.accumulateAndGet(latencyNanos, Math::max);
            (type.isRead() ? reads : writes).recordValueWithCount(LatencySummary.FAILURE_MARKER, keyCount);
            newFailures.computeIfAbsent(failure, _ -> new LongAdder()).add(keyCount);
        }
    }

    private final long originNanos = System.nanoTime();
    private final double originUnixSeconds = System.currentTimeMillis() / 1e3;
    private final Map<String, LongAdder> newFailures = new ConcurrentHashMap<>();
    private final AtomicLong maxFailureNanos = new AtomicLong();
    private final List<ThreadRecorder> recorders = new ArrayList<>();
    private final List<PhaseResult> phases = new ArrayList<>();
    private final List<TimelinePoint> timeline = new ArrayList<>();
    private final Histogram sample = createHistogram();
    private final Histogram intervalLatency = createHistogram();
    private final Histogram phaseReads = createHistogram();
    private final Histogram phaseWrites = createHistogram();
    private final Map<String, Long> phaseFailures = new TreeMap<>();
    private final Map<String, Long> intervalFailures = new TreeMap<>();
    private LongSupplier serverCpuNanos = () -> 0;
    private CpuTimes phaseStartCpuTimes = CpuTimes.read();
    private long phaseStartNanos;
    private long phaseStartServerCpuNanos;
    private long phaseStartClientCpuNanos;

    long getElapsedNanos() {
        return System.nanoTime() - originNanos;
    }

    double getOriginUnixSeconds() {
        return originUnixSeconds;
    }

    synchronized ThreadRecorder createRecorder() {
        recorders.add(new ThreadRecorder());
        return recorders.getLast();
    }

    synchronized void setServerCpuSource(LongSupplier serverCpuNanos) {
        this.serverCpuNanos = serverCpuNanos;
    }

    synchronized void beginPhase() {
        phaseReads.reset();
        phaseWrites.reset();
        phaseFailures.clear();
        phaseStartNanos = getElapsedNanos();
        phaseStartServerCpuNanos = serverCpuNanos.getAsLong();
        phaseStartClientCpuNanos = getClientCpuNanos();
        phaseStartCpuTimes = CpuTimes.read();
    }

    /** Ends the current phase and begins the next. */
    synchronized PhaseResult endPhase(String name) {
        collectSamples();
        Histogram all = phaseReads.copy();
        all.add(phaseWrites);
        long failureCount =
                phaseFailures.values().stream().mapToLong(Long::longValue).sum();
        long successCount = Math.max(0, all.getTotalCount() - failureCount);
        double durationSeconds = (getElapsedNanos() - phaseStartNanos) / 1e9;
        phases.add(new PhaseResult(
                name,
                phaseStartNanos / 1e9,
                durationSeconds,
                successCount / durationSeconds,
                LatencySummary.of(all),
                LatencySummary.of(phaseReads),
                LatencySummary.of(phaseWrites),
                failureCount,
                new TreeMap<>(phaseFailures),
                maxFailureNanos.getAndSet(0) / 1e6,
                (serverCpuNanos.getAsLong() - phaseStartServerCpuNanos) / 1e3 / Math.max(1, successCount),
                (getClientCpuNanos() - phaseStartClientCpuNanos) / 1e3 / Math.max(1, successCount),
                CpuTimes.read().computeStealPercent(phaseStartCpuTimes)));
        beginPhase();
        return phases.getLast();
    }

    synchronized void endInterval() {
        collectSamples();
        timeline.add(TimelinePoint.of(getElapsedNanos() / 1e9, intervalFailures, intervalLatency));
        intervalLatency.reset();
        intervalFailures.clear();
    }

    synchronized List<PhaseResult> getPhases() {
        return List.copyOf(phases);
    }

    synchronized List<TimelinePoint> getTimeline() {
        return List.copyOf(timeline);
    }

    private void collectSamples() {
        for (ThreadRecorder recorder : recorders) {
            collectSample(recorder.reads, phaseReads);
            collectSample(recorder.writes, phaseWrites);
        }
        newFailures.forEach((failure, counter) -> {
            long count = counter.sumThenReset();
            if (count > 0) {
                phaseFailures.merge(failure, count, Long::sum);
                intervalFailures.merge(failure, count, Long::sum);
            }
        });
    }

    private void collectSample(SingleWriterRecorder recorder, Histogram phaseLatency) {
        recorder.getIntervalHistogramInto(sample);
        phaseLatency.add(sample);
        intervalLatency.add(sample);
    }

    static Histogram createHistogram() {
        return new Histogram(LatencySummary.FAILURE_MARKER, SIGNIFICANT_DIGITS);
    }

    private static long getClientCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
