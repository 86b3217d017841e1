package dev.tessaline.server.cli;

import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.MoveRow;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Reverse the unfinished join or leave of the node at --host.")
final class CancelCommand extends ClientCommand {
    private static final Set<String> OUTGOING_KINDS = Set.of(MoveKind.HANDOFF_OUT.name(), MoveKind.CLEANUP.name());

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        StatusDocument status = admin.fetchStatus();
        String nodeName = status.name();
        admin.executeOperation(AdminOperation.CANCEL);
        if (status.findNode(nodeName)
                .filter(node -> node.state() == NodeState.JOINING)
                .isPresent()) {
            new DepartureMonitor(admin, status, this::createClient).waitUntilLeft(waiter);
            return;
        }
        waiter.waitUntilDone(() -> describeRemainingWork(admin.fetchStatus(), nodeName));
        System.out.printf("The leave is cancelled, and %s owns its ranges again.%n", nodeName);
    }

    /** A blocked handoff or cleanup of a node that votes on all its ranges concerns a range that it has given to a joiner for good. */
    static Optional<String> describeRemainingWork(StatusDocument status, String nodeName) {
        List<MoveRow> moves = status.moves().stream()
                .filter(move -> move.node().equals(nodeName))
                .toList();
        boolean awaitsOnlyOthers = !moves.isEmpty()
                && moves.stream().allMatch(move -> move.blocked() && OUTGOING_KINDS.contains(move.kind()));
        return StatusFormatter.describeAwaitedNodes(
                status,
                node -> node.name().equals(nodeName) && (!node.ready() || (node.moveCount() > 0 && !awaitsOnlyOthers)));
    }
}
