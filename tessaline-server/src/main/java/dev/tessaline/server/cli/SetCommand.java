package dev.tessaline.server.cli;

import dev.tessaline.server.client.NodeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "set", description = "Store a value durably on a majority of the key's replicas.")
final class SetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "KEY")
    private String key = "";

    @Parameters(index = "1", paramLabel = "VALUE")
    private String value = "";

    @Option(names = "--ttl", paramLabel = "SECONDS", description = "Expire the key after this time.")
    private @Nullable Long ttlSeconds;

    @Override
    void runCommand(NodeClient client) {
        if (ttlSeconds == null) {
            client.executeCommand("SET", key, value);
        } else {
            client.executeCommand("SET", key, value, "EX", ttlSeconds);
        }
        System.out.println("OK");
    }
}
