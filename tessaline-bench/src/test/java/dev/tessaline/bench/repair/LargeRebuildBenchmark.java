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
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code bench rebuild} on three nodes with more small values than clients can load in minutes. It writes a
 * {@link TableDataset} before the preload, and compares it with the tables of each rebuilt node. It needs the server's
 * classes, so it is no command of the launcher; docs/performance.md has the command line.
 */
@Command(name = "LargeRebuildBenchmark")
final class LargeRebuildBenchmark extends RebuildCommand {
    @Option(
            names = "--table-keys",
            paramLabel = "COUNT",
            required = true,
            description = "Additional keys with values of --value-size, which are written straight into the tables.")
    int tableKeyCount;

    private @Nullable TableDataset dataset;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LargeRebuildBenchmark()).execute(arguments));
    }

    /** The nodes share the table files through hard links. */
    @Override
    void prepareNodes(LocalCluster nodes) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        dataset = new TableDataset(createTableWorkload());
        waitForSavedCursors(nodes);
        for (NodeProcess node : nodes.getNodes()) {
            node.terminate();
        }
        NodeProcess firstNode = nodes.getNode(0);
        RocksDatabase.loadNativeLibrary(nodes.getDirectory());
        try (var store = new ColdStore(getTablesDirectory(firstNode), StorageSettings.DEFAULT)) {
            dataset.writeRecords(store, nodes.getDirectory());
            for (NodeProcess node : nodes.getNodesExcept(List.of(firstNode))) {
                Directories.deleteRecursively(getTablesDirectory(node));
                store.linkFiles(getTablesDirectory(node));
            }
        }
        nodes.startStoppedNodes();
        waitUntilRepaired(nodes);
        System.out.printf("Wrote %,d records in %.0f s%n", tableKeyCount, (System.nanoTime() - startNanos) / 1e9);
    }

    @Override
    void verifyStoppedNode(NodeProcess node) throws IOException {
        try (var store = new ColdStore(getTablesDirectory(node), StorageSettings.DEFAULT)) {
            Objects.requireNonNull(dataset).verifyRecords(store);
        }
        System.out.printf("The rebuilt tables have all %,d records.%n", tableKeyCount);
    }

    @Override
    double estimateDataBytes(Workload clientWorkload, Predicate<byte[]> keyFilter) {
        return super.estimateDataBytes(clientWorkload, keyFilter)
                + super.estimateDataBytes(createTableWorkload(), keyFilter);
    }

    private Workload createTableWorkload() {
        Workload clients = workload.toWorkload();
        int sizeBytes = clients.valueSizeBytes();
        int firstKeyNumber = clients.firstKeyNumber() + clients.getTotalKeyCount();
        return new Workload(
                tableKeyCount,
                0,
                0,
                0,
                sizeBytes,
                clients.valueSizeSigma(),
                1,
                0,
                1,
                0,
                sizeBytes,
                0,
                firstKeyNumber,
                0);
    }

    private static Path getTablesDirectory(NodeProcess node) {
        return node.getDataDirectory().resolve("records/tables");
    }
}
