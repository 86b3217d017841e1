package dev.tessaline.server.resp.limits;

import java.time.Duration;

/**
 * Sizes an {@link OperationWindow} so that the latency of its operations stays at a target, whichever resource limits them.
 * Confined to one data loop.
 *
 * <p>The target is the base latency, which operations have without queueing, plus an allowance for queueing that is far below the
 * request timeout. By Little's law, the window for that target is the throughput times the target. The base latency falls with any
 * measurement, but rises only with those of a nearly empty window. So a longer round trip first shrinks the window to its minimum and
 * then raises the target. Timeouts are not measured, because a key without a quorum says nothing about capacity.
 *
 * <p>The windows of many loops and nodes share one disk or link, so a nearly empty window can measure the queue of the others as its base
 * latency. With the higher target it would displace them, until they did the same. Therefore a window that exceeds its target shrinks
 * below what its base latency needs, which drains the queue and corrects the base, and the target depends little on the base.
 */
final class WindowController {
    static final long MIN_WINDOW_BYTES = 256 << 10;

    private static final long INITIAL_WINDOW_BYTES = 2 << 20;
    private static final long JITTER_ALLOWANCE_NANOS = Duration.ofMillis(50).toNanos();

    /** The allowance also has twice the base latency up to this much, and half of it beyond. */
    private static final long SHORT_LATENCY_NANOS = Duration.ofMillis(20).toNanos();

    /** The fraction of the base latency for which a shrinking window is sized. */
    private static final double DRAIN_FRACTION = 0.7;

    private static final double BASE_TOLERANCE = 0.05;
    private static final long MAX_DRAIN_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    /** More operations than this no longer fit in the processor's cache, so a loop that has fallen behind would become slower. */
    private static final int MAX_QUEUED_OPERATION_COUNT = 1024;

    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    /** A pause of the process or the disk spoils up to this many intervals, and its backlog needs the whole window. */
    private static final int TOLERATED_SLOW_INTERVALS = 2;

    /** The time in which a slow change would add or remove the whole window. */
    private static final long SLOW_CHANGE_NANOS = Duration.ofSeconds(1).toNanos();

    private final long maxWindowBytes;
    private final long maxQueueingNanos;
    private final Latencies reads = new Latencies();
    private final Latencies writes = new Latencies();
    /** Metrics read it on another thread. */
    private volatile long windowBytes;

    private long peakUsedBytes;
    private long intervalStartNanos;
    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long drainNanos;
    private double drainedBaseNanos;
    private int operationCount;
    private int slowIntervalCount;
    private boolean wasNearlyEmpty;

    /** The latencies of one kind of operation in the present interval, weighted by cost. */
    private final class Latencies {
        long costBytes;
        double weightedSumNanos;
        private double baseNanos = Double.NaN;

        double getMeanNanos() {
            return costBytes == 0 ? 0 : weightedSumNanos / (double) costBytes;
        }

        void updateBase(boolean withoutQueueing) {
            if (costBytes == 0) {
                return;
            }
            double maxRiseNanos = withoutQueueing ? (double) maxQueueingNanos / 2 : 0;
            baseNanos = Math.min(
                    getMeanNanos(), Double.isNaN(baseNanos) ? (double) maxQueueingNanos : baseNanos + maxRiseNanos);
        }

        /** Returns what {@code weightedSumNanos} would be without queueing. */
        double computeWeightedBaseNanos() {
            return costBytes == 0 ? 0 : baseNanos * (double) costBytes;
        }

        /** Returns what {@code weightedSumNanos} would be at the target. */
        double computeWeightedTargetNanos(double allowanceNanos) {
            if (costBytes == 0) {
                return 0;
            }
            double relativeNanos = Math.clamp((double) SHORT_LATENCY_NANOS, baseNanos / 2, 2 * baseNanos);
            return (baseNanos + Math.min(relativeNanos + allowanceNanos, (double) maxQueueingNanos))
                    * (double) costBytes;
        }

        void clear() {
            costBytes = 0;
            weightedSumNanos = 0;
        }
    }

    WindowController(long maxWindowBytes, Duration requestTimeout, long nowNanos) {
        this.maxWindowBytes = Math.max(MIN_WINDOW_BYTES, maxWindowBytes);
        this.maxQueueingNanos = requestTimeout.toNanos() / 10;
        this.windowBytes = Math.min(INITIAL_WINDOW_BYTES, this.maxWindowBytes);
        this.intervalStartNanos = nowNanos;
    }

