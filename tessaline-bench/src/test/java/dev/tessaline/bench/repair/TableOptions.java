package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.TableDataset;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Gives three nodes more small values than clients can load in minutes, as a {@link TableDataset} before the preload. */
final class TableOptions {
    @Option(
            names = "--table-keys",
            paramLabel = "COUNT",
            required = true,
            description = "Additional keys with values of --value-size, which are written straight into the tables.")
    int tableKeyCount;

    private @Nullable TableDataset dataset;

    /** The nodes share the table files through hard links. */
    void writeTables(LocalCluster nodes, Workload clients) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        dataset = new TableDataset(createWorkload(clients));
        RepairBenchmark.waitUntilRepaired(nodes);
        Thread.sleep(RebuildCommand.CURSOR_SAVE_DELAY);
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
        RepairBenchmark.waitUntilRepaired(nodes);
        System.out.printf("Wrote %,d records in %.0f s%n", tableKeyCount, (System.nanoTime() - startNanos) / 1e9);
    }

    /** A stream stores some records in the log, so the tables alone may lack them. */
    void verifyRecords(NodeProcess node) throws IOException {
        try (DataDirectory directory = DataDirectory.open(node.getDataDirectory());
                RecordDatabase store = RecordDatabase.open(directory, StorageSettings.DEFAULT)) {
            Objects.requireNonNull(dataset).verifyRecords(store);
        }
        System.out.printf("The receiver has all %,d records.%n", tableKeyCount);
    }

    /** All keys but the first are cold keys, so that they have the hash tags of those of {@code clients}. */
    Workload createWorkload(Workload clients) {
        int sizeBytes = clients.valueSizeBytes();
        int firstKeyNumber = clients.firstKeyNumber() + clients.getTotalKeyCount();
        return new Workload(
                1,
                0,
                0,
                0,
                sizeBytes,
                clients.valueSizeSigma(),
                1,
                0,
                1,
                tableKeyCount - 1,
                sizeBytes,
                0,
                firstKeyNumber,
                0,
                clients.coldSlotCount());
    }

    private static Path getTablesDirectory(NodeProcess node) {
        return node.getDataDirectory().resolve("records/tables");
    }
}
