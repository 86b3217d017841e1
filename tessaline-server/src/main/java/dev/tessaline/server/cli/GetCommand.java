package dev.tessaline.server.cli;

import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description =
                "Print the value of a key, or for a hash one line per field: its name, a tab and its value. Exit with 1 if the key does not exist.")
final class GetCommand extends ClientCommand {
    @Parameters(paramLabel = "KEY")
    private String key = "";

    @Override
    void runCommand(NodeClient client) throws IOException {
        if (!(client.executeCommand("GETRECORD", key) instanceof List<?> record)) {
            throw new CliException("key '%s' does not exist".formatted(key));
        }
        if (!(record.getFirst() instanceof List<?> fields)) {
            System.out.write((byte[]) record.getFirst());
            System.out.println();
            return;
        }
        for (Object field : fields) {
            System.out.write((byte[]) ((List<?>) field).get(0));
            System.out.print('\t');
            System.out.write((byte[]) ((List<?>) field).get(1));
            System.out.println();
        }
    }
}
