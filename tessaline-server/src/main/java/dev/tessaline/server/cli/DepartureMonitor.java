package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.client.NodeClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Follows a leave. The node exits when it has left, so only its peers can tell a finished leave from a crash. */
final class DepartureMonitor {
    /** How long gossip may take to tell a peer that the node has left. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL_PER_LEAVER = Duration.ofMillis(50);

    private final Supplier<Optional<StatusDocument>> nodeStatusSource;
    private final Function<NodeAddress, Optional<StatusDocument>> peerStatusSource;
    private final String nodeName;
    private Optional<String> rackName = Optional.empty();
    private StatusDocument lastStatus;
    private long lastReplyTimeNanos = System.nanoTime();

    DepartureMonitor(
            AdminClient leavingNode, StatusDocument initialStatus, Function<NodeAddress, NodeClient> clientFactory) {
        this(initialStatus, leavingNode::tryFetchStatus, address -> {
            try (NodeClient client = clientFactory.apply(address)) {
                return new AdminClient(client).tryFetchStatus();
            }
        });
    }

    /** Each source returns empty if its node does not answer. */
    DepartureMonitor(
            StatusDocument initialStatus,
            Supplier<Optional<StatusDocument>> nodeStatusSource,
            Function<NodeAddress, Optional<StatusDocument>> peerStatusSource) {
        this.nodeStatusSource = nodeStatusSource;
        this.peerStatusSource = peerStatusSource;
        this.nodeName = initialStatus.name();
        this.lastStatus = initialStatus;
    }

    void waitUntilLeft(ProgressWaiter waiter) throws InterruptedException {
        waiter.waitUntilDone(this::describeRemainingWork, this::getPollInterval);
        System.out.printf("%s has left the cluster and stopped. Its data directory can be deleted.%n", nodeName);
    }

    /** Each poll asks every member, so the commands of all leaving nodes together keep to a fixed rate. */
    Duration getPollInterval() {
        return POLL_INTERVAL_PER_LEAVER.multipliedBy(lastStatus.nodes().stream()
                .filter(node -> node.state() == NodeState.LEAVING)
                .count());
    }

    Optional<String> describeRemainingWork() {
        Optional<StatusDocument> status = nodeStatusSource
                .get()
                .filter(this::isOfSameCluster)
                .filter(reply -> reply.name().equals(nodeName));
        if (status.isEmpty()) {
            return describeMissingConfirmation();
        }
        lastStatus = status.get();
        lastReplyTimeNanos = System.nanoTime();
        List<NodeRow> rows =
                lastStatus.nodes().stream().filter(this::isLeavingNode).toList();
        rackName = rackName.or(() -> rows.stream()
                .filter(node -> node.state() == NodeState.LEAVING)
                .map(NodeRow::rack)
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
                .flatMap(node ->
                        peerStatusSource
                                .apply(NodeAddress.parse(node.address()))
                                .filter(this::isOfSameCluster)
                                .stream())
                .findFirst();
        if (peerStatus.isPresent() && peerStatus.get().nodes().stream().noneMatch(this::isLeavingNode)) {
            return Optional.empty();
        }
        if (peerStatus.stream()
                .flatMap(status -> status.nodes().stream())
                .anyMatch(node ->
                        isLeavingNode(node) && node.state() == NodeState.LEAVING && node.tokenMapDigest() != null)) {
            // The node runs at another address now.
            lastReplyTimeNanos = System.nanoTime();
        }
        if (System.nanoTime() - lastReplyTimeNanos > CONFIRMATION_TIMEOUT.toNanos()) {
            throw new CliException(
                    "%s is unreachable and no peer confirms that it left; it continues to leave when it runs again"
                            .formatted(nodeName));
        }
        return Optional.of("waiting for a peer to confirm that %s has left".formatted(nodeName));
    }

    /** Until a name conflict is resolved, only the rack tells its two members apart. The address may change at any start. */
    private boolean isLeavingNode(NodeRow node) {
        return node.name().equals(nodeName) && rackName.map(node.rack()::equals).orElse(true);
    }

    private boolean isOfSameCluster(StatusDocument status) {
        return status.initialized() && Objects.equals(status.clusterId(), lastStatus.clusterId());
    }
}
