package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streaming, cleanup and catch-up on whole nodes under load. */
class StreamingScenariosTest {
    private static final int COLD_KEY_COUNT = 300;

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 6);

    @BeforeEach
    void writeColdKeys() {
        IntStream.range(0, COLD_KEY_COUNT).forEach(index -> cluster.set("b1", "cold" + index));
    }

    @Test
    void slowCleanupDoesNotEraseRangesThatComeStraightBack() {
        cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.getNodes().getActiveNodes(0).forEach(node -> node.getDisk().setLatency(Duration.ofMillis(200)));
        for (String name : List.of("a3", "a4", "a5")) {
            SimulatedNode joiner = cluster.join(name);
            cluster.runUntil(
                    name + " is NORMAL",
                    () -> joiner.isMember() && joiner.getMember().state() == NodeState.NORMAL);
            cluster.leave(name);
        }

        cluster.verifyFinalState();
    }

    @Test
    void aRackReturnsUnderLoadWithoutFailuresAndReceivesOnlyTheKeysThatChanged() {
        cluster.runFor(Duration.ofSeconds(10));
        List<SimulatedNode> rack = cluster.getNodes().getActiveNodes(2);
        long recordCount = countReceivedRecords(rack);
        rack.forEach(SimulatedNode::crash);
        Workload workload = cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.runFor(Duration.ofMinutes(2));

        rack.forEach(SimulatedNode::start);
        cluster.awaitSettled();

        assertThat(workload.getSuccessCount()).isGreaterThan(1000);
        assertThat(workload.getFailureCount()).isZero();
        // Both witnesses may send a key before either copy is durable, and the load goes on meanwhile.
        assertThat(countReceivedRecords(rack) - recordCount).isBetween(1L, 3L * WorkloadSettings.DEFAULT.keyCount());
        cluster.verifyFinalState();
    }

    @Test
    void idleRepairReturnsToDatagramsAfterRangesHaveMoved() {
        cluster.getNode("a1").crash();
        cluster.remove("b1", "a1");
        cluster.join("a3");
        cluster.awaitSettled();
        cluster.runFor(Duration.ofMinutes(1));

        NetworkRule bulkMessages = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(bulkMessages.getMatchCount()).isZero();
    }

    @Test
    void aRebuildReadsFromBothOtherRacks() {
        SimulatedCluster grouped = SimulatedCluster.create(1, 6, ClusterSettings.DEFAULT.withTokenCount(80));
        IntStream.range(0, COLD_KEY_COUNT).forEach(index -> grouped.set("b1", "cold" + index));
        grouped.runFor(Duration.ofSeconds(5));

        grouped.getNode("a1").restartWithDisk(SimulatedDisk::wipe);
        grouped.awaitSettled();

        long bytesOfRackB = grouped.getNode("b1").getHost().getMetrics().getCount("streaming_sent_bytes");
        long bytesOfRackC = grouped.getNode("c1").getHost().getMetrics().getCount("streaming_sent_bytes");
        assertThat((double) bytesOfRackB / (bytesOfRackB + bytesOfRackC)).isBetween(0.25, 0.75);
    }

    private static long countReceivedRecords(List<SimulatedNode> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.getHost().getMetrics().getCount("streaming_received_records"))
                .sum();
    }
}
