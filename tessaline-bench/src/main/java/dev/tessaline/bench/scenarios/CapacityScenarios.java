package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.LinkCapacity;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.ValueCodec;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Scenarios that compare the rate that a cluster serves with its closed-loop peak. */
final class CapacityScenarios {
    /** On a limited link or disk, batches and the rate keep growing with the concurrency. */
    private static final List<Integer> CONCURRENCIES_PER_NODE = List.of(256, 1024, 4096, 16_384);
    /** Once the rate stops growing at this median latency, a higher concurrency only lengthens the queues. */
    private static final double SATURATED_LATENCY_MILLIS = 250;

    /** A slower link needs most of the request timeout for the 2 MiB that a node admits at first, so overload can cause timeouts. */
    private static final double MIN_MEGABITS_PER_SECOND_WITHOUT_TIMEOUTS = 20;

    private static final int OVERLOAD_FACTOR = 3;
    private static final LatencyTarget RECOVERY = new LatencyTarget(3, 1, 2);
    private static final int SAMPLED_KEY_COUNT = 1000;

    private final ScenarioRunner.Settings settings;
    private final LocalCluster cluster;
    private final RespDriver driver;
    private final LoadGenerator generator;
    private final ScenarioLoad load;

    CapacityScenarios(
            ScenarioRunner.Settings settings,
            LocalCluster cluster,
            RespDriver driver,
            LoadGenerator generator,
            ScenarioLoad load) {
        this.settings = settings;
        this.cluster = cluster;
        this.driver = driver;
        this.generator = generator;
        this.load = load;
    }

    /**
     * Offers three times the peak. The time to recover includes the requests that are outstanding when the offer ends. The peak is
     * measured again afterwards, since the nodes may have become faster, and the higher one counts.
     */
    void offerOverload(LinkCapacity linkCapacity) throws IOException, InterruptedException {
        load.stop();
        double earlierPeakRate = measurePeakRate();
        long residentBytes = readMaxResidentBytes();
        generator.startLoad(new Pacing.OpenLoop(OVERLOAD_FACTOR * earlierPeakRate));
        load.hold();
        PhaseResult overload = generator.endPhase("overload");
        load.beginEvent("after overload", RECOVERY);
        PhaseResult drain = generator.stopLoad("overload drains");
        boolean allowsTimeouts = linkCapacity.megabitsPerSecond() > 0
                && linkCapacity.megabitsPerSecond() < MIN_MEGABITS_PER_SECOND_WITHOUT_TIMEOUTS;
        for (PhaseResult phase : List.of(overload, drain)) {
            load.expectThat(
                    phase.failures().keySet().stream()
                            .allMatch(failure -> failure.startsWith("BACKLOG")
                                    || (allowsTimeouts && !failure.startsWith("OVERLOADED"))),
                    "requests failed instead of being slowed in phase '%s': %s"
                            .formatted(phase.name(), phase.failures()));
        }
        load.start();
        load.hold();
        load.expectNoFailures("after overload");
        load.endEvent();
        load.stop();
        double peakRate = Math.max(earlierPeakRate, measurePeakRate());
        load.start();
        System.out.printf(
                "RESULT overload: offered %.0f%% and served %.0f%% of the peak of %.0f/s, failed %d, drained in %.1f s; highest resident memory %d MiB, %d before%n",
                100 * OVERLOAD_FACTOR * earlierPeakRate / peakRate,
                100 * overload.requestsPerSecond() / peakRate,
                peakRate,
                overload.failureCount() + countSentFailures(drain),
                drain.durationSeconds(),
                readMaxResidentBytes() >> 20,
                residentBytes >> 20);
    }

    /** A node of the first rack leaves and one joins the second, which makes one group incomplete and the joiner groupless. */
    void createVacancy() throws IOException, InterruptedException {
        load.stop();
        double completeRate = measurePeakRate();
        load.start();
        NodeProcess leaving = cluster.getNode(0);
        load.avoidNodes(List.of(leaving));
        cluster.addNode(LocalCluster.RACKS.get(1)).start();
        cluster.startCommand(leaving, "leave").awaitSuccess(settings.settleTimeout());
        cluster.retireNode(leaving);
        cluster.waitUntilSettled(settings.settleTimeout());
        load.hold();
        load.stop();
        double vacancyRate = measurePeakRate();
        System.out.printf(
                "RESULT vacancy: %.0f%% of the peak of %.0f/s with complete groups; %.1f%% of keys go straight to a replica%n",
                100 * vacancyRate / completeRate, completeRate, 100.0 * countDirectKeys() / SAMPLED_KEY_COUNT);
        load.start();
    }

    private static long countSentFailures(PhaseResult phase) {
        return phase.failures().entrySet().stream()
                .filter(failure -> !failure.getKey().startsWith("BACKLOG"))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private double measurePeakRate() throws InterruptedException {
        return measurePeakRate(CONCURRENCIES_PER_NODE);
    }

    double measurePeakRate(List<Integer> concurrenciesPerNode) throws InterruptedException {
        double peakRate = 1;
        for (int concurrency : concurrenciesPerNode) {
            Pacing pacing =
                    new Pacing.ClosedLoop(concurrency * cluster.getNodes().size());
            PhaseResult phase = generator.runPhase(
                    pacing.getDescription(), pacing, settings.holdDuration().dividedBy(2));
            if (phase.requestsPerSecond() <= peakRate && phase.all().p50Millis() > SATURATED_LATENCY_MILLIS) {
                break;
            }
            peakRate = Math.max(peakRate, phase.requestsPerSecond());
        }
        return peakRate;
    }

    private long readMaxResidentBytes() throws IOException {
        long maxBytes = 0;
        for (NodeProcess node : cluster.getNodes()) {
            node.checkNotCrashed();
            maxBytes = Math.max(maxBytes, node.readPeakResidentBytes());
        }
        return maxBytes;
    }

    private int countDirectKeys() {
        int directCount = 0;
        for (int keyIndex = 0; keyIndex < SAMPLED_KEY_COUNT; keyIndex++) {
            byte[] key = ValueCodec.encodeKey(keyIndex);
            NodeAddress node = driver.findSlotNode(key);
            String location =
                    driver.executeCommand(node, "TESSALINE", "LOCATE", new String(key, StandardCharsets.US_ASCII));
            directCount += location.contains('"' + node.toString() + '"') ? 1 : 0;
        }
        return directCount;
    }
}
