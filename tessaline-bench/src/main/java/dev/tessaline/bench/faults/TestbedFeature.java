package dev.tessaline.bench.faults;

/** A means of fault injection that needs more than a JDK. None of them needs root. */
public enum TestbedFeature {
    /** Partitions. Needs unprivileged user namespaces, util-linux and iproute2. */
    NETWORK,
    /** Wall clock offsets. Needs libfaketime. */
    CLOCKS,
    /** Delayed syncs. Needs a C compiler. */
    SLOW_SYNC
}
