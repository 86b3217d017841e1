package dev.tessaline.server.cli;

import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-disk",
        description =
                "State that the disks of running nodes were not restored or cloned, so that they serve with one other replica.")
final class ConfirmDiskCommand extends ClientCommand {
    @Parameters(
            paramLabel = "NAME",
            arity = "1..*",
            description = "Name of a running node. Confirming a restored or cloned disk can lose acknowledged writes.")
    private List<String> nodeNames = new ArrayList<>();

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        checkNames(admin.fetchStatus());
        for (String name : nodeNames) {
            ConfirmationOutcome outcome = Json.decodeDocument(
                    admin.executeOperation(AdminOperation.CONFIRM_DISK, name), ConfirmationOutcome.class);
            System.out.printf(
                    "The disk of %s %s.%n",
                    name, outcome == ConfirmationOutcome.CONFIRMED ? "is confirmed" : "needs no confirmation");
        }
        waiter.waitUntilDone(() ->
                StatusFormatter.describeUnreadyNodes(admin.fetchStatus(), node -> nodeNames.contains(node.name())));
    }

    /** A misspelled name confirms nothing. */
    private void checkNames(StatusDocument status) {
        for (String name : nodeNames) {
            if (status.initialized() && status.findNode(name).isEmpty()) {
                throw new CliException("no member is named '%s'; status lists the members".formatted(name));
            }
        }
    }
}
