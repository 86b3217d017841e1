package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Reverse the unfinished join or leave of the node at --host.")
final class CancelCommand extends ClientCommand {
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
        waiter.waitUntilDone(() -> StatusFormatter.describeAwaitedNodes(
                admin.fetchStatus(), node -> node.name().equals(nodeName) && (!node.ready() || node.moveCount() > 0)));
        System.out.printf("The leave is cancelled, and %s owns its ranges again.%n", nodeName);
    }
}
