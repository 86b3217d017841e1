package dev.tessaline.core.time;

/** The Unix time on which the racks agree. Thread-safe. */
@FunctionalInterface
public interface ClusterClock {
    /**
     * Returns the present time, which is normally exact. It is {@link TimeBounds#UNKNOWN} until a second rack has answered
     * after a start or a possible suspend, and an interval while two racks disagree and nothing shows which is right.
     */
    TimeBounds getTime();
}
