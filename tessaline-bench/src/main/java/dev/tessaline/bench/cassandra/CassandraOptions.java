package dev.tessaline.bench.cassandra;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The command-line options that tune Cassandra. journal/cassandra-comparison.md has the basis of the defaults. */
public final class CassandraOptions {
    /** The garbage collectors worth trying for Cassandra on JDK 17. */
    enum Collector {
        Z,
        G1
    }

    @Option(names = "--cassandra-java", paramLabel = "PROGRAM", description = "The java program of a JDK 17.")
    String javaProgram = "java";

    @Option(names = "--cassandra-gc", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
    Collector collector = Collector.G1;

    @Option(
            names = "--cassandra-setting",
            paramLabel = "KEY=VALUE",
            description = "Overrides a top-level setting of cassandra.yaml; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--cassandra-allocator",
            paramLabel = "LIBRARY",
            description = "The value of LD_PRELOAD; Cassandra recommends jemalloc.")
    String allocator = "libjemalloc.so.2";

    @Option(
            names = "--cassandra-port",
            paramLabel = "PORT",
            description = "The first of Cassandra's consecutive ports.")
    int firstPort = 22_000;

    @Option(names = "--cassandra-connections", paramLabel = "COUNT", description = "Multiplexed connections per node.")
    int connectionCount = 1;

    public int getConnectionCount() {
        return connectionCount;
    }
}
