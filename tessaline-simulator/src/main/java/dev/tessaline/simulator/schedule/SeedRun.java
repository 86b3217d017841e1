package dev.tessaline.simulator.schedule;

import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.client.BackupClient;
import dev.tessaline.simulator.client.RestoreClient;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One random run: creates a cluster, injects faults under load, stops them, and requires a full recovery. */
public final class SeedRun {
    private static final int WATCHED_TOKEN_COUNT = 4;
    private static final double UPGRADE_PROBABILITY = 0.15;
    private static final double CONTESTED_CREATION_PROBABILITY = 0.3;
    private static final double INDEPENDENT_TOKENS_PROBABILITY = 0.3;
    private static final int SEEDS_PER_RUN_WITHOUT_MIXED_KEYS = 11;
    private static final int SEEDS_PER_REPORT_ORDER_RUN = 3;
    private static final int SEEDS_PER_BACKUP_RUN = 4;
    private static final int SEEDS_PER_RESTORE_RUN = 2;
    private static final int SEEDS_PER_OVERLOAD_RUN = 5;
    private static final int SEEDS_PER_RUN_WITHOUT_FORWARDING = 3;

    private static final double DISASTER_PROBABILITY = 0.1;
    private static final Duration UNLIMITED_DAMAGE_FINAL_DURATION = Duration.ofSeconds(15);

    private final long seed;

    private final RunKind runKind;
    private final RunKind baseKind;
    private final FaultContext context;
    private final SimulatedCluster cluster;
    private final Map<String, Long> counts = new TreeMap<>();
    private @Nullable ProxyFaults proxies;
    private long traceHash;

    public SeedRun(long seed) {
        this(seed, RunKind.GENERAL);
    }

    public SeedRun(long seed, RunKind runKind) {
        this.runKind = runKind;
        this.baseKind = runKind.getBaseKind(seed);
        RandomChoices random = new RandomChoices(new SplittableRandom(~seed));
        RunParameters parameters = RunParameters.draw(random, baseKind);
        this.seed = seed;
        this.cluster = new SimulatedCluster(seed, parameters.cluster());
        this.context = new FaultContext(cluster, random, parameters);
    }

    /** Passes the runs of {@code seed} to {@code executor}, until one fails. {@code kinds} must not be empty. */
    public static SeedResult runSeed(long seed, List<RunKind> kinds, Function<SeedRun, SeedResult> executor) {
        SeedResult result = executor.apply(new SeedRun(seed, kinds.getFirst()));
        for (int index = 1; index < kinds.size() && result.failure() == null; index++) {
            result = combineResults(result, executor.apply(new SeedRun(seed, kinds.get(index))));
        }
        return result;
    }

