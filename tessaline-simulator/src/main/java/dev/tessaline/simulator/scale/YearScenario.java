package dev.tessaline.simulator.scale;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.SimulatedMetrics;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Takes complete nodes with the default settings through weekly deaths and monthly growth. After {@code init} nobody sends
 * a command: a {@link Provisioner} only starts machines.
 *
 * <p>Detections, exclusions, moves and removals run message by message. An {@link IdleTimeSkipper} skips the days between
 * them, and samples the middle of each healing delay unless {@link ScaleOptions#fullDelays} is set.
 */
final class YearScenario {
    static final int WEEKS_PER_YEAR = 52;

    private static final int MONTHS_PER_YEAR = 12;
    private static final int RECORDS_PER_NODE = 20;
    private static final HealingSettings HEALING = HealingSettings.DEFAULT;
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Duration DAY = Duration.ofDays(1);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration DETECTION_TIME = Duration.ofSeconds(10);
    private static final Duration RESUME_MARGIN = Duration.ofSeconds(2);
    private static final Duration REBOOT_TIME = Duration.ofMinutes(2);

    /** Detection, the witnesses' last probe, the announcement, the wait for a handoff, and a rebuild of little data. */
    private static final Duration MAX_HEALING_OVERHEAD = Duration.ofSeconds(30);

    /** The time that is simulated after a skip, so that the overdue timers run. */
    private static final Duration CATCH_UP_TIME = IdleTimeSkipper.HORIZON.plusSeconds(3);

    private static final Duration REMOVAL_CHECK_INTERVAL = Duration.ofMinutes(15);
    private static final Duration MAX_REMOVAL_OVERHEAD = Duration.ofHours(2);

    private final SimulatedCluster cluster;
    private final NodeRegistry nodes;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final ScaleOptions options;
    private final IdleTimeSkipper skipper;
    private final Provisioner provisioner;
    private final RangeWorkload workload;
    private final ColdRecords records;
    private final int initialRackSize;
    private final List<Death> deaths = new ArrayList<>();
    private final List<Death> deathsOfWeek = new ArrayList<>();
    private final Map<String, Duration> maxHealingTimesByKind = new TreeMap<>();
    private final Map<SimulatedNode, Long> moveCountsByReceiver = new HashMap<>();
    private final Set<SimulatedNode> expectedReceivers = new HashSet<>();

    YearScenario(long seed, int nodeCount, ScaleOptions options) {
        this.options = options;
        this.initialRackSize = Math.ceilDiv(nodeCount, Member.RACK_COUNT);
        this.cluster = FullNodeScenarios.createCluster(
                seed, initialRackSize * Member.RACK_COUNT, TokenChoices.MAX_TOKEN_COUNT);
        this.nodes = cluster.getNodes();
        this.scheduler = cluster.getSimulation().getScheduler();
        this.random = cluster.getSimulation().createRandom();
        this.skipper = new IdleTimeSkipper(scheduler);
        this.provisioner = new Provisioner(nodes);
        this.workload = new RangeWorkload(cluster, REQUEST_INTERVAL);
        this.records = new ColdRecords(nodes, nodeCount * RECORDS_PER_NODE);
    }

    /** The first five weeks have every kind of incident. A late, early or needless reaction is a {@link CheckFailure}. */
    List<Measurement> run() {
        provisioner.replenishSpares();
        cluster.awaitSettled();
        cluster.runFor(Duration.ofMinutes(1));
        List<Measurement> measurements = new ArrayList<>(measureFootprint("initial"));
        for (int week = 1; week <= options.weekCount(); week++) {
            skipper.skipUntil(WEEK.multipliedBy(week - 1).plusMinutes(random.nextLong(3 * DAY.toMinutes())));
            runWeek(week);
            options.progressListener()
                    .accept("week %d: %d members, %d deaths, %d failed requests, %d s simulated"
                            .formatted(
                                    week,
                                    nodes.getRunningMembers().size(),
                                    deaths.size(),
                                    workload.getFailureCount(),
                                    skipper.getSimulatedTime().toSeconds()));
        }
        skipper.skipUntil(WEEK.multipliedBy(options.weekCount()));
        cluster.runFor(Duration.ofMinutes(3));
        measurements.addAll(measureFootprint("final"));
        cluster.getLiveness().awaitReplicasConverged();
        workload.readAllKeys();
        cluster.getClient().finishHistories();
        verifyMoves();
        measurements.addAll(measureHistory());
        return measurements;
    }

    private void runWeek(int week) {
        int month = week * MONTHS_PER_YEAR / WEEKS_PER_YEAR;
        boolean growing = month > (week - 1) * MONTHS_PER_YEAR / WEEKS_PER_YEAR;
        deathsOfWeek.clear();
        workload.markKeysOld();
        workload.start();
        if (week % (WEEKS_PER_YEAR / 2) == 2) {
            exceedDailyLimit();
        } else if (week % WEEKS_PER_YEAR == 3) {
            killNodeAndSpares();
        } else if (growing && month % 3 == 1) {
            killNodeDuringGrowth(month);
        } else {
            killNodeAndRebootAnother();
        }
        cluster.awaitSettled();
        verifyMoves();
        if (growing && month % 3 != 1) {
            startGrowth(month);
            cluster.awaitSettled();
            verifyMoves();
        }
        workload.stop();
        awaitRemovals();
    }

    /** The rebooted node is in another group, and returns within the healing delay. In a small cluster it would suspend healing. */
    private void killNodeAndRebootAnother() {
        Death death = killOwner(drawRack());
        if (countTolerableOutages() > 1) {
            cluster.runFor(Duration.ofSeconds(random.nextLong(DETECTION_TIME.toSeconds())));
            SimulatedNode rebootedNode = drawOwnerOfHealthyRanges(drawRack());
            rebootedNode.losePower();
            passDelayUntil(scheduler.getTime().plus(REBOOT_TIME));
            Provisioner.startProcess(rebootedNode);
        }
        awaitHealing("spare", List.of(death), HEALING.delay());
        cluster.awaitSettled();
        if (expectedReceivers.stream()
                .noneMatch(spare -> Death.getVotingRanges(spare).equals(death.getRanges()))) {
            throw new CheckFailure(Check.TIMELY_HEALING, "no spare has exactly the ranges of the dead node");
        }
    }

    private void killNodeDuringGrowth(int month) {
        Death death = killOwner(drawRack());
        startGrowth(month);
        awaitHealing("spare", List.of(death), HEALING.delay());
    }

    /** The ranges spread over the rack, and leave a vacancy until the next growth. */
    private void killNodeAndSpares() {
        int rack = drawRack();
        provisioner.listSpares(rack).forEach(this::killNode);
        Death death = killOwner(rack);
        expectedReceivers.addAll(provisioner.listOwners(rack));
        awaitHealing("spread", List.of(death), HEALING.getRequiredDelay(false, true));
    }

    /** Kills one node more than a day allows, as many at a time as do not suspend healing. */
    private void exceedDailyLimit() {
        while (deathsOfWeek.size() <= HEALING.dailyLimit()) {
            List<Death> batch = new ArrayList<>();
            while (batch.size() < countTolerableOutages() && deathsOfWeek.size() <= HEALING.dailyLimit()) {
                batch.add(killOwner(deathsOfWeek.size() % Member.RACK_COUNT));
            }
            int healedCount = Math.min(deathsOfWeek.size(), HEALING.dailyLimit());
            Duration dueTime = scheduler.getTime().plus(HEALING.delay());
            passDelayUntil(dueTime);
            runUntil(
                    "%d deaths are healed".formatted(healedCount),
                    dueTime.plus(MAX_HEALING_OVERHEAD),
                    () -> deathsOfWeek.stream().filter(Death::isHealed).count() >= healedCount);
        }
        List<Death> healedDeaths = deathsOfWeek.stream().filter(Death::isHealed).toList();
        awaitHealing("spare", healedDeaths, HEALING.delay());
        Death lastDeath = deathsOfWeek.stream()
                .filter(death -> !death.isHealed())
                .findFirst()
                .orElseThrow(() -> new CheckFailure(Check.TIMELY_HEALING, "healing has exceeded its daily limit"));
        Duration limitEnd = DAY.plus(Collections.min(
                healedDeaths.stream().map(Death::getExclusionTime).toList()));
        // Exclusions are dated in whole minutes. The witnesses' evidence is complete a minute before the limit may end.
        Duration earliestLimitEnd = limitEnd.minusMinutes(1).minus(POLL_INTERVAL.multipliedBy(2));
        workload.stop();
        skipper.skipUntil(earliestLimitEnd.minus(HEALING.delay()).minusMinutes(1));
        workload.start();
        awaitHealing("daily_limit", lastDeath, earliestLimitEnd, limitEnd);
    }

    /** Each month adds 1% of the initial size, and fills the vacancies. */
    private void startGrowth(int month) {
        List<SimulatedNode> joiners =
                provisioner.growRacks(initialRackSize + month * Math.ceilDiv(initialRackSize, 100));
        expectedReceivers.addAll(joiners);
        cluster.runUntil("the joiners are members", () -> joiners.stream().allMatch(SimulatedNode::isMember));
        joiners.forEach(workload::addKeysOf);
    }

    /** New spares arrive an hour before the removals are due. The check that runs then must remove nobody. */
    private void awaitRemovals() {
        Duration dueTime = deathsOfWeek.getFirst().getDeathTime().plus(HEALING.removalDelay());
        skipper.skipUntil(dueTime.minusHours(1));
        provisioner.replenishSpares();
        BooleanSupplier areRemoved = () -> deathsOfWeek.stream().allMatch(Death::isRemoved);
        for (Duration checkTime = dueTime.plusMinutes(1);
                !pollDeaths(areRemoved, CATCH_UP_TIME);
                checkTime = checkTime.plus(REMOVAL_CHECK_INTERVAL)) {
            if (checkTime.compareTo(dueTime.plus(MAX_REMOVAL_OVERHEAD)) > 0) {
                throw new CheckFailure(Check.TIMELY_HEALING, "a dead node is not removed at " + checkTime);
            }
            skipper.skipUntil(checkTime);
        }
        if (deathsOfWeek.stream()
                .anyMatch(death -> death.getTimeUntilRemoval().compareTo(HEALING.removalDelay()) < 0)) {
            throw new CheckFailure(Check.TIMELY_HEALING, "a node was removed within " + HEALING.removalDelay());
        }
        cluster.awaitSettled();
        verifyMoves();
    }

    private void awaitHealing(String kind, List<Death> pendingDeaths, Duration delay) {
        for (Death death : pendingDeaths) {
            Duration dueTime = death.getDeathTime().plus(delay);
            awaitHealing(kind, death, dueTime, dueTime);
        }
    }

    private void awaitHealing(String kind, Death death, Duration earliestTime, Duration dueTime) {
        passDelayUntil(earliestTime);
        runUntil(
                "the death at %s is healed".formatted(death.getDeathTime()),
                dueTime.plus(MAX_HEALING_OVERHEAD),
                death::isHealed);
        if (death.getExclusionTime().compareTo(earliestTime) < 0) {
            throw new CheckFailure(
                    Check.TIMELY_HEALING,
                    "a node was excluded at %s, before %s".formatted(death.getExclusionTime(), earliestTime));
        }
        maxHealingTimesByKind.merge(
                kind,
                death.getHealingTime().minus(death.getDeathTime()),
                (first, second) -> Collections.max(List.of(first, second)));
    }

    /** Lets the load and the detection of the last event run, and returns shortly before {@code time}. */
    private void passDelayUntil(Duration time) {
        Duration endTime = time.minus(RESUME_MARGIN);
        if (!options.fullDelays() && scheduler.getTime().plus(DETECTION_TIME).compareTo(endTime) < 0) {
            cluster.runFor(DETECTION_TIME);
            workload.stop();
            skipper.sampleUntil(endTime);
            workload.start();
        }
        pollDeaths(() -> false, endTime.minus(scheduler.getTime()));
    }

    /** Checks that only {@link #expectedReceivers} have begun to receive ranges since the last call. */
    private void verifyMoves() {
        for (SimulatedNode node : nodes.getRunningMembers()) {
            SimulatedMetrics metrics = node.getHost().getMetrics();
            long moveCount = metrics.getCount("ownership_events", "event", "takeover_started")
                    + metrics.getCount("ownership_events", "event", "handoff_received");
            if (moveCount != moveCountsByReceiver.getOrDefault(node, 0L) && !expectedReceivers.contains(node)) {
                throw new CheckFailure(
                        Check.TIMELY_HEALING, "%s has received ranges by %s".formatted(node, scheduler.getTime()));
            }
            moveCountsByReceiver.put(node, moveCount);
        }
        expectedReceivers.clear();
    }

    private Death killOwner(int rack) {
        SimulatedNode node = drawOwnerOfHealthyRanges(rack);
        workload.addKeysOf(node);
        expectedReceivers.addAll(provisioner.listSpares(rack));
        return killNode(node);
    }

    private Death killNode(SimulatedNode node) {
        Death death = new Death(nodes, node);
        deaths.add(death);
        deathsOfWeek.add(death);
        return death;
    }

    /** A second failure on the ranges of a dead node would need an operator. */
    private SimulatedNode drawOwnerOfHealthyRanges(int rack) {
        RangeSet deadRanges = deathsOfWeek.stream()
                .filter(death -> !death.isHealed())
                .map(Death::getRanges)
                .reduce(RangeSet.EMPTY, RangeSet::union);
        List<SimulatedNode> owners = provisioner.listOwners(rack).stream()
                .filter(node ->
                        Death.getVotingRanges(node).intersect(deadRanges).isEmpty())
                .toList();
        return owners.get(random.nextInt(owners.size()));
    }

    private int drawRack() {
        return random.nextInt(Member.RACK_COUNT);
    }

    /** Healing is suspended while several nodes are DOWN and they exceed 2% of the cluster. */
    private int countTolerableOutages() {
        return Math.max(1, (initialRackSize * Member.RACK_COUNT - 1) / 50);
    }

    private void runUntil(String description, Duration deadline, BooleanSupplier condition) {
        if (!pollDeaths(condition, deadline.minus(scheduler.getTime()))) {
            throw new CheckFailure(
                    Check.TIMELY_HEALING, "timeout at %s waiting for: %s".formatted(scheduler.getTime(), description));
        }
    }

    private boolean pollDeaths(BooleanSupplier condition, Duration timeout) {
        return scheduler.runUntil(
                () -> {
                    List<SimulatedNode> members = nodes.getRunningMembers();
                    deathsOfWeek.forEach(death -> death.recordProgress(members));
                    return condition.getAsBoolean();
                },
                timeout,
                POLL_INTERVAL);
    }

    private List<Measurement> measureFootprint(String prefix) {
        return ClusterFootprint.measureAll(cluster).stream()
                .map(measurement -> measurement.withPrefix(prefix))
                .toList();
    }

    private List<Measurement> measureHistory() {
        List<Duration> removalTimes =
                deaths.stream().map(Death::getTimeUntilRemoval).toList();
        long ownerDeathCount =
                deaths.stream().filter(death -> !death.getRanges().isEmpty()).count();
        List<Measurement> measurements = new ArrayList<>(List.of(
                new Measurement("elapsed_days", (double) scheduler.getTime().toDays(), Measurement.NO_LIMIT),
                Measurement.ofSeconds("simulated", skipper.getSimulatedTime(), Measurement.NO_LIMIT),
                new Measurement("deaths", deaths.size(), Measurement.NO_LIMIT),
                new Measurement("exclusions", (double) nodes.sumCounter("healing_started"), (double) ownerDeathCount),
                Measurement.ofSeconds("max_removal", Collections.max(removalTimes), Measurement.NO_LIMIT),
                new Measurement("requests", (double) workload.getSuccessCount(), Measurement.NO_LIMIT),
                new Measurement("failed_requests", (double) workload.getFailureCount(), 0),
                records.measureMissingCopies()));
        maxHealingTimesByKind.forEach((kind, time) ->
                measurements.add(Measurement.ofSeconds("max_healing_" + kind, time, Measurement.NO_LIMIT)));
        return measurements;
    }
}
