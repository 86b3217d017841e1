package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "leave", description = "Hand off the ranges of the node at --host, and wait until it has left.")
final class LeaveCommand extends ClientCommand {
    @Option(names = "--dry-run", description = "Show what would move, and change nothing.")
    private boolean dryRun;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        if (dryRun) {
            System.out.println(StatusFormatter.formatPlan(admin.fetchPlan(AdminOperation.PLAN_LEAVE)));
            return;
        }
        DepartureMonitor monitor = new DepartureMonitor(admin, admin.fetchStatus(), this::createClient);
        admin.executeOperation(AdminOperation.LEAVE);
        monitor.waitUntilLeft(waiter);
    }
}
