package dev.tessaline.server.cli;

import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-disk",
        description =
                "State that the disks of running nodes were not restored or cloned, so that they serve with one other replica.")
final class ConfirmDiskCommand extends ClientCommand {
    @Parameters(
            paramLabel = "NAME",
            arity = "0..*",
            description = "Name of a running node. Confirming a restored or cloned disk can lose acknowledged writes.")
    private List<String> nodeNames = new ArrayList<>();

    @Option(
            names = "--all",
            description = "Confirm every running node that waits for it, as after a power loss of the site.")
    private boolean allNodes;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        if (allNodes == !nodeNames.isEmpty()) {
            throw new ConfigurationException("pass either the names of nodes or --all");
        }
        AdminClient admin = new AdminClient(client);
        if (allNodes) {
            confirmAllDisks(admin);
            return;
        }
        checkNames(admin.fetchStatus());
        nodeNames.forEach(name -> confirmDisk(admin, name));
        waiter.waitUntilDone(() -> describeRemainingWork(admin.fetchStatus()));
    }

    /** An owner under a claim is ready, but serves only once that claim is withdrawn. */
    private Optional<String> describeRemainingWork(StatusDocument status) {
        return StatusFormatter.describeUnreadyNodes(status, node -> nodeNames.contains(node.name()))
                .or(() -> BulkConfirmation.listWaitingNames(status).stream()
                        .filter(nodeNames::contains)
                        .findFirst()
                        .map(name -> "waiting for %s to serve".formatted(name)));
    }

    private void confirmAllDisks(AdminClient admin) throws InterruptedException {
        StatusDocument status = admin.fetchStatus();
        if (!status.initialized()) {
            throw new CliException("node %s is not a member of a cluster yet; retry later, or pass another --host"
                    .formatted(status.name()));
        }
        var confirmation = new BulkConfirmation(status, name -> confirmDisk(admin, name));
        waiter.waitUntilDone(() -> confirmation.confirmWaitingDisks(admin.fetchStatus(), waiter.getElapsedTime()));
        System.out.println(
                confirmation.hasConfirmedAny() ? "All keys are available." : "No disk needs a confirmation.");
    }

    private static void confirmDisk(AdminClient admin, String name) {
        ConfirmationOutcome outcome = Json.decodeDocument(
                admin.executeOperation(AdminOperation.CONFIRM_DISK, name), ConfirmationOutcome.class);
        System.out.printf(
                "The disk of %s %s.%n",
                name, outcome == ConfirmationOutcome.CONFIRMED ? "is confirmed" : "needs no confirmation");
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
