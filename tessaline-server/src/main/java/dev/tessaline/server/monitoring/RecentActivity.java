package dev.tessaline.server.monitoring;

import dev.tessaline.core.health.LatencyHistogram;
import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Derives the health measures of the last ten seconds from samples of the node's metrics, so that the request path records
 * nothing twice. Confined to the control loop.
 */
public final class RecentActivity {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_SAMPLE_COUNT = 11;

    /** Fewer syncs do not show what is typical. */
    private static final int MIN_SYNC_COUNT = 3;

    private static final List<String> STREAMED_BYTES_METRICS = List.of(
            "streaming_sent_bytes",
            "streaming_sent_file_bytes",
            "streaming_received_bytes",
            "streaming_received_file_bytes");

    private final PrometheusMetrics metrics;
    private final Clock clock;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean hasStorage;
    private long diskStalledMillis;
    private volatile long requestCount;

    /** The totals since the process started, and whether writes wait for the disk. */
    private record Sample(
            long timeMillis,
            long pausedMillis,
            LatencyHistogram reads,
            LatencyHistogram writes,
            long quorumFailureCount,
            long overloadRefusalCount,
            long reportRefusalCount,
            LatencyHistogram syncs,
            boolean writesQueued) {}

    public RecentActivity(PrometheusMetrics metrics, Clock clock) {
        this.metrics = metrics;
        this.clock = clock;
    }

    public void start(EventLoop controlLoop, LocalHealth health) {
        hasStorage = true;
        startWithoutStorage(controlLoop, health);
        addStorageMeasures(health);
    }

    /** Starts in a proxy, which has only the metrics of its clients and its process. */
    public void startWithoutStorage(EventLoop controlLoop, LocalHealth health) {
        samples.add(takeSample());
        addMeasures(health);
        controlLoop.scheduleRepeatedly(SAMPLE_INTERVAL, this::addSample);
    }

    /** Returns the data commands answered up to the latest sample. Any thread may call this method. */
    public long getRequestCount() {
        return requestCount;
    }

    /** Returns the bytes of records and of files that this process has sent and received in transfers. */
    public long readStreamedBytes() {
        return (long)
                STREAMED_BYTES_METRICS.stream().mapToDouble(metrics::readValue).sum();
    }

    private void addMeasures(LocalHealth health) {
        health.addMeasure(Measure.WINDOW_MILLIS, () -> computeIncrease(Sample::timeMillis));
        health.addMeasure(
                Measure.READ_COUNT, () -> computeHistogram(Sample::reads).getTotalCount());
        health.addMeasure(
                Measure.WRITE_COUNT, () -> computeHistogram(Sample::writes).getTotalCount());
        health.addMeasure(Measure.QUORUM_FAILURE_COUNT, () -> computeIncrease(Sample::quorumFailureCount));
        health.addMeasure(Measure.OVERLOAD_REFUSAL_COUNT, () -> computeIncrease(Sample::overloadRefusalCount));
        if (!hasStorage) {
            health.addMeasure(Measure.REPORT_REFUSAL_COUNT, () -> computeIncrease(Sample::reportRefusalCount));
        }
        health.setRequestLatencies(() -> computeHistogram(sample -> sample.reads.add(sample.writes)));

        health.addMeasure(Measure.PAUSED_PERMILLE, this::computePausedPermille);
    }

    private void addStorageMeasures(LocalHealth health) {
        health.addOptionalMeasure(Measure.SYNC_MICROS, this::estimateSyncMicros);
        health.addMeasure(Measure.DISK_FREE_BYTES, () -> (long) metrics.readValue("disk_free_bytes"));
        health.addMeasure(Measure.DISK_SIZE_BYTES, () -> (long) metrics.readValue("disk_size_bytes"));
        health.addMeasure(Measure.STORED_BYTES, () ->
                (long) (metrics.readValue("storage_log_bytes") + metrics.readValue("storage_data_bytes")));
    }

    private Sample takeSample() {
        return new Sample(
                TimeUnit.NANOSECONDS.toMillis(clock.getTimeNanos()),
                Math.round(metrics.readValue("process_paused_seconds") * 1e3),
                metrics.readHistogram("client_request_seconds", "kind", "read"),
                metrics.readHistogram("client_request_seconds", "kind", "write"),
                countErrors("NOQUORUM") + countErrors("UNCERTAIN"),
                countErrors("OVERLOADED"),
                metrics.hasCounter("reports_refused") ? (long) metrics.readValue("reports_refused") : 0,
                hasStorage ? metrics.readHistogram("storage_sync_seconds") : LatencyHistogram.EMPTY,
                hasStorage && metrics.readValue("storage_queued_bytes") > 0);
    }

    private long countErrors(String code) {
        return (long) metrics.readValue("client_errors", "code", code);
    }

    private void addSample() {
        Sample previous = samples.getLast();
        Sample sample = takeSample();
        boolean diskStalled = previous.writesQueued && sample.writesQueued && sample.syncs.equals(previous.syncs);
        diskStalledMillis = diskStalled ? diskStalledMillis + sample.timeMillis - previous.timeMillis : 0;
        requestCount = sample.reads.add(sample.writes).getTotalCount();
        samples.addLast(sample);
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    /** Returns the median, or the age of a sync that does not end and so is in no histogram. */
    private OptionalLong estimateSyncMicros() {
        if (diskStalledMillis >= 2 * SAMPLE_INTERVAL.toMillis()) {
            return OptionalLong.of(TimeUnit.MILLISECONDS.toMicros(diskStalledMillis));
        }
        LatencyHistogram syncs = computeHistogram(Sample::syncs);
        return syncs.getTotalCount() < MIN_SYNC_COUNT
                ? OptionalLong.empty()
                : OptionalLong.of(Math.round(syncs.estimateQuantileSeconds(0.5).orElseThrow() * 1e6));
    }

    /** Divides by at least a full window, so that one pause right after the start is no large share. */
    private long computePausedPermille() {
        long fullWindowMillis = (MAX_SAMPLE_COUNT - 1) * SAMPLE_INTERVAL.toMillis();
        return 1000
                * computeIncrease(Sample::pausedMillis)
                / Math.max(fullWindowMillis, computeIncrease(Sample::timeMillis));
    }

    private long computeIncrease(ToLongFunction<Sample> total) {
        return total.applyAsLong(samples.getLast()) - total.applyAsLong(samples.getFirst());
    }

    private LatencyHistogram computeHistogram(Function<Sample, LatencyHistogram> total) {
        return total.apply(samples.getLast()).subtract(total.apply(samples.getFirst()));
    }
}
