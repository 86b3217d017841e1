package dev.tessaline.bench.cluster;

import java.nio.file.Path;
import java.util.List;

/**
 * How a {@link LocalCluster} launches its nodes.
 *
 * @param directory receives {@code NAME.log} and the data directory {@code NAME} of each node
 * @param memory the value of {@code --memory}
 * @param cpuLists {@code taskset} CPU lists that are assigned to the nodes in turn; empty for no pinning
 * @param startArguments additional arguments of {@code tessaline start}
 * @param javaOptions the nodes' {@code TESSALINE_JAVA_OPTS}
 * @param launcher the {@code bin/tessaline} of the release that the nodes run
 */
public record ClusterSettings(
        Path directory,
        String memory,
        List<String> cpuLists,
        List<String> startArguments,
        String javaOptions,
        String launcher) {
    /** Creates settings for nodes of this build. */
    public ClusterSettings(
            Path directory, String memory, List<String> cpuLists, List<String> startArguments, String javaOptions) {
        this(directory, memory, cpuLists, startArguments, javaOptions, Commands.getLauncher());
    }

    /** Returns settings for small nodes that start quickly and share few cores, for tests. */
    public static ClusterSettings createSmall(Path directory) {
        return new ClusterSettings(directory, "256m", List.of(), List.of(), "-XX:TieredStopAtLevel=1");
    }

    public ClusterSettings withStartArguments(String... arguments) {
        return new ClusterSettings(directory, memory, cpuLists, List.of(arguments), javaOptions, launcher);
    }

    ClusterSettings withDirectory(Path newDirectory) {
        return new ClusterSettings(newDirectory, memory, cpuLists, startArguments, javaOptions, launcher);
    }

    public ClusterSettings withLauncher(String newLauncher) {
        return new ClusterSettings(directory, memory, cpuLists, startArguments, javaOptions, newLauncher);
    }
}
