package dev.tessaline.bench.cassandra;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The configuration and the process of one Cassandra node, which listens on the address 127.0.0.{@code number}. */
final class CassandraNode {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final int RACK_COUNT = 3;

    private final int number;
    private final Path directory;
    private final ClusterSettings cluster;
    private final CassandraOptions options;
    private final Process process;

    /** Writes the configuration and launches the process. */
    CassandraNode(int number, ClusterSettings cluster, CassandraOptions options, CommitLogSync sync, String classPath)
            throws IOException {
        this.number = number;
        this.cluster = cluster;
        this.options = options;
        directory = cluster.directory().resolve("cassandra" + number);
        writeConfiguration(sync);
        ProcessBuilder builder = Commands.createBuilder(buildCommand(classPath))
                .redirectOutput(getLogFile().toFile());
        builder.environment().put("LD_PRELOAD", options.allocator);
        process = builder.start();
    }

    static String readResource(String name) throws IOException {
        try (InputStream stream = Objects.requireNonNull(CassandraNode.class.getResourceAsStream(name))) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    InetSocketAddress getClientAddress() {
        return new InetSocketAddress(InetAddress.ofLiteral(getHost()), options.firstPort);
    }

    long getCpuNanos() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    void waitUntilServing() throws IOException, InterruptedException {
        Polling.waitUntil("Cassandra serves; see " + getLogFile(), START_TIMEOUT, () -> {
            if (!process.isAlive()) {
                throw new IOException("Cassandra exited (--cassandra-java must be of JDK 17); see " + getLogFile());
            }
            return Files.readString(getLogFile(), StandardCharsets.ISO_8859_1).contains("Startup complete");
        });
    }

    void kill() {
        var _ = process.destroyForcibly().onExit().join();
    }

    private String getHost() {
        return "127.0.0." + number;
    }

    private Path getLogFile() {
        return directory.resolveSibling(directory.getFileName() + ".log");
    }

    private void writeConfiguration(CommitLogSync sync) throws IOException {
        Files.createDirectories(directory.resolve("triggers"));
        for (String name : List.of("logback.xml", "jvm.options")) {
            Files.writeString(directory.resolve(name), readResource(name));
        }
        Files.writeString(
                directory.resolve("cassandra-rackdc.properties"),
                "dc=%s\nrack=rack%d\n".formatted(CassandraDriver.DATACENTER, number % RACK_COUNT));
        List<String> lines =
                new ArrayList<>(readResource("cassandra.yaml").lines().toList());
        lines.addAll(sync.getYamlLines());
        lines.add("listen_address: " + getHost());
        lines.add("rpc_address: " + getHost());
        lines.add("native_transport_port: " + options.firstPort);
        lines.add("storage_port: " + (options.firstPort + 1));
        options.settings.forEach((key, value) -> {
            lines.removeIf(line -> line.startsWith(key + ":"));
            lines.add(key + ": " + value);
        });
        Files.write(directory.resolve("cassandra.yaml"), lines);
    }

    private List<String> buildCommand(String classPath) {
        List<String> command = new ArrayList<>();
        if (!cluster.cpuLists().isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", cluster.cpuLists().get(number - 1)));
        }
        command.addAll(List.of(options.javaProgram, "@" + directory.resolve("jvm.options")));
        command.addAll(getCollectorOptions());
        String memoryMeter = Stream.of(classPath.split(":", -1))
                .filter(jar -> jar.contains("/jamm-"))
                .findFirst()
                .orElseThrow();
        command.addAll(List.of(
                "-Xms" + cluster.memory(),
                "-Xmx" + cluster.memory(),
                "-javaagent:" + memoryMeter,
                "-Dcassandra.jmx.local.port=" + (options.firstPort + 1 + number),
                "-Dcassandra.config=" + directory.resolve("cassandra.yaml").toUri(),
                "-Dcassandra.storagedir=" + directory,
                "-Dcassandra.logdir=" + directory,
                "--class-path=" + directory + ":" + classPath,
                "org.apache.cassandra.service.CassandraDaemon"));
        return command;
    }

    private List<String> getCollectorOptions() {
        return switch (options.collector) {
            case Z -> List.of("-XX:+UseZGC");

            case G1 ->
                List.of(
                        "-XX:+UseG1GC",
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:G1NewSizePercent=50",
                        "-XX:G1HeapRegionSize=16m",
                        "-XX:MaxTenuringThreshold=1",
                        "-XX:InitiatingHeapOccupancyPercent=70");
        };
    }
}
