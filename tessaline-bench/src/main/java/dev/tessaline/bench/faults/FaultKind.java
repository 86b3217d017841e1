package dev.tessaline.bench.faults;

import java.util.Locale;
import java.util.Set;

/** The faults and membership changes of {@link FaultRunner}. */
public enum FaultKind {
    KILL,
    KILL_RACK,
    KILL_ALL,
    SHORT_PAUSE,
    LONG_PAUSE,
    RACK_PARTITION,
    MINORITY_PARTITION,
    ONE_WAY_PARTITION,
    GOSSIP_PARTITION,
    /** Two racks cannot reach each other, and both reach the third. */
    BRIDGE_PARTITION,
    CLOCK_SKEW,
    SLOW_DISK,
    EMPTY_DISK,
    OLD_DISK,
    JOIN,
    LEAVE,
    REMOVE,
    /** Removes a node that is cut off from its peers but still running and receiving client requests. */
    REMOVE_LIVE;

    /** Returns the command-line spelling. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public Set<TestbedFeature> getTestbedFeatures() {
        return switch (this) {
            case RACK_PARTITION,
                    MINORITY_PARTITION,
                    ONE_WAY_PARTITION,
                    GOSSIP_PARTITION,
                    BRIDGE_PARTITION,
                    REMOVE_LIVE -> Set.of(TestbedFeature.NETWORK);
            case CLOCK_SKEW -> Set.of(TestbedFeature.CLOCKS);
            case SLOW_DISK -> Set.of(TestbedFeature.SLOW_SYNC);
            default -> Set.of();
        };
    }
}
