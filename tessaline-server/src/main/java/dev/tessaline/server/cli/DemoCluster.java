package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.CredentialOptions;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.config.TextFiles;
import dev.tessaline.server.storage.directory.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The node processes of {@code demo}. The main thread starts them and the shutdown hook stops them. */
final class DemoCluster {
    private static final List<String> RACKS = List.of("rack-a", "rack-b", "rack-c");
    private static final String NAME_PREFIX = "node-";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    /** Ctrl-C reaches the nodes and this process together, and must not be reported as the exit of a node. */
    private static final Executor EXIT_REPORTER = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private final Path directory;
    private final boolean temporary;
    private final int firstPort;
    private final String memory;
    private final List<DemoNode> nodes = new ArrayList<>();
    private volatile boolean stopping;

    record DemoNode(
            String name, String rack, NodeAddress address, List<String> command, Path logFile, Process process) {}

    DemoCluster(@Nullable Path dataDirectory, int firstPort, String memory) throws IOException {
        this.temporary = dataDirectory == null;
        this.directory =
                dataDirectory == null ? Files.createTempDirectory("tessaline-demo-") : dataDirectory.toAbsolutePath();
        this.firstPort = firstPort;
        this.memory = memory;
    }

    /** Creates {@code dataDirectory} if it is absent, and returns the highest node number in it. */
    static int countNodes(Path dataDirectory) {
        try (Stream<Path> entries = Files.list(Files.createDirectories(dataDirectory))) {
            return entries.map(entry -> String.valueOf(entry.getFileName()))
                    .filter(name -> name.matches(NAME_PREFIX + "[0-9]{1,3}"))
                    .mapToInt(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
                    .max()
                    .orElse(0);
        } catch (IOException failure) {
            throw new ConfigurationException(
                    "cannot use --data-dir %s: %s".formatted(dataDirectory, TextFiles.describeFailure(failure)),
                    failure);
        }
    }

    synchronized void startNodes(int nodeCount) throws IOException {
        // Checking first keeps new nodes from joining another cluster that already uses one of the ports.
        for (int index = 0; index < nodeCount; index++) {
            checkPortIsFree(getAddress(index));
        }
        String seeds = IntStream.range(0, nodeCount)
                .mapToObj(index -> getAddress(index).toString())
                .collect(Collectors.joining(","));
        for (int index = 0; index < nodeCount && !stopping; index++) {
            nodes.add(startNode(index, seeds));
        }
    }

    /** Returns the nodes that run. A node that left or was removed exits with 0; any other exit is a failure. */
    synchronized List<DemoNode> getRunningNodes() {
        List<DemoNode> runningNodes =
                nodes.stream().filter(node -> node.process().isAlive()).toList();
        for (DemoNode node : nodes) {
            if (!runningNodes.contains(node) && node.process().exitValue() != 0) {
                throw new CliException("%s failed: %s".formatted(node.name(), readLastLogLine(node)));
            }
        }
        if (runningNodes.isEmpty()) {
            throw new CliException("every node has stopped");
        }
        return runningNodes;
    }

    /** From now on, reports each node that exits, so that a user who kills one knows how to bring it back. */
    void reportExits() {
        for (DemoNode node : getRunningNodes()) {
            var _ = node.process().onExit().thenRunAsync(() -> reportExit(node), EXIT_REPORTER);
        }
    }

    String describeDirectory() {
        return directory + (temporary ? " (deleted on exit; use --data-dir to keep data)" : "");
    }

    synchronized void stopNodes() {
        stopping = true;
        nodes.forEach(node -> node.process().destroy());
        try {
            for (DemoNode node : nodes) {
                if (!node.process().waitFor(STOP_TIMEOUT)) {
                    node.process().destroyForcibly().waitFor();
                }
            }
            if (temporary) {
                Directories.deleteRecursively(directory);
            }
        } catch (IOException | InterruptedException failure) {
            throw new CliException("cannot clean up " + directory, failure);
        }
    }

    private DemoNode startNode(int index, String seeds) throws IOException {
        String name = NAME_PREFIX + (index + 1);
        String rack = RACKS.get(index % RACKS.size());
        NodeAddress address = getAddress(index);
        List<String> command = List.of(
                System.getProperty("tessaline.launcher", "tessaline"),
                "start",
                "--name=" + name,
                "--rack=" + rack,
                "--data-dir=" + directory.resolve(name),
                "--port=" + address.port(),
                "--memory=" + memory,
                "--seeds=" + seeds);
        Path logFile = directory.resolve(name + ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.environment().keySet().removeAll(CredentialOptions.ENVIRONMENT_VARIABLES);
        return new DemoNode(name, rack, address, command, logFile, builder.start());
    }

    private NodeAddress getAddress(int index) {
        return new NodeAddress(NodeOptions.LOOPBACK_HOST, firstPort + index);
    }

    private static void checkPortIsFree(NodeAddress address) {
        try {
            new ServerSocket(address.port(), 1, InetAddress.ofLiteral(address.host())).close();
        } catch (IOException failure) {
            throw new CliException(
                    "cannot listen on %s: %s; choose another --port".formatted(address, failure.getMessage()), failure);
        }
    }

    private void reportExit(DemoNode node) {
        if (!stopping) {
            System.err.printf(
                    "%s exited with code %d. Unless it left the cluster, this restarts it:%n  %s%n",
                    node.name(),
                    node.process().exitValue(),
                    node.command().stream().map(DemoCluster::quoteForShell).collect(Collectors.joining(" ")));
        }
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w/=:,.-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private static String readLastLogLine(DemoNode node) {
        try (Stream<String> lines = Files.lines(node.logFile())) {
            return lines.reduce("", (_, line) -> line).replaceFirst("^error: ", "");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
