package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.faults.TestbedFeature;
import java.util.Locale;
import java.util.Set;

/** A sequence of events that starts and ends with a settled cluster, so that scenarios can follow each other. */
public enum Scenario {
    CHURN,
    KILL_NODE,
    SILENT_DEATH,
    KILL_RACK,
    TWO_REPLICAS_DOWN,
    KILL_ALL,
    EMPTY_DISK,
    OLD_DISK,
    REMOVE_NODE,
    REPLACE_NODE,
    PAUSE_NODE,
    ISOLATE_NODE,
    DISCONNECT_NODE,
    SLOW_DISK,
    ROLLING_RESTART,
    UPGRADE,
    REBALANCE,
    SLOW_LINK,
    SLOW_CPU,
    CHURN_SLOW_CPU,
    NEW_CLUSTER,
    OVERLOAD,
    VACANCY;

    /** Returns the command-line spelling. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public int getJoinerCount() {
        return switch (this) {
            case CHURN, CHURN_SLOW_CPU -> MembershipScenarios.JOIN_COUNT;
            case VACANCY -> 1;
            default -> 0;
        };
    }

    public Set<TestbedFeature> getTestbedFeatures() {
        return switch (this) {
            case SILENT_DEATH, ISOLATE_NODE, DISCONNECT_NODE, SLOW_LINK -> Set.of(TestbedFeature.NETWORK);
            case SLOW_DISK -> Set.of(TestbedFeature.SLOW_SYNC);
            default -> Set.of();
        };
    }
}
