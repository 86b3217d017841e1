package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "create", description = "Back up every write that was acknowledged before now.")
final class BackupCreateCommand extends ClientCommand {
    @Option(
            names = "--to",
            required = true,
            paramLabel = BackupStoreOptions.LABEL,
            description = BackupStoreOptions.DESCRIPTION)
    private String location = "";

    @Option(names = "--full", description = "Write every record again, and share no file with earlier backups.")
    private boolean full;

    @Mixin
    private final BackupStoreOptions storeOptions = new BackupStoreOptions();

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws IOException, InterruptedException {
        BackupJobRunner.runJob(storeOptions.parseLocation(location), waiter, job -> {
            var cluster = new BackupCluster(client, this::createClient);
            Instant clusterTime = Instant.ofEpochMilli(BackupRestoreCommand.fetchTimeMicros(client) / 1000);
            Manifest backup = job.createBackup(cluster, clusterTime, full);
            return "Backup %s is complete: %s, %s written."
                    .formatted(
                            backup.id(),
                            BackupJobRunner.describeContents(backup),
                            OperatorText.formatBytes(backup.writtenBytes()));
        });
    }
}
