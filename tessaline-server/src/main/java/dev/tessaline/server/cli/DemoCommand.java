package dev.tessaline.server.cli;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.ByteSizeConverter;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Run a local cluster in three racks until Ctrl-C.")
final class DemoCommand implements Callable<Integer> {
    private static final int DEFAULT_NODE_COUNT = 6;
    private static final int MAX_NODE_COUNT = 200;

    @Option(
            names = "--nodes",
            paramLabel = "COUNT",
            description =
                    "Number of node processes. Default: as many as --data-dir holds, or " + DEFAULT_NODE_COUNT + ".")
    private @Nullable Integer requestedNodeCount;

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            description = "Keep the data and logs here for the next run. Default: a temporary directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            defaultValue = "" + NodeOptions.DEFAULT_PORT,
            description = "Client port of the first node; the others follow it. Default: ${DEFAULT-VALUE}.")
    private int firstPort;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            defaultValue = "512m",
            converter = ByteSizeConverter.class,
            description = "Memory of each node. Default: ${DEFAULT-VALUE}.")
    private long memoryBytes;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int existingCount = dataDirectory == null ? 0 : DemoCluster.countNodes(dataDirectory);
        int nodeCount = chooseNodeCount(existingCount);
        NodeOptions.checkRange("--port", firstPort, 1, NodeAddress.MAX_PORT - nodeCount + 1);
        DemoCluster cluster = new DemoCluster(dataDirectory, firstPort, (memoryBytes >> 20) + "m");
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes));
        System.err.printf("Starting %d nodes in three racks...%n", nodeCount);
        cluster.startNodes(nodeCount);
        new ProgressWaiter().waitUntilDone(() -> advanceStartup(cluster));
        printInstructions(cluster);
        cluster.reportExits();
        // Ctrl-C ends the wait through the shutdown hook.
        Thread.currentThread().join();
        return CommandLine.ExitCode.OK;
    }

    private int chooseNodeCount(int existingCount) {
        int nodeCount = Objects.requireNonNullElse(
                requestedNodeCount, existingCount >= Member.RACK_COUNT ? existingCount : DEFAULT_NODE_COUNT);
        NodeOptions.checkRange("--nodes", nodeCount, Member.RACK_COUNT, MAX_NODE_COUNT);
        if (nodeCount < existingCount) {
            throw new ConfigurationException("--nodes must be at least %d, the number of nodes in --data-dir %s, got %d"
                    .formatted(existingCount, dataDirectory, nodeCount));
        }
        return nodeCount;
    }

    /** Creates the cluster if it does not exist, and describes what is missing until every running node serves. */
    private static Optional<String> advanceStartup(DemoCluster cluster) {
        List<DemoCluster.DemoNode> nodes = cluster.getRunningNodes();
        try (NodeClient client = new NodeClient(nodes.getFirst().address(), ClientSettings.DEFAULT)) {
            AdminClient admin = new AdminClient(client);
            StatusDocument status = admin.tryFetchStatus().orElse(null);
            if (status != null && !status.initialized()) {
                admin.advanceInitialization(AdminOperation.INIT, nodes.size());
            }
            if (status == null
                    || nodes.stream()
                            .anyMatch(node -> status.findNode(node.name()).isEmpty())) {
                return Optional.of("waiting for the nodes to start");
            }
            return StatusFormatter.describeUnreadyNodes(status, _ -> true);
        }
    }

    private static void printInstructions(DemoCluster cluster) {
        List<DemoCluster.DemoNode> nodes = cluster.getRunningNodes();
        TextTable nodeTable = new TextTable("NAME", "RACK", "ADDRESS", "PID");
        nodes.forEach(node -> nodeTable.addRow(
                node.name(), node.rack(), node.address(), node.process().pid()));
        NodeAddress address = nodes.getFirst().address();
        System.out.printf(
                """

                The cluster is ready. Any node serves any key.

                %s

                Connect with any Redis client, or use the command line:
                  redis-cli -p %d
                  bin/tessaline set vehicle:1 '{"speed":52}' --host %s
                  bin/tessaline get vehicle:1 --host %<s
                  bin/tessaline status --host %<s

                Status page:    http://%s:%d/
                Data and logs:  %s

                Press Ctrl-C to stop.
                """,
                nodeTable, address.port(), address, address.host(), address.getHttpPort(), cluster.describeDirectory());
    }
}