    long getWindowBytes() {
        return windowBytes;
    }

    /** Records a successful operation of {@code costBytes} that ended while the window held {@code usedBytes}. */
    void recordOperation(boolean write, int costBytes, long usedBytes, long startNanos, long nowNanos) {
        Latencies latencies = write ? writes : reads;
        latencies.costBytes += costBytes;
        latencies.weightedSumNanos += (double) (nowNanos - startNanos) * costBytes;
        operationCount++;
        peakUsedBytes = Math.max(peakUsedBytes, usedBytes);
        if (nowNanos - intervalStartNanos >= intervalNanos) {
            finishInterval(nowNanos);
        }
    }

    private void finishInterval(long nowNanos) {
        double costBytes = (double) (reads.costBytes + writes.costBytes);
        double meanNanos = (reads.weightedSumNanos + writes.weightedSumNanos) / costBytes;
        // The operations of this interval started in the previous one.
        boolean nearlyEmpty = Math.min(peakUsedBytes, windowBytes) <= MIN_WINDOW_BYTES;
        boolean withoutQueueing = nearlyEmpty && wasNearlyEmpty;
        double elapsedNanos = (double) (nowNanos - intervalStartNanos);
        double allowanceNanos =
                Math.min((double) JITTER_ALLOWANCE_NANOS, elapsedNanos * MAX_QUEUED_OPERATION_COUNT / operationCount);
        reads.updateBase(withoutQueueing);
        writes.updateBase(withoutQueueing);
        double targetNanos =
                (reads.computeWeightedTargetNanos(allowanceNanos) + writes.computeWeightedTargetNanos(allowanceNanos))
                        / costBytes;
        double bytesPerNano = costBytes / elapsedNanos;
        if (meanNanos <= targetNanos) {
            slowIntervalCount = 0;
            followDemand((long) (bytesPerNano * targetNanos), elapsedNanos);
        } else if (++slowIntervalCount > TOLERATED_SLOW_INTERVALS) {
            double baseNanos = (reads.computeWeightedBaseNanos() + writes.computeWeightedBaseNanos()) / costBytes;
            long shrunkBytes = (long) (bytesPerNano * chooseShrunkLatencyNanos(baseNanos, targetNanos, nowNanos));
            setWindowBytes(Math.clamp(shrunkBytes, windowBytes / 4, windowBytes - windowBytes / 8));
        }
        // While writes wait for a slow disk, a shorter interval would see only fast reads, and double the window.
        intervalNanos = Math.clamp(
                (long) Math.max(reads.getMeanNanos(), writes.getMeanNanos()), MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        reads.clear();
        writes.clear();
        wasNearlyEmpty = nearlyEmpty;
        operationCount = 0;
        peakUsedBytes = 0;
        intervalStartNanos = nowNanos;
    }

    /** Returns the latency for which a window above its target is sized. A base that the last drain has confirmed needs no other. */
    private double chooseShrunkLatencyNanos(double baseNanos, double targetNanos, long nowNanos) {
        if (Math.abs(baseNanos - drainedBaseNanos) < BASE_TOLERANCE * baseNanos
                && nowNanos - drainNanos < MAX_DRAIN_AGE_NANOS) {
            return targetNanos;
        }
        drainedBaseNanos = baseNanos;
        drainNanos = nowNanos;
        return Math.max(DRAIN_FRACTION * baseNanos, Math.min(targetNanos, (double) SHORT_LATENCY_NANOS));
    }

    /**
     * Moves toward twice the use. Growth beyond {@code targetBytes} is slow. It helps while operations without a quorum fill the window, but
     * the first operations of a long queue look the same.
     */
    private void followDemand(long targetBytes, double elapsedNanos) {
        long slowStepBytes =
                (long) ((double) windowBytes * Math.min(elapsedNanos, (double) MAX_INTERVAL_NANOS) / SLOW_CHANGE_NANOS);
        long lowestBytes = Math.max(Math.min(windowBytes, INITIAL_WINDOW_BYTES), windowBytes - slowStepBytes);
        long highestBytes = Math.clamp(targetBytes, windowBytes + slowStepBytes, 2 * windowBytes);
        setWindowBytes(Math.clamp(Math.max(2 * peakUsedBytes, INITIAL_WINDOW_BYTES), lowestBytes, highestBytes));
    }

    private void setWindowBytes(long byteCount) {
        windowBytes = Math.clamp(byteCount, MIN_WINDOW_BYTES, maxWindowBytes);
    }
}
