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
    CONTENTION(5),
    /** Any faults in a cluster with spares and a short healing delay, and also deaths and long outages. */
    HEALING(6),
    /** Outages that must move nothing, and then one death that must be healed in time and fail no request. */
    HEALING_POLICY(13),

    /** One of the other runs of the seed, with proxies that have faults too; see {@link ProxyFaults}. */
    PROXIES(9),

    /** A short run in which keys are deleted and purged every second; see {@link PurgeFaults}. */
    LATE_PURGES(17);

    private final int seedsPerRun;

    RunKind(int seedsPerRun) {
        this.seedsPerRun = seedsPerRun;
    }

    /** Returns the run that this one is for {@code seed}, apart from its proxies. */
    RunKind getBaseKind(long seed) {
        return this == PROXIES
                ? selectKinds(seed).stream()
                        .filter(kind -> kind != PROXIES && kind != HEALING_POLICY && kind != LATE_PURGES)
                        .toList()
                        .getLast()
                : this;
    }

    /** Returns the runs that {@code seed} has by default. */
    public static List<RunKind> selectKinds(long seed) {
        return Stream.of(values()).filter(kind -> seed % kind.seedsPerRun == 0).toList();
    }
}
