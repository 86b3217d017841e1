package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.ClusterOptions;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command-line form of a {@link LinkCapacity}, which needs a {@link PrivateNetwork}. */
public final class LinkOptions {
    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec commandSpec;

    @Option(
            names = "--link-mbit",
            paramLabel = "PER_SECOND",
            description = "Limit of each node's link in Mbit/s, each way; 0 for none.")
    double megabitsPerSecond;

    @Option(
            names = "--link-packets",
            paramLabel = "PER_SECOND",
            description = "Limit of each node's link in packets of up to 64 KiB, each way; 0 for none.")
    int packetsPerSecond;

    public LinkCapacity toCapacity() {
        return new LinkCapacity(megabitsPerSecond, packetsPerSecond);
    }

    /** Runs the whole command again in a process that can create a {@link PrivateNetwork}, and returns its exit code. */
    public int rerunInPrivateNetwork() throws IOException, InterruptedException {
        return PrivateNetwork.runInside(Objects.requireNonNull(commandSpec)
                .commandLine()
                .getParseResult()
                .originalArgs());
    }

    /** Like {@link ClusterOptions#runOnCluster}, on the chosen links. */
    public int runOnCluster(ClusterOptions cluster, int joinerCount, ClusterOptions.ClusterTask task)
            throws IOException, InterruptedException {
        if (!toCapacity().isLimited()) {
            return cluster.runOnCluster(joinerCount, task);
        }
        if (!PrivateNetwork.isEntered()) {
            return rerunInPrivateNetwork();
        }
        try (PrivateNetwork network = new PrivateNetwork(toCapacity())) {
            return cluster.runOnCluster(network, joinerCount, task);
        }
    }
}
