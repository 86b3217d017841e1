package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.AddressConverter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A subcommand that talks to the node at {@code --host}. */
abstract class ClientCommand implements Callable<Integer> {
    @Option(
            names = "--host",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Client address of a node. Default: ${DEFAULT-VALUE}.")
    private NodeAddress address = NodeAddress.parse(ConnectionOptions.DEFAULT_ADDRESS);

    @Mixin
    private final ConnectionOptions connectionOptions = new ConnectionOptions();

    /** Runs the command; it reports a failure by throwing. */
    abstract void runCommand(NodeClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (NodeClient client = createClient(address)) {
            runCommand(client);
        }
        return CommandLine.ExitCode.OK;
    }

    final NodeClient createClient(NodeAddress nodeAddress) {
        return new NodeClient(nodeAddress, connectionOptions.createSettings());
    }
}
