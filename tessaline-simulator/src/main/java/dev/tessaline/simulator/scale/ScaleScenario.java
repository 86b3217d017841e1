package dev.tessaline.simulator.scale;

import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.simulator.scale.HostFaults.LinkFault;
import dev.tessaline.simulator.scale.PartitionScenarios.Shape;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The scenarios that {@link ScaleCommand} can run. FULL_*, YEAR and FIVE_YEARS run complete nodes, not membership alone. */
enum ScaleScenario {
    QUIET,
    STATE_CHANGE,
    JOIN_5_LEAVE_2,
    JOIN_50_LEAVE_20,
    JOIN_180,
    RACK_RESTART,
    CRASH_LOOP,
    CRASH,
    CRASH_AFTER_START,
    PAUSES,
    LOSS,
    INBOUND_CUT,
    OUTBOUND_CUT,
    GROUP_INBOUND_CUT,
    RACK_PARTITION,
    HALVES_PARTITION,
    ONE_WAY_PARTITION,
    LONG_RACK_PARTITION,
    LONG_HALVES_PARTITION,
    LONG_ONE_WAY_PARTITION,
    FULL_IDLE,
    FULL_MONITORING,
    FULL_PAUSES,
    FULL_JOIN_5_LEAVE_2,
    FULL_JOIN_50_LEAVE_20,
    FULL_JOIN_10_IN_ONE_RACK,
    FULL_RACK_RESTART,
    FULL_HALVES_PARTITION,
    YEAR,
    FIVE_YEARS,
    GROUPS,

    GROUPS_JOIN_50_LEAVE_20,
    GROUPS_FIVE_YEARS,
    TOKENS_256,
    TOKENS_64,
    TOKENS_16,
    TOKENS_4;

    private static final Duration SHORT_PARTITION = Duration.ofSeconds(30);
    private static final Duration LONG_PARTITION = Duration.ofMinutes(5);

    List<Measurement> run(long seed, int nodeCount) {
        return run(seed, nodeCount, ScaleOptions.DEFAULT);
    }

    List<Measurement> run(long seed, int nodeCount, ScaleOptions options) {
        Supplier<MembershipCluster> cluster = () -> new MembershipCluster(seed, nodeCount);
        Supplier<FullNodeScenarios> fullNodes = () -> new FullNodeScenarios(seed, nodeCount, options.scheme());
        return switch (this) {
            case QUIET -> GossipScenarios.runQuiet(cluster.get());
            case STATE_CHANGE -> GossipScenarios.runStateChange(cluster.get());
            case JOIN_5_LEAVE_2 -> GossipScenarios.runJoinsAndLeaves(cluster.get(), 5, 2);
            case JOIN_50_LEAVE_20 -> GossipScenarios.runJoinsAndLeaves(cluster.get(), 50, 20);
            case JOIN_180 -> GossipScenarios.runJoinsAndLeaves(cluster.get(), 180, 0);
            case RACK_RESTART -> GossipScenarios.runRackRestart(cluster.get());
            case CRASH_LOOP -> GossipScenarios.runCrashLoop(cluster.get());
            case CRASH -> LivenessScenarios.runCrash(cluster.get());
            case CRASH_AFTER_START ->
                LivenessScenarios.runCrash(new MembershipCluster(
                        seed, nodeCount, MembershipSettings.DEFAULT, MembershipCluster.WARM_UP_TIME));
            case PAUSES -> LivenessScenarios.runPauses(cluster.get());
            case LOSS -> LivenessScenarios.runLinkFault(cluster.get(), LinkFault.LOSS);
            case INBOUND_CUT -> LivenessScenarios.runLinkFault(cluster.get(), LinkFault.INBOUND_CUT);
            case OUTBOUND_CUT -> LivenessScenarios.runLinkFault(cluster.get(), LinkFault.OUTBOUND_CUT);
            case GROUP_INBOUND_CUT ->
                PartitionScenarios.runInboundCut(cluster.get(), nodeCount / 10, Duration.ofSeconds(14));
            case RACK_PARTITION -> PartitionScenarios.runPartition(cluster.get(), Shape.RACK, SHORT_PARTITION);
            case HALVES_PARTITION -> PartitionScenarios.runPartition(cluster.get(), Shape.HALVES, SHORT_PARTITION);
            case ONE_WAY_PARTITION -> PartitionScenarios.runPartition(cluster.get(), Shape.ONE_WAY, SHORT_PARTITION);
            case LONG_RACK_PARTITION -> PartitionScenarios.runPartition(cluster.get(), Shape.RACK, LONG_PARTITION);
            case LONG_HALVES_PARTITION -> PartitionScenarios.runPartition(cluster.get(), Shape.HALVES, LONG_PARTITION);
            case LONG_ONE_WAY_PARTITION ->
                PartitionScenarios.runPartition(cluster.get(), Shape.ONE_WAY, LONG_PARTITION);
            case FULL_IDLE -> fullNodes.get().runIdle();
            case FULL_MONITORING -> fullNodes.get().runMonitoring();
            case FULL_PAUSES -> fullNodes.get().runPauses();
            case FULL_JOIN_5_LEAVE_2 -> fullNodes.get().runJoinsAndLeaves(5, 2, Member.RACK_COUNT);
            case FULL_JOIN_50_LEAVE_20 -> fullNodes.get().runJoinsAndLeaves(50, 20, Member.RACK_COUNT);
            case FULL_JOIN_10_IN_ONE_RACK -> fullNodes.get().runJoinsAndLeaves(10, 0, 1);
            case FULL_RACK_RESTART -> fullNodes.get().runRackRestart();
            case FULL_HALVES_PARTITION -> fullNodes.get().runHalvesPartition(SHORT_PARTITION);
            case YEAR -> new YearScenario(seed, nodeCount, options).run();
            case FIVE_YEARS -> new FiveYearScenario(seed, nodeCount).run();
            case GROUPS -> TokenPlacementScenario.runGrouped(seed, nodeCount);
            case GROUPS_JOIN_50_LEAVE_20 -> new GroupChurnScenario(seed, nodeCount).runJoinsAndLeaves(50, 20);
            case GROUPS_FIVE_YEARS -> new GroupChurnScenario(seed, nodeCount).runFiveYears();
            case TOKENS_256 -> TokenPlacementScenario.runIndependent(256, seed, nodeCount);
            case TOKENS_64 -> TokenPlacementScenario.runIndependent(64, seed, nodeCount);
            case TOKENS_16 -> TokenPlacementScenario.runIndependent(16, seed, nodeCount);
            case TOKENS_4 -> TokenPlacementScenario.runIndependent(4, seed, nodeCount);
        };
    }
}
