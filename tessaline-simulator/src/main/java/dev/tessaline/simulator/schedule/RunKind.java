package dev.tessaline.simulator.schedule;

import java.util.List;
import java.util.stream.Stream;

/** The runs that a seed can have. */
public enum RunKind {
    /** Any faults under a light load. */
    GENERAL(1),

    /** The same after a purge under wrong clocks; see {@link FutureTimestamps}. */
    FUTURE_TIMESTAMPS(7),

    /** A short run with a heavy load of conditional writes, frequent purges, and many late messages. */
    CONTENTION(5);

    private final int seedsPerRun;

    RunKind(int seedsPerRun) {
        this.seedsPerRun = seedsPerRun;
    }

    /** Returns the runs that {@code seed} has by default. */
    public static List<RunKind> selectKinds(long seed) {
        return Stream.of(values()).filter(kind -> seed % kind.seedsPerRun == 0).toList();
    }
}
