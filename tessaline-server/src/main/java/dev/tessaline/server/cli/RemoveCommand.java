package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.client.NodeClient;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Remove a dead node permanently, and wait until its ranges are rebuilt.")
final class RemoveCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Name of a node that is DOWN.")
    private String nodeName = "";

    @Option(names = "--dry-run", description = "Show what would move, and change nothing.")
    private boolean dryRun;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        if (dryRun) {
            System.out.println(StatusFormatter.formatPlan(admin.fetchPlan(AdminOperation.PLAN_REMOVE, nodeName)));
            return;
        }
        Optional<String> rack = admin.fetchStatus().nodes().stream()
                .filter(node -> node.name().equals(nodeName) && !node.isUp())
                .map(NodeRow::rack)
                .findFirst();
        admin.executeOperation(AdminOperation.REMOVE, nodeName);
        waiter.waitUntilDone(() -> StatusFormatter.describeUnreadyNodes(
                admin.fetchStatus(),
                node -> node.isUp() && rack.map(node.rack()::equals).orElse(true)));
        int underReplicatedCount = admin.fetchStatus().underReplicatedRanges();
        System.out.printf(
                "%s is removed. %s%n",
                nodeName,
                underReplicatedCount == 0
                        ? "Every range has three replicas."
                        : "%d ranges still lack a replica on another node; see `tessaline status`."
                                .formatted(underReplicatedCount));
    }
}
