package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show availability, the nodes and the moves in progress. Fails while keys are unavailable.")
final class StatusCommand extends ClientCommand {
    @Option(names = "--json", description = "Print the document that GET /status serves.")
    private boolean jsonOutput;

    @Override
    void runCommand(NodeClient client) {
        String json = new AdminClient(client).executeOperation(AdminOperation.STATUS);
        StatusDocument status = Json.decodeDocument(json, StatusDocument.class);
        System.out.println(jsonOutput ? json : StatusFormatter.formatStatus(status));
        // Blank nodes that wait for init have no keys yet.
        if (status.unavailableRanges() > 0 && status.blankNodes().isEmpty()) {
            throw new CliException("keys are unavailable through node " + status.name());
        }
    }
}
