package dev.tessaline.server.cli;

import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.backup.job.BackupJob;
import dev.tessaline.server.backup.job.JobException;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.resp.protocol.CommandException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "abandon-restore",
        description = "End an unfinished restore permanently. The keys that it has not loaded then read as absent.")
final class BackupAbandonRestoreCommand extends ClientCommand {
    @Override
    void runCommand(NodeClient client) throws IOException, InterruptedException {
        List<String> backupIds;
        try {
            backupIds = BackupJob.abandonRestores(new BackupCluster(client, this::createClient), System.err::println);
        } catch (JobException failure) {
            throw new CommandException(String.valueOf(failure.getMessage()));
        }
        System.out.println(
                backupIds.isEmpty()
                        ? "No restore is unfinished."
                        : "Abandoned the restore of backup %s. The keys that it had not loaded are absent."
                                .formatted(String.join(", ", backupIds)));
    }
}
