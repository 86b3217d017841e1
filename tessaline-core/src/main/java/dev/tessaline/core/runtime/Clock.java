package dev.tessaline.core.runtime;

/** The two time sources of a process. Thread-safe. */
public interface Clock {
    /** Returns monotonic time; only differences within one process have a meaning. */
    long getTimeNanos();

    /** Returns microseconds since the Unix epoch. The value may be wrong and may jump in either direction. */
    long getWallTimeMicros();
}
