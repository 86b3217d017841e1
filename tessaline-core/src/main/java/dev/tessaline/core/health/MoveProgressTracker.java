package dev.tessaline.core.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Derives the progress of this node's join, leave or catch-up from periodic samples. A move lasts while some share of the ring
 * remains. Confined to the control loop.
 */
public final class MoveProgressTracker {
    /** The time left follows the rate of this period, which spans several ranges even when they are large. */
    private static final Duration RATE_WINDOW = Duration.ofMinutes(5);

    private final Deque<Sample> recentSamples = new ArrayDeque<>();
    private @Nullable Sample previousSample;
    private double totalFraction;
    private long movedBytes;

    /**
     * The state at one time.
     *
     * @param remainingFraction the share of the ring that the node has yet to receive or hand off
     * @param streamedBytes the bytes that the process has sent and received in transfers
     */
    public record Sample(long timeNanos, double remainingFraction, long streamedBytes) {}

    public MoveProgressTracker(LocalHealth health) {
        health.addOptionalMeasure(
                Measure.MOVED_BYTES,
                () -> recentSamples.isEmpty() ? OptionalLong.empty() : OptionalLong.of(movedBytes));
        health.addOptionalMeasure(Measure.MOVED_MILLIONTHS, this::computeMovedMillionths);
        health.addOptionalMeasure(Measure.MOVE_SECONDS_LEFT, this::estimateSecondsLeft);
    }

    public void addSample(Sample sample) {
        if (sample.remainingFraction == 0) {
            recentSamples.clear();
            totalFraction = 0;
            movedBytes = 0;
        } else {
            movedBytes += previousSample == null ? 0 : sample.streamedBytes - previousSample.streamedBytes;
            if (sample.remainingFraction >= totalFraction) {
                // The wait before the first byte says nothing about the rate.
                if (movedBytes == 0 || sample.remainingFraction > totalFraction) {
                    recentSamples.clear();
                }
                totalFraction = sample.remainingFraction;
            }
            recentSamples.addLast(sample);
            recentSamples.removeIf(earlier -> sample.timeNanos - earlier.timeNanos > RATE_WINDOW.toNanos());
        }
        previousSample = sample;
    }

    private OptionalLong computeMovedMillionths() {
        return recentSamples.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(Math.round(1e6 * (1 - recentSamples.getLast().remainingFraction / totalFraction)));
    }

    private OptionalLong estimateSecondsLeft() {
        Sample first = recentSamples.peekFirst();
        Sample last = recentSamples.peekLast();
        if (first == null || last == null || first.remainingFraction <= last.remainingFraction) {
            return OptionalLong.empty();
        }
        double fractionPerSecond =
                (first.remainingFraction - last.remainingFraction) * 1e9 / (last.timeNanos - first.timeNanos);
        return OptionalLong.of((long) Math.ceil(last.remainingFraction / fractionPerSecond));
    }
}
