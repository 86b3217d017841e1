package dev.tessaline.core.readiness;

import dev.tessaline.core.ring.SlotReport;

/**
 * Turns one {@link RelativeLatency} per second into the share of its usual load that a node accepts. The share changes in a few steps,
 * because each one is gossiped and makes clients reload their maps. Not thread-safe.
 *
 * <p>A node without load may look fit only for that reason. So after each failed increase, it waits longer for the next.
 */
final class ShareController {
    private static final int[] SHARES = {0, 1, 4, 12, 24, 40, 56, SlotReport.FULL_SHARE};
    private static final int FULL_LEVEL = SHARES.length - 1;
    /** A pause of two seconds spoils at most two samples. */
    private static final int SAMPLES_BEFORE_FIRST_DECREASE = 3;
    /** Clients take this long to follow a step. */
    private static final int SAMPLES_PER_CAUTIOUS_STEP = 2;

    private static final int MIN_BACKOFF_SAMPLES = 2;
    private static final int MAX_BACKOFF_SAMPLES = 128;
    private static final int BACKOFF_FACTOR = 4;
    /** A new process becomes faster only by running, so its backoff does not grow. */
    private static final int WARM_UP_SAMPLES = 30;

    private static final int MAX_FAILING_SAMPLES = 10;

    private int level;
    private long sampleCount;
    private long lastChangeSample;
    private long nextIncreaseSample;
    private int degradedCount;
    private int usableCount;
    private int backoffSamples = MIN_BACKOFF_SAMPLES;
    private boolean decreasing;
    private boolean failing;
    private boolean disconnected;
    private boolean hadFullShare;

    ShareController(boolean startWithFullShare) {
        level = startWithFullShare ? FULL_LEVEL : 0;
        hadFullShare = startWithFullShare;
    }

    int getShare() {
        return SHARES[level];
    }

    /** Returns whether the node has given up its share because it could not serve at all. */
    boolean isFailing() {
        return failing || disconnected;
    }

    /** Returns whether the node has given up its share because no peer of another rack answers. */
    boolean isDisconnected() {
        return disconnected;
    }

    /** Returns whether the node has reached its full share, or has had the time to. */
    boolean hasFinishedStart() {
        return hadFullShare || sampleCount >= WARM_UP_SAMPLES;
    }

    /** Returns whether the last samples were degraded, but too few to act on. */
    boolean isAwaitingConfirmation() {
        return degradedCount > 0 && degradedCount < getRequiredDegradedCount();
    }

    void addSample(RelativeLatency relativeLatency) {
        sampleCount++;
        disconnected &= relativeLatency == RelativeLatency.DISCONNECTED;
        if (level == FULL_LEVEL && sampleCount - lastChangeSample > backoffSamples) {
            backoffSamples = MIN_BACKOFF_SAMPLES;
        }
        degradedCount = relativeLatency.isDegraded() ? degradedCount + 1 : 0;
        usableCount = relativeLatency.compareTo(RelativeLatency.MUCH_SLOWER) >= 0 ? 0 : usableCount + 1;
        if (degradedCount >= getRequiredDegradedCount()) {
            decreaseShare(relativeLatency);
        } else if (!relativeLatency.isDegraded() && level < FULL_LEVEL) {
            increaseShare(relativeLatency);
            failing &= level == 0 && usableCount < MAX_FAILING_SAMPLES;
        }
    }

    private int getRequiredDegradedCount() {
        return level == FULL_LEVEL ? SAMPLES_BEFORE_FIRST_DECREASE : SAMPLES_PER_CAUTIOUS_STEP;
    }

    private void decreaseShare(RelativeLatency relativeLatency) {
        failing |= relativeLatency == RelativeLatency.FAILING;
        disconnected = relativeLatency == RelativeLatency.DISCONNECTED;
        int stepCount = isFailing() || relativeLatency == RelativeLatency.FAR_SLOWER
                ? level
                : countDecreaseSteps(relativeLatency);
        if (level == 0 || stepCount == 0) {
            return;
        }
        // Load does not cause a partition, so the node may return as soon as that has healed.
        if (relativeLatency != RelativeLatency.DISCONNECTED) {
            if (!decreasing && sampleCount > WARM_UP_SAMPLES) {
                backoffSamples = Math.min(MAX_BACKOFF_SAMPLES, backoffSamples * BACKOFF_FACTOR);
            }
            nextIncreaseSample = sampleCount + backoffSamples;
        }
        changeLevel(-stepCount);
    }

    private void increaseShare(RelativeLatency relativeLatency) {
        if (relativeLatency == RelativeLatency.MUCH_FASTER && !failing) {
            changeLevel(1);
        } else if (sampleCount >= nextIncreaseSample) {
            changeLevel(
                    switch (relativeLatency) {
                        case IDLE -> backoffSamples == MIN_BACKOFF_SAMPLES ? FULL_LEVEL : 1;
                        case INDISPENSABLE -> 0;
                        case SLIGHTLY_SLOWER -> countCautiousSteps();
                        default -> 1;
                    });
        }
    }

    /** A small overload also builds a long queue, so the first decrease gets the time to take effect. */
    private int countDecreaseSteps(RelativeLatency relativeLatency) {
        if (relativeLatency != RelativeLatency.MUCH_SLOWER) {
            return countCautiousSteps();
        }
        return 2 * SHARES[level] > SlotReport.FULL_SHARE ? 2 * countCautiousSteps() : 2;
    }

    private int countCautiousSteps() {
        return sampleCount - lastChangeSample >= SAMPLES_PER_CAUTIOUS_STEP ? 1 : 0;
    }

    private void changeLevel(int stepCount) {
        if (stepCount != 0) {
            level = Math.clamp(level + (long) stepCount, 0, FULL_LEVEL);
            hadFullShare |= level == FULL_LEVEL;
            decreasing = stepCount < 0;
            lastChangeSample = sampleCount;
        }
    }
}
