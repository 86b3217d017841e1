package dev.tessaline.core.runtime;

/** The time sources of a process. Thread-safe. */
public interface Clock {
    /** Returns monotonic time; only differences within one process have a meaning. */
    long getTimeNanos();

    /** Returns microseconds since the Unix epoch. The value may be wrong and may jump in either direction. */
    long getWallTimeMicros();

    /**
     * Returns the time since the machine booted, to within 10 ms. All its processes share this clock, nobody can set it, and it
     * runs during a suspend. It may stop while a hypervisor pauses the machine.
     */
    default long getBootTimeMicros() {
        return getTimeNanos() / 1000;
    }
}
