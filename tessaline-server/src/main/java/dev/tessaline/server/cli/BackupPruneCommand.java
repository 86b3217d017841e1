package dev.tessaline.server.cli;

import dev.tessaline.server.backup.repository.Pruner;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.config.ConfigurationException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        description = "Delete old backups and the files that no other uses. Safe beside a running backup.")
final class BackupPruneCommand implements Callable<Integer> {
    @Mixin
    private final BackupSourceOptions source = new BackupSourceOptions();

    @Option(
            names = "--keep",
            required = true,
            paramLabel = "COUNT",
            description = "Keep this many of the latest complete backups of each cluster.")
    private int keepCount;

    @Option(names = "--dry-run", description = "Show which backups would be deleted, and change nothing.")
    private boolean dryRun;

    @Override
    public Integer call() throws IOException {
        if (keepCount < 1) {
            throw new ConfigurationException("--keep must be at least 1, got %d".formatted(keepCount));
        }
        try (ObjectStore store = StoreLocation.openStore(source.parseLocation())) {
            var pruner = new Pruner(store);
            List<String> oldIds = pruner.findOldBackups(keepCount);
            pruner.findUncountedBackups()
                    .forEach(id -> System.err.printf(
                            "warning: backup %s is archived and its cluster is unknown, so it stays; delete its manifest when you no longer need it%n",
                            id));
            oldIds.forEach(id -> System.out.println((dryRun ? "Would delete backup " : "Deleting backup ") + id));
            if (dryRun) {
                System.out.printf("Dry run: %d backups would be deleted. Nothing was changed.%n", oldIds.size());
            } else {
                System.out.printf("Deleted %d backups and %d files.%n", oldIds.size(), pruner.deleteBackups(oldIds));
            }
        }
        return CommandLine.ExitCode.OK;
    }
}
