package dev.tessaline.bench.audit;

import dev.tessaline.bench.faults.TestbedFeature;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;

/** The fault sequences of the audit. Each starts on six nodes. */
enum AuditScenario {
    CRASHES,
    RESTARTS,
    OVERLOAD,
    CLOCK_JUMPS,
    DAMAGE,
    ROLLBACKS,
    CLONE,
    FULL_DISKS,
    PURGES,
    MOVES,
    TABLE_LOADS,
    PARTITIONS;

    void injectFaults(AuditedCluster audit) throws IOException, InterruptedException {
        switch (this) {
            case CRASHES -> ProcessScenarios.runCrashes(audit);
            case RESTARTS -> ProcessScenarios.runRestarts(audit);
            case OVERLOAD -> ProcessScenarios.runOverload(audit);
            case CLOCK_JUMPS -> ProcessScenarios.runClockJumps(audit);
            case DAMAGE -> DiskScenarios.runDamage(audit);
            case ROLLBACKS -> DiskScenarios.runRollbacks(audit);
            case CLONE -> DiskScenarios.runClone(audit);
            case FULL_DISKS -> DiskScenarios.runFullDisks(audit);
            case PURGES -> DiskScenarios.runPurges(audit);
            case MOVES -> TopologyScenarios.runMoves(audit);
            case TABLE_LOADS -> TableLoadScenario.runTableLoads(audit);
            case PARTITIONS -> TopologyScenarios.runPartitions(audit);
        }
    }

    /** Quorum reads hide a record that a transfer lost on one replica. */
    boolean isReplicaComparisonNeeded() {
        return this == MOVES || this == TABLE_LOADS;
    }

    Set<TestbedFeature> getTestbedFeatures() {
        return getMaxClockOffset().isPositive()
                ? Set.of(TestbedFeature.NETWORK, TestbedFeature.CLOCKS)
                : Set.of(TestbedFeature.NETWORK);
    }

    Duration getMaxClockOffset() {
        return switch (this) {
            case PURGES -> DiskScenarios.MAX_CLOCK_OFFSET;
            case CLOCK_JUMPS -> ProcessScenarios.MAX_CLOCK_JUMP;
            default -> Duration.ZERO;
        };
    }

    /** Returns the command-line spelling. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
