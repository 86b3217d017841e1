package dev.tessaline.bench.valkey;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Valkey processes on the cores that Tessaline's nodes would use. Each key has three copies on different nodes' cores, and each
 * copy syncs every write. A primary does not wait for its replicas. Closing the cluster, or the exit of this JVM, kills them.
 */
public final class ValkeyCluster implements AutoCloseable {
    private static final int COPY_COUNT = 3;
    private static final int MIN_REWRITE_THRESHOLD_MIB = 320;

    /** The logs grow at equal rates. With equal thresholds, all processes would fork and rewrite them at the same time. */
    private static final int REWRITE_THRESHOLD_STEP_MIB = 24;

    private final ClusterSettings settings;
    private final NodeHosts hosts;
    private final ValkeyOptions options;
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final List<NodeAddress> primaries = new ArrayList<>();
    private final List<NodeAddress> addresses = new ArrayList<>();
    private final Thread shutdownHook = new Thread(this::killProcesses);

    private ValkeyCluster(ClusterSettings settings, NodeHosts hosts, ValkeyOptions options) {
        this.settings = settings;
        this.hosts = hosts;
        this.options = options;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns once every slot is served and every replica is online. */
    public static ValkeyCluster start(ClusterSettings settings, NodeHosts hosts, int nodeCount, ValkeyOptions options)
            throws IOException, InterruptedException {
        Arguments.checkRange("--valkey-shards", options.shardsPerNode, 1, 16);
        var cluster = new ValkeyCluster(settings, hosts, options);
        try {
            int shardCount = nodeCount * options.shardsPerNode;
            for (int shard = 0; shard < shardCount; shard++) {
                cluster.startShard(shard, shardCount);
            }
            for (NodeAddress primary : cluster.primaries) {
                cluster.waitForReply("cluster_state:ok", primary, "CLUSTER", "INFO");
                cluster.waitForReply("state=online.*state=online", primary, "INFO", "replication");
            }
            // The short interval spreads the slots at the start, but would add CPU time to the measurements.
            for (NodeAddress address : cluster.addresses) {
                cluster.waitForReply("OK", address, "CONFIG", "SET", "cluster-ping-interval", 0);
            }
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            cluster.close();
            throw exception;
        }
    }

    public List<NodeAddress> getPrimaries() {
        return List.copyOf(primaries);
    }

    /** Leaves out the child processes that rewrite the logs. */
    public long getCpuNanos() {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }

    @Override
    public void close() {
        killProcesses();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void startShard(int shard, int shardCount) throws IOException, InterruptedException {
        NodeAddress primary = startProcess(shard, options.ioThreadCount);
        primaries.add(primary);
        int firstSlot = shard * KeyTokens.SLOT_COUNT / shardCount;
        int lastSlot = (shard + 1) * KeyTokens.SLOT_COUNT / shardCount - 1;
        waitForReply("OK", primary, "CLUSTER", "ADDSLOTSRANGE", firstSlot, lastSlot);
        // With the long node timeout, gossip alone can take minutes to introduce all primaries.
        for (NodeAddress other : primaries.subList(0, shard)) {
            waitForReply("OK", primary, "CLUSTER", "MEET", other.host(), other.port(), other.getPeerPort());
        }
        String primaryId = waitForReply("\\p{XDigit}{40}", primary, "CLUSTER", "MYID");
        for (int copy = 1; copy < COPY_COUNT; copy++) {
            NodeAddress replica = startProcess(shard + copy, 1);
            waitForReply("OK", replica, "CLUSTER", "MEET", primary.host(), primary.port(), primary.getPeerPort());
            waitForReply("OK", replica, "CLUSTER", "REPLICATE", primaryId);
        }
    }

    private NodeAddress startProcess(int nodeIndex, int ioThreadCount) throws IOException, InterruptedException {
        NodeAddress address = hosts.createHost(processes.size()).address();
        addresses.add(address);
        Path directory = Files.createDirectories(settings.directory().resolve("valkey" + processes.size()));
        Files.writeString(directory.resolve("valkey.conf"), """
            bind %s
            port %d
            cluster-port %d
            io-threads %d
            cluster-enabled yes
            cluster-node-timeout 60000
            cluster-ping-interval 500
            appendonly yes
            appendfsync always
            auto-aof-rewrite-percentage 300
            auto-aof-rewrite-min-size %dmb
            save ""
            repl-diskless-sync-delay 0
            client-output-buffer-limit replica 0 0 0
            """.formatted(
                        address.host(),
                        address.port(),
                        address.getPeerPort(),
                        ioThreadCount,
                        MIN_REWRITE_THRESHOLD_MIB + processes.size() * REWRITE_THRESHOLD_STEP_MIB));
        List<String> command = new ArrayList<>();
        if (!settings.cpuLists().isEmpty()) {
            command.addAll(List.of(
                    "taskset",
                    "-c",
                    settings.cpuLists().get(nodeIndex % settings.cpuLists().size())));
        }
        command.addAll(
                List.of(options.program, directory.resolve("valkey.conf").toString(), "--dir", directory.toString()));
        options.settings.forEach((name, value) -> command.addAll(List.of("--" + name, value)));
        processes.add(Commands.createBuilder(command)
                .redirectOutput(Path.of(directory + ".log").toFile())
                .start());
        return address;
    }

    /** Repeats a command, through the valkey-cli beside the server, until a part of its reply matches {@code pattern}. */
    private String waitForReply(String pattern, NodeAddress address, Object... arguments)
            throws IOException, InterruptedException {
        List<String> command = Stream.concat(
                        Stream.of(
                                options.program.replaceFirst("server$", "cli"),
                                "-h",
                                address.host(),
                                "-p",
                                Integer.toString(address.port())),
                        Stream.of(arguments).map(String::valueOf))
                .toList();
        List<String> replies = new ArrayList<>();
        Polling.waitUntilPasses(LocalCluster.START_TIMEOUT, () -> {
            try (var output = Commands.createBuilder(command).start().inputReader()) {
                replies.add(output.readAllAsString().strip());
            }
            return replies.getLast().matches("(?s).*" + pattern + ".*")
                    ? Optional.empty()
                    : Optional.of("%s returned %s".formatted(command, replies.getLast()));
        });
        return replies.getLast();
    }

    private void killProcesses() {
        for (Process process : processes) {
            process.children().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().onExit().join();
        }
    }
}
