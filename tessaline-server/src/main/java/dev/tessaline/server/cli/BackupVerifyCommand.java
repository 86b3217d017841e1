package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.backup.job.BackupJob;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.AddressConverter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "verify", description = "Read every file of a backup, and name those that are damaged or missing.")
final class BackupVerifyCommand implements Callable<Integer> {
    @Mixin
    private final BackupSourceOptions source = new BackupSourceOptions();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The backup. Default: the latest one of the cluster at --host, or else of each cluster.")
    private @Nullable String id;

    @Option(
            names = "--host",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Let the nodes of this cluster share the reading. Default: read in this process.")
    private @Nullable NodeAddress address;

    @Mixin
    private final ConnectionOptions connectionOptions = new ConnectionOptions();

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupJobRunner.runJob(source.parseLocation(), waiter, job -> {
            if (address == null) {
                return verifyBackups(job, null);
            }
            try (NodeClient client = createClient(address)) {
                return verifyBackups(job, new BackupCluster(client, this::createClient));
            }
        });
        return CommandLine.ExitCode.OK;
    }

    private String verifyBackups(BackupJob job, @Nullable BackupCluster cluster)
            throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>();
        var repository = new Repository(job.store());
        for (String backupId : id == null ? selectIds(repository, cluster) : List.of(id)) {
            Manifest backup = repository.findManifest(backupId);
            if (cluster == null) {
                job.verifyLocally(backup);
            } else {
                job.verifyOnNodes(cluster, backup);
            }
            lines.add("Backup %s is intact: %s.".formatted(backup.id(), BackupJobRunner.describeContents(backup)));
        }
        return String.join("\n", lines);
    }

    private static List<String> selectIds(Repository repository, @Nullable BackupCluster cluster) throws IOException {
        List<String> latestIds = repository.findLatestIds(cluster == null ? null : cluster.getClusterId());
        if (latestIds.isEmpty()) {
            throw new IOException("this location has no complete backup");
        }
        return latestIds;
    }

    private NodeClient createClient(NodeAddress nodeAddress) {
        return new NodeClient(nodeAddress, connectionOptions.createSettings());
    }
}
