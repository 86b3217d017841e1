package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.resp.RespDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the rate at which ranges move between running nodes, and the latency of clients meanwhile. */
@Command(
        name = "streaming",
        description = "Measures joins, leaves and replacements of running nodes, idle and under the fleet workload.")
public class StreamingCommand extends RepairBenchmark implements Callable<Integer> {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(10);
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);

    /** A node compacts an erased range within 20 s. Until that has ended, it would stream the range instead of importing it. */
    private static final Duration MIN_DELAY_BEFORE_LEAVE = Duration.ofSeconds(40);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(300_000));

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "RATE",
            defaultValue = "0,33750",
            description = "Client requests per second; one join and one leave run at each rate, and 0 is idle.")
    List<Double> rates = new ArrayList<>();

    @Option(names = "--replace", description = "Replace the node at each rate instead, while it runs.")
    boolean replace;

    StreamingCommand() {
        super("1g");
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runBenchmark(workload.toWorkload(), 1);
    }

    @Override
    void runTrials(LocalCluster nodes, RespDriver driver, LoadGenerator generator)
            throws IOException, InterruptedException {
        NodeProcess owner = getNodeWithoutClients(nodes);
        for (double rate : rates) {
            prepareMove(nodes, generator, rate, Duration.ZERO);
            NodeProcess joiner = nodes.addNode(owner.getRack());
            if (replace) {
                joiner.setOption("--replace", owner.getName());
            }
            joiner.start();
            joiner.waitUntilListening(TIMEOUT);
            var join = new Move(owner, joiner, generator, rate);
            join.waitForFirstByte();
            join.waitForEnd(status -> status.findNode(joiner.getName())
                    .filter(ClusterStatus.NodeStatus::isNormalAndUp)
                    .isPresent());
            nodes.waitUntilSettled(TIMEOUT);
            double dataBytes =
                    estimateDataBytes(generator.getWorkload(), driver.createReplicaTest(joiner.getAddress()));
            join.printResult(replace ? "Replacement" : "Join", dataBytes);
            if (replace) {
                owner.awaitExit(TIMEOUT);
                nodes.retireNode(owner);
                owner.deleteData();
                owner = joiner;
            } else {
                measureLeave(nodes, new Move(joiner, owner, generator, rate), dataBytes);
            }
        }
        owner.kill();
        verifyStoppedNode(owner);
        owner.start();
        nodes.waitUntilSettled(TIMEOUT);
    }

    private static void measureLeave(LocalCluster nodes, Move leave, double dataBytes)
            throws IOException, InterruptedException {
        prepareMove(nodes, leave.generator, leave.rate, MIN_DELAY_BEFORE_LEAVE);
        AdminCommand command = nodes.startCommand(leave.source, "leave");
        leave.waitForFirstByte();
        leave.waitForEnd(status -> status.findNode(leave.source.getName()).isEmpty());
        leave.printResult("Leave", dataBytes);
        command.awaitSuccess(TIMEOUT);
        nodes.retireNode(leave.source);
        leave.source.deleteData();
    }

    /** The comparisons and compactions that follow a move are not a part of the next one, so their cost is printed apart. */
    private static void prepareMove(LocalCluster nodes, LoadGenerator generator, double rate, Duration minDelay)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long startCpuNanos = nodes.getCpuNanos();
        waitUntilRepaired(nodes);
        waitForCompactions(nodes);
        System.out.printf(
                "Comparisons and compactions: %.1f s, and %.1f s of CPU%n",
                (System.nanoTime() - startNanos) / 1e9, (nodes.getCpuNanos() - startCpuNanos) / 1e9);
        TimeUnit.NANOSECONDS.sleep(startNanos + minDelay.toNanos() - System.nanoTime());
        evictPageCache(nodes.getDirectory());
        if (rate > 0) {
            generator.warmUp(new Pacing.OpenLoop(rate), WARM_UP_DURATION);
            generator.startLoad(new Pacing.OpenLoop(rate));
            Thread.sleep(BASELINE_DURATION);
        }
    }

    /** One move, from its first byte until {@code receiver} has all its ranges. */
    private static final class Move {
        private final NodeProcess source;
        private final NodeProcess receiver;
        private final LoadGenerator generator;
        private final double rate;

        private Totals start = new Totals(0, 0, 0, 0, 0);
        private Totals end = start;
        private long peakDiskBytes;

        private record Totals(
                long timeNanos, long sourceCpuNanos, long receiverCpuNanos, double fileBytes, double recordBytes) {}

        Move(NodeProcess source, NodeProcess receiver, LoadGenerator generator, double rate) {
            this.source = source;
            this.receiver = receiver;
            this.generator = generator;
            this.rate = rate;
        }

        void waitForFirstByte() throws IOException, InterruptedException {
            Polling.waitUntil(receiver + " begins a transfer", TIMEOUT, () -> {
                start = readTotals();
                return fetchMetric(receiver, "transfers") > 0;
            });
            if (rate > 0) {
                generator.endPhase("before the move");
            }
        }

        void waitForEnd(Predicate<ClusterStatus> isDone) throws IOException, InterruptedException {
            try (var diskUsage =
                    new DiskUsageSampler(receiver.getDataDirectory().resolve("records"))) {
                Polling.waitUntil(receiver + " has its ranges", TIMEOUT, () -> {
                    end = readTotals();
                    return NodeHttp.fetchStatus(receiver.getAddress())
                            .filter(isDone)
                            .isPresent();
                });
                peakDiskBytes = diskUsage.getPeakBytes();
            }
            if (rate > 0) {
                generator.stopLoad("move");
            }
        }

        void printResult(String name, double dataBytes) throws IOException {
            double seconds = (end.timeNanos - start.timeNanos) / 1e9;
            System.out.printf(
                    "%s: %.1f GB in %.1f s, %.0f MB/s; CPU %.2f+%.2f s/GB; %.0f MB of files and %.0f MB of records; peak memory %d MiB and disk %d MB%n",
                    name,
                    dataBytes / 1e9,
                    seconds,
                    dataBytes / 1e6 / seconds,
                    (end.sourceCpuNanos - start.sourceCpuNanos) / dataBytes,
                    (end.receiverCpuNanos - start.receiverCpuNanos) / dataBytes,
                    (end.fileBytes - start.fileBytes) / 1e6,
                    (end.recordBytes - start.recordBytes) / 1e6,
                    receiver.readPeakResidentBytes() >> 20,
                    peakDiskBytes / 1_000_000);
        }

        private Totals readTotals() throws InterruptedException {
            return new Totals(
                    System.nanoTime(),
                    source.getCpuNanos(),
                    receiver.getCpuNanos(),
                    fetchMetric(receiver, "received_file_bytes_total"),
                    fetchMetric(receiver, "received_bytes_total"));
        }
    }
}
