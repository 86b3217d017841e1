package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of commands that start a {@link LocalCluster}. */
public final class ClusterOptions {

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes at the start, in three racks.")
    int nodeCount;

    @Option(
            names = "--cores-per-node",
            paramLabel = "COUNT",
            description = "Pin each initial node to this many CPUs and the generator to the rest; 0 pins nothing.")
    int coresPerNode;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Memory of each node.")
    String memory;

    @Option(names = "--port", paramLabel = "PORT", description = "Client port of the first node; 0 chooses free ports.")
    int firstPort;

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "Empty directory for data and logs. Default: a new temporary directory.")
    @Nullable
    Path directory;

    @Option(
            names = "--node-argument",
            paramLabel = "ARGUMENT",
            description = "Additional argument of `tessaline start`; repeatable.")
    List<String> startArguments = new ArrayList<>();

    @Option(names = "--node-java-options", paramLabel = "OPTIONS", description = "JVM options of the nodes.")
    String javaOptions = "";

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The bin/tessaline that starts the nodes, such as one from bin/build-commit.")
    String launcher = Commands.getLauncher();

    // On a virtual machine with a busy host this cuts p99 severalfold. It is off because it occupies every CPU and
    // needs a C compiler. See journal/tail-latency.md.
    @Option(
            names = "--keep-cpus-awake",
            description = "Run an idle-priority loop on every CPU, so that no virtual CPU halts and resumes late.")
    boolean keepCpusAwake;

    public ClusterOptions(int nodeCount, int coresPerNode, String memory) {
        this.nodeCount = nodeCount;
        this.coresPerNode = coresPerNode;
        this.memory = memory;
    }

    public int getNodeCount() {
        return nodeCount;
    }

    public NodeHosts createLoopbackHosts() {
        return new LoopbackHosts(firstPort);
    }

    /** Creates the directory, pins this process if requested, and returns the resulting settings. */
    public ClusterSettings prepareSettings() throws IOException, InterruptedException {
        return prepareSettings(0);
    }

    /** Like {@link #prepareSettings()}, and reserves CPUs for {@code joinerCount} nodes that are added later. */
    public ClusterSettings prepareSettings(int joinerCount) throws IOException, InterruptedException {
        List<Integer> awakeCpus = keepCpusAwake ? CpuAffinity.readAllowedCpus() : List.of();
        List<String> cpuLists =
                coresPerNode > 0 ? CpuAffinity.reserveCpus(nodeCount + joinerCount, coresPerNode) : List.of();
        Path created =
                directory == null ? Files.createTempDirectory("tessaline-bench-") : Files.createDirectories(directory);
        if (!PathUtils.isEmptyDirectory(created)) {
            throw new IllegalArgumentException("--directory must be empty, got " + created);
        }
        if (keepCpusAwake) {
            IdleSpinners.start(awakeCpus, created.toAbsolutePath());
        }
        System.out.printf(
                "Starting %d nodes in %s%s%n", nodeCount, created, cpuLists.isEmpty() ? "" : " on CPUs " + cpuLists);
        return new ClusterSettings(
                created.toAbsolutePath(), memory, cpuLists, List.copyOf(startArguments), javaOptions, launcher);
    }

    /** Deletes the data directories of a closed cluster and keeps its logs. A failed run keeps both. */
    public static void deleteDataDirectories(ClusterSettings settings) throws IOException {
        try (Stream<Path> entries = Files.list(settings.directory())) {
            for (Path dataDirectory : entries.filter(Files::isDirectory).toList()) {
                FileUtils.deleteDirectory(dataDirectory.toFile());
            }
        }
    }
}