    private static SeedResult combineResults(SeedResult first, SeedResult second) {
        Map<String, Long> counts = new TreeMap<>(first.counts());
        second.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
        return new SeedResult(
                first.seed(), second.kind(), 31 * first.traceHash() + second.traceHash(), counts, second.failure());
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public SeedResult execute() {
        cluster.getNetwork().addSendListener(this::hashPacket);
        CheckFailure failure = null;
        try {
            runPhases();
        } catch (CheckFailure e) {
            failure = e;
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = new CheckFailure(Check.NO_EXCEPTION, e.toString(), e);
        }
        counts.put("virtual seconds", context.scheduler.getTime().toSeconds());
        counts.put("claims withdrawn", cluster.getNodes().sumCounter("ownership_events", "event", "claim_withdrawn"));
        counts.put("stores cloned", cluster.getNodes().sumCounter("streaming_clones"));
        counts.put("exports imported", cluster.getNodes().sumCounter("streaming_imports"));
        counts.put("copies replaced by a clone", cluster.getNodes().sumCounter("streaming_replaced_copies"));
        counts.put("requests forwarded", cluster.getNodes().sumCounter("coordinator_forwarded"));
        counts.put("nodes excluded by healing", cluster.getNodes().sumCounter("healing_started"));
        counts.put("messages", cluster.getNetwork().getTraffic().getMessageCount());
        return new SeedResult(seed, runKind, traceHash, counts, failure);
    }

    private void runPhases() {
        context.log(context.parameters.toString());
        Consumer<FaultKind> onInjected = kind -> counts.merge("fault " + kind, 1L, Long::sum);

        boolean hasFutureTimestamps = baseKind == RunKind.FUTURE_TIMESTAMPS;
        boolean upgrading = context.parameters.profile().isSevere() && context.random.drawBoolean(UPGRADE_PROBABILITY);
        ClockFaults clocks = new ClockFaults(context, upgrading, hasFutureTimestamps);
        if (upgrading) {
            RollingUpgrade upgrade = new RollingUpgrade(context);
            onInjected = onInjected.andThen(_ -> upgrade.runStep());
            counts.put("rolling upgrades", 1L);
        } else if (context.parameters.profile().isSevere()
                && context.random.drawBoolean(CONTESTED_CREATION_PROBABILITY)) {
            new ContestedCreation(context).createCluster();
            counts.put("contested creations", 1L);
        } else if (context.random.drawBoolean(INDEPENDENT_TOKENS_PROBABILITY)) {
            cluster.initialize(context.parameters.founderCount(), TokenScheme.INDEPENDENT);
            cluster.awaitSettled();
            counts.put("clusters without replica groups", 1L);
        } else {
            cluster.initialize(context.parameters.founderCount());
            cluster.awaitSettled();
        }
        if (runKind == RunKind.HEALING_POLICY) {
            new BenignOutages(context).injectOutages(outage -> counts.merge("outage " + outage, 1L, Long::sum));
        }
        List<Key> wrongFloorKeys = List.of();
        if (hasFutureTimestamps) {
            wrongFloorKeys = FutureTimestamps.purgeUnderWrongClocks(context, clocks);
            counts.put("runs with timestamps far in the future", 1L);
        }
        for (int index = 0; index < WATCHED_TOKEN_COUNT; index++) {
            cluster.watchToken(context.random.generator().nextLong());
        }
        if (seed % SEEDS_PER_RUN_WITHOUT_FORWARDING == 1) {
            // Forwarding avoids most races of proposals, which must be safe without it.
            cluster.getNetwork().drop(packet -> packet.type() == ForwardTicket.Probe.TYPE);
            counts.put("runs without forwarding", 1L);
        }
        if (runKind == RunKind.PROXIES) {
            proxies = new ProxyFaults(context);
            counts.put("runs with proxies", 1L);
        }
        Workload workload = cluster.startWorkload(context.parameters.workload());
        workload.setFaultyCoordinators(context.parameters.profile()::allowsFailedRequestAt);

        if (baseKind == RunKind.CONTENTION) {
            workload.startMixedRequests(context.random.drawMillis(15, 80), clocks.isConfinedToOneRack());
            counts.put("runs with contention", 1L);
        } else if (baseKind == RunKind.LATE_PURGES) {
            workload.startDeleteCycles(context.random.drawMillis(30, 150), clocks.isConfinedToOneRack());
            counts.put("runs with late purges", 1L);
        } else if (seed % SEEDS_PER_RUN_WITHOUT_MIXED_KEYS != 0) {
            workload.startMixedRequests(context.parameters.getMixedBurstInterval(), clocks.isConfinedToOneRack());
        }
        BackupClient backups = seed % SEEDS_PER_BACKUP_RUN == 0
                ? cluster.getClient().startBackups(context.nodes, workload.getRegisterKeys())
                : null;

        if (clocks.isConfinedToOneRack()) {
            workload.startTimeChecks();
            if (hasFutureTimestamps || seed % SEEDS_PER_REPORT_ORDER_RUN == 0) {
                workload.startReportOrderChecks(wrongFloorKeys);
            }
            counts.put("runs with checks against true time", 1L);
        }
        FaultSchedule schedule = new FaultSchedule(context, clocks, workload);
        cluster.getClient()
                .setOverloaded(context.parameters.profile().isSevere() && seed % SEEDS_PER_OVERLOAD_RUN == 0);
        // A restore brings pauses of its own.
        RestoreClient restores = seed % SEEDS_PER_RESTORE_RUN == 0 && runKind != RunKind.HEALING_POLICY
                ? RestoreFaults.startRestores(context, clocks)
                : null;
        switch (baseKind) {
            case HEALING ->
                schedule.injectFaultsWithHealing(
                        onInjected, fault -> counts.merge("healing fault " + fault, 1L, Long::sum));
            case HEALING_POLICY -> new SingleDeath(context).killAndAwaitHealing();
            case LATE_PURGES -> new PurgeFaults(context).injectFaults();
            default -> schedule.injectFaults(onInjected);
        }
        if (restores != null) {
            restores.stop();
            counts.put("reads after a restore", restores.getCheckedReadCount());
        }
        cluster.getClient().setOverloaded(false);
        if (backups != null) {
            backups.stop();
            counts.put("backed up ranges", backups.getCheckedRangeCount());
            counts.put("backed up keys with conditional writes", backups.getCheckedContendedKeyCount());
        }
        // Later writes would repair what the faults left behind, and so hide a replica that does not converge.
        context.scheduler.schedule(context.random.drawMillis(1, 5000), workload::stopSending);
        counts.putAll(workload.getMixedCallCounts());
        if (context.parameters.profile() == RunProfile.UNLIMITED_DAMAGE) {
            cluster.runFor(UNLIMITED_DAMAGE_FINAL_DURATION);
            cluster.getClient().finishHistories();
        } else {
            verifyRecovery(workload, schedule);
        }
        counts.put("profile " + context.parameters.profile(), 1L);
        counts.put("requests successful", workload.getSuccessCount());
        counts.put("requests failed", workload.getFailureCount());
        counts.put("writes refused as OVERLOADED", cluster.getClient().getOverloadedWriteCount());
    }

    private void verifyRecovery(Workload workload, FaultSchedule schedule) {
        cluster.getLiveness().awaitTokenMapAgreement();
        if (proxies != null) {
            cluster.awaitSettled();
            proxies.awaitCurrentViews();
        }
        cluster.verifyFinalState();
        checkAvailability(workload);
        if (runKind != RunKind.HEALING_POLICY && context.random.drawBoolean(DISASTER_PROBABILITY)) {
            // The recovery is compared with the disks before it, so no job may still write.
            cluster.runFor(RestoreClient.MAX_DRAIN_DURATION);
            schedule.removeHealedNodes();
            new DisasterRecovery(context, schedule.getDiskDamage()).damageAndRecover();
            counts.put("recoveries of two or three racks", 1L);
        }
    }

    private void checkAvailability(Workload workload) {
        RunProfile profile = context.parameters.profile();
        for (SimulatedNode coordinator : workload.getFailingCoordinators()) {
            if (!profile.allowsFailedRequestAt(coordinator)) {
                throw new CheckFailure(
                        Check.AVAILABILITY,
                        "%s failed a request in a run with profile %s, first %s"
                                .formatted(coordinator, profile, workload.describeFirstFailure(coordinator)));
            }
        }
    }

    private void hashPacket(Packet packet) {
        traceHash = 31 * (31 * traceHash + context.scheduler.getTimeNanos()) + Arrays.hashCode(packet.payload());
    }
}
