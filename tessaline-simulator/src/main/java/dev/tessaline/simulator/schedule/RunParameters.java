package dev.tessaline.simulator.schedule;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.node.ClusterSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a seed selects before the run starts. Sizes are small, so that a run is short and every limit is reached.
 *
 * @param faultKinds the kinds to draw from, each repeated by its weight. A run has only a random subset of all kinds,
 *     which makes long sequences of related faults likely.
 */
record RunParameters(
        RunProfile profile,
        int founderCount,
        ClusterSettings cluster,
        WorkloadSettings workload,
        NetworkConditions network,
        int changeLogCapacity,
        List<FaultKind> faultKinds,
        int faultCount,
        int maxFaultGapMillis,
        int maxFaultDurationMillis) {

    private static final int LONG_CHANGE_LOG_CAPACITY = 1 << 20;
    private static final int LOW_BYTES_PER_SECOND = 5_000;

    static RunParameters draw(RandomChoices random, RunKind kind) {
        return switch (kind) {
            case PROXIES -> throw new IllegalArgumentException("kind must be a base kind, got " + kind);
            case GENERAL, FUTURE_TIMESTAMPS -> draw(random, RunProfile.draw(random), HealingSettings.DEFAULT);
            case CONTENTION, LATE_PURGES -> drawContention(random);
            case HEALING ->
                draw(
                        random,
                        random.drawBoolean(0.85) ? RunProfile.ONE_DAMAGED_RACK : RunProfile.UNLIMITED_DAMAGE,
                        drawHealing(random, 1000, 6000));
            case HEALING_POLICY ->
                draw(random, RunProfile.ONE_FAULTY_RACK, drawHealing(random, 15_000, 40_000))
                        .withDefaultStreaming();
        };
    }

    /** A rebuild under load and a tight throttle lasts so long that its catch-up exceeds the limit on recovery. */
    private RunParameters withDefaultStreaming() {
        ProtocolSettings protocol = cluster.protocol();
        RepairSettings repair = new RepairSettings(
                RepairSettings.DEFAULT.streaming(),
                protocol.repair().polling(),
                protocol.repair().purging());
        return new RunParameters(
                profile,
                founderCount,
                cluster.withProtocol(new ProtocolSettings(
                        protocol.membership(),
                        protocol.ownership(),
                        protocol.replication(),
                        repair,
                        protocol.healing())),
                workload,
                network,
                changeLogCapacity,
                faultKinds,
                faultCount,
                maxFaultGapMillis,
                maxFaultDurationMillis);
    }

    private static HealingSettings drawHealing(RandomChoices random, int minDelayMillis, int maxDelayMillis) {
        Duration delay = random.drawMillis(minDelayMillis, maxDelayMillis);
        // The end of a long fault falls before or after the removal of the replaced node.
        return new HealingSettings(
                delay, delay.multipliedBy(3), delay.multipliedBy(4), random.drawInt(1, 2), Integer.MAX_VALUE);
    }

    private static RunParameters draw(RandomChoices random, RunProfile profile, HealingSettings healing) {
        boolean severe = profile.isSevere();
        ProtocolSettings protocol = new ProtocolSettings(
                MembershipSettings.DEFAULT,
                drawOwnership(random),
                ReplicationSettings.DEFAULT.withRequestTimeout(random.drawMillis(1000, 10_000)),
                drawRepair(random, severe),
                healing);
        return new RunParameters(
                profile,
                random.drawInt(3, 7),
                new ClusterSettings(random.drawElement(List.of(1, 1, 2, 4)), 2, Integer.MAX_VALUE, protocol),
                drawWorkload(random),
                severe ? drawNetwork(random) : NetworkConditions.RELIABLE,
                random.drawElement(List.of(2, 30, LONG_CHANGE_LOG_CAPACITY)),
                drawFaultKinds(random, profile),
                random.drawInt(4, 30),
                random.drawElement(List.of(300, 2000, 8000)),
                random.drawElement(List.of(1000, 4000, 15_000, 60_000)));
    }

    /** Draws a {@link RunKind#CONTENTION} run. Its faults are short, so that most requests still reach a quorum. Streaming has
     * the default rate, since a catch-up has thousands of changes to fetch. */
    private static RunParameters drawContention(RandomChoices random) {
        RepairSettings repair = drawRepair(random, true);
        var purging = new RepairSettings.Purging(
                random.drawMillis(20, 300), random.drawMillis(0.1, 100), random.drawMillis(0.1, 100), 2048);
        ProtocolSettings protocol = new ProtocolSettings(
                MembershipSettings.DEFAULT,
                drawOwnership(random),
                ReplicationSettings.DEFAULT.withRequestTimeout(random.drawMillis(1000, 4000)),
                new RepairSettings(RepairSettings.DEFAULT.streaming(), repair.polling(), purging));
        return new RunParameters(
                RunProfile.ONE_DAMAGED_RACK,
                random.drawInt(3, 4),
                new ClusterSettings(1, 2, Integer.MAX_VALUE, protocol),
                new WorkloadSettings(2, Duration.ofSeconds(1), WorkloadSettings.DEFAULT.requestKinds()),
                NetworkConditions.RELIABLE
                        .withDelay(NetworkConditions.RELIABLE.minDelay(), random.drawMillis(0.5, 5))
                        .withLoss(random.drawElement(List.of(0.0, 0.02, 0.1)))
                        .withDuplication(random.drawElement(List.of(0.0, 0.1)))
                        .withLongDelays(random.drawElement(List.of(0.05, 0.15, 0.3)), random.drawMillis(10, 300)),
                random.drawElement(List.of(2, LONG_CHANGE_LOG_CAPACITY)),
                List.of(
                        FaultKind.PARTITION_NODE,
                        FaultKind.CUT_ONE_WAY,
                        FaultKind.CUT_LINK,
                        FaultKind.HOLD_MESSAGES,
                        FaultKind.PAUSE_LOOP,
                        FaultKind.SLOW_DISK,
                        FaultKind.CRASH_NODE,
                        FaultKind.JOIN,
                        FaultKind.LEAVE),
                random.drawInt(6, 12),
                2000,
                1000);
    }

    /**
     * Returns the mean time between the bursts on mixed keys. A catch-up fetches every logged change, for which the limit on
     * recovery does not allow. So bursts are rarer if the log is long and the throttle is tight.
     */
    Duration getMixedBurstInterval() {
        boolean slowCatchUp = changeLogCapacity == LONG_CHANGE_LOG_CAPACITY
                && cluster.protocol().repair().streaming().bytesPerSecond() == LOW_BYTES_PER_SECOND;
        return workload.meanInterval().multipliedBy(slowCatchUp ? 20 : 2);
    }

    private static OwnershipSettings drawOwnership(RandomChoices random) {
        return new OwnershipSettings(
                random.drawMillis(10, 100),
                random.drawMillis(200, 1000),
                random.drawMillis(1000, 10_000),
                random.drawMillis(20, 2000),
                random.drawMillis(1, 2000),
                random.drawMillis(500, 5000),
                random.drawElement(List.of(1, 2, 16)),
                random.drawMillis(300, 4000),
                random.drawMillis(1000, 60_000),
                DiskTrust.WITH_PROOF);
    }

    private static RepairSettings drawRepair(RandomChoices random, boolean severe) {
        return new RepairSettings(
                new RepairSettings.Streaming(
                        random.drawElement(List.of(1, 200, 1 << 16)),
                        1000,
                        random.drawElement(List.of(1L, 1L, Long.MAX_VALUE)),
                        random.drawElement(List.of(2, 8, 4096)),
                        random.drawElement(List.of(1, 2, 8)),
                        random.drawElement(List.of(LOW_BYTES_PER_SECOND, 400_000_000)),
                        random.drawMillis(300, 3000)),
                new RepairSettings.Polling(random.drawMillis(100, 10_000), random.drawElement(List.of(256, 4096))),
                new RepairSettings.Purging(
                        random.drawMillis(100, 10_000),
                        random.drawMillis(0.1, 5000),
                        random.drawMillis(severe ? 0.1 : 1000, 5000),
                        random.drawElement(List.of(1, 4, 2048))));
    }

    private static WorkloadSettings drawWorkload(RandomChoices random) {
        List<RequestKind> kinds = new ArrayList<>(List.of(RequestKind.GET, RequestKind.SET));
        kinds.addAll(random.drawSubset(
                List.of(RequestKind.GET, RequestKind.GET, RequestKind.SET, RequestKind.DELETE, RequestKind.DELETE),
                0.5));
        kinds.addAll(random.drawSubset(List.of(RequestKind.SET_WITH_EXPIRY, RequestKind.SCAN), 0.3));
        if (random.drawBoolean(0.3)) {
            kinds.addAll(List.of(RequestKind.SET_NEWER, RequestKind.GET_EVENT));
            kinds.addAll(Collections.nCopies(6, RequestKind.REPORT_LIFECYCLE));
        }
        return new WorkloadSettings(random.drawElement(List.of(2, 8, 24)), random.drawMillis(40, 600), kinds);
    }

    private static NetworkConditions drawNetwork(RandomChoices random) {
        return NetworkConditions.RELIABLE
                .withDelay(NetworkConditions.RELIABLE.minDelay(), random.drawMillis(0.2, 30))
                .withLoss(random.drawElement(List.of(0.0, 0.0, 0.01, 0.1)))
                .withDuplication(random.drawElement(List.of(0.0, 0.02, 0.2)))
                .withLongDelays(random.drawElement(List.of(0.0, 0.01, 0.1)), random.drawMillis(50, 5000));
    }

    private static List<FaultKind> drawFaultKinds(RandomChoices random, RunProfile profile) {
        List<FaultKind> allowedKinds = profile.getFaultKinds();
        Set<FaultKind> kinds = EnumSet.of(random.drawElement(allowedKinds));
        kinds.addAll(random.drawSubset(allowedKinds, random.drawElement(List.of(0.15, 0.4, 1.0))));
        if (random.drawBoolean(0.6)) {
            kinds.addAll(List.of(FaultKind.JOIN, FaultKind.JOIN_ALL_RACKS, FaultKind.LEAVE, FaultKind.REBALANCE));
        }
        if (profile == RunProfile.UNLIMITED_DAMAGE) {
            kinds.add(FaultKind.WIPE_DISK);
        }
        return kinds.stream()
                .filter(allowedKinds::contains)
                .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
                .toList();
    }
}
