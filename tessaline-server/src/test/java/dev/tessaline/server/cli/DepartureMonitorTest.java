package dev.tessaline.server.cli;

import static dev.tessaline.server.cli.StatusDocuments.createNode;
import static dev.tessaline.server.cli.StatusDocuments.createStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.StatusDocument;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DepartureMonitorTest {
    private static final Map<String, Object> PEER = createNode("b1", "b1:7379", NodeState.NORMAL);
    private static final StatusDocument LEAVING =
            createStatus("a2", Map.of("nodes", List.of(createNode("a2", "old:7379", NodeState.LEAVING), PEER)));

    private Optional<StatusDocument> nodeStatus = Optional.of(LEAVING);
    private Optional<StatusDocument> peerStatus = Optional.empty();
    private final DepartureMonitor monitor = new DepartureMonitor(LEAVING, () -> nodeStatus, _ -> peerStatus);

    @Test
    void waitsForANodeThatRestartedAtAnotherAddress() {
        assertThat(monitor.describeRemainingWork()).isPresent();
        nodeStatus = Optional.empty();

        peerStatus = Optional.of(createStatus(
                "b1", Map.of("nodes", List.of(createNode("a2", "new:7379", NodeState.LEAVING), PEER))));
        assertThat(monitor.describeRemainingWork()).isPresent();

        peerStatus = Optional.of(createStatus("b1", Map.of("nodes", List.of(PEER))));
        assertThat(monitor.describeRemainingWork()).isEmpty();
    }

    @Test
    void nodeOfAnotherClusterConfirmsNothing() {
        nodeStatus = Optional.empty();
        peerStatus = Optional.of(createStatus("b1", Map.of("cluster_id", "2", "nodes", List.of(PEER))));

        assertThat(monitor.describeRemainingWork()).isPresent();
    }
}
