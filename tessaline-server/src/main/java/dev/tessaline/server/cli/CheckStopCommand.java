package dev.tessaline.server.cli;

import dev.tessaline.core.node.status.StopCheck;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.client.NodeClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "check-stop",
        description = "Succeed only if every key stays available while the given nodes are stopped.")
final class CheckStopCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", arity = "1..*", description = "Names of the nodes that would stop together.")
    private List<String> nodeNames = new ArrayList<>();

    @Override
    void runCommand(NodeClient client) {
        String json = new AdminClient(client).executeOperation(AdminOperation.CHECK_STOP, String.join(",", nodeNames));
        StopCheck check = Json.decodeDocument(json, StopCheck.class);
        if (!check.safe()) {
            throw new CliException(check.reason());
        }
        System.out.printf("Safe: %s.%n", check.reason());
    }
}
