package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.TableDataset;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code bench rebuild} with {@link TableOptions}. It needs the server's classes, so it is no
 * command of the launcher; docs/performance.md has the command line.
 */
@Command(name = "LargeRebuildBenchmark")
final class LargeRebuildBenchmark extends RebuildCommand {
    @Mixin
    final TableOptions tables = new TableOptions();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LargeRebuildBenchmark()).execute(arguments));
    }

    @Override
    void prepareNodes(LocalCluster nodes) throws IOException, InterruptedException {
        tables.writeTables(nodes, workload.toWorkload());
    }

    @Override
    void verifyStoppedNode(NodeProcess node) throws IOException {
        tables.verifyTables(node);
    }

    @Override
    double estimateDataBytes(Workload clients, Predicate<byte[]> keyFilter) {
        return super.estimateDataBytes(clients, keyFilter) + super.estimateDataBytes(tables.createWorkload(clients), keyFilter);
    }
}
