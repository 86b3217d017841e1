package dev.tessaline.bench.audit;

import dev.tessaline.bench.faults.TestbedFeature;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The fault sequences of the audit. Each starts on six nodes. */
enum AuditScenario {
    CRASHES,
    LOG_GROWTH,
    RESTARTS,
    OVERLOAD,
    CLOCK_JUMPS,
    WRONG_CLOCKS,
    DAMAGE,
    ROLLBACKS,
    REBOOTS,
    CLONE,
    FULL_DISKS,
    PURGES,
    MOVES,
    REPLACEMENTS,
    DEATHS,
    TABLE_LOADS,
    PARTITIONS,
    CONFLICTS,
    BACKUPS,
    PROXIES,
    UPGRADE;

    void injectFaults(AuditedCluster audit) throws IOException, InterruptedException {
        switch (this) {
            case CRASHES -> ProcessScenarios.runCrashes(audit);
            case LOG_GROWTH -> new LogGrowthScenario(audit).injectFaults();
            case RESTARTS -> ProcessScenarios.runRestarts(audit);
            case OVERLOAD -> ProcessScenarios.runOverload(audit);
            case CLOCK_JUMPS -> new ClockJumpScenario(audit).injectFaults();
            case WRONG_CLOCKS -> new WrongClockScenario(audit).injectFaults();
            case DAMAGE -> DiskScenarios.runDamage(audit);
            case ROLLBACKS -> DiskScenarios.runRollbacks(audit);
            case REBOOTS -> new RebootScenario(audit).injectFaults();
            case CLONE -> DiskScenarios.runClone(audit);
            case FULL_DISKS -> DiskScenarios.runFullDisks(audit);
            case PURGES -> DiskScenarios.runPurges(audit);
            case MOVES -> TopologyScenarios.runMoves(audit);
            case REPLACEMENTS -> TopologyScenarios.runReplacements(audit);
            case DEATHS -> new DeathsScenario(audit).injectFaults();
            case TABLE_LOADS -> TableLoadScenario.runTableLoads(audit);
            case PARTITIONS -> TopologyScenarios.runPartitions(audit);
            case CONFLICTS -> new ConflictScenario(audit).injectFaults();
            case BACKUPS -> new BackupScenario(audit).injectFaults();
            case PROXIES -> new ProxyScenario(audit).injectFaults();
            case UPGRADE -> new UpgradeScenario(audit).injectFaults();
        }
    }

    /** Quorum reads hide a record that a transfer lost on one replica. */
    boolean isReplicaComparisonNeeded() {
        return EnumSet.of(LOG_GROWTH, REBOOTS, MOVES, REPLACEMENTS, DEATHS, TABLE_LOADS, CONFLICTS, UPGRADE)
                .contains(this);
    }

    int getProxyCount() {
        return this == PROXIES ? 3 : 0;
    }

    Set<TestbedFeature> getTestbedFeatures() {
        if (this == PROXIES) {
            return EnumSet.allOf(TestbedFeature.class);
        }
        return getMaxTimeError().isPositive()
                ? Set.of(TestbedFeature.NETWORK, TestbedFeature.CLOCKS)
                : Set.of(TestbedFeature.NETWORK);
    }

    /** The nodes have default settings, except where all clocks are hours off, or healing would take hours. */
    List<String> getStartArguments() {
        return switch (this) {
            case CLOCK_JUMPS ->
                List.of("--max-event-time-lead-ms=" + Duration.ofDays(1).toMillis());
            case DEATHS -> DeathsScenario.START_ARGUMENTS;
            default -> List.of();
        };
    }

    Duration getReportLead() {
        return CommandMix.DEFAULT_REPORT_LEAD.plus(getMaxTimeError());
    }

    /** Returns how far cluster time may be from the true time. */
    Duration getMaxTimeError() {
        return switch (this) {
            case WRONG_CLOCKS -> TimedKeys.TOLERANCE;
            case PURGES -> DiskScenarios.MAX_CLOCK_OFFSET;
            case CLOCK_JUMPS -> ClockJumpScenario.MAX_CLOCK_OFFSET;
            default -> Duration.ZERO;
        };
    }

    /** Returns the command-line spelling. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
