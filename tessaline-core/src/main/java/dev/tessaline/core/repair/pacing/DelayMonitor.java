package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.replication.context.RequestHealth;
import java.time.Duration;

/**
 * Samples the delay of one stage of client requests, and learns its baseline: the delay without background work. That may be
 * 0.2 ms or a noisy 25 ms, so it is a high quantile of a block of samples, and the median of that over recent blocks.
 */
final class DelayMonitor {
    private static final int SAMPLES_PER_BLOCK = 25;
    private static final double BLOCK_QUANTILE = 0.92;
    private static final int RECENT_BLOCK_COUNT = 7;
    private static final int LONG_TERM_BLOCK_COUNT = 61;

    /** A longer delay means overload, however long it has lasted. */
    private static final long MAX_BASELINE_NANOS = Duration.ofMillis(150).toNanos();

    private final RequestHealth health;
    private final RequestHealth.Stage stage;
    private final double objectiveFraction;
    private final SampleHistory samples = new SampleHistory(SAMPLES_PER_BLOCK);
    private final SampleHistory lastTwoBlocks = new SampleHistory(2);
    private final SampleHistory recentBlocks = new SampleHistory(RECENT_BLOCK_COUNT);
    private final SampleHistory longTermBlocks = new SampleHistory(LONG_TERM_BLOCK_COUNT);
    private RequestHealth.Total lastTotal = RequestHealth.Total.ZERO;
    private long lastSquaredMicros;
    private long delayNanos;
    private long baselineNanos = MAX_BASELINE_NANOS;
    private long scaleNanos;

    /** @param objectiveFraction the part of the latency objective that a sample of {@code stage} may reach */
    DelayMonitor(RequestHealth health, RequestHealth.Stage stage, double objectiveFraction) {
        this.objectiveFraction = objectiveFraction;
        this.health = health;
        this.stage = stage;
    }

    /**
     * Samples the events since the previous call, and returns their number.
     *
     * @param quiet whether there is too little background work to delay them
     */
    long takeSample(boolean quiet) {
        long squaredMicros = health.getSquaredMicros(stage);
        RequestHealth.Total total = health.getTotal(stage);
        RequestHealth.Total events = total.subtract(lastTotal);
        if (events.count() == 0) {
            delayNanos = 0;
            return 0;
        }
        // Weighting each event by its duration exposes a few slow ones, such as those of the ranges that are moving.
        delayNanos = (long)
                (1e6 * (double) (squaredMicros - lastSquaredMicros) / (double) Math.max(1, events.durationNanos()));
        lastTotal = total;
        lastSquaredMicros = squaredMicros;
        if (quiet) {
            samples.add(delayNanos);
            if (samples.getCount() % SAMPLES_PER_BLOCK == 0) {
                addBlock(Math.min(MAX_BASELINE_NANOS, samples.findQuantile(BLOCK_QUANTILE)));
            }
        }
        return events.count();
    }

    /** Returns the latest sample minus the baseline. */
    long getExcessNanos() {
        return delayNanos - baselineNanos;
    }

    /** Returns by which multiple the latest sample exceeds its part of {@code objectiveNanos}, which is negative below that. */
    double computeOvershoot(long objectiveNanos) {
        return (double) delayNanos / Math.max(1, objectiveFraction * (double) objectiveNanos) - 1;
    }

    /** Returns false if the stage has events, and their baseline is unknown or above its part of {@code objectiveNanos}. */
    boolean isBaselineWithin(long objectiveNanos) {
        return lastTotal.count() == 0 || (double) baselineNanos <= objectiveFraction * (double) objectiveNanos;
    }

    /** Returns the unit of an excess, or 0 before the first block. It lags behind the baseline, so an overload gets little tolerance. */
    long getScaleNanos() {
        return scaleNanos;
    }

    private void addBlock(long blockNanos) {
        recentBlocks.add(blockNanos);
        longTermBlocks.add(blockNanos);
        lastTwoBlocks.add(blockNanos);
        // Two high blocks in a row show a lasting change, which the median would follow only later.
        baselineNanos = Math.max(recentBlocks.findQuantile(0.5), lastTwoBlocks.findQuantile(0));
        scaleNanos = (long)
                Math.sqrt((double) baselineNanos * (double) Math.min(baselineNanos, longTermBlocks.findQuantile(0.5)));
    }
}
