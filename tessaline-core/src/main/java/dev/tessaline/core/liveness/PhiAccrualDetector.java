package dev.tessaline.core.liveness;

/**
 * Scores a silence against the gaps between earlier heartbeats (Hayashibara et al., "The phi accrual failure
 * detector"). Gaps are modelled as normally distributed, with an exponentially weighted mean and variance, and the pause
 * allowance is added to the mean. Not thread-safe.
 */
final class PhiAccrualDetector {
    private static final double SAMPLE_WEIGHT = 1.0 / 64;
    private static final double MIN_DEVIATION_INTERVALS = 0.1;
    /** Keeps a history of pauses from delaying detection by more than about three intervals. */
    private static final double MAX_DEVIATION_INTERVALS = 0.6;

    private final double intervalNanos;
    private final double pauseAllowanceNanos;
    private double meanNanos;
    private double variance;

    PhiAccrualDetector(LivenessSettings settings) {
        this.intervalNanos = (double) settings.heartbeatInterval().toNanos();
        this.pauseAllowanceNanos = (double) settings.pauseAllowance().toNanos();
        this.meanNanos = intervalNanos;
    }

    /** Adds a sample. A gap below the heartbeat interval comes from a queue or a probe, and counts as one interval. */
    void recordGap(long gapNanos) {
        double error = Math.max((double) gapNanos, intervalNanos) - meanNanos;
        meanNanos += SAMPLE_WEIGHT * error;
        variance = (1 - SAMPLE_WEIGHT) * (variance + SAMPLE_WEIGHT * error * error);
    }

    /** Returns -log10 of the probability that a live node is silent for {@code silenceNanos}. */
    double computePhi(long silenceNanos) {
        double deviationNanos = Math.clamp(
                Math.sqrt(variance), MIN_DEVIATION_INTERVALS * intervalNanos, MAX_DEVIATION_INTERVALS * intervalNanos);
        double score = ((double) silenceNanos - meanNanos - pauseAllowanceNanos) / deviationNanos;
        // The logistic approximation of the normal distribution's tail.
        return Math.log10(1 + Math.exp(score * (1.5976 + 0.070566 * score * score)));
    }
}
