package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork.Partition;
import dev.tessaline.checker.conditional.KeyReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/** Takes backups during faults and moves, and restores each into a new cluster of another size. */
final class BackupScenario {
    private final AuditedCluster audit;
    private final Path location;

    BackupScenario(AuditedCluster audit) throws IOException {
        this.audit = audit;
        this.location = Files.createDirectory(audit.cluster.getDirectory().resolve("backups"));
    }

    void injectFaults() throws IOException, InterruptedException {
        recordRestoredKeys(backUpDuringMoves(), 4);
        recordRestoredKeys(backUpLaggingRack(), 3);
    }

    /** Returns the time at which the backup began. */
    private long backUpDuringMoves() throws IOException, InterruptedException {
        NodeProcess leaver = audit.getRack(1).getFirst();
        NodeProcess contact = audit.getRack(2).getFirst();
        audit.waitUntilReceiving(audit.joinNode(0));
        AdminCommand leave = audit.cluster.startCommand(leaver, "leave");
        long startMicros = audit.recording.getTimeMicros();
        AdminCommand backup = startBackup(contact);
        Polling.waitUntil("the backup writes files", TIMEOUT, () -> Files.exists(location.resolve("data")));
        audit.killNodes(List.of(contact));
        awaitCommand(backup);
        contact.start();
        TopologyScenarios.finishLeave(audit, leaver, leave);
        audit.restoreCluster();
        return startMicros;
    }

    /** Of the two racks that are up, one has missed the latest writes. Returns the time at which the backup began. */
    private long backUpLaggingRack() throws IOException, InterruptedException {
        Partition partition = audit.isolateNodes(audit.getRack(0));
        sleepSeconds(15);
        audit.killNodes(audit.getRack(2));
        long startMicros = audit.recording.getTimeMicros();
        AdminCommand backup = startBackup(audit.getRack(0).getFirst());
        sleepSeconds(3);
        audit.testbed.getNetwork().healPartition(partition);
        awaitCommand(backup);
        audit.restoreCluster();
        return startMicros;
    }

    /**
     * Records each key of the restored cluster as a read that began with the backup. The read lasts until the restored
     * cluster answers, because a value may expire, or an uncertain write in the backup take effect, until then.
     */
    private void recordRestoredKeys(long backupStartMicros, int nodeCount) throws IOException, InterruptedException {
        Path directory = audit.cluster.getDirectory().resolve("restored-" + nodeCount);
        Recording restoredCalls = new Recording();
        try (LocalCluster restored = LocalCluster.start(ClusterSettings.createSmall(directory), nodeCount)) {
            awaitCommand(restored.startCommand(restored.getNode(0), "backup", "restore", "--from=" + location));
            new Traffic(restoredCalls, restored::getAddresses).readBackKeys(audit.recording);
        }
        FileUtils.deleteDirectory(directory.toFile());
        Set<String> expiredKeys = findTextKeysExpiredSince(backupStartMicros);
        for (Call call : restoredCalls.getCalls()) {
            if (call.isRead()
                    && !(isAbsent(call) && expiredKeys.contains(call.access().key()))) {
                audit.recording.addCall(new Call(
                        call.access(),
                        "backup",
                        "restored",
                        audit.recording.createId(),
                        backupStartMicros,
                        call.endMicros(),
                        call.result(),
                        call.reply()));
            }
        }
    }

    /**
     * A value can expire in the restored cluster although a conditional write has replaced it in the source. No state
     * of the source then explains its absence.
     */
    private Set<String> findTextKeysExpiredSince(long startMicros) {
        long nowMillis = audit.recording.getTimeMicros() / 1000;
        return audit.recording.getCalls().stream()
                .map(Call::access)
                .filter(access -> ValueNames.isTextKey(access.key())
                        && access.expiresAtMillis() >= startMicros / 1000
                        && access.expiresAtMillis() <= nowMillis)
                .map(Access::key)
                .collect(Collectors.toSet());
    }

    private static boolean isAbsent(Call read) {
        return new KeyReply.Value(null).equals(read.reply());
    }

    private AdminCommand startBackup(NodeProcess contact) throws IOException {
        return audit.cluster.startCommand(contact, "backup", "create", "--to=" + location);
    }

    private void awaitCommand(AdminCommand command) throws IOException, InterruptedException {
        audit.recording.logEvent(command.awaitSuccess(TIMEOUT).lines().toList().getLast());
    }
}
