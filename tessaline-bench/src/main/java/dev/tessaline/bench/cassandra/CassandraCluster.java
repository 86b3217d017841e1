package dev.tessaline.bench.cassandra;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Cassandra processes on loopback addresses, in three racks. Closing it, or the exit of this JVM, kills them. */
public final class CassandraCluster implements AutoCloseable {
    private final List<CassandraNode> nodes = new CopyOnWriteArrayList<>();
    private final Thread shutdownHook = new Thread(this::killNodes);

    private CassandraCluster() {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Downloads Cassandra if necessary and starts it, with a heap of {@code settings.memory()} per node. */
    public static CassandraCluster start(
            ClusterSettings settings, int nodeCount, CassandraOptions options, CommitLogSync sync)
            throws IOException, InterruptedException {
        String classPath = resolveClassPath(settings.directory());
        var cluster = new CassandraCluster();
        try {
            for (int number = 1; number <= nodeCount; number++) {
                cluster.nodes.add(new CassandraNode(number, settings, options, sync, classPath));
            }
            for (CassandraNode node : cluster.nodes) {
                node.waitUntilServing();
            }
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public InetSocketAddress getContactAddress() {
        return nodes.getFirst().getClientAddress();
    }

    public long getCpuNanos() {
        return nodes.stream().mapToLong(CassandraNode::getCpuNanos).sum();
    }

    @Override
    public void close() {
        killNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void killNodes() {
        nodes.forEach(CassandraNode::kill);
    }

    private static String resolveClassPath(Path directory) throws IOException, InterruptedException {
        Path checkout = Path.of(Commands.getLauncher()).resolve("../..").normalize();
        Path pomFile = Files.writeString(directory.resolve("pom.xml"), CassandraNode.readResource("cassandra-pom.xml"));
        Path classPathFile = directory.resolve("cassandra.classpath");
        Commands.run(
                checkout.resolve("mvnw").toString(),
                "--batch-mode",
                "--quiet",
                "--file=" + pomFile,
                "dependency:build-classpath",
                "-DincludeScope=runtime",
                "-Dmdep.outputFile=" + classPathFile);
        return Files.readString(classPathFile).strip();
    }
}
