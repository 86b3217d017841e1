package dev.tessaline.server.cli;

import dev.tessaline.server.client.NodeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "del", description = "Delete keys and print how many existed.")
final class DeleteCommand extends ClientCommand {
    @Parameters(paramLabel = "KEY", arity = "1..*")
    private List<String> keys = new ArrayList<>();

    @Override
    void runCommand(NodeClient client) {
        System.out.println(client.executeCommand(
                Stream.concat(Stream.of("DEL"), keys.stream()).toArray()));
    }
}
