package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random schedules stop a node at once, and excuse the forwarded writes that it had. A server waits for them. */
@Tag("slow")
class ForwardingStopTest {
    private static final Duration REPLY_DELAY = Duration.ofMillis(50);

    @Test
    void rollingRestartFailsNoRequestOnContendedKeys() {
        SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        cluster.initialize(6, TokenScheme.GROUPED);
        cluster.awaitSettled();
        List<SimulatedNode> nodes = cluster.getNodes().getActiveNodes();
        nodes.forEach(node -> node.getDisk().setLatency(Duration.ofMillis(5)));
        Workload workload = cluster.startWorkload(new WorkloadSettings(
                4,
                Duration.ofMillis(20),
                List.of(RequestKind.GET, RequestKind.DELETE, RequestKind.DELETE, RequestKind.SET)));

        for (SimulatedNode node : nodes) {
            cluster.runFor(Duration.ofSeconds(2));
            node.getNode().announceStop();
            cluster.runUntil("the forwarded batches end", () -> !node.getNode().hasForwardedBatches());
            cluster.runFor(REPLY_DELAY);
            node.restart();
            cluster.awaitSettled();
        }

        assertThat(cluster.getNodes().sumCounter("coordinator_forwarded")).isPositive();
        assertThat(workload.getFailingCoordinators().stream().map(workload::describeFirstFailure))
                .isEmpty();
    }
}
