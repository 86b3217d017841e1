package dev.tessaline.server.cli;

import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Print the value of a key; exit with 1 if it does not exist.")
final class GetCommand extends ClientCommand {
    @Parameters(paramLabel = "KEY")
    private String key = "";

    @Override
    void runCommand(NodeClient client) throws IOException {
        if (!(client.executeCommand("GET", key) instanceof byte[] value)) {
            throw new CliException("key '%s' does not exist".formatted(key));
        }
        System.out.write(value);
        System.out.println();
    }
}
