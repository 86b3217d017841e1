package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.LinkCapacity;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs scenarios one after another under continuous load. Confined to the controlling thread. */
public final class ScenarioRunner {
    private static final Duration GENERATOR_WARM_UP_DURATION = Duration.ofSeconds(10);
    private static final List<Integer> PEAK_CONCURRENCIES_PER_NODE = List.of(256, 512, 1024);

    private final Settings settings;
    private final Testbed testbed;
    private final RespDriver driver;
    private final LoadGenerator generator;
    private final LatencyEvents events;
    private final ScenarioLoad load;
    private final CrashScenarios crashes;
    private final MembershipScenarios membership;
    private final DegradationScenarios degradations;
    private final CapacityScenarios capacities;

    /**
     * How each scenario runs.
     *
     * @param peakFraction if positive, this fraction of the closed-loop peak replaces {@code pacing} after the preload
     * @param holdDuration the length of each phase in which nothing changes
     * @param outageDuration the time that a killed node or rack stays down
     * @param recoveryDuration the time for which an event is still measured after the cluster has settled
     * @param healthCheckInterval if positive, a {@link HealthChecker} chooses the nodes instead of the scenario
     * @param diskMegabytesPerSecond the limit of every node's disk after the preload, or 0
     */
    public record Settings(
            Pacing pacing,
            double peakFraction,
            Duration warmUpDuration,
            Duration holdDuration,
            Duration outageDuration,
            Duration recoveryDuration,
            Duration settleTimeout,
            Duration healthCheckInterval,
            int maxRestartCount,
            LinkCapacity slowLink,
            int diskMegabytesPerSecond,
            List<String> intermediateLaunchers) {}

    public ScenarioRunner(Settings settings, Testbed testbed, RespDriver driver, LoadGenerator generator) {
        this.settings = settings;
        this.testbed = testbed;
        this.driver = driver;
        this.generator = generator;
        events = new LatencyEvents(generator);
        load = new ScenarioLoad(settings, testbed.getCluster(), driver, generator, events);
        crashes = new CrashScenarios(testbed, load);
        membership = new MembershipScenarios(testbed, load, settings.settleTimeout());
        degradations = new DegradationScenarios(testbed, load, settings.settleTimeout());
        capacities = new CapacityScenarios(settings, testbed.getCluster(), driver, generator, load);
    }

    /** Returns the expectations that did not hold. The generator reports consistency violations separately. */
    public List<String> runScenarios(List<Scenario> scenarios) throws IOException, InterruptedException {
        if (scenarios.getFirst() == Scenario.NEW_CLUSTER) {
            loadNewCluster();
        }
        prepareCluster();
        ResourceUse start = ResourceUse.read(testbed);
        load.startHealthChecks();
        load.start();
        // Shows how far single seconds exceed the steady p99 on this machine without any event.
        events.beginEvent("no fault", LatencyTarget.RESTART);
        load.hold();
        events.endEvent();
        LatencySummary steady = load.expectNoFailures("steady").all();
        System.out.printf(
                "RESULT steady: p99 %s, p99.9 %s; %s%n",
                LatencySummary.formatPercentile("%.1f ms", steady.p99Millis()),
                LatencySummary.formatPercentile("%.1f ms", steady.p999Millis()),
                ResourceUse.read(testbed).formatSince(start));
        for (Scenario scenario : scenarios) {
            runScenario(scenario);
            if (events.hasOpenEvent() && settings.recoveryDuration().isPositive()) {
                load.waitUntilSharesAreFull();
                Thread.sleep(settings.recoveryDuration());
                load.expectNoFailures("settled");
            }
            events.endEvent();
            events.printResults(steady);
        }
        if (settings.recoveryDuration().isZero()) {
            load.hold();
        }
        load.stop();
        load.printFailures();
        return load.getProblems();
    }

    /** Loads a cluster as soon as it is ready. The first cluster only warms up this JVM, whose own start would count otherwise. */
    private void loadNewCluster() throws IOException, InterruptedException {
        try (LoadGenerator warmUp = generator.createIndependentCopy()) {
            warmUp.warmUp(settings.pacing(), GENERATOR_WARM_UP_DURATION);
            load.expectThat(warmUp.finishReport().violationCount() == 0, "the history of the warm-up has violations");
        }
        LocalCluster cluster = testbed.getCluster();
        NodeProcess.killAll(cluster.getNodes());
        for (NodeProcess node : cluster.getNodes()) {
            node.deleteData();
        }
        cluster.startStoppedNodes();
        cluster.initialize();
        driver.loadSlotMap();
        events.beginEvent("new cluster", LatencyTarget.NEW_CLUSTER);
        generator.runPhase(
                "new cluster", settings.pacing(), Duration.ofSeconds(LatencyTarget.NEW_CLUSTER.windowSeconds()));
        events.endEvent();
    }

    private void prepareCluster() throws IOException, InterruptedException {
        generator.preloadKeys();
        if (settings.diskMegabytesPerSecond() > 0) {
            for (NodeAddress address : testbed.getCluster().getAddresses()) {
                testbed.getPreloadedFaults().limitDisk(address, settings.diskMegabytesPerSecond());
            }
        }
        if (settings.peakFraction() > 0) {
            double peakRate = capacities.measurePeakRate(PEAK_CONCURRENCIES_PER_NODE);
            load.setPacing(new Pacing.OpenLoop(Math.max(1, settings.peakFraction() * peakRate)));
            System.out.printf(
                    "RESULT peak: %.0f/s; %s%n", peakRate, load.getPacing().getDescription());
        }
        if (settings.warmUpDuration().isPositive()) {
            generator.warmUp(load.getPacing(), settings.warmUpDuration());
        }
    }

    private void runScenario(Scenario scenario) throws IOException, InterruptedException {
        switch (scenario) {
            case CHURN -> membership.joinFiveWhileTwoLeave();
            case KILL_NODE -> crashes.killNode();
            case SILENT_DEATH -> crashes.killNodeSilently();
            case KILL_RACK -> crashes.killRack();
            case TWO_REPLICAS_DOWN -> crashes.killTwoReplicas();
            case KILL_ALL -> crashes.killAllNodes();
            case EMPTY_DISK -> crashes.returnWithEmptyDisk();
            case OLD_DISK -> crashes.returnWithOldDisk();
            case REMOVE_NODE -> membership.removeDeadNode();
            case REPLACE_NODE -> membership.replaceDeadNode();
            case REBALANCE -> membership.rebalanceWithInterruption();
            case PAUSE_NODE -> degradations.pauseNode();
            case ISOLATE_NODE -> degradations.isolateNode();
            case DISCONNECT_NODE -> degradations.disconnectNode();
            case SLOW_DISK -> degradations.slowDisk();
            case SLOW_LINK -> degradations.slowLink(settings.slowLink());
            case SLOW_CPU -> degradations.slowCpu();
            case CHURN_SLOW_CPU -> membership.joinFiveWhileTwoLeaveWithLessCpu();
            case OVERLOAD -> capacities.offerOverload(testbed.getLinkCapacity());
            case VACANCY -> capacities.createVacancy();
            case NEW_CLUSTER -> {} // It has run before the preload.
            case ROLLING_RESTART -> degradations.restartNodes(settings.maxRestartCount());
            case UPGRADE -> degradations.upgradeCluster(settings.intermediateLaunchers());
        }
    }
}
