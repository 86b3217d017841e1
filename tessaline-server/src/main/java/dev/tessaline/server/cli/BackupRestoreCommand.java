package dev.tessaline.server.cli;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Load a backup into an empty cluster, or with --match replace keys of a live one.")
final class BackupRestoreCommand extends ClientCommand {
    @Mixin
    private final BackupSourceOptions source = new BackupSourceOptions();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The backup. Default: the latest one, if all are of one cluster.")
    private @Nullable String id;

    @Option(
            names = "--match",
            paramLabel = "PATTERN",
            description = "Replace the current values of the backup's keys that match this pattern of SCAN MATCH.")
    private @Nullable String pattern;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws IOException, InterruptedException {
        BackupJobRunner.runJob(source.parseLocation(), waiter, job -> {
            Manifest backup = new Repository(job.store()).findManifest(id);
            var cluster = new BackupCluster(client, this::createClient);
            if (pattern == null) {
                job.restoreCluster(cluster, backup);
                return "Restored backup %s: %s.".formatted(backup.id(), BackupJobRunner.describeContents(backup));
            }
            KeyReplacer.Result result = job.restoreKeys(cluster, backup, pattern);
            Instant latestTime = Instant.ofEpochMilli(result.latestReplacedMicros() / 1000);
            if (latestTime.isAfter(Instant.now())) {
                System.err.printf(
                        "warning: some replaced values had event times in the future, up to %s; each of those keys ignores reports up to its time%n",
                        latestTime);
            }
            return String.format(
                    Locale.ROOT,
                    "Restored from backup %s: %,d keys match, and %,d of them had changed.",
                    backup.id(),
                    result.matchedCount(),
                    result.replacedCount());
        });
    }
}
