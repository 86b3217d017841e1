package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.client.NodeClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Follows a leave. The node exits when it has left, so only its peers can tell a finished leave from a crash. */
final class DepartureMonitor {
    /** How long gossip may take to tell a peer that the node has left. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);

    private final AdminClient leavingNode;
    private final Function<NodeAddress, NodeClient> clientFactory;
    private final String nodeName;
    private Optional<String> nodeAddress = Optional.empty();
    private StatusDocument lastStatus;
    private long lastReplyTimeNanos = System.nanoTime();

    DepartureMonitor(
            AdminClient leavingNode, StatusDocument initialStatus, Function<NodeAddress, NodeClient> clientFactory) {
        this.leavingNode = leavingNode;
        this.clientFactory = clientFactory;
        this.nodeName = initialStatus.name();
        this.lastStatus = initialStatus;
    }

    void waitUntilLeft(ProgressWaiter waiter) throws InterruptedException {
        waiter.waitUntilDone(this::describeRemainingWork);
        System.out.printf("%s has left the cluster and stopped. Its data directory can be deleted.%n", nodeName);
    }

    private Optional<String> describeRemainingWork() {
        Optional<StatusDocument> status = leavingNode.tryFetchStatus().filter(StatusDocument::initialized);
        if (status.isEmpty()) {
            return describeMissingConfirmation();
        }
        lastStatus = status.get();
        lastReplyTimeNanos = System.nanoTime();
        List<NodeRow> rows =
                lastStatus.nodes().stream().filter(this::isLeavingNode).toList();
        nodeAddress = nodeAddress.or(() -> rows.stream()
                .filter(node -> node.state() == NodeState.LEAVING)
                .map(NodeRow::address)
                .findFirst());
        if (!rows.isEmpty() && rows.stream().noneMatch(node -> node.state() == NodeState.LEAVING)) {
            throw new CliException("the leave of %s was cancelled".formatted(nodeName));
        }
        return StatusFormatter.describeAwaitedNodes(lastStatus, this::isLeavingNode)
                .or(() -> Optional.of("waiting for %s to stop".formatted(nodeName)));
    }

    private Optional<String> describeMissingConfirmation() {
        Optional<StatusDocument> peerStatus = lastStatus.nodes().stream()
                .filter(node -> node.isUp() && !node.name().equals(nodeName))
                .flatMap(node -> fetchPeerStatus(node).stream())
                .findFirst();
        if (peerStatus.isPresent() && peerStatus.get().nodes().stream().noneMatch(this::isLeavingNode)) {
            return Optional.empty();
        }
        if (System.nanoTime() - lastReplyTimeNanos > CONFIRMATION_TIMEOUT.toNanos()) {
            throw new CliException(
                    "%s is unreachable and no peer confirms that it left; it continues to leave when it runs again"
                            .formatted(nodeName));
        }
        return Optional.of("waiting for a peer to confirm that %s has left".formatted(nodeName));
    }

    /** Until a name conflict is resolved, only the address tells its two members apart. */
    private boolean isLeavingNode(NodeRow node) {
        return node.name().equals(nodeName)
                && nodeAddress.map(node.address()::equals).orElse(true);
    }

    private Optional<StatusDocument> fetchPeerStatus(NodeRow peer) {
        try (NodeClient client = clientFactory.apply(NodeAddress.parse(peer.address()))) {
            return new AdminClient(client).tryFetchStatus().filter(StatusDocument::initialized);
        }
    }
}
