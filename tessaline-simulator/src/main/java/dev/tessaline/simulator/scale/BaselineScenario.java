package dev.tessaline.simulator.scale;

import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs the quiet, pause, loss and crash scenarios on {@link BaselineNode}s, each on a fresh cluster. */
final class BaselineScenario {
    private static final Duration TRAINING_TIME = Duration.ofMinutes(2);

    private final Simulation simulation;
    private final List<SimulatedHost> hosts;
    private final List<BaselineNode> nodes;
    private final Set<SimulatedHost> convictedHosts = new HashSet<>();
    private double verdictCount;

    private BaselineScenario(BaselineNode.Design design, long seed, int nodeCount) {
        this.simulation = new Simulation(seed);
        this.hosts = IntStream.range(0, nodeCount)
                .mapToObj(index -> simulation.addHost("n" + index))
                .toList();
        this.nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new BaselineNode(design, hosts, index))
                .toList();
        simulation.runFor(TRAINING_TIME);
    }

    static List<Measurement> run(BaselineNode.Design design, long seed, int nodeCount) {
        List<Function<BaselineScenario, List<Measurement>>> scenarios = new ArrayList<>(List.of(
                BaselineScenario::runQuiet,
                BaselineScenario::runPauses,
                BaselineScenario::runLoss,
                BaselineScenario::runCrash));
        if (design == BaselineNode.Design.FLAT_DIGEST) {
            scenarios.add(BaselineScenario::runStateChange);
        }
        return scenarios.stream()
                .flatMap(scenario -> scenario.apply(new BaselineScenario(design, seed, nodeCount)).stream())
                .toList();
    }

    private List<Measurement> runQuiet() {
        recordVerdicts(0);
        TrafficMeter meter = new TrafficMeter(simulation, hosts.size());
        simulation.runFor(Duration.ofSeconds(20));
        return List.of(
                meter.measureRate(Measurement.NO_LIMIT),
                new Measurement("quiet_down_verdicts", verdictCount, Measurement.NO_LIMIT));
    }

    private List<Measurement> runPauses() {
        recordVerdicts(0);
        HostFaults.runPauses(simulation, hosts);
        return List.of(
                new Measurement("pause_down_verdicts", verdictCount, Measurement.NO_LIMIT),
                new Measurement("pause_nodes_down", convictedHosts.size(), Measurement.NO_LIMIT));
    }

    private List<Measurement> runLoss() {
        List<SimulatedHost> faultyHosts = hosts.subList(0, Math.ceilDiv(hosts.size(), 100));
        recordVerdicts(faultyHosts.size());
        HostFaults.LinkFault.LOSS.runOn(simulation, faultyHosts);
        faultyHosts.forEach(convictedHosts::remove);
        return List.of(new Measurement("loss_healthy_nodes_down", convictedHosts.size(), Measurement.NO_LIMIT));
    }

    private List<Measurement> runCrash() {
        hosts.getFirst().crash();
        return measureTimeUntilAll("detection", node -> !node.isWatchedAndUp(0));
    }

    private List<Measurement> runStateChange() {
        long oldVersion = nodes.getFirst().getHeartbeatVersion(0);
        simulation.runUntil(
                "a new version", TRAINING_TIME, () -> nodes.getFirst().getHeartbeatVersion(0) > oldVersion);
        return measureTimeUntilAll("propagation", node -> node.getHeartbeatVersion(0) > oldVersion);
    }

    private List<Measurement> measureTimeUntilAll(String name, Predicate<BaselineNode> condition) {
        Duration elapsed =
                simulation.runUntil(name, TRAINING_TIME, () -> nodes.stream().allMatch(condition));
        return List.of(Measurement.ofSeconds(name, elapsed, Measurement.NO_LIMIT));
    }

    private void recordVerdicts(int firstViewerIndex) {
        for (BaselineNode node : nodes.subList(firstViewerIndex, nodes.size())) {
            node.setVerdictListener(host -> {
                verdictCount++;
                convictedHosts.add(host);
            });
        }
    }
}
