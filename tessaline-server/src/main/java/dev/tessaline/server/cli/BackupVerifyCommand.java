package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.AddressConverter;
import java.io.IOException;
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

    @Option(names = "--id", paramLabel = "ID", description = "The backup. Default: the latest complete one.")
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
            Manifest backup = new Repository(job.store()).findManifest(id);
            if (address == null) {
                job.verifyLocally(backup);
            } else {
                try (NodeClient client = createClient(address)) {
                    job.verifyOnNodes(new BackupCluster(client, this::createClient), backup);
                }
            }
            return "Backup %s is intact: %s.".formatted(backup.id(), BackupJobRunner.describeContents(backup));
        });
        return CommandLine.ExitCode.OK;
    }

    private NodeClient createClient(NodeAddress nodeAddress) {
        return new NodeClient(nodeAddress, connectionOptions.createSettings());
    }
}
