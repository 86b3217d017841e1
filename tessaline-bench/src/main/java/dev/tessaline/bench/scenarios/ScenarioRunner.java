package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.resp.RespDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs scenarios one after another under continuous load. Confined to the controlling thread. */
public final class ScenarioRunner {
    private final ScenarioLoad load;
    private final CrashScenarios crashes;
    private final MembershipScenarios membership;
    private final DegradationScenarios degradations;
    private final List<String> intermediateLaunchers;

    /**
     * How each scenario runs.
     *
     * @param holdDuration the length of each phase in which nothing changes, such as the time that a node stays down
     */
    public record Settings(
            Pacing pacing, Duration holdDuration, Duration settleTimeout, List<String> intermediateLaunchers) {}

    public ScenarioRunner(Settings settings, Testbed testbed, RespDriver driver, LoadGenerator generator) {
        intermediateLaunchers = settings.intermediateLaunchers();
        load = new ScenarioLoad(settings, testbed.getCluster(), driver, generator);
        crashes = new CrashScenarios(testbed, load);
        membership = new MembershipScenarios(testbed.getCluster(), load, settings.settleTimeout());
        degradations = new DegradationScenarios(testbed, load, settings.settleTimeout());
    }

    /** Returns the expectations that did not hold. The generator reports consistency violations separately. */
    public List<String> runScenarios(List<Scenario> scenarios) throws IOException, InterruptedException {
        load.start();
        load.hold();
        load.expectNoFailures("steady");
        for (Scenario scenario : scenarios) {
            runScenario(scenario);
        }
        load.hold();
        load.stop();
        return load.getProblems();
    }

    private void runScenario(Scenario scenario) throws IOException, InterruptedException {
        switch (scenario) {
            case CHURN -> membership.joinFiveWhileTwoLeave();
            case KILL_NODE -> crashes.killNode();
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
            case SLOW_DISK -> degradations.slowDisk();
            case ROLLING_RESTART -> degradations.restartEachNode();
            case UPGRADE -> degradations.upgradeCluster(intermediateLaunchers);
        }
    }
}
