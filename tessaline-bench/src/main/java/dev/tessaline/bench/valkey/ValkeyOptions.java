package dev.tessaline.bench.valkey;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/**
 * The settings of a {@link ValkeyCluster}. On nodes of 4 cores, the defaults gave the highest rate at a p99 of 10 ms, and four shards the
 * highest peak. journal/valkey-comparison.md has the trials.
 */
public final class ValkeyOptions {
    @Option(names = "--valkey-server", paramLabel = "FILE", description = "The valkey-server program.")
    String program = "valkey-server";

    @Option(
            names = "--valkey-shards",
            paramLabel = "COUNT",
            description = "Primaries of Valkey on the cores of each node; each has two replicas.")
    int shardsPerNode = 2;

    @Option(names = "--valkey-io-threads", paramLabel = "COUNT", description = "The io-threads of each Valkey primary.")
    int ioThreadCount = 1;

    @Option(
            names = "--valkey-setting",
            paramLabel = "NAME=VALUE",
            description = "A setting of every Valkey process, which overrides the built-in ones; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();
}
