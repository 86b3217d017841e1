package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.Workload;
import java.io.IOException;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code bench streaming} with {@link TableOptions}. It needs the server's classes, so it is no
 * command of the launcher; docs/performance.md has the command line.
 */
@Command(name = "LargeMoveBenchmark")
final class LargeMoveBenchmark extends StreamingCommand {
    @Mixin
    final TableOptions tables = new TableOptions();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LargeMoveBenchmark()).execute(arguments));
    }

    @Override
    void prepareNodes(LocalCluster nodes) throws IOException, InterruptedException {
        tables.writeTables(nodes, workload.toWorkload());
    }

    @Override
    void verifyStoppedNode(NodeProcess node) throws IOException {
        tables.verifyRecords(node);
    }

    @Override
    double estimateDataBytes(Workload clients, Predicate<byte[]> keyFilter) {
        return super.estimateDataBytes(clients, keyFilter)
                + super.estimateDataBytes(tables.createWorkload(clients), keyFilter);
    }
}
