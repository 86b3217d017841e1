package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the rate at which ranges move, and the latency of clients meanwhile. */
@Command(
        name = "streaming",
        description = "Measures a join, a leave and a replacement, in an idle cluster and under the fleet workload.")
public final class StreamingCommand extends RepairBenchmark implements Callable<Integer> {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(20);
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(10);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(2_000_000));

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "RATE",
            defaultValue = "0,20000",
            description = "Client requests per second; the three moves run once at each rate, and 0 is idle.")
    List<Double> rates = new ArrayList<>();

    StreamingCommand() {
        super("4g");
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runBenchmark(workload.toWorkload(), 1);
    }

    @Override
    void runTrials(LocalCluster nodes, LoadGenerator generator) throws IOException, InterruptedException {
        for (double rate : rates) {
            waitUntilRepaired(nodes);
            if (rate == 0) {
                measureMoves(nodes, _ -> {});
            } else {
                generator.runPhase("warm-up", new Pacing.OpenLoop(rate), WARM_UP_DURATION);
                generator.runPhase("no move", new Pacing.OpenLoop(rate), BASELINE_DURATION);
                generator.startLoad(new Pacing.OpenLoop(rate));
                measureMoves(nodes, generator::endPhase);
                Thread.sleep(BASELINE_DURATION);
                generator.stopLoad("after the moves");
            }
        }
    }

    private static void measureMoves(LocalCluster nodes, Consumer<String> endPhase)
            throws IOException, InterruptedException {
        NodeProcess replaced = getNodeWithoutClients(nodes);
        List<NodeProcess> rack = nodes.getRackNodes(replaced.getRack());

        NodeProcess joiner = nodes.addNode(replaced.getRack());
        Move join = new Move("Join", List.of(joiner));
        joiner.start();
        join.waitForFirstChunk();
        endPhase.accept("joiner starts");
        nodes.waitUntilSettled(TIMEOUT);
        join.printResult();
        endPhase.accept("join");

        Move leave = new Move("Leave", rack);
        AdminCommand command = nodes.startCommand(joiner, "leave");
        leave.waitForFirstChunk();
        command.awaitSuccess(TIMEOUT);
        leave.printResult();
        endPhase.accept("leave");
        nodes.retireNode(joiner);
        nodes.waitUntilSettled(TIMEOUT);

        replaced.kill();
        replaced.deleteData();
        Move replacement = new Move("Replacement", List.of(replaced));
        replaced.start();
        replacement.waitForFirstChunk();
        endPhase.accept("replacement starts");
        replaced.waitUntilReady(TIMEOUT);
        replacement.printResult();
        endPhase.accept("replacement");
    }

    /** Counts the bytes of records and files that some nodes receive from the creation of this object. */
    private static final class Move {
        private final String name;
        private final List<NodeProcess> receivers;
        private final double startBytes;
        private final long startNanos = System.nanoTime();
        private long firstChunkNanos;

        Move(String name, List<NodeProcess> receivers) throws InterruptedException {
            this.name = name;
            this.receivers = receivers;
            this.startBytes = fetchReceivedBytes();
        }

        void waitForFirstChunk() throws IOException, InterruptedException {
            Polling.waitUntil(name + " begins to stream", TIMEOUT, () -> fetchReceivedBytes() > startBytes);
            firstChunkNanos = System.nanoTime();
        }

        void printResult() throws InterruptedException {
            long endNanos = System.nanoTime();
            double megabytes = (fetchReceivedBytes() - startBytes) / 1e6;
            double streamingSeconds = (double) (endNanos - firstChunkNanos) / 1e9;
            System.out.printf(
                    "%s: first chunk after %.1f s, then %,.0f MB in %.1f s until done: %.0f MB/s%n",
                    name,
                    (double) (firstChunkNanos - startNanos) / 1e9,
                    megabytes,
                    streamingSeconds,
                    megabytes / streamingSeconds);
        }

        private double fetchReceivedBytes() throws InterruptedException {
            double byteCount = 0;
            for (NodeProcess receiver : receivers) {
                byteCount += NodeHttp.fetchMetric(receiver.getAddress(), "streaming_received_bytes_total")
                        + NodeHttp.fetchMetric(receiver.getAddress(), "streaming_received_file_bytes_total");
            }
            return byteCount;
        }
    }
}
