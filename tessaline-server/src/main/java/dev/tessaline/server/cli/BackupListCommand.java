package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.store.StoreLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the complete backups, oldest first.")
final class BackupListCommand implements Callable<Integer> {
    @Mixin
    private final BackupSourceOptions source = new BackupSourceOptions();

    @Option(names = "--json", description = "Print a JSON array.")
    private boolean json;

    private record Row(
            String id, String startTime, String clusterId, long keyCount, long recordBytes, long writtenBytes) {}

    @Override
    public Integer call() throws IOException {
        int exitCode = CommandLine.ExitCode.OK;
        List<Row> rows = new ArrayList<>();
        try (ObjectStore store = StoreLocation.openStore(source.parseLocation())) {
            Repository.Listing listing = new Repository(store).listBackups();
            for (String id : listing.completeIds()) {
                try {
                    Manifest backup = Manifest.read(store, FileNames.Stage.MANIFEST, id);
                    rows.add(new Row(
                            id,
                            backup.startTime(),
                            backup.clusterId(),
                            backup.getKeyCount(),
                            backup.getRecordBytes(),
                            backup.writtenBytes()));
                } catch (DamagedFileException damage) {
                    System.err.println("error: " + damage.getMessage());
                    exitCode = CommandLine.ExitCode.SOFTWARE;
                }
            }
            listing.incompleteIds()
                    .forEach(id -> System.err.printf(
                            "warning: backup %s is running or was interrupted, and cannot be restored%n", id));
        }
        System.out.println(json ? Json.encodeDocument(rows) : formatTable(rows));
        return exitCode;
    }

    private static String formatTable(List<Row> rows) {
        var table = new TextTable("ID", "STARTED", "CLUSTER", "KEYS", "SIZE", "WRITTEN");
        rows.forEach(row -> table.addRow(
                row.id,
                row.startTime,
                row.clusterId,
                row.keyCount,
                OperatorText.formatBytes(row.recordBytes),
                OperatorText.formatBytes(row.writtenBytes)));
        return table.toString();
    }
}
