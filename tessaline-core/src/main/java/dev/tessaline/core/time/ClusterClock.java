package dev.tessaline.core.time;

import java.time.Duration;

/** The Unix time on which the racks agree. Thread-safe. */
@FunctionalInterface
public interface ClusterClock {
    /** Clocks that differ by at most this much agree. */
    Duration TOLERANCE = Duration.ofSeconds(1);

    /** How long a caller that finds the time unknown waits before it tries again. */
    Duration UNKNOWN_TIME_RETRY_DELAY = Duration.ofMillis(10);

    /**
     * Returns the present time, which is normally exact. It is {@link TimeBounds#UNKNOWN} until a second rack has answered
     * after a start or a possible suspend, and an interval while two racks disagree and nothing shows which is right.
     */
    TimeBounds getTime();
}
