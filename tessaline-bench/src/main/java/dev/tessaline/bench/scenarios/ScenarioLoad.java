package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The load of a scenario: where clients send it, and what each of its phases must show. */
final class ScenarioLoad {
    /** Lets the requests in flight to a node complete before a scenario breaks that node. */
    private static final Duration DRAIN_DURATION = Duration.ofSeconds(1);

    private static final String SHARE_METRIC_PREFIX = "tessaline_slot_share ";

    private final ScenarioRunner.Settings settings;
    private final LocalCluster cluster;
    private final RespDriver driver;
    private final LoadGenerator generator;
    private final LatencyEvents events;
    private final List<String> problems = new ArrayList<>();
    private final FailureTable failureTable = new FailureTable();
    /** The addresses of the nodes at which requests may fail. */
    private Set<String> affectedTargets = Set.of();

    private @Nullable HealthChecker healthChecker;
    private Pacing pacing;

    ScenarioLoad(
            ScenarioRunner.Settings settings,
            LocalCluster cluster,
            RespDriver driver,
            LoadGenerator generator,
            LatencyEvents events) {
        this.events = events;
        this.settings = settings;
        this.cluster = cluster;
        this.driver = driver;
        this.generator = generator;
        this.pacing = settings.pacing();
    }

    Pacing getPacing() {
        return pacing;
    }

    /** Takes effect at the next {@link #start}. */
    void setPacing(Pacing newPacing) {
        pacing = newPacing;
    }

    List<String> getProblems() {
        return List.copyOf(problems);
    }

    void startHealthChecks() {
        if (settings.healthCheckInterval().isPositive()) {
            healthChecker = new HealthChecker(driver, settings.healthCheckInterval(), cluster.getClientAddresses());
            healthChecker.start();
        }
    }

    void start() {
        generator.startLoad(pacing);
    }

    void stop() {
        checkNoFailures(generator.stopLoad("steady"));
        if (healthChecker != null) {
            healthChecker.close();
        }
        driver.setHosts(cluster.getClientAddresses());
    }

    void hold() throws InterruptedException {
        Thread.sleep(settings.holdDuration());
    }

    void holdOutage() throws InterruptedException {
        Thread.sleep(settings.outageDuration());
    }

    /** Begins an event, which lasts until the next one, {@link #endEvent} or the end of the scenario. */
    void beginEvent(String name, LatencyTarget target) {
        events.beginEvent(name, target);
    }

    void endEvent() {
        events.endEvent();
    }

    /**
     * Excuses failures at {@code nodes}. Unless clients follow the slot map alone, proxies or health checks, they use only the
     * other present members.
     */
    void avoidNodes(List<NodeProcess> nodes) throws InterruptedException {
        affectedTargets = nodes.stream()
                .map(NodeProcess::getAddress)
                .flatMap(address -> Stream.of(address, new NodeAddress(address.host(), address.getClusterPort())))
                .map(NodeAddress::toString)
                .collect(Collectors.toSet());
        if (healthChecker != null) {
            healthChecker.setNodes(cluster.getClientAddresses());
        } else if (cluster.getProxies().isEmpty()) {
            driver.setHosts(cluster.getAddressesExcept(nodes));
        }
        Thread.sleep(DRAIN_DURATION);
    }

    /** Stops excusing failures at the avoided nodes, which have returned. */
    void recordRecovery() {
        affectedTargets = Set.of();
    }

    void printFailures() {
        failureTable.getRows().forEach(System.out::println);
    }

    void restartAndSettle() throws IOException, InterruptedException {
        cluster.startStoppedNodes();
        cluster.waitUntilSettled(settings.settleTimeout());
    }

    /** A node that was slow regains its slots after a backoff. A fault that began earlier would affect no client. */
    void waitUntilSharesAreFull() throws IOException, InterruptedException {
        for (NodeProcess node : cluster.getNodes()) {
            Polling.waitUntil(node + " accepts all its slots", settings.settleTimeout(), () -> hasFullShare(node));
        }
    }

    /** Releases before 0.5.0, from which {@code upgrade} may start, have no such metric. */
    private static boolean hasFullShare(NodeProcess node) throws InterruptedException {
        return NodeHttp.fetchBody(node.getAddress(), "/metrics").stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(SHARE_METRIC_PREFIX))
                .allMatch(line -> Double.parseDouble(line.substring(SHARE_METRIC_PREFIX.length())) == 1);
    }

    /** Ends a phase in which no request to a node that is not avoided may have failed. */
    PhaseResult expectNoFailures(String phaseName) {
        PhaseResult phase = generator.endPhase(phaseName);
        checkNoFailures(phase);
        return phase;
    }

    /** Ends a phase in which requests may have failed, and waits for them so that none counts toward the next phase. */
    PhaseResult allowFailures(String phaseName) {
        PhaseResult phase = generator.stopLoad(phaseName);
        failureTable.addPhase(phase, affectedTargets);
        start();
        return phase;
    }

    /** Like {@link #allowFailures}, but the next phase begins only once every key has been read successfully. */
    void allowFailuresUntilReadable(String phaseName) {
        failureTable.addPhase(generator.stopLoad(phaseName), affectedTargets);
        generator.readBackKeys();
        start();
    }

    void expectThat(boolean condition, String problem) {
        if (!condition) {
            problems.add(problem);
        }
    }

    private void checkNoFailures(PhaseResult phase) {
        failureTable.addPhase(phase, affectedTargets);
        boolean survivorFailed = phase.failures().keySet().stream()
                .anyMatch(failure -> !affectedTargets.contains(FailureTable.getTarget(failure)));
        expectThat(!survivorFailed, "requests failed in phase '%s': %s".formatted(phase.name(), phase.failures()));
    }
}
