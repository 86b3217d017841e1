package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.LocationDocument;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "locate", description = "Show the three nodes that hold a key.")
final class LocateCommand extends ClientCommand {
    @Parameters(paramLabel = "KEY")
    private String key = "";

    @Option(names = "--json", description = "Print JSON.")
    private boolean jsonOutput;

    @Override
    void runCommand(NodeClient client) {
        String json = new AdminClient(client).executeOperation(AdminOperation.LOCATE, key);
        System.out.println(jsonOutput ? json : formatLocation(Json.decodeDocument(json, LocationDocument.class)));
    }

    private static String formatLocation(LocationDocument location) {
        TextTable table = new TextTable("NAME", "RACK", "ADDRESS", "STATE", "LIVENESS");
        location.replicas()
                .forEach(node -> table.addRow(node.name(), node.rack(), node.address(), node.state(), node.liveness()));
        return "Token %s, hash slot %d\n\n%s".formatted(location.token(), location.slot(), table);
    }
}
