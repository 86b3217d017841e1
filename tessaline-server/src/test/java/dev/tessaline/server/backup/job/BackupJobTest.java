package dev.tessaline.server.backup.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.format.BackupFormat;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.DirectoryStore;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.FakeNode;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class BackupJobTest {
    @TempDir
    private Path directory;

    private final Set<BackupRequest.Kind> requestKinds = ConcurrentHashMap.newKeySet();
    private volatile String address;
    private volatile long endedRestoreNumber;
    private volatile String restoringId;
    private volatile Runnable onPartWritten;

    /** While it is positive, the node answers as one of another cluster, so the command gets no summary. */
    private final AtomicInteger foreignSummaryCount = new AtomicInteger();

    @Test
    void aBackupFailsIfARestoreEndsAfterItsFirstRange() throws IOException {
        onPartWritten = () -> endedRestoreNumber = 1;

        assertBackupFails();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aBackupFailsIfARestoreIsUnfinishedAfterItsLastRange(int missingSummaryCount) throws IOException {
        onPartWritten = () -> {
            restoringId = "000001-19700101T000000Z-00000000";
            foreignSummaryCount.set(missingSummaryCount);
        };

        assertBackupFails();
    }

    @Test
    void aBackupBeginsAtTheEndOfTheSecondThatItsIdStates() throws Exception {
        onPartWritten = () -> {};
        long startNanos = System.nanoTime();

        assertThat(createBackup(Instant.ofEpochMilli(100_500)).id()).contains("-19700101T000140Z-");
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(500_000_000);
    }

    @Test
    void aRestoreStaysPreparedAfterItsVerificationFails() throws Exception {
        onPartWritten = () -> {};
        Manifest backup = createBackup(Instant.EPOCH);

        assertThatThrownBy(() -> runJob((job, cluster) -> {
                    job.restoreCluster(cluster, backup, 0);
                    return backup;
                }))
                .hasMessageContainingAll("is damaged", "abandon-restore");
        assertThat(requestKinds)
                .contains(BackupRequest.Kind.PREPARE_RESTORE)
                .doesNotContain(BackupRequest.Kind.FINISH_RESTORE);
    }

    private void assertBackupFails() throws IOException {
        assertThatThrownBy(() -> createBackup(Instant.EPOCH)).hasMessageContaining("a restore has run");
        assertThat(new Repository(new DirectoryStore(directory)).listBackups().completeIds())
                .isEmpty();
    }

    private Manifest createBackup(Instant clusterTime) throws IOException, InterruptedException {
        return runJob((job, cluster) -> job.createBackup(cluster, clusterTime, false));
    }

    private interface JobSteps {
        Manifest runSteps(BackupJob job, BackupCluster cluster) throws IOException, InterruptedException;
    }

    private Manifest runJob(JobSteps steps) throws IOException, InterruptedException {
        var store = new DirectoryStore(directory);
        var job = new BackupJob(() -> new StoreLocation(directory.toString(), null), store, new JobProgress(_ -> {}));
        try (var node = new FakeNode(command -> Json.encodeDocument(
                        answerRequest(Json.decodeDocument(command.getLast(), BackupRequest.class))));
                var seed = new NodeClient(node.getAddress(), ClientSettings.DEFAULT)) {
            address = node.getAddress().toString();
            var cluster = new BackupCluster(seed, member -> new NodeClient(member, ClientSettings.DEFAULT));
            return steps.runSteps(job, cluster);
        }
    }

    private Object answerRequest(BackupRequest request) {
        requestKinds.add(request.kind());
        return switch (request.kind()) {
            case LIST_MEMBERS -> new MemberList("1", List.of(new MemberList.Row("n0", 0, address, true)));
            case RUN_TASK ->
                request.task().kind() == Task.Kind.VERIFY
                        ? new TaskStatus(
                                0,
                                0,
                                new TaskStatus.Result(null, List.of("a file is missing"), KeyReplacer.Result.EMPTY),
                                null)
                        : writeEmptyPart(request.task());
            default ->
                new ReplicaSummary(
                        foreignSummaryCount.getAndDecrement() > 0 ? "2" : "1",
                        true,
                        true,
                        1,
                        1,
                        true,
                        List.of(TokenRange.ALL),
                        Set.of(),
                        restoringId,
                        0,
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        0L,
                        endedRestoreNumber,
                        false,
                        null,
                        0L);
        };
    }

    private TaskStatus writeEmptyPart(Task task) {
        try {
            PartWriter.Result part = new PartWriter(
                            new DirectoryStore(directory),
                            task.backupId(),
                            "n0",
                            task.tokens(),
                            List.of(),
                            () -> BackupFormat.LATEST,
                            1024)
                    .finish(task.tokens().last());
            onPartWritten.run();
            return new TaskStatus(0, 0, new TaskStatus.Result(part, List.of(), KeyReplacer.Result.EMPTY), null);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
