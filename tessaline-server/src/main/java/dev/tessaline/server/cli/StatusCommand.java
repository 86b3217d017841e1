package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show availability, the nodes and the moves in progress.")
final class StatusCommand extends ClientCommand {
    @Option(names = "--json", description = "Print the document that GET /status serves.")
    private boolean jsonOutput;

    @Override
    void runCommand(NodeClient client) {
        AdminClient admin = new AdminClient(client);
        System.out.println(
                jsonOutput
                        ? admin.executeOperation(AdminOperation.STATUS)
                        : StatusFormatter.formatStatus(admin.fetchStatus()));
    }
}
