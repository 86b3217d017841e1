package dev.tessaline.server.transport;

import java.time.Duration;

/**
 * Decides whether a loop's load comes from clients whose rate a short delay would not lower. A client that sends its next command as
 * soon as it has a reply is not one of them. Confined to that loop.
 */
final class IndependentLoadDetector {
    /** A delay of a millisecond lowers the rate of a client with this think time by a fifth at most. */
    private static final long MIN_THINK_NANOS = Duration.ofMillis(4).toNanos();

    private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

    /** At lower rates, most turns would have a single event anyway. The gap keeps a rate near the limit from switching at each sample. */
    private static final int START_INPUTS_PER_SAMPLE = 200;

    private static final int STOP_INPUTS_PER_SAMPLE = 150;

    /** Clients that send at random times follow a reply closely by chance. */
    private static final int MIN_INDEPENDENT_INPUTS_PER_OTHER = 4;

    private long sampleStartNanos;
    private long independentCount;
    private long dependentCount;
    private boolean independent;

    IndependentLoadDetector(long nowNanos) {
        sampleStartNanos = nowNanos;
    }

    /** {@code thinkNanos} is the time since the connection's last output. */
    void recordInput(long thinkNanos) {
        if (thinkNanos >= MIN_THINK_NANOS) {
            independentCount++;
        } else {
            dependentCount++;
        }
    }

    /** Ends the sample if that is due, and returns the result of the last one. */
    boolean checkLoad(long nowNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos >= SAMPLE_NANOS) {
            independent = independentCount * SAMPLE_NANOS / elapsedNanos
                            >= (independent ? STOP_INPUTS_PER_SAMPLE : START_INPUTS_PER_SAMPLE)
                    && independentCount >= MIN_INDEPENDENT_INPUTS_PER_OTHER * dependentCount;
            independentCount = 0;
            dependentCount = 0;
            sampleStartNanos = nowNanos;
        }
        return independent;
    }
}
