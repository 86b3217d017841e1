package dev.tessaline.simulator.scale;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Takes complete nodes through five years of weekly deaths and monthly growth, and checks that no state grows with that
 * history except one small record per removal. Only a minute or two of the idle time between events is simulated.
 */
final class FiveYearScenario {
    /** Intervals and run time are proportional to the token count. */
    private static final int TOKEN_COUNT = 16;

    private static final int WEEK_COUNT = 260;
    private static final int MONTH_COUNT = 60;
    private static final Duration IDLE_TIME = Duration.ofSeconds(90);
    private static final Duration FINAL_IDLE_TIME = Duration.ofMinutes(10);
    /** Each range of a node is cut twice by the other racks' tokens, on average. */
    private static final int NEEDED_INTERVALS_PER_TOKEN = 3;

    private static final int MAX_REMOVAL_RECORD_BYTES = 64;
    /** Nodes keep trying the three seeds that they were started with, dead or not. */
    private static final int MAX_SEED_MESSAGES_PER_SECOND = 3;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final int monthlyJoinCount;

    FiveYearScenario(long seed, int nodeCount) {
        this.cluster = FullNodeScenarios.createCluster(seed, nodeCount, TOKEN_COUNT);
        this.random = cluster.getSimulation().createRandom();
        this.monthlyJoinCount = Math.ceilDiv(nodeCount, 100);
    }

    List<Measurement> run() {
        double initialIntervalCount = computeMeanIntervalCount();
        int month = 0;
        for (int week = 1; week <= WEEK_COUNT; week++) {
            replaceRandomNode();
            if (week * MONTH_COUNT / WEEK_COUNT > month) {
                growCluster(month++);
            }
            cluster.runFor(IDLE_TIME);
        }
        cluster.runFor(FINAL_IDLE_TIME);
        List<Member> removed = listNodes().getFirst().getView().getMembers().stream()
                .filter(member -> member.state().isDeparted())
                .toList();
        return List.of(
                new Measurement("final_nodes", listNodes().size(), Measurement.NO_LIMIT),
                new Measurement("initial_intervals", initialIntervalCount, Measurement.NO_LIMIT),
                new Measurement(
                        "final_intervals", computeMeanIntervalCount(), 1.5 * NEEDED_INTERVALS_PER_TOKEN * TOKEN_COUNT),
                new Measurement("removal_records", removed.size(), WEEK_COUNT),
                new Measurement(
                        "removal_record_bytes",
                        removed.stream()
                                .mapToInt(member -> member.toBytes().length)
                                .sum(),
                        WEEK_COUNT * MAX_REMOVAL_RECORD_BYTES),
                countIdleMessages(
                        "messages_to_dead_nodes",
                        packet -> !packet.destination().isRunning(),
                        MAX_SEED_MESSAGES_PER_SECOND * IDLE_TIME.toSeconds()),
                countIdleMessages("messages_on_connections", packet -> packet.lane() != Lane.DATAGRAM, 0));
    }

    private void replaceRandomNode() {
        SimulatedNode victim = listNodes().get(random.nextInt(listNodes().size()));
        victim.crash();
        cluster.remove(listNodes().getFirst().getName(), victim.getName());
        cluster.awaitSettled();
        cluster.join(cluster.getNodes().createName(victim.getRack()));
        cluster.awaitSettled();
    }

    private void growCluster(int month) {
        for (int index = 0; index < monthlyJoinCount; index++) {
            cluster.join(cluster.getNodes().createName((month + index) % Member.RACK_COUNT));
        }
        cluster.awaitSettled();
    }

    /** Counts matching messages while the cluster is idle. A connection that carries none is closed. */
    private Measurement countIdleMessages(String name, Predicate<Packet> filter, long limit) {
        AtomicInteger messageCount = new AtomicInteger();
        Cancellable listener =
                cluster.getNetwork().addSendListener(packet -> messageCount.addAndGet(filter.test(packet) ? 1 : 0));
        cluster.runFor(IDLE_TIME);
        listener.cancel();
        return new Measurement(name, messageCount.get(), (double) limit);
    }

    private double computeMeanIntervalCount() {
        return listNodes().stream()
                .mapToDouble(node -> node.getHost().getMetrics().getGauge("ownership_intervals"))
                .average()
                .orElseThrow();
    }

    private List<SimulatedNode> listNodes() {
        return cluster.getNodes().getRunningMembers();
    }
}
