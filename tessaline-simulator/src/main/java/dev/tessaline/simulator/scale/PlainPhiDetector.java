package dev.tessaline.simulator.scale;

/** The textbook phi accrual detector, for comparison: no pause allowance, and no regard for the observer's pauses. */
final class PlainPhiDetector {
    /** The number of standard deviations at which phi reaches 8. */
    private static final double THRESHOLD_DEVIATIONS = 5.23;

    private static final double MIN_DEVIATION_SECONDS = 0.1;
    private static final int WINDOW_SAMPLE_COUNT = 1000;

    private double lastHeardSeconds;
    private double meanSeconds;
    private double variance;
    private int sampleCount;
    private boolean down;

    void recordHeartbeat(double nowSeconds) {
        if (lastHeardSeconds > 0) {
            double weight = 1.0 / Math.min(++sampleCount, WINDOW_SAMPLE_COUNT);
            double error = nowSeconds - lastHeardSeconds - meanSeconds;
            meanSeconds += weight * error;
            variance = (1 - weight) * (variance + weight * error * error);
        }
        lastHeardSeconds = nowSeconds;
        down = false;
    }

    /** Returns whether the subject has just become DOWN. */
    boolean evaluateSilence(double nowSeconds) {
        double limitSeconds = meanSeconds + THRESHOLD_DEVIATIONS * Math.max(Math.sqrt(variance), MIN_DEVIATION_SECONDS);
        boolean wasDown = down;
        down = sampleCount > 0 && nowSeconds - lastHeardSeconds > limitSeconds;
        return down && !wasDown;
    }

    boolean isDown() {
        return down;
    }
}
